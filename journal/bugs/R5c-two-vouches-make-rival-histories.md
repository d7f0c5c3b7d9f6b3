# R5c: a second vouch with clocks set back lost what was written after it

Found by a second reader of the fix for [R5](R5-S1-silent-nodes-are-fenced.md).

## How it showed

Nodes A and B went on after a vouch without C. Then B got a disk from before that, and went on with C after a vouch without A, while their clocks were behind the time of the first.
When A returned, its history replaced the one that had been written since.

## Cause

Two vouches that know nothing of each other begin two histories. Raft prefers the one with the higher terms, and only the clocks said which that was.
Where the clocks were behind a still earlier vouch, both even took the same era and the same terms.

[No rule can order the two from the disks](R5b-a-vouch-counts-as-a-loss.md#two-vouches-that-know-nothing-of-each-other). But they can be told apart, and then they need no order.

## Fix

`replica/lineage.go` has it.

1. A log's **lineage** is the position of the first entry of each of its last eight eras, and which of those are committed. The state keeps the applied ones, and every message carries the sender's.
2. Two logs are **rivals** if one has committed such an entry that the other lacks, and the other has one of its own that is committed too, or has a higher term.
3. Rivals count as silent for each other. Neither takes the other's terms, entries, tables or reports.
4. A leader that gets a rival's roll call has a majority confirm that it still leads, and then tells the rival to be rebuilt. That keeps its folder as `diverged-…`.
5. A vouch draws its term from the first 2²⁰ of its era, so two in one era begin with different entries, but for about one time in a million.

**Why Raft is not hindered.** A log with an entry of some term has all that was committed in earlier terms, unless a vouch has given that up. So without such a loss no two logs are rivals.
A first entry that was never committed is replaced like any other. So is all that a silent node has if it knows of no vouch but those that the group knows of.

**Why writes made since are kept.** A leader proposes nothing before it has applied its own first entry, and each append carries its commit index. So whoever holds a write of an era knows that the era's first entry is committed, and has synced that with the write.
An acknowledged write is on a majority, and each of those ignores any log that would beat its own without descending from that era. So no such log is elected, or followed.
If a holder has rebooted, it waits for all its peers, and a rival never answers. It then needs a working majority to readmit it, or an operator.

**Why the side with a leader is kept.** A majority of its members are out of doubt, so none of their disks has been put back. The other side can have made no later history without one of them.

## Test

`replica/two_vouches_test.go` has the stories, among them `TestWritesAfterASecondVouchAreKeptThoughTheClocksWereSetBack`, which first showed it. The simulator plays it under load and further faults in
`TestANodeThatKnowsOnlyAnEarlierVouchBreaksNoPromise`, and the mutant is `higher-era-wins`.

## Cost

- If a node from a rival history returns while the group has no leader, as after a power cut, the group waits even where the clocks were right. The replicas' status says so. The operator stops the side to be given up, and vouches.
- Once a group has had a vouch, each of its messages is about 15 bytes longer for each era, up to eight. That was not timed.
- Messages and the state's row have a new field.

## More than eight vouches

A lineage names only eight eras. If the first history had had more, the second's era could be older than all that it named, and was taken for one of its ancestors. The writes of the second were then given up, as at first.

Now a full lineage that shares no start with another counts as lacking all of the other's. That only makes more pairs rivals, and rivals only wait for each other, so the argument above stands.
Raft is hindered only for a replica that has missed eight vouches in a row. Each of those has fenced it, so it had to be rebuilt anyway. It now keeps its folder as `diverged-…`, and counts as silent until the group has a leader.
A lineage of which no start is committed is left out, since such starts are replaced like any entry.

`TestWritesAfterASecondVouchAreKeptThoughTheFirstHistoryHasHadMany` fails without that, and is the test for the mutant `forgotten-era-is-an-ancestor`. `TestANodeThatHasMissedManyVouchesIsRebuilt` has the harmless case.
Both run on simulated disks and networks. The whole-cluster simulator has no story with so many vouches.

## Relatives

These were read from the code, and not reproduced.

- A vouch from before this fix is in no lineage, and nothing on the disks could put it there. The clocks still order that.
- An empty replica, or one that knows of neither vouch, is nobody's rival. It can pass on a table of members from the other history, which may stop the group until an operator acts.
  That is a wait: a table carries no entries, and a replica that it removes keeps its folder until a leader with a majority takes it in.

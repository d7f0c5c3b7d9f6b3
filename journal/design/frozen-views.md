# How the frozen views meet the partition

Replicas of two releases must write the same rows until the raise. So `view5` is a copy of the released views, and the partition picks a
`view.StateMachine` by the format of its last entry. [Formats](formats.md) has the scheme. This entry is about the seam.

| option | verdict |
|---|---|
| `if tx.Format >= 6` at each change | No. A new engine would keep the whole old one in its branches. |
| A copy that shares nothing, with an adapter | No. Its 49,000 generated lines would register the same messages twice, and each entry's results would be copied. |
| Freeze only `Apply`, and answer queries with the new views | No. The new views are to cache objects, and would not see the old ones' writes. |
| A copy of the logic, which aliases the few types that cross the seam | Chosen. The old code depends on the new, so deleting it leaves nothing behind. |

The price is that `view5` shares `api`, the rows' messages and the store with live code, where a changed limit or text would change its digests.
Saved logs of the real release guard against that. Fixes to queries also wait for the raise.

Two guesses were wrong. The first version asked the replica for its format in `Load`, which runs before the replica exists, so `Load` is now told it.
And every group used to be founded in the oldest format and raised later. The partition's tests, whose layouts name no format, would then have tested only the frozen copy.
Groups are now founded in their layout's format.

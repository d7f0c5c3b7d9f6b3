# K17: a node that had missed 1,024 changes of tokens never caught up

Found by the review of the whole system at `83aab9c`.

## How it showed

While one node was down, 1,100 tokens were made through the other two in turn. It came back, served nothing, and all three reported two histories.

## Cause

A new timeline began whenever another process wrote the layout, and a layout remembers 1,024 timelines.

## Fix

A process keeps its timeline while others write in between. The test of descent needs only that each layout of a timeline descends from the one before, and the writer checks that.
So a layout lists each process once, with its last version. A conflict does not end a timeline, and a process makes one write at a time. An unknown outcome still ends it.

The other choice was to believe a layout that has forgotten the node's own. That could make the true side of two histories take up the false one, and delete replicas by it.

## Test

`TestANodeCatchesUpHoweverManyChangesOfTheLayoutItHasMissed` and `TestChangesThatCompeteBeginNoFurtherTimelines`.
`TestANodeThatHasMissedTooManyTimelinesKeepsEverythingAndCanBeBroughtBack` can no longer make its timelines by changes in turn, so it writes them into the other nodes' folders. It checks what it did before.

## Cost

The changes of the layout that one node makes wait for each other. They used to conflict and be repeated.

## Relatives

A node that is away while 1,024 different processes write the layout still cannot tell it from another history. No layout of bounded size could show that. The node keeps everything, and the runbook brings it back.

# A raise waited for every snapshot of a move

`TestARaiseOutlivesAPowerCutAmidASplitAndAMove` failed twice on a crowded machine, when `cluster upgrade` gave up after 30 s. The first time we blamed starvation.
The second time the logs showed two groups that never raised their format. Each had a new member that was waiting for its snapshot, on a disk whose syncs took 150 ms.

A leader raises once every member has said that it knows the format, and it heard that only in Raft's messages. A new member sends none before its snapshot
is installed. So a raise took as long as the move, which for a large partition is many minutes.

The member's roll calls name the format too, with a ticket that a restart changes. The leader now takes it from those.
`TestARaiseDoesNotWaitForANewMembersSnapshot` fails without that. A longer wait in the command would only have hidden it.

// Package replica is one member of one Raft group: its log, its state, and their repair. It knows
// nothing of what the entries mean; a [Machine] does.
//
// A [Replica] has no goroutine, clock or socket. One loop calls its methods and then Advance, so a
// simulator can drive it exactly as a node does. Work that waits for the disk goes through [Host].
//
// # Words
//
//   - A node is a process with a data folder. A member is one life of a replica on a node: if its disk
//     is lost, the node comes back as a new member.
//   - The table lists the members. A placement is an order from outside that says on which nodes they should be.
//   - The state is what the applied entries have made, in a store. A flush writes it to disk, and a
//     checkpoint is a copy of it: a snapshot if it is for a peer, a copy if for a backup. A fork clones it for a new group.
//   - A disk is proven if it surely holds all that its member ever acknowledged. Otherwise it is in doubt.
//   - An incarnation is a member's time from one end of doubt to the next. An era is a range of terms, and each vouch begins one.
//
// # Where to look
//
// Begin with replica.go, which has the loop, and config.go, which has what it needs and its limits.
//
//	an entry's way      lead.go, write.go, wire.go, apply.go, flush.go; raft.go joins them to the library
//	sparing followers   rows.go, with rows_give.go and rows_take.go
//	on disk             entry.go, state.go, folder.go; found.go and open.go begin a replica's life, and leftovers.go ends a member's
//	reads and time      barrier.go, clock.go
//	who leads           election.go, handover.go, stall.go; rest.go for idle groups
//	lagging followers   catchup.go from the log; offer.go, fetch.go and install.go from a snapshot
//	old and bad disks   witness.go, doubt.go, rollcall.go, tables.go, tail.go, readmit.go, roster.go, acceptance.go, digest.go, tie.go, failure.go; fence.go after an operator's override
//	changing shape      members.go, move.go, fork.go with offspring.go, raise.go; refound.go after a lost majority
//	backups             copies.go
package replica

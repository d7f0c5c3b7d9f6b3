// Package partition joins a replica to the views, and does a leader's duties: it batches commands
// into entries, answers reads, parks what must wait, and carries messages to other partitions.
//
// Like the replica it is single-threaded and has no goroutine, clock or socket of its own. Its owner
// makes any number of calls, then calls Advance. All that it holds beyond the views is soft: when
// leadership ends it is dropped, and callers send their requests again to the next leader.
//
// # Where to look
//
// Begin with partition.go, whose Submit and Advance are the loop. limits.go has every bound.
//
//	a call comes in        decode.go, request.go
//	a command's way        queue.go, batch.go, leader.go, machine.go, answers.go
//	queries                reads.go; browse.go for many rows, turns.go for busy keys
//	what waits             parking.go, waiting.go; polls.go for pops and claims, ration.go for waves of deadlines
//	other partitions       courier.go carries the outbox; remote.go answers steps that ran elsewhere
//	fewer messages         piggyback.go
//	splits and backups     split.go, cut.go
//	what it reports        load.go for placement, vitals.go for monitoring
package partition

// Package workflow is the view of runs: their histories, what they wait for, and who holds them.
// Workers run the code. This view decides what has happened. ARCHITECTURE.md has a glossary.
//
// Its invariants:
//
//   - Each place in a run is written once, and a step's effects apply if and only if its event is recorded.
//   - A run has at most one holder, and nothing is accepted from any other.
//   - While a step is out in another partition, its run is neither claimed nor ended.
//   - No operation does unbounded work. What reaches other runs is a message, which a later entry may handle.
//   - A wait has one winner, which the view picks and records without a worker.
//   - A signal that was accepted is read by exactly one run, or becomes a dead letter of api.UndeliveredQueue.
//   - No compensation takes effect while the work that it undoes still can, unless an operator says so.
//   - An update that was accepted gets exactly one outcome, at the latest when its run ends.
//
// Begin with run.go: every operation loads a run, changes it and saves it. object.go keeps it in between,
// and check.go has the rules that each save must meet. Then:
//
//   - life.go starts and ends runs, control.go and fork.go have what operators do to them, and
//     schedule.go starts them by the clock. reuse.go decides what happens to a start whose id is taken,
//     and successor.go has the run that waits for its id.
//   - lease.go and claim.go hand runs to workers, once permits.go lets them. version.go keeps a run on one path
//     while its code changes, and blocked.go finds it a worker whose code can continue it. probation.go finds a run
//     that kills its workers.
//   - step.go takes a step from a worker. place.go says whether it is the next, history.go records it,
//     and tape.go stores that.
//   - wait.go, signal.go and child.go end waits. mailbox.go keeps the signals that no wait has taken yet.
//     source.go finds what came first, update.go keeps the answers to updates, and race.go cancels the branches that have lost.
//     scope.go stops a run's children with it, barrier.go has compensations wait for those and for remnant.go's work,
//     and adoption.go finds strays a scope. origin.go gives the runs that a run starts their keys.
//     flows.go keeps one workflow's timers, or one step's retries, from delaying others.
//   - remote.go and visit.go take a step to another partition, and recheck.go finds those that a recovery lost.
//   - describe.go, list.go and census.go answer operators. search.go finds runs for lists and for bulk.go, with
//     the help of tags.go, timeline.go and cohort.go. delete.go is the bulk action that ends retention early,
//     and replaced.go has its index of replaced runs.
//
// journal/design/workflow-journaling.md, steps-across-partitions.md, fencing.md and timers.md say why.
package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// The tables, and their keys' parts between the namespace and the slot. The exported ones have rows on an agenda.
const (
	Runs      = state.WorkflowTables + iota // run id
	chunks                                  // tape's number, index
	signals                                 // mailbox, name, number
	Children                                // run id, child's run id, child's uid
	Leases                                  // number
	HeldRuns                                // lease, run id
	Listed                                  // creation time reversed, run id
	troubled                                // the same, for the few runs that an operator looks for
	Schedules                               // name
	Visits                                  // run id, branch, number
	Rechecks                                // none: it has one row
	cohorts                                 // the second of creation
	readyRuns                               // and the rest of ready.Tables
)

// More of them.
const (
	signalStarts    = state.MoreWorkflowTables + iota // mailbox, the number of the signal that came with the start
	ClosedMailboxes                                   // mailbox
	PastRuns                                          // run id, uid
	Endings                                           // run id, a number
	OldSignalKeys                                     // tape's number, the two halves of a key's hash
	releases                                          // workflow, or none for all
	heirs                                             // the incarnation of a run whose children a fork has taken over
	Vacancies                                         // job, failures; it has no rows but on the agenda
	Scopes                                            // number
	Members                                           // scope's number, member's number
	Updates                                           // run id, name, update's id
	Jams                                              // the workflow and key of a room that is kept, and those of one that is awaited
	Refusals                                          // run id, signal's name, its key, update's id
	BoundKeys                                         // the same
	KeyCopies                                         // run id, the two halves of the hash of a signal's name and key
	RepeatedStarts                                    // the hash of a run id
)

// Those of searches.
const (
	tagged    = state.SearchTables + iota // name, value, and then as in Listed
	Timelines                             // trait and span
	Bulks                                 // id
	Replaced                              // a tag's name and value, run id, uid
	bulkLoads                             // id
)

// Those of runs under a full limit.
const (
	RoomKeepers = state.RoomTables + iota // run id, its relative's
	SparedHolds                           // run id, epoch, news
)

// Executor applies conditions and effects, all or nothing. It is passed in because effects belong
// to every view, this one included. The kind says what an operator would give up by refusing them.
type Executor func(*state.Tx, api.EntryItem_Kind, []*api.Condition, []*api.Effect) ([]*api.Result, *api.Error)

// Due is the state.Due of this view's tables.
func Due(tx *state.Tx, row state.Key, at int64, execute Executor) int {
	parts := row.Parts()
	switch row.Table() {
	case Listed:
		return expireListed(tx, row, at)
	case Leases:
		return leaseDue(tx, parts.Uint(), parts.Name(), at)
	case HeldRuns:
		return releaseHeld(tx, parts.Uint(), parts.Name(), givenUp)
	case Visits:
		visitDue(tx, row, at, execute)
		return 1
	case Children:
		return childrenDue(tx, row)
	case ClosedMailboxes:
		return drainMailbox(tx, row)
	case Endings:
		return endingDue(tx, row)
	case PastRuns:
		return removePast(tx, row)
	case Replaced:
		return indexReplacedDue(tx)
	case OldSignalKeys, BoundKeys:
		expireOldKey(tx, row)
		return 1
	case KeyCopies:
		return keyCopiesDue(tx, row)
	case RepeatedStarts:
		repeatedStartDue(tx, row)
		return 1
	case Updates:
		expireUpdate(tx, row)
		return 1
	case Jams, Refusals, RoomKeepers, SparedHolds:
		tx.Delete(row)
		return 1
	case Members:
		remnantDue(tx, row)
		return 1
	case Vacancies:
		vacancyDue(tx, row)
		return 1
	case Timelines:
		return timelineDue(tx, parts.Uint(), at)
	case Bulks:
		return bulkDue(tx, parts.Name(), at)
	case Rechecks:
		return recheckDue(tx, at)
	case Schedules:
		scheduleDue(tx, parts.Name(), at)
		return 1
	}
	return load(tx, dueRunID(parts)).due(at)
}

// keysIn is Tx.Keys for the keys that begin with prefix, which must all be of one slot.
func keysIn(tx *state.Tx, prefix state.Key, limit int) []state.Key {
	keys, _ := tx.Keys(prefix, prefix.End(), limit)
	return keys
}

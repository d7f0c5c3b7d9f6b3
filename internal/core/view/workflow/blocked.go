package workflow

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run is blocked when a worker's code cannot continue it: the code has panicked, does not match the history, or has
// too low a version. Other code may do better, whether it is already running beside that worker or is deployed next week.
//
// So a blocked run stands in a line of its own, through which each lease goes once, with a cursor. A claim takes the
// runs there that its worker has not tried and is not too old for. A run that fails again joins the end of the line, so
// that the leases which passed its place while it was held still come to it.
//
// A blocked run also backs off, and after that any worker may try it again, since a panic need not happen twice.

const (
	// The back-off doubles from the first of these to the second.
	firstBlockedBackOffMs = 1000
	maxBlockedBackOffMs   = 5 * 60_000
	// maxTriedBy bounds the workers that a run remembers. Once so many have failed, it only backs off.
	maxTriedBy = 64
)

// block makes a run wait for other code. Failures during one back-off count once, so that its length does not
// depend on the number of workers.
func (r *run) block(why *api.Failure) {
	r.Trouble, r.BranchMovedAtMs = why, 0
	r.rememberBug()
	if r.WakeAtMs == 0 {
		const enoughDoublings = 20
		backOffMs := min(int64(firstBlockedBackOffMs)<<min(r.Blocks, enoughDoublings), maxBlockedBackOffMs)
		r.WakeAtMs, r.WakeDoubt = r.tx.Delay(backOffMs)
		r.Blocks++
	}
}

// unblock is for a run that has got further.
func (r *run) unblock() {
	r.tryAgain()
	r.StoppedByBug = false
}

// rememberBug outlasts the run's trouble, also one from before format 13. The bug may be in the first compensation, so a terminate must know of it.
func (r *run) rememberBug() {
	r.StoppedByBug = r.StoppedByBug || r.tx.HasFormat(13) && r.Trouble.GetKind() == api.Failure_KIND_PANIC
}

// tryAgain cuts the back-off short.
func (r *run) tryAgain() {
	r.rememberBug()
	if r.Blocks > 0 {
		r.WakeAtMs, r.WakeDoubt = 0, nil
	}
	r.Blocks, r.TriedBy, r.Trouble, r.BranchMovedAtMs = 0, nil, nil, 0
}

// getFurther is for a step that the holder takes. One in a branch says nothing of the sibling that has blocked the run. So the block
// lasts until all branches wait or are joined, or until they have gone on for longer than any back-off without another.
func (r *run) getFurther(place *api.Place) {
	if r.Blocks > 0 && place.Branch != "" && r.tx.HasFormat(12) {
		if r.BranchMovedAtMs = cmp.Or(r.BranchMovedAtMs, r.tx.Now); r.tx.Now-r.BranchMovedAtMs < maxBlockedBackOffMs {
			return
		}
	}
	r.unblock()
}

// noteTried remembers that the holder's code has failed.
func (r *run) noteTried() {
	if id := leaseOf(r.tx, r.Lease).Value.CodeId; len(r.TriedBy) < maxTriedBy && !slices.Contains(r.TriedBy, id) {
		r.TriedBy = append(r.TriedBy, id)
	}
}

// wantsOtherCode tells whether the run belongs in the line of blocked runs.
func (r *run) wantsOtherCode() bool {
	return r.Blocks > 0 && r.WakeAtMs != 0 && len(r.TriedBy) < maxTriedBy && r.wantsWorker() && !limit.Asking(r.Permits)
}

// cursorOf gives a lease's cursor for a workflow, and adds one if there is none.
func cursorOf(lease *pb.Lease, workflow string) *pb.Cursor {
	if i := slices.IndexFunc(lease.Cursors, func(c *pb.Cursor) bool { return c.Workflow == workflow }); i >= 0 {
		return lease.Cursors[i]
	}
	if len(lease.Cursors) == api.MaxOperations { // Only a worker that keeps changing its sources gets here.
		lease.Cursors = lease.Cursors[1:]
	}
	cursor := &pb.Cursor{Workflow: workflow}
	lease.Cursors = append(lease.Cursors, cursor)
	return cursor
}

// blockedSupplies lists the sources of a claim that have blocked runs which its lease has yet to look at. some tells
// whether any of them has blocked runs at all. It reads the lease at most once, since that can be large.
func blockedSupplies(tx *state.Tx, c *api.Claim) (unseen []supply, some bool) {
	var lease *pb.Lease
	for _, source := range c.Sources {
		size, lastTurn := line(source.Workflow, blockedLane).End(tx)
		if size == 0 {
			continue
		}
		if lease == nil {
			lease = loadLease(tx, c.Lease)
		}
		if seen := cursorOf(lease, source.Workflow).Turn; seen < lastTurn {
			unseen = append(unseen, supply{source, blockedLane, int(min(uint64(size), lastTurn-seen))})
		}
	}
	return unseen, lease != nil
}

// HasUnseenBlocked tells whether a claim would look at blocked runs, and whether its workflows have any.
func HasUnseenBlocked(tx *state.Tx, c *api.Claim) (unseen, some bool) {
	all, some := blockedSupplies(tx, c)
	return len(all) > 0, some
}

// HasBlocked tells whether any of the workflows has blocked runs.
func HasBlocked(tx *state.Tx, workflows []string) bool {
	return slices.ContainsFunc(workflows, func(workflow string) bool { return line(workflow, blockedLane).Len(tx) > 0 })
}

// takeBlocked looks at up to n blocked runs, takes those that the worker may be able to continue, and returns how
// many it has looked at.
func (c *claim) takeBlocked(source *api.Claim_Source, n int) (seen int) {
	lease := loadLease(c.tx, c.lease)
	cursor := cursorOf(lease, source.Workflow)
	var taken []*run
	cursor.Turn = line(source.Workflow, blockedLane).Visit(c.tx, cursor.Turn, min(n, state.StepRows), func(item ready.Item) bool {
		if seen > 0 && c.spent() {
			return false
		}
		r := load(c.tx, string(item.Subject))
		switch {
		case source.Version < r.NeedsVersion || slices.Contains(r.TriedBy, lease.CodeId):
			c.skipped++
		case c.tx.Room.Fits(r.activationBytes()):
			taken = append(taken, r)
		default:
			return false
		}
		seen++
		return true
	})
	leaseOf(c.tx, c.lease).Replace(lease)
	for _, r := range taken {
		c.give(r, source)
	}
	return seen
}

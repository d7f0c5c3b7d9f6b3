package workflow

import (
	"cmp"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run whose end is decided keeps its id's row until its remote steps are back. A start that takes the id meanwhile
// waits in that row as its successor. The start has been acknowledged, so from then on the successor is the id's latest
// run to everybody: it can be described, found, signalled, followed, controlled and replaced. All of that is done by the
// usual code, on a run that latest makes up, and which save writes back into the row.

// latest is the run's successor, or else the run itself.
func (r *run) latest() *run {
	next := r.Successor
	if next == nil {
		return r
	}
	s := borrowRun(r.tx, r.id)
	s.predecessor = r
	s.Workflow, s.FairnessKey, s.Incarnation = next.Start.Workflow, next.Start.FairnessKey, incarnationOf(next.Origin, r.id)
	s.Input.Tail, s.InputDigest = next.Start.Input, next.Start.InputDigest
	s.PreviousUid, s.Tags = r.uid(), withTags("", next.Start.Tags...)
	s.Signals, s.SignalsWithStart = r.Signals, r.SignalsWithStart
	s.catchUp(next)
	return s
}

// listed is the run that lists, searches and counts have for the id. Those do not know a successor from before format 12.
func (r *run) listed() *run {
	if r.Successor.GetCreatedAtMs() == 0 {
		return r
	}
	return r.latest()
}

// catchUp gives a run what came with its start, and what has happened to it while it waited to begin.
func (r *run) catchUp(next *pb.PendingStart) {
	r.Trace, r.PreviousUid = next.Trace, cmp.Or(next.PreviousUid, r.PreviousUid)
	r.CreatedAtMs = cmp.Or(next.CreatedAtMs, r.CreatedAtMs)
	if next.Parent != nil {
		next.Parent.LossMark = lossMark(r.tx)
		r.IsChild, r.Followers = true, []*pb.Follower{next.Parent}
		r.Membership, r.Detached = next.Membership, next.Start.Detached
	}
	if next.Meanwhile != nil {
		copyMeanwhile(&r.Run, next.Meanwhile)
	}
	if r.Cancel != nil || r.Ending != nil {
		r.WakeAtMs = 0
	}
}

// copyMeanwhile copies all that can change in a run which has not begun.
func copyMeanwhile(to, from *pb.Run) {
	to.Followers, to.Membership = from.Followers, from.Membership
	to.Cancel, to.Paused, to.Trouble, to.Ending = from.Cancel, from.Paused, from.Trouble, from.Ending
	to.Pauses, to.StartedBySignal = from.Pauses, from.StartedBySignal
	to.UndeliveredSignals, to.RepeatedStarts = from.UndeliveredSignals, from.RepeatedStarts
}

func (r *run) keepInPredecessor() {
	p := r.predecessor
	p.Successor.Meanwhile = new(pb.Run)
	copyMeanwhile(p.Successor.Meanwhile, &r.Run)
	p.Signals, p.SignalsWithStart = r.Signals, r.SignalsWithStart
	p.outbox = append(p.outbox, r.outbox...)
}

// succeedBySignal takes a signal with a start when the end of the id's latest run is decided, and saves the run. As in beginNext,
// the oldest such signal starts the next run. It tells whether that is this one.
func (r *run) succeedBySignal(s *api.Signal) (started bool) {
	others, _ := r.takeOthersSignals()
	r.listReturned(others) // They must not start a run under this id, and theirs is not free yet.
	latest := r.latest()
	if latest.giveUpOnFirstSignal(); latest != r {
		latest.keepInPredecessor()
	}
	if s.UpdateId != "" {
		r.acceptUpdate(s)
	}
	own := r.tx.Next()
	r.putSignal(s, r.newReceipt(s, own), r.markOf(s))
	next, oldest := r.oldestSignalStart()
	next.Meanwhile = &pb.Run{StartedBySignal: oldest}
	r.takeID(next)
	r.save()
	return oldest == own
}

// dropSuccessor is for a successor that is replaced before it has begun. It goes straight to PastRuns, and its uid is returned.
func (r *run) dropSuccessor() (uid string) {
	tx, s := r.tx, r.latest()
	if !s.endDecided() {
		s.terminate(whyReplaced, 0)
	}
	r.Signals, r.SignalsWithStart, r.Successor = nil, s.SignalsWithStart, nil
	s.SignalsWithStart = nil
	s.setTail(s.Input, s.Input.Tail)
	s.CreatedAtMs, s.EndedAtMs = cmp.Or(s.CreatedAtMs, tx.Now), tx.Now
	s.beginRetention()
	tx.Tally.Started++
	tx.Tally.Ended[api.RunStatus_RUN_STATUS_TERMINATED]++
	s.tellFollowers()
	s.leaveParent()
	r.outbox = append(r.outbox, s.outbox...)
	tx.Wake(endTopic(tx, r.id))
	s.keepAsPast()
	return s.uid()
}

package worker

import (
	"cmp"
	"container/list"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker/steps"
)

// A run that waits leaves the worker's memory, and is replayed when it wakes. That costs less than keeping it, unless
// the wait is short or the history is long. A run with a long history therefore stays, under its hold, while there is room.
// Home counts it as waiting all the same. journal/design/long-histories.md has the numbers.
const (
	// A history is long from so many steps, or bytes.
	longHistorySteps = 64
	longHistoryBytes = 256 << 10
	// stayTime is for how long after its claim a run may stay. It is then replayed once, and so gets to new workers and new code.
	stayTime = 5 * time.Minute
	// maxStayingBytes bounds the inputs and histories of the runs that stay. Each event counts as decodedEventBytes more than its size.
	maxStayingBytes   = 64 << 20
	decodedEventBytes = 384
	// A branch or a parent stays beside its abandoned code from so many failures on, and is then let go once in so many.
	costlyStayCycle = 4

	// waitShortcutsSince is the first format with Step.stay and Step.then_wait.
	waitShortcutsSince = 9
	// staysForChildrenSince is the first in which home takes a run that stays from its worker if a child needs its room.
	staysForChildrenSince = 13
)

// cacheTime is for how long a run is kept in memory for an open step.
type cacheTime struct {
	length time.Duration
	// stays says that it is kept for its long history, and only while the worker has room.
	stays bool
	// besideCode says that it is kept while the code of an abandoned attempt runs.
	besideCode bool
	// forRemote says that it is kept for a step in another partition, which may only be slow.
	forRemote bool
	// until is set when the waiting begins.
	until time.Time
}

// cacheTimeFor is for a step that is about to be sent home.
func (s *step) cacheTimeFor(step *api.Step) cacheTime {
	wait := cmp.Or(step.Wait, step.ThenWait)
	switch {
	case step.Retry != nil && s.mayStayBesideCode():
		return cacheTime{length: stayTime, besideCode: true}
	case step.Retry != nil:
		return s.cacheTimeOver(step.Retry.AfterMs)
	case wait == nil:
		return cacheTime{length: remotePatience, forRemote: true}
	}
	ms := msUntil(wait.GetUntilMs())
	if wait.ForMs != nil {
		ms = *wait.ForMs
	}
	if brief := s.cacheTimeOver(ms); brief.length > 0 || !s.mayStay(wait) {
		return brief
	}
	if left := stayTime - time.Since(s.run.firstReads.claimed); left > 0 && (wait.Signal != "" || wait.ChildRunId != "" || len(wait.Sources) > 0 || ms < left.Milliseconds()) {
		return cacheTime{length: left, stays: true}
	}
	return cacheTime{}
}

// cacheTimeOnResuming is for a step that an earlier activation has left open.
func (s *step) cacheTimeOnResuming() cacheTime {
	if s.open.Remote {
		return cacheTime{length: remotePatience, forRemote: true}
	}
	return s.cacheTimeOver(msUntil(s.open.WakeAtMs))
}

// msUntil compares log time with the worker's clock, which is good enough to guess by. 0 stands for never.
func msUntil(atMs int64) int64 {
	if atMs == 0 {
		return math.MaxInt64
	}
	return atMs - time.Now().UnixMilli()
}

// cacheTimeOver is for a timer that is ms away.
func (s *step) cacheTimeOver(ms int64) cacheTime {
	if ms > shortWait.Milliseconds() || !s.run.lease.credit.plenty() || s.run.worker.Harness != nil {
		return cacheTime{}
	}
	return cacheTime{length: 2 * shortWait}
}

// mayStay is false of a run on the path of an older version, which its next claim would let it leave.
// It needs no credit to spare, since stays has its own bound.
func (s *step) mayStay(wait *api.Wait) bool {
	r := s.run
	forChild := wait.ChildRunId != "" || slices.ContainsFunc(wait.Sources, func(s *api.Source) bool { return s.ChildRunId != "" })
	return (s.used.steps >= longHistorySteps || s.used.bytes >= longHistoryBytes) && s.path == "" &&
		(!forChild || r.worker.Driver.HasFormat(staysForChildrenSince)) &&
		r.worker.Harness == nil && r.worker.Driver.HasFormat(waitShortcutsSince) && !isClosed(r.lease.split) && r.Version == r.worker.versionOf(r.Workflow)
}

// stay is await for a run that stays. It yields the run once the time is up, or the worker needs the room.
func (s *step) stay(action *steps.Action, left time.Duration) (outcome *api.StepOutcome, refusal *api.Error) {
	r := s.run
	ctx, evict := context.WithCancel(r.ctx)
	defer evict()
	if left > 0 {
		defer r.worker.stays.remove(r.worker.stays.add(stayer{since: s.ready, bytes: s.bytesInMemory(), evict: evict}))
		outcome, refusal = s.poll(ctx, action.Query, left)
	}
	if left <= 0 || refusal != nil && ctx.Err() != nil {
		r.leave(r.yield(&api.Yield{Reason: &api.Yield_Waiting{Waiting: action.News}}))
	}
	s.leaveIfStopping()
	return outcome, refusal
}

// awaitRemote is await for a step in another partition. To let the run go would cost a yield, a claim and a replay, and in a cluster
// that is behind, that would befall every run. So it stays much longer, as long as it keeps no other out and the worker does not stop.
// It reports false if the run is to have only the usual patience.
func (s *step) awaitRemote(action *steps.Action) (outcome *api.StepOutcome, refusal *api.Error, answered bool) {
	r := s.run
	left := time.Until(s.inMemory.until) + slowRemotePatience - remotePatience
	if left <= 0 || !r.lease.credit.plenty() || r.mustStandDown() || isClosed(r.lease.split) {
		return nil, nil, false
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	defer context.AfterFunc(r.worker.life, cancel)()
	outcome, refusal = s.poll(ctx, action.Query, left)
	return outcome, refusal, refusal == nil || ctx.Err() == nil
}

// stayBesideCode is await for the back-off after an attempt whose code is still running. That code may yet kill the worker,
// and home can suspect only the runs that a dead worker has held.
// Once the time is up or the code has ended, it says that it has not stayed.
func (s *step) stayBesideCode(action *steps.Action, left time.Duration) (outcome *api.StepOutcome, refusal *api.Error, stayed bool) {
	s.leaveIfStopping()
	if left <= 0 {
		return nil, nil, false
	}
	s.lendCredit()
	defer s.endCall()
	outcome, refusal = s.poll(s.abandoned.codeRuns, action.Query, holdCheckEvery)
	return outcome, refusal, refusal == nil || s.abandoned.codeRuns.Err() == nil
}

// mayStayBesideCode is sparing where a hold has a price: it keeps a limit's room from a child, and may delay another branch's
// late success. The deaths still add up, since the back-offs without a hold clear none.
func (s *step) mayStayBesideCode() bool { return s.abandoned != nil && s.mayStayAfter(s.failures) }

func (s *step) mayStayAfter(failures uint32) bool {
	isFree := s.path == "" && !s.run.hasChildren.Load()
	return s.run.worker.Harness == nil && (isFree || failures >= costlyStayCycle && (failures+1)%costlyStayCycle != 0)
}

// bytesInMemory is about what the run's input and history take.
func (b *Branch) bytesInMemory() int {
	return len(b.run.Input) + max(b.used.bytes, b.used.storedBytes) + b.used.steps*decodedEventBytes
}

// stayer is a run that stays.
type stayer struct {
	since time.Time
	bytes int
	evict func()
}

// stays bounds the runs that stay in a worker. Those that have waited the longest make room.
type stays struct {
	mu sync.Mutex
	// byAge has a stayer for each, the oldest first.
	byAge       list.List
	most, bytes int
}

func (s *stays) add(run stayer) *list.Element {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.byAge.PushBack(run)
	for place.Prev() != nil && place.Prev().Value.(stayer).since.After(run.since) { // It has only asked again.
		s.byAge.MoveBefore(place, place.Prev())
	}
	s.bytes += run.bytes
	s.trimLocked()
	return place
}

func (s *stays) trimLocked() {
	for s.byAge.Len() > s.most || s.bytes > maxStayingBytes {
		oldest := s.byAge.Front()
		oldest.Value.(stayer).evict()
		s.removeLocked(oldest)
	}
}

// remove does nothing for a run that has been evicted.
func (s *stays) remove(place *list.Element) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.removeLocked(place)
}

func (s *stays) removeLocked(place *list.Element) {
	if run, ok := s.byAge.Remove(place).(stayer); ok {
		s.bytes -= run.bytes
		place.Value = nil
	}
}

// close evicts all runs, now and from now on.
func (s *stays) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.most = 0
	s.trimLocked()
}

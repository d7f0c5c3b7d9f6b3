package worker

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

// maxSchedulingDelay is how long a goroutine may have to wait for a processor before no more code begins.
// A renewal passes through several goroutines, and must do so well within the lease.
const maxSchedulingDelay = 60 * time.Millisecond

// The delay may come from other code than that which has lately begun. So a batch still begins each slowBatchEvery,
// unless the delay is over dangerousDelay, at which the lease is about to be lost. Then code begins singly, and the wait
// doubles with each such piece that has not returned. So steps never stop, and little is added to the delay.
const slowBatchEvery, dangerousDelay = time.Second, leaseTime / 8

const (
	// A batch has so many pieces of code for each processor. If all of them compute, each adds 10 ms to the delay.
	batchPerProcessor = 6
	// A line is long from longLine pieces on, and longLineBatches batches. The worker then takes in no runs until that is gone,
	// or it would hold ever more that only wait. Runs of many steps may never let it end, so it takes a few in each linePatience.
	longLine, longLineBatches = 4 * claimLimit, 4
	linePatience              = time.Second
	// claimAfterLine bounds a claim that has waited for the line, since all partitions' claims go on at that moment.
	claimAfterLine = 32
	// While the processors are behind, those few are one for each piecesPerClaim that have returned. So the line can still end.
	piecesPerClaim = 32
	// One in so many admissions is from the front of the line, so that a line which never ends keeps nobody for good.
	oldestEvery = 8
)

// pace keeps steps that compute from starving the worker's renewals. Go has no priorities, and nothing tells code that computes from
// code that waits. So code begins a batch at a time, and the next batch only once a goroutine has soon got a processor.
type pace struct {
	batch int
	// batches counts those that have begun.
	batches atomic.Uint32

	mu sync.Mutex
	// running counts the code that has begun and not returned, and recent the part of it that has begun since the last good measurement.
	running, recent int
	// line is mostly served from its end, since those who have just come need not ask their home again.
	line       []chan struct{}
	admissions uint32
	measuring  bool
	// probedAt is when the last measurement began that no line had asked for. probing is set until that has ended.
	probedAt time.Time
	probing  bool
	// behindFor is how long the measurements since code was last let in have taken.
	behindFor time.Duration
	// singles has the turns of the code that has begun singly since the last batch, and not returned.
	singles []chan struct{}
	// drained is made at a bad measurement or when the line is long, and closed once that is empty. wasBehind says that it was the first.
	drained   chan struct{}
	wasBehind bool
	// returned counts the code that has returned since the first bad measurement, less what claims have used up.
	returned int
}

func (p *pace) init() { p.batch = batchPerProcessor * runtime.GOMAXPROCS(0) }

// begin returns true once code may begin, and end must then get the turn. It gives up when either channel is closed.
func (p *pace) begin(stopped, stopping <-chan struct{}) (turn chan struct{}, ok bool) {
	admitted := p.join()
	if admitted == nil {
		return nil, true
	}
	select {
	case <-admitted:
		return admitted, true
	case <-stopped:
	case <-stopping:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.line = slices.DeleteFunc(p.line, func(c chan struct{}) bool { return c == admitted })
	return admitted, isClosed(admitted)
}

// join gives nil if there is no need to wait.
//
// Code that returns within Go's time slice never overlaps, and so fills no batch: its backlog stands in Go's own queue, with the
// renewals. So the delay is also measured while no line stands, and once that measurement is itself dangerously late, all code waits.
func (p *pace) join() (admitted chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	since := time.Since(p.probedAt)
	if !p.measuring && since > maxSchedulingDelay {
		p.measuring, p.probing, p.probedAt, since = true, true, time.Now(), 0
		go p.measure()
	}
	if p.recent < p.batch && (!p.probing || since < dangerousDelay) {
		p.running, p.recent = p.running+1, p.recent+1
		return nil
	}
	admitted = make(chan struct{})
	if p.line = append(p.line, admitted); !p.measuring {
		p.measuring = true
		go p.measure()
	}
	if len(p.line) >= max(longLine, longLineBatches*p.batch) {
		p.holdClaimsLocked()
	}
	return admitted
}

// end is told the count of batches as the code began. Code of the latest makes room in that, however much older code still runs.
func (p *pace) end(turn chan struct{}, batches uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.singles, turn)
	if i < 0 && batches == p.batches.Load() && p.recent > 0 {
		p.recent--
	}
	if p.running--; p.wasBehind {
		p.returned++
	}
	if p.recent = min(p.recent, p.running); i >= 0 {
		p.singles = slices.Delete(p.singles, i, i+1)
		p.admitSingleLocked()
	}
	p.admitLocked()
}

// admitSingleLocked takes the one who has waited longest, since a run of many quick steps would always be the last to have come.
func (p *pace) admitSingleLocked() {
	if len(p.line) > 0 {
		close(p.line[0])
		p.running, p.behindFor, p.singles, p.line = p.running+1, 0, append(p.singles, p.line[0]), p.line[1:]
	}
}

func (p *pace) admitLocked() {
	for p.recent < p.batch && len(p.line) > 0 {
		p.running, p.recent, p.admissions = p.running+1, p.recent+1, p.admissions+1
		if last := len(p.line) - 1; p.admissions%oldestEvery == 0 {
			close(p.line[0])
			p.line = p.line[1:]
		} else {
			close(p.line[last])
			p.line = p.line[:last]
		}
	}
}

// measure goes on until the line is empty.
func (p *pace) measure() {
	for waiting := true; waiting; {
		began := time.Now()
		runtime.Gosched()
		runtime.Gosched() // Now and then the scheduler lets a goroutine jump its queue.
		waiting = p.noteDelay(time.Since(began) / 2)
	}
}

func (p *pace) noteDelay(delay time.Duration) (waiting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recent, p.behindFor, p.probing = min(p.recent, p.running), p.behindFor+2*delay, false
	if delay <= maxSchedulingDelay || delay <= dangerousDelay && p.behindFor >= slowBatchEvery {
		p.recent, p.behindFor, p.singles = 0, 0, nil
		p.batches.Add(1)
	} else {
		p.wasBehind = true
		p.holdClaimsLocked()
	}
	if p.behindFor >= slowBatchEvery<<len(p.singles) {
		p.admitSingleLocked()
	}
	p.admitLocked()
	if p.measuring = len(p.line) > 0; !p.measuring && p.drained != nil {
		close(p.drained)
		p.drained, p.wasBehind, p.returned = nil, false, 0
	}
	return p.measuring
}

func (p *pace) holdClaimsLocked() {
	if p.drained == nil {
		p.drained = make(chan struct{})
	}
}

// hold gives nil unless claims must wait for the line.
func (p *pace) hold() (drained <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.drained
}

func (p *pace) holdsClaims() bool { return p.hold() != nil }

// awaitRoom returns once the worker may take in more runs, or ctx has ended. It tells how many, up to most.
func (p *pace) awaitRoom(ctx context.Context, most int) int {
	drained := p.hold()
	if drained == nil {
		return most
	}
	most = min(most, claimAfterLine)
	for {
		select {
		case <-drained:
			return most
		case <-ctx.Done():
			return most
		case <-time.After(linePatience):
			if runs := p.takeRoomBesideLine(most); runs > 0 {
				return runs
			}
		}
	}
}

// takeRoomBesideLine tells how many runs a claim may take though the line has not ended.
func (p *pace) takeRoomBesideLine(most int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.wasBehind {
		return most
	}
	runs := min(most, p.returned/piecesPerClaim)
	p.returned -= runs * piecesPerClaim
	return runs
}

// executeInTurn is execute at the worker's pace. The attempt is late if its code may not begin after all, and then has a failure if it never may.
func (s *step) executeInTurn(policy Policy, code func(context.Context) Attempt) Attempt {
	w := s.run.worker
	if w.Remote != nil {
		if s.WaitOutJam() {
			return Attempt{Late: true}
		}
		return s.execute(policy, code)
	}
	turn, ok := w.pace.begin(s.run.lease.ctx.Done(), w.stopping)
	if !ok {
		return Attempt{Late: true}
	}
	defer w.pace.end(turn, w.pace.batches.Load())
	if s.kind == api.StepKind_STEP_KIND_CALL { // The wait may have outlasted what it knew of its jobs' leases.
		if lost := s.confirmJobs(); lost != nil {
			return Attempt{Late: true, Failure: lost}
		}
	}
	// It keeps its turn while it renews its clearance, since a second wait in the line would outlast that too.
	if !s.isCleared() && (s.awaitClearance() != cleared || s.run.mustStandDown() || !s.isCleared()) {
		return Attempt{Late: true}
	}
	return s.execute(policy, code)
}

// beginInTurn has the run's code begin at the worker's pace too, since a replay computes. The turn ends at the first new step.
func (r *run) beginInTurn() {
	w := r.worker
	if w.Remote != nil {
		return
	}
	turn, ok := w.pace.begin(r.lease.ctx.Done(), w.stopping)
	if !ok {
		r.leave(r.handBack())
	}
	r.turn, r.turnsBatches = turn, w.pace.batches.Load()
	r.hasTurn.Store(true)
	if turn != nil && r.mustMakeRoom() {
		r.leave(r.handBack())
	}
}

func (r *run) endTurn() {
	if r.hasTurn.Swap(false) {
		r.worker.pace.end(r.turn, r.turnsBatches)
	}
}

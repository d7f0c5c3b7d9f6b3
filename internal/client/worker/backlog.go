package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

// The user's code may wait for something that only this process is short of, such as a connection or a lock. A worker cannot see that
// line, but it sees that the pieces of code in progress take longer than usual. The usual time rises only by what has begun in a
// cold worker, so a line that warmth has brought about never becomes usual.

const (
	// Code has a backlog if for backlogPatience on end, more than backlogSlack pieces run, and take backlogFactor times as long as usual.
	backlogFactor, backlogSlack = 2, 3
	backlogPatience             = 20 * time.Millisecond
	// Mean times are of about the last piecesTimed. None over longestUsual counts as usual, so an outage teaches no patience.
	piecesTimed  = 128
	longestUsual = 250 * time.Millisecond
)

// meanTime is a mean that fades.
type meanTime struct {
	mean  time.Duration
	count int
}

func (m *meanTime) add(took time.Duration) {
	m.count = min(m.count+1, piecesTimed)
	m.mean = min(m.mean+(took-m.mean)/time.Duration(m.count), longestUsual)
}

// codeMeter watches one kind of the user's code. Its times are those of workerTime.
type codeMeter struct {
	// awaitingCluster counts the running pieces that wait for Keelson, which would be no quicker for another worker.
	awaitingCluster atomic.Int32

	mu              sync.Mutex
	running         int
	sumOfBegins     time.Duration // It may wrap around.
	usual, recent   meanTime
	begun, finished runRate
	// overSince is since when the code has been slow, if it is. backlogAt is when that had last lasted too long.
	overSince, backlogAt time.Duration
	// coldFrom is from when on code begins in a cold worker, unless that states warmth again.
	coldFrom time.Duration
}

var processStart = time.Now()

// workerTime is cheaper than time.Now, and never 0.
func workerTime() time.Duration { return time.Since(processStart) + 1 }

func (m *codeMeter) begin(now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running, m.sumOfBegins = m.running+1, m.sumOfBegins+now
	m.begun.add(1, now)
	m.judge(now)
}

// end is told for how long the cluster has held the piece up.
func (m *codeMeter) end(began, heldUp, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running, m.sumOfBegins = m.running-1, m.sumOfBegins-began
	m.finished.add(1, now)
	took := max(now-began-heldUp, 0)
	if m.recent.add(took); began >= m.coldFrom {
		m.usual.add(took)
	} else {
		m.usual.mean = min(m.usual.mean, m.recent.mean)
	}
	m.judge(now)
}

// isSlow must not wait for pieces to end. They take about twice their mean age, and by Little's law their number over their rate of
// finishing. The first is too high as a burst ends and the second as one begins, so both must agree.
func (m *codeMeter) isSlow(now time.Duration) bool {
	beyondSlack := m.running - int(m.awaitingCluster.Load()) - backlogSlack
	if beyondSlack <= 0 {
		return false
	}
	running, tooLong := time.Duration(m.running), backlogFactor*m.usual.mean
	meanAge := (running*now - m.sumOfBegins) / running
	return meanAge > tooLong/2+backlogPatience && float64(beyondSlack) > m.finished.add(0, now)*tooLong.Seconds()
}

func (m *codeMeter) judge(now time.Duration) {
	switch {
	case !m.isSlow(now):
		m.overSince = 0
	case m.overSince == 0:
		m.overSince = now
	case now-m.overSince >= backlogPatience:
		m.backlogAt = now
	}
}

// read gives the time of the last backlog, or 0, and what share of the pieces that begin lately also finish.
func (m *codeMeter) read(now time.Duration) (backlogAt time.Duration, finishing float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.judge(now)
	return m.backlogAt, (m.finished.add(0, now) + leastRate) / (m.begun.add(0, now) + leastRate)
}

func (m *codeMeter) learnFrom(coldFrom time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.coldFrom = coldFrom
}

// enterCode and leaveCode surround each piece of the workflow's own code, which lies between two steps.
func (b *Branch) enterCode() {
	now := workerTime()
	if b.codeSince.CompareAndSwap(0, int64(now)) {
		b.run.worker.appetite.code[betweenSteps].begin(now)
	}
}

func (b *Branch) leaveCode() {
	if began := b.codeSince.Swap(0); began != 0 {
		b.run.worker.appetite.code[betweenSteps].end(time.Duration(began), 0, workerTime())
	}
}

// callMetered runs the code of an attempt.
func (e *execution) callMetered(code func(context.Context) Attempt) Attempt {
	meter, began := &e.step.run.worker.appetite.code[inCommit], workerTime()
	if e.step.kind == api.StepKind_STEP_KIND_CALL {
		meter = &e.step.run.worker.appetite.code[inCall]
	}
	e.stopwatch.CountIn(&meter.awaitingCluster)
	meter.begin(began)
	defer func() {
		heldUp := e.stopwatch.CountIn(nil)
		meter.end(began, heldUp, workerTime())
	}()
	return e.callListed(code)
}

package worker

import (
	"math"
	"runtime"
	"sync"
	"time"
)

// A worker that gets a few answers at a time spends more on waking than on its steps. So leaders serve the warmest first, and work
// gathers on few (partition/warm.go). That must stop before steps wait for each other here while other workers are idle. A worker
// therefore asks for only a little more than it has lately had, for no more than takes a small share of its processors, and for
// nothing once its outside calls slow down, as they do behind a pool of connections. journal/design/warm-workers.md has the numbers.

const (
	// warmthSince is the first format with Claim.warmth and Claim.appetite.
	warmthSince = 14
	// A worker is warm from warmRuns a second on. Below that, its wake-ups cost too little to give up an even load for.
	warmRuns = 64
	// Rates are over about warmthMemory. The appetite of a lease is at most appetiteGrowth times its rate, and warmRuns to begin with.
	warmthMemory   = 250 * time.Millisecond
	appetiteGrowth = 1.5
	// Calls are timed callsTimed at a time. If they take callSlowdown times as long as the quickest such batch, and slowCallSlack more,
	// the worker is not warm for coolTime.
	callsTimed    = 64
	callSlowdown  = 2
	slowCallSlack = 5 * time.Millisecond
	coolTime      = 3 * time.Second
)

// warmCores is how many cores a process with so many processors may use, and still ask for more runs. Beyond one core, answers come
// in batches anyway. Go counts two processors in a container that has only a fraction of one, so those two count for nothing.
func warmCores(processors int) float64 { return min(max(float64(processors-2)/4, 0), 1) }

// runRate is a count of runs that fades.
type runRate struct {
	perSecond float64
	at        time.Time
}

func (r *runRate) add(runs int, now time.Time) float64 {
	if now.After(r.at) {
		r.perSecond, r.at = r.perSecond*math.Exp(-float64(now.Sub(r.at))/float64(warmthMemory)), now
	}
	r.perSecond += float64(runs) / warmthMemory.Seconds()
	return r.perSecond
}

// appetite decides what a worker's claims say of its warmth. It has no timer, and costs an idle worker nothing.
type appetite struct {
	// cpu is what the process has used, and cores how many it may.
	cpu   func() time.Duration
	cores float64

	// mu also guards the runRate of each lease.
	mu   sync.Mutex
	runs runRate
	// growth is by how much the runs may grow, as of lookedAt, when the process had used cpuThen.
	growth   float64
	lookedAt time.Time
	cpuThen  time.Duration
	// The batch that is being timed has so many calls, which took callTime. quickestBatch is 0 before the first has ended.
	calls                   int
	callTime, quickestBatch time.Duration
	coolUntil               time.Time
}

func (a *appetite) init() { a.cpu, a.cores = processCPU, warmCores(runtime.GOMAXPROCS(0)) }

// noteRuns is for the answer to a claim of a lease.
func (a *appetite) noteRuns(lease *runRate, runs int, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.runs.add(runs, now)
	lease.add(runs, now)
}

// noteCall is for an attempt that has ended.
func (a *appetite) noteCall(began, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.callTime += now.Sub(began)
	if a.calls++; a.calls < callsTimed {
		return
	}
	switch mean := a.callTime / callsTimed; {
	case a.quickestBatch == 0 || mean < a.quickestBatch || now.Before(a.coolUntil): // While it is cool, calls take what they must.
		a.quickestBatch = mean
	case mean > callSlowdown*a.quickestBatch+slowCallSlack:
		a.quickestBatch, a.coolUntil = 0, now.Add(coolTime)
	}
	a.calls, a.callTime = 0, 0
}

// of gives the warmth and the appetite for a lease's next claim, or zeros.
func (a *appetite) of(lease *runRate, now time.Time) (warmth, runsPerSecond uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	rate := a.runs.add(0, now)
	if rate < warmRuns || a.cores == 0 || now.Before(a.coolUntil) {
		return 0, 0
	}
	if since := now.Sub(a.lookedAt); since >= warmthMemory {
		cpu := a.cpu()
		a.growth = min(a.cores*float64(since)/float64(max(cpu-a.cpuThen, 1)), appetiteGrowth)
		a.lookedAt, a.cpuThen = now, cpu
	}
	return uint32(rate), uint32(a.growth * max(lease.add(0, now), warmRuns))
}

// warmth is for the lease's next claim. A node cannot tell how loaded the process is for which it works.
func (l *lease) warmth() (warmth, appetite uint32) {
	if l.Remote != nil || !knowsCPU || !l.Driver.HasFormat(warmthSince) || l.calls.areScarce() {
		return 0, 0
	}
	return l.appetite.of(&l.runRate, time.Now())
}

package worker

import (
	"cmp"
	"math"
	"runtime"
	"sync"
	"time"
)

// A worker that gets a few answers at a time spends more on waking than on its steps. So leaders serve the warmest first, and work
// gathers on few (partition/warm.go). That must stop before steps wait for each other here while other workers are idle. A worker
// therefore asks for only a little more than it has lately had, for no more than takes a small share of its processors, and for
// less once its outside calls slow down, as they do behind a pool of connections. journal/design/warm-workers.md has the numbers.

const (
	// warmthSince is the first format with Claim.warmth and Claim.appetite.
	warmthSince = 14
	// A worker is warm from warmRuns a second on. Below that, its wake-ups cost too little to give up an even load for.
	warmRuns = 64
	// Rates are over about warmthMemory. The appetite of a lease is at most appetiteGrowth times its rate, and warmRuns to begin with.
	warmthMemory   = 250 * time.Millisecond
	appetiteGrowth = 1.5
	// Calls have slowed down if about the last recentCalls take callSlowdown times as long as the quickest batch of callsTimed did, and
	// slowCallSlack more. The worker then asks for half of its runs at most, and that ceiling doubles in each ceilingDoubling.
	recentCalls     = 8
	callsTimed      = 64
	callSlowdown    = 2
	slowCallSlack   = 5 * time.Millisecond
	ceilingDoubling = 5 * time.Second
)

// mostWarmCores is a variable for the sake of tests. Beyond one core, answers come in batches anyway.
var mostWarmCores = 1.0

// warmCores is how many cores a process with so many processors may use, and still ask for more runs.
// Go counts two processors in a container that has only a fraction of one, so those two count for nothing.
func warmCores(processors int) float64 { return min(max(float64(processors-2)/4, 0), mostWarmCores) }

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

// callTimes watches how long calls take.
type callTimes struct {
	recent time.Duration
	// The batch that is being timed has count calls, which took sum. quickest is the least mean of a batch, or 0 before the first.
	count         int
	sum, quickest time.Duration
}

func (c *callTimes) slowDownWith(took time.Duration) bool {
	c.recent, c.sum, c.count = c.recent+(took-c.recent)/recentCalls, c.sum+took, c.count+1
	if c.count == callsTimed {
		mean := c.sum / callsTimed
		c.count, c.sum, c.quickest = 0, 0, min(cmp.Or(c.quickest, mean), mean)
	}
	return c.quickest != 0 && c.recent > callSlowdown*c.quickest+slowCallSlack
}

// appetite decides what a worker's claims say of its warmth. It has no timer, and costs an idle worker nothing.
type appetite struct {
	// cpu is what the process has used, and cores how many it may.
	cpu   func() time.Duration
	cores float64

	// mu also guards the runRate of each lease.
	mu   sync.Mutex
	runs runRate
	// growth is by how much its processors let the runs grow, as of lookedAt, when the process had used cpuThen.
	growth   float64
	lookedAt time.Time
	cpuThen  time.Duration
	calls    callTimes
	// ceiling is the runs a second that it may ask for as of slowedAt, when its calls last slowed down, if ever.
	ceiling  float64
	slowedAt time.Time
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
	if a.calls.slowDownWith(now.Sub(began)) {
		a.calls, a.ceiling, a.slowedAt = callTimes{}, a.runs.add(0, now)/2, now
	}
}

// of gives the warmth and the appetite for a lease's next claim, or zeros.
func (a *appetite) of(lease *runRate, now time.Time) (warmth, runsPerSecond uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	rate := a.runs.add(0, now)
	if rate < warmRuns || a.cores == 0 {
		return 0, 0
	}
	if since := now.Sub(a.lookedAt); since >= warmthMemory {
		cpu := a.cpu()
		a.growth = min(a.cores*float64(since)/float64(max(cpu-a.cpuThen, 1)), appetiteGrowth)
		a.lookedAt, a.cpuThen = now, cpu
	}
	growth := a.growth
	if a.ceiling > 0 {
		growth = min(growth, a.ceiling*math.Exp2(float64(now.Sub(a.slowedAt))/float64(ceilingDoubling))/rate)
	}
	return uint32(rate), uint32(growth * max(lease.add(0, now), warmRuns))
}

// warmth is for the lease's next claim. A node cannot tell how loaded the process is for which it works.
func (l *lease) warmth() (warmth, appetite uint32) {
	if l.Remote != nil || !knowsCPU || !l.Driver.HasFormat(warmthSince) || l.calls.areScarce() {
		return 0, 0
	}
	return l.appetite.of(&l.runRate, time.Now())
}

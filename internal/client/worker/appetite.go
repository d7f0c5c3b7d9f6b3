package worker

import (
	"math"
	"runtime"
	"sync"
	"time"
)

// A worker that gets a few answers at a time spends more on waking than on its steps. So leaders serve the warmest first, and work
// gathers on few (partition/warm.go). That must stop before steps wait for each other here while other workers are idle. A worker
// therefore asks for only a little more than it has lately finished, for no more than takes a small share of its processors, and for
// nothing once the user's code has a backlog (backlog.go) or keeps going wrong (setbacks.go). It is then cold, and takes turns.
// journal/design/warm-workers.md has the numbers.

const (
	// warmthSince is the first format with Claim.warmth and Claim.appetite.
	warmthSince = 14
	// Rates are over about warmthMemory. The appetite of a lease is at most appetiteGrowth times its rate, or leastRate if that is more.
	warmthMemory   = 250 * time.Millisecond
	appetiteGrowth = 1.25
	leastRate      = 16
	// A warm lease parks one more claim for each runsPerExtraClaim of its appetite, since each claim also gets a turn.
	runsPerExtraClaim = 32
	// After a backlog or setbacks a worker is cold for firstChill. That doubles, up to longestChill, each time that warmth leads to more
	// within longestChill. What warmth has brought is taken to be gone after afterglow.
	firstChill, longestChill = 2 * time.Second, 64 * time.Second
	afterglow                = time.Second
)

// Each kind of the user's code has a meter of its own, or slow calls would hide a line of quick commits.
const (
	betweenSteps = iota
	inCommit
	inCall
	kindsOfCode
)

// These are variables for the sake of tests.
var (
	// A worker is warm from warmRuns a second on. Below that, its wake-ups cost too little to give up an even load for.
	warmRuns = 64.0
	// Beyond one core, answers come in batches anyway.
	mostWarmCores = 1.0
)

// warmCores is how many cores a process with so many processors may use, and still ask for more runs.
// Go counts two processors in a container that has only a fraction of one, so those two count for nothing.
func warmCores(processors int) float64 { return min(max(float64(processors-2)/4, 0), mostWarmCores) }

// runRate is a count of runs that fades.
type runRate struct {
	perSecond float64
	at        time.Duration
}

func (r *runRate) add(runs int, now time.Duration) float64 {
	if now > r.at {
		r.perSecond, r.at = r.perSecond*math.Exp(-float64(now-r.at)/float64(warmthMemory)), now
	}
	r.perSecond += float64(runs) / warmthMemory.Seconds()
	return r.perSecond
}

// appetite decides what a worker's claims say of its warmth. It has no timer, and costs an idle worker nothing.
type appetite struct {
	// cpu is what the process has used, and cores how many it may.
	cpu   func() time.Duration
	cores float64
	code  [kindsOfCode]codeMeter
	setbacks

	// mu also guards the runRate of each lease.
	mu   sync.Mutex
	runs runRate
	// growth is by how much its processors let the runs grow, as of lookedAt, when the process had used cpuThen.
	growth   float64
	lookedAt time.Duration
	cpuThen  time.Duration
	// warmAt is when it last stated warmth, if it has since its last chill. That lasts for chill, and until coldUntil.
	warmAt, chill, coldUntil time.Duration
}

func (a *appetite) init() { a.cpu, a.cores = processCPU, warmCores(runtime.GOMAXPROCS(0)) }

// noteRuns is for the answer to a claim of a lease.
func (a *appetite) noteRuns(lease *runRate, runs int, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.runs.add(runs, now)
	lease.add(runs, now)
}

// keepsUp tells what share of its runs the user's code keeps up with. That is none while trouble, now or lately, keeps the worker cold.
func (a *appetite) keepsUp(now time.Duration) float64 {
	troubleAt, share := time.Duration(a.sickAt.Load()), 1.0
	for i := range a.code {
		at, finishing := a.code[i].read(now)
		troubleAt, share = max(troubleAt, at), min(share, finishing)
	}
	if a.warmAt != 0 && troubleAt >= a.warmAt && troubleAt < a.warmAt+afterglow {
		if troubleAt-a.coldUntil > longestChill {
			a.chill = 0
		}
		a.chill = min(max(2*a.chill, firstChill), longestChill)
		a.warmAt, a.coldUntil = 0, troubleAt+a.chill
	}
	if now < a.coldUntil || troubleAt != 0 && now < troubleAt+afterglow {
		return 0
	}
	return share
}

// of gives the warmth and the appetite for a lease's next claim, or zeros.
func (a *appetite) of(lease *runRate, now time.Duration) (warmth, runsPerSecond uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	rate, share := a.runs.add(0, now), a.keepsUp(now)
	if a.cores == 0 || share == 0 || rate < warmRuns {
		return 0, 0
	}
	if since := now - a.lookedAt; since >= warmthMemory {
		cpu := a.cpu()
		a.growth = min(a.cores*float64(since)/float64(max(cpu-a.cpuThen, 1)), appetiteGrowth)
		a.lookedAt, a.cpuThen = now, cpu
	}
	a.warmAt = now
	for i := range a.code {
		a.code[i].learnFrom(now + afterglow)
	}
	return uint32(rate), uint32(a.growth * share * max(lease.add(0, now), leastRate))
}

// warmth is for the lease's next claim. A node cannot tell how loaded the process is for which it works.
func (l *lease) warmth() (warmth, appetite uint32) {
	if l.appetite.cores == 0 || l.Remote != nil || !knowsCPU || !l.Driver.HasFormat(warmthSince) || l.calls.areScarce() {
		return 0, 0
	}
	return l.appetite.of(&l.runRate, workerTime())
}

package worker

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// diner is a worker with one lease, on a simulated clock. Its leader gives it an even share of the runs, or its appetite if that is more.
type diner struct {
	appetite
	lease     runRate
	dice      *rand.Rand
	now, used time.Duration
	// cost is the CPU of a run. Each has one piece of code of this kind, of which ends says when it is done if it begins now.
	cost time.Duration
	kind int
	ends func() time.Duration
	// gap is the time to the next run, of which the mean is 1.
	gap     func() float64
	running []dish
	took    []time.Duration
}

type dish struct{ began, ends time.Duration }

func newDiner(processors int, cost time.Duration, seed uint64) *diner {
	d := &diner{now: time.Second, cost: cost, dice: rand.New(rand.NewPCG(seed, 0))}
	d.ends = func() time.Duration { return d.now + 10*time.Millisecond }
	d.gap = d.dice.ExpFloat64
	d.cpu, d.cores = func() time.Duration { return d.used }, warmCores(processors)
	return d
}

// dine returns the highest rate that it was given, and the last.
func (d *diner) dine(share float64, length time.Duration) (highest, last float64) {
	const tick = time.Millisecond
	meter, owed := &d.code[d.kind], 0.0
	for range length / tick {
		d.now += tick
		d.running = slices.DeleteFunc(d.running, func(p dish) bool {
			if p.ends <= d.now {
				meter.end(p.began, 0, d.now)
				d.took = append(d.took, d.now-p.began)
			}
			return p.ends <= d.now
		})
		_, wanted := d.of(&d.lease, d.now)
		last = max(share, float64(wanted))
		highest = max(highest, last)
		for owed += last * tick.Seconds(); owed >= 0; owed -= d.gap() {
			d.used += d.cost
			d.noteRuns(&d.lease, 1, d.now)
			meter.begin(d.now)
			d.running = append(d.running, dish{d.now, d.ends()})
		}
	}
	return highest, last
}

// usePool has each piece of code hold one of so many connections.
func (d *diner) usePool(connections int, each time.Duration) (freeAt []time.Duration) {
	freeAt = make([]time.Duration, connections)
	d.ends = func() time.Duration {
		slices.Sort(freeAt)
		freeAt[0] = max(freeAt[0], d.now) + each
		return freeAt[0]
	}
	return freeAt
}

func TestAWorkerAsksForWhatASmallShareOfItsProcessorsCanDo(t *testing.T) {
	for name, c := range map[string]struct {
		processors  int
		cost        time.Duration
		share, rate float64
	}{
		"quick runs":         {32, 200 * time.Microsecond, 100, 5000},
		"runs that compute":  {32, 5 * time.Millisecond, 100, 200},
		"a small machine":    {4, 200 * time.Microsecond, 100, 2500},
		"a part of one core": {2, 200 * time.Microsecond, 100, 100},
		"few runs":           {32, 200 * time.Microsecond, 40, 40},
		"a share over that":  {32, 200 * time.Microsecond, 10_000, 10_000},
	} {
		d := newDiner(c.processors, c.cost, 1)
		d.gap = func() float64 { return 1 }
		if highest, last := d.dine(c.share, 10*time.Second); highest > 1.8*c.rate || last < 0.8*c.rate || last > 1.2*c.rate {
			t.Errorf("%s: it got up to %.0f runs a second, and %.0f in the end, and should get about %.0f", name, highest, last, c.rate)
		}
	}
}

func TestWarmthBuildsNoLongLineBehindABottleneck(t *testing.T) {
	for seed := range uint64(30) {
		d := newDiner(32, 200*time.Microsecond, seed)
		connections := 1 + d.dice.IntN(10)
		capacity := 120 + 400*d.dice.Float64()
		each := time.Duration(float64(connections) / capacity * float64(time.Second))
		d.kind = d.dice.IntN(kindsOfCode)
		d.usePool(connections, each)
		highest, _ := d.dine(capacity*0.6, time.Minute)
		slices.Sort(d.took)
		if longest := slices.Max(d.took); highest < 0.8*capacity || longest > 3*each+150*time.Millisecond {
			t.Errorf("seed %d: with %d connections for %v each, it got up to %.0f runs a second, and one took %v", seed, connections, each, highest, longest)
		}
	}
}

func TestAnOutageTeachesAWorkerNoPatience(t *testing.T) {
	d := newDiner(32, 200*time.Microsecond, 1)
	d.usePool(1, 8*time.Millisecond)[0] = d.now + 10*time.Second
	d.dine(70, 30*time.Second)
	d.took = nil
	if d.dine(70, time.Minute); slices.Max(d.took) > time.Second {
		t.Errorf("a piece of code of 8 ms took %v", slices.Max(d.took))
	}
}

func TestCallsThatTakeLongAtRandomLeaveAWorkerWarm(t *testing.T) {
	for seed := range uint64(5) {
		d := newDiner(32, time.Millisecond, seed)
		d.ends = func() time.Duration { return d.now + time.Duration(20+d.dice.IntN(180))*time.Millisecond }
		d.dine(100, 15*time.Second)
		d.took = nil
		if d.dine(100, 10*time.Second); len(d.took) < 8000 {
			t.Errorf("seed %d: it got %d runs in 10 s, and has room for 10,000", seed, len(d.took))
		}
	}
}

// Each sickness has a share of the steps fail, for as long as they come back to this worker. Other steps fail now and then, and once.
func TestWarmthDrawsFewStepsThatGoWrong(t *testing.T) {
	for seed := range uint64(30) {
		d := newDiner(32, time.Millisecond, seed)
		sickShare, hasOwnName, attempts := 0.0, seed%2 == 0, uint32(1+d.dice.IntN(5))
		if !hasOwnName {
			attempts += 2 // Only its retries can tell it from the others.
		}
		wrong := 0
		d.ends = func() time.Duration {
			if d.dice.Float64() < sickShare {
				wrong++
				for failures := range attempts {
					d.noteSetback(map[bool]string{true: "rare", false: "charge"}[hasOwnName], failures, d.now)
				}
			} else if d.dice.IntN(50) == 0 {
				d.noteSetback("charge", 0, d.now)
				d.noteSuccess("charge", 1)
			} else {
				d.noteSuccess("charge", 0)
			}
			return d.now
		}
		const turns, length = 100, time.Minute
		if _, last := d.dine(turns, 10*time.Second); last < 5*turns {
			t.Errorf("seed %d: a healthy worker gets only %.0f runs a second", seed, last)
		}
		sickShare = math.Pow(100, -d.dice.Float64())
		d.dine(turns, length)
		if inTurn := sickShare * turns * length.Seconds(); float64(wrong) > 1.5*inTurn+20 {
			t.Errorf("seed %d: %d steps went wrong, and about %.0f would have without warmth", seed, wrong, inTurn)
		}
	}
}

func TestCodeThatWaitsForTheClusterIsNoBacklog(t *testing.T) {
	var meter codeMeter
	meter.awaitingCluster.Store(100)
	for range 100 {
		meter.begin(time.Second)
	}
	meter.read(2 * time.Second)
	if at, _ := meter.read(3 * time.Second); at != 0 {
		t.Error("waits for the cluster count as a backlog")
	}
	meter.awaitingCluster.Store(0)
	meter.read(4 * time.Second)
	if at, _ := meter.read(5 * time.Second); at == 0 {
		t.Error("code that never ends is no backlog")
	}
}

// This worker is never warm, and has no driver, so a claim would end the test.
func TestAColdWorkerEndsTheClaimsThatWarmthHasAdded(t *testing.T) {
	l := callOf(t, time.Hour).run.lease
	l.worker = new(worker)
	l.isolation.init()
	l.credit.init(claimLimit)
	l.extraClaims.Store(1)
	if l.keepClaiming(extraClaimLimit, warmLoop); l.extraClaims.Load() != 0 || l.credit.free.Load() != claimLimit {
		t.Error("the loop is still counted, or has kept its credit")
	}
}

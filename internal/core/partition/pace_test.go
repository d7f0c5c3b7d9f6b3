package partition

import (
	"math/rand/v2"
	"testing"
	"time"
)

// settledInterval is what a pacer arrives at, under a steady load whose entries take a fixed time, and all but a few
// of them wait for some more.
func settledInterval(requestsPerS float64, took, queueing time.Duration) time.Duration {
	var p pacer
	for i := range 20 * pacerMemory {
		delay := queueing
		if i%(2*pacerMemory) == 0 {
			delay = 0
		}
		p.applied(took+delay, int(requestsPerS*p.interval().Seconds()+0.5))
	}
	return p.interval()
}

func TestTheIntervalBetweenEntriesFollowsTheLoadAndTheTimeOfACommit(t *testing.T) {
	const us = time.Microsecond
	for _, c := range []struct {
		name                     string
		requestsPerS             float64
		took, queueing, from, to time.Duration
	}{
		{"few requests", 1000, 1000 * us, 0, EntryInterval, EntryInterval},
		{"many requests", 18_000, 1000 * us, 0, 1300 * us, 1500 * us},
		{"a flood", 500_000, 1000 * us, 0, minGatherTime, minGatherTime},
		{"many requests and slow commits", 18_000, 6000 * us, 0, 1900 * us, 2000 * us},
		{"many requests and crowded cores", 18_000, 1000 * us, 2000 * us, 1600 * us, 2000 * us},
		{"a full loop", 18_000, 1000 * us, time.Second, EntryInterval, EntryInterval},
	} {
		if got := settledInterval(c.requestsPerS, c.took, c.queueing); got < c.from || got > c.to {
			t.Errorf("with %s, entries are %v apart, and should be %v to %v", c.name, got, c.from, c.to)
		}
	}
}

func TestOneStallHardlyLengthensTheInterval(t *testing.T) {
	p := pacer{requests: 25, quickest: time.Millisecond}
	before := p.interval()
	if p.applied(time.Minute, 25); p.interval() > before {
		t.Errorf("the interval went from %v to %v", before, p.interval())
	}
}

// paceForASecond runs a pacer whose commits take a millisecond. In each step, arrivals is told how many requests were just answered.
func paceForASecond(p *pacer, arrivals func(answered int) int) (entries, requests int) {
	var d demand
	answers := map[time.Duration]int{}
	for now := time.Second; now < 2*time.Second; now += paceStep {
		answered := answers[now]
		if answered > 0 {
			p.applied(time.Millisecond, answered)
			d.entriesInFlight--
		}
		arrived := arrivals(answered)
		d.queued, d.unanswered = d.queued+arrived, d.unanswered+arrived-answered
		if d.queued > 0 && now >= p.nextAt(d) {
			p.proposed(now, d)
			answers[now+time.Millisecond] = d.queued
			entries, requests = entries+1, requests+d.queued
			d.queued, d.entriesInFlight = 0, d.entriesInFlight+1
		}
	}
	return entries, requests
}

const paceStep = 10 * time.Microsecond

// atRandom brings requests in fours, whether or not any were answered.
func atRandom(perSecond float64) func(int) int {
	random := rand.New(rand.NewPCG(1, 2))
	return func(int) int {
		if random.Float64() < perSecond/4*paceStep.Seconds() {
			return 4
		}
		return 0
	}
}

// inTurn has callers who each send a request when their last is answered, four in a step.
func inTurn(callers int) func(int) int {
	return func(answered int) int {
		callers += answered
		sent := min(callers, 4)
		callers -= sent
		return sent
	}
}

func TestABusyLeaderKeepsToItsBudgetUntilEntriesFill(t *testing.T) {
	budget := int(time.Second / EntryInterval)
	if entries, _ := paceForASecond(new(pacer), atRandom(18_000)); entries > budget*11/10 {
		t.Errorf("it made %d entries in a second, and its budget is %d", entries, budget)
	}
	if entries, requests := paceForASecond(new(pacer), atRandom(100_000)); entries < 2*budget || requests/entries < payingRequests*9/10 {
		t.Errorf("it made %d entries of %d requests, and should make one of about every %d", entries, requests, payingRequests)
	}
}

func TestCallersWhoWaitForTheirAnswersAreNotHeldToTheBudget(t *testing.T) {
	for callers, least := range map[int]int{1: 1000, 4: 1000, 48: 800, 256: 600} {
		if _, requests := paceForASecond(new(pacer), inTurn(callers)); requests/callers < least {
			t.Errorf("each of %d callers had %d commits in a second, and should have %d", callers, requests/callers, least)
		}
	}
}

func TestAnEntryThatHoldsUpATurnIsNotHeldToTheBudget(t *testing.T) {
	p := pacer{requests: 36, lastSize: 36, crowd: 80}
	plain, turn := p.nextAt(demand{queued: 9, unanswered: 9}), p.nextAt(demand{queued: 9, unanswered: 9, contended: true})
	if plain != EntryInterval || turn != time.Millisecond {
		t.Errorf("an entry waits for %v, and for %v if it holds up a turn", plain, turn)
	}
}

func TestOnlyALoadThatKeepsWaitingForTheBudgetSuitsABeat(t *testing.T) {
	for name, arrivals := range map[string]func(int) int{
		"a trickle": atRandom(1000), "a flood": atRandom(100_000), "a lone caller": inTurn(1), "callers who wait": inTurn(48),
	} {
		var p pacer
		if paceForASecond(&p, atRandom(18_000)); !p.steady {
			t.Fatal("a steady load does not suit it")
		}
		p.lastAt = 0
		if paceForASecond(&p, arrivals); p.steady {
			t.Errorf("it still suits %s", name)
		}
	}
}

func TestOnTheBeatAnEntryWaitsForItButNotForEver(t *testing.T) {
	p, d := pacer{steady: true, steadiness: steadyEntries, crowd: 80}, demand{queued: 40, unanswered: 40, onBeat: true}
	p.proposed(time.Second, d)
	before := p.nextAt(d)
	if p.beat(); before != time.Second+beatPatience || p.nextAt(d) > time.Second || !p.steady {
		t.Errorf("the next entry is due at %v before the beat, and at %v after it", before, p.nextAt(d))
	}
	for range idleBeats {
		p.beat()
	}
	if p.steady {
		t.Error("an idle leader keeps the clock running")
	}
}

func TestOnACrowdedNodeSmallEntriesSuitABeatAndALoneCallerDoesNot(t *testing.T) {
	light, lone := pacer{nodeCrowded: true}, pacer{nodeCrowded: true}
	for i := range 3 * crowdMemory {
		light.proposed(0, demand{queued: 8 - i%8, unanswered: 8 - i%8})
		lone.proposed(0, demand{queued: 1, unanswered: 1})
	}
	if !light.steady || lone.steady {
		t.Errorf("it suits a light load: %v, and a lone caller: %v", light.steady, lone.steady)
	}
	for range crowdedIdleBeats {
		if light.beat(); !light.steady {
			t.Fatal("a short lull has taken a light leader off the beat")
		}
	}
	if light.beat(); light.steady {
		t.Error("an idle leader keeps the clock running")
	}
}

func TestALeaderWhoseCoresAreShortStaysOnTheBeat(t *testing.T) {
	p := pacer{steady: true, steadiness: steadyEntries, queueing: EntryInterval}
	for i := range 2 * steadyEntries {
		p.proposed(p.lastAt+4*EntryInterval, demand{queued: 200, unanswered: 200 * (i + 1)})
		if !p.steady {
			t.Fatalf("it has left after %d late entries", i+1)
		}
	}
}

func TestAnEntryWaitsForASlowBeatToo(t *testing.T) {
	const interval = 6 * EntryInterval
	p := Partition{leader: &leader{pacer: pacer{steady: true, steadiness: steadyEntries, crowd: 80}}}
	pacer, d := &p.leader.pacer, demand{queued: 40, unanswered: 40, onBeat: true}
	p.Beat(interval)
	if pacer.proposed(time.Second, d); pacer.nextAt(d) <= time.Second+interval {
		t.Errorf("the next entry is due at %v, before the beat", pacer.nextAt(d))
	}
}

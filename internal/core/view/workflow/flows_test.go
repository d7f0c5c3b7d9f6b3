package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// entries logs some entries that may each handle a few deadlines.
func (c *cluster) entries(n int) {
	for range n {
		c.apply(home, &viewpb.Entry{DeadlineRows: 8})
	}
}

func TestAWaveOfTimersDelaysNoOtherWorkflowAndNoQueue(t *testing.T) {
	c := newCluster(t)
	for i := range 200 {
		c.do(&api.Start{RunId: in(home, fmt.Sprint("wave", i)), Workflow: "wave", DelayMs: second})
		c.do(&api.Push{Queue: "wave", Route: routes[home], DelayMs: second})
	}
	w := c.worker(home, minute)
	w.begin("r").step("0", yielding(sleep(2*second)))
	c.do(&api.Push{Queue: jobs, Route: routes[home], DelayMs: 2 * second})
	c.advance(3 * second)
	c.entries(4)
	want(t, "the run and the job that are claimed", len(w.claim(10)), 2)
}

// failMany has more runs fail so many times at a call than its retry budget holds, and leaves that budget empty.
func failMany(c *cluster, w *worker, name string, times int) {
	for i := range 1100 {
		h := w.begin(fmt.Sprint("failing", i))
		for range times - 1 {
			h.step("0", retry(name, 0))
			c.pass(20)
		}
		h.step("0", yielding(retry(name, minute)))
	}
	c.pass(minute + 1)
	claimed := 0
	for runs := w.claim(api.MaxPage); len(runs) > 0; runs = w.claim(api.MaxPage) {
		claimed += len(runs)
	}
	want(c.t, "retries let out at once", claimed, 1000)
}

func TestRetriesOfADeadServiceHoldUpNothingElse(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, 10*minute)
	failMany(c, w, "charge", 1)

	sleeper, mailer, both, succeeds := w.begin("sleeper"), w.begin("mailer"), w.begin("both"), w.begin("succeeds")
	sleeper.step("0", yielding(sleep(1)))
	mailer.step("0", yielding(retry("mail", 1)))
	both.step("0.0/0", retry("charge", 0))
	both.step("0.1/0", sleep(1))
	both.yield(both.News)
	c.pass(2)
	want(t, "other runs that woke", len(w.claim(10)), 3)

	var census view.Census
	for c.partitions[home].machine.TakeCensus(&census, c.at) {
	}
	want(t, "steps that wait for their budget", len(census.Retries), 1)
	want(t, "the step", census.Retries[0].Name+"/"+census.Retries[0].Step, flow+"/charge")

	succeeds.step("0", call("charge", "paid"))
	c.pass(0)
	want(t, "retries that a success let out", len(w.claim(10)), 1)
}

func TestInputsThatAlwaysFailDoNotHoldUpAFirstRetry(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, 10*minute)
	failMany(c, w, "charge", 3)
	unlucky := w.begin("unlucky")
	unlucky.step("0", yielding(retry("charge", 1)))
	c.pass(2)
	want(t, "the run that woke", w.take().id(), unlucky.id())
}

func TestRunsThatABacklogWokeComeAfterOthersButAreNotKeptOut(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, minute)
	for i := range 300 {
		w.begin(fmt.Sprint("wave", i)).step("0", yielding(sleep(second)))
	}
	for i := range 100 {
		w.begin(fmt.Sprint("signaled", i)).step("0", yielding(signalOr("go", minute)))
	}
	c.advance(2 * second)
	c.entries(40)
	for i := range 100 {
		c.signal(in(home, fmt.Sprint("signaled", i)), "go", "")
		c.do(&api.Start{RunId: in(home, fmt.Sprint("new", i)), Workflow: flow})
	}
	ofWave := 0
	for range 200 {
		if strings.Contains(w.claim(1)[0].id(), "wave") {
			ofWave++
		}
	}
	// The first entry woke 8 before the wave was known to be one. With equal shares it would have a third.
	if ofWave <= 8 || ofWave > 40 {
		t.Errorf("%d of 200 claims took a run of the wave", ofWave)
	}
	want(t, "runs left for a claim with room", len(w.claim(api.MaxPage)), 300)
}

// The timers fire while no worker claims, as after a restart of everything.
func TestAnEntrysClaimsTakeNoMoreOfAWaveThanItsRation(t *testing.T) {
	const runs, inputBytes, ration = 100, 32 << 10, 8
	c := newCluster(t)
	w := c.worker(home, minute)
	for i := range runs {
		c.do(&api.Start{RunId: in(home, fmt.Sprint("wave", i)), Workflow: flow, Input: make([]byte, inputBytes)})
		w.take().step("0", yielding(sleep(second)))
	}
	c.advance(2 * second)
	c.entries(40)
	w.claim(ration) // These were woken before the wave was known to be one.
	c.do(&api.Start{RunId: in(home, "new"), Workflow: flow})
	entry := &viewpb.Entry{DeadlineRows: ration}
	for range 3 {
		_, claim := c.prepare(w.claimCommand(api.MaxPage))
		entry.Commands = append(entry.Commands, claim)
	}
	applied, taken := c.apply(home, entry), 0
	for _, reply := range applied.Commands {
		taken += len(c.decode(reply).Results[0].GetClaim().GetRuns())
	}
	if taken < 2 || taken > 1+ration {
		t.Errorf("the claims took %d runs", taken)
	}
	c.wantStatus(in(home, "new"), api.RunStatus_RUN_STATUS_RUNNING)
	want(t, "the leader hears that the ration was too small", applied.Behind && applied.WaveInLine, true)
}

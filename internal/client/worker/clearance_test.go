package worker

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

// callOf is a call of a run whose lease is sure for so long.
func callOf(t *testing.T, sureFor time.Duration) *step {
	l := &lease{ctx: t.Context()}
	l.credit.init(1)
	l.renewed.Store(new(make(chan struct{})))
	l.countOn(time.Now().Add(sureFor))
	r := newRun(t.Context(), new(worker), l, &api.Activation{Hold: new(api.Hold)})
	return &step{Branch: &r.main, identity: identity{kind: api.StepKind_STEP_KIND_CALL}}
}

func TestHomesWordIsAsOldAsItsRequestAndASlowLinkStillLetsACallBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := callOf(t, time.Hour)
		for i, answer := range []struct {
			takes  time.Duration
			clears bool
		}{{newsLife / 2, true}, {time.Second, false}, {time.Second, false}, {time.Second, true}, {0, true}, {2 * newsLife, false}} {
			sent := time.Now()
			time.Sleep(answer.takes)
			if s.hear(nil, sent); s.isCleared() != answer.clears {
				t.Errorf("answer %d has taken %v, and whether it clears the call should be %v", i, answer.takes, answer.clears)
			}
		}
	})
}

// This worker has no driver, so a question would end the test.
func TestACallThatFollowsHomesAnswerPromptlyAsksNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, sent := callOf(t, time.Hour), time.Now()
		time.Sleep(50 * time.Millisecond)
		if s.takenByHome(new(api.Step), new(api.StepOutcome), sent); s.awaitClearance() != cleared {
			t.Error("the call may not begin")
		}
	})
}

func TestACallGivesItsSlotBackOnceItsHomeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := callOf(t, 0)
		slots := &s.run.worker.calls
		slots.init(2)
		slots.take(s.name)
		admitted := make(chan bool)
		go func() { admitted <- s.awaitSlot() }()
		synctest.Wait()
		slots.give(s.name)
		if <-admitted || !slots.take(s.name) {
			t.Error("a call whose lease is in doubt has kept the slot")
		}
	})
}

func TestCommitsWhoseReadsStallMakeRoomForOtherRunsWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := callOf(t, time.Hour).run.lease
		var all []*execution
		left := make(chan struct{})
		for range stalledPerCredit + 1 {
			r := newRun(t.Context(), new(worker), l, &api.Activation{Hold: new(api.Hold)})
			e := &execution{step: &step{Branch: &r.main, identity: identity{kind: api.StepKind_STEP_KIND_COMMIT}}, left: left}
			e.parent, e.began, e.timeout = t.Context(), time.Now(), time.Hour
			l.credit.reserve(t.Context(), 1) // It returns once the last run has lent its own.
			e.stopwatch.Wait()
			all = append(all, e)
			go e.watch()
		}
		last := all[stalledPerCredit]
		if <-last.Done(); !last.wasHeldUp() || all[0].wasHeldUp() {
			t.Error("the commit beyond the bound should be put off, and no other")
		}
		close(left)
		synctest.Wait()
		if l.credit.add(len(all)); l.credit.free.Load() != l.credit.total || l.credit.stalled.Load() != 0 {
			t.Errorf("%d of %d credits are free, and %d commits count as stalled", l.credit.free.Load(), l.credit.total, l.credit.stalled.Load())
		}
	})
}

func TestCodeThatWaitsBeginsWithoutBound(t *testing.T) {
	t.Parallel()
	var p pace
	p.init()
	for range 10 * p.batch {
		if _, ok := p.begin(t.Context().Done(), nil); !ok {
			t.Fatal("code was not let in")
		}
	}
}

func TestNoCodeBeginsAndNoRunIsClaimedWhileTheProcessorsAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := callOf(t, time.Hour)
		p := &s.run.worker.pace
		p.batch, p.measuring = 2, true // The test gives the measurements.
		var begun atomic.Int32
		var claimed atomic.Bool
		for range 3 * p.batch {
			commit := &step{Branch: s.Branch, identity: identity{kind: api.StepKind_STEP_KIND_COMMIT}}
			go commit.executeInTurn(Policy{Timeout: time.Hour}, func(context.Context) Attempt {
				begun.Add(1)
				<-t.Context().Done()
				return Attempt{}
			})
		}
		synctest.Wait()
		p.noteDelay(2 * maxSchedulingDelay)
		go func() { p.awaitRoom(t.Context(), claimLimit); claimed.Store(true) }()
		for batches := 1; batches <= 3; batches++ {
			if synctest.Wait(); int(begun.Load()) != batches*p.batch || claimed.Load() != (batches == 3) {
				t.Errorf("after %d good measurements, %d have begun, and claiming is %v", batches-1, begun.Load(), claimed.Load())
			}
			p.noteDelay(0)
		}
	})
}

func TestCodeStillBeginsSlowlyWhileOtherCodeKeepsTheProcessorsBusy(t *testing.T) {
	p := pace{batch: 1, measuring: true}
	p.join()
	admitted := p.join()
	for range slowBatchEvery / maxSchedulingDelay {
		p.noteDelay(2 * maxSchedulingDelay)
	}
	if !isClosed(admitted) {
		t.Error("code that only waits keeps all other code from beginning")
	}
}

func TestCodeBeginsSinglyHoweverFarTheProcessorsAreBehind(t *testing.T) {
	p := pace{batch: 1, measuring: true}
	p.join()
	var line []chan struct{}
	for range 100 {
		line = append(line, p.join())
	}
	for range 30 {
		p.noteDelay(time.Second)
	}
	slow := p.running - 1
	if slow < 3 || slow > 6 {
		t.Fatalf("in a minute, %d pieces of code that never return have begun", slow)
	}
	for i, quick := range line[slow-1:] {
		if !isClosed(quick) {
			t.Fatalf("quick step %d did not get the place of the one before", i)
		}
		p.end(quick, p.batches.Load())
	}
}

func TestAResultThatIsNeverEncodedStallsItsAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &execution{attemptClock: attemptClock{parent: t.Context(), began: time.Now(), timeout: time.Second}}
		CodeReturned(&e.attemptClock)
		for e.untilAbandoned() > 0 && time.Since(e.began) < time.Hour {
			time.Sleep(time.Second)
		}
		if _, _, stalled := e.read(); !stalled || time.Since(e.began) < 30*time.Second || time.Since(e.began) > time.Minute {
			t.Errorf("it is abandoned after %v, and stalled is %v", time.Since(e.began), stalled)
		}
	})
}

func TestNoReplayBeginsWhileTheProcessorsAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		l := &lease{worker: &worker{pace: pace{batch: 2, measuring: true}}, ctx: t.Context()}
		l.Handlers = map[string]Handler{"w": func(b *Branch, _ []byte) *api.Finish {
			begun.Add(1)
			<-t.Context().Done()
			b.run.leave(nil)
			return nil
		}}
		l.credit.init(10)
		l.held.Begin(t.Context(), nil)
		for range 6 {
			go l.execute(&api.Activation{Workflow: "w", Hold: new(api.Hold)}, nil, time.Now())
		}
		for batches := 1; batches <= 3; batches++ {
			if synctest.Wait(); int(begun.Load()) != 2*batches {
				t.Errorf("after %d good measurements, %d have begun", batches-1, begun.Load())
			}
			l.pace.noteDelay(0)
		}
	})
}

func TestQuickCodeMakesRoomInItsBatchBesideOlderCode(t *testing.T) {
	p := pace{batch: 2, measuring: true}
	p.join()
	p.join()
	p.noteDelay(0)
	p.measuring = true
	for i := range 10 {
		if p.join() != nil {
			t.Fatalf("quick code %d has to wait", i)
		}
		p.end(nil, p.batches.Load())
	}
}

package driver_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
)

const linearizable = api.Consistency_CONSISTENCY_LINEARIZABLE

func TestALostReplyIsFetchedAgainAndNothingAppliesTwice(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	for _, hangUp := range []bool{true, false} {
		lost := 0
		p := &tap{onAnswer: func(r *request, _ *api.Answer) bool {
			lost++
			if lost == 1 && hangUp {
				r.hangUp()
			}
			return lost > 1
		}}
		c, key := connect(t, p, cluster.Addrs...), fmt.Sprint("hang up: ", hangUp)
		if sum := c.do(increment(key)).GetAdd().GetNumber(); sum != 1 || c.get(key, linearizable) != "1" {
			t.Errorf("%s: the add answered %d, and left %s", key, sum, c.get(key, linearizable))
		}
	}
}

func TestEveryAddAppliesOnceWhileNodesStop(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 2})
	c := connect(t, nil, cluster.Addrs[0]) // it must learn of the others
	progress := make(chan struct{})
	var stop atomic.Bool
	var callers sync.WaitGroup
	for i := range 32 {
		callers.Go(func() {
			for want := int64(1); !stop.Load(); want++ {
				reply, err := c.Do(c.ctx, increment(strconv.Itoa(i)))
				if err != nil || reply.Results[0].GetAdd().GetNumber() != want {
					t.Errorf("add %d of caller %d: %v, %v", want, i, reply, err)
					return
				}
				select {
				case progress <- struct{}{}:
				default:
				}
			}
		})
	}
	awaitProgress := func() {
		for range 200 {
			select {
			case <-progress:
			case <-c.ctx.Done():
			}
		}
	}
	for i := range cluster.Addrs {
		awaitProgress()
		cluster.Stop(i)
		awaitProgress()
		cluster.Restart(i)
	}
	stop.Store(true)
	callers.Wait()
}

func TestTooOldAfterAnUnansweredCopyIsUnknownAndNotSentAnew(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	busy := api.Errorf(api.Code_CODE_OVERLOADED, "busy")
	for name, first := range map[string]func(*request, *api.Answer) bool{
		"lost":   func(r *request, _ *api.Answer) bool { r.hangUp(); return false },
		"resent": func(_ *request, a *api.Answer) bool { a.Reply, a.Resent = busy.Encoded(), true; return true },
	} {
		calls := 0
		p := &tap{onAnswer: first}
		c := connect(t, p, cluster.Addrs...)
		p.locked(func() {
			p.onCall = func(*request) *api.Error {
				calls++
				if calls == 1 {
					return nil
				}
				return &api.Error{Code: api.Code_CODE_TOO_OLD, OutcomeUnknown: true, TimeMs: time.Now().UnixMilli()}
			}
		})
		_, err := c.Do(c.ctx, increment(name))
		if refusal := driver.Refusal(err); refusal.GetCode() != api.Code_CODE_TOO_OLD || !refusal.OutcomeUnknown {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The context ends while the driver backs off or while a copy is under way, and the error must
// match. Only the first of these is not applied, so it is tried until it has been seen.
func TestRefusedCopiesAloneAreNotApplied(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	c := connect(t, &tap{onCall: func(*request) *api.Error { return api.Errorf(api.Code_CODE_OVERLOADED, "busy") }}, cluster.Addrs...)
	for c.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
		_, err := c.Do(ctx, increment("a"))
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v", err)
		}
		if refusal := driver.Refusal(err); refusal.Code == api.Code_CODE_OVERLOADED && !refusal.OutcomeUnknown {
			return
		}
	}
	t.Fatal("refusals never added up to not applied")
}

func TestACallerWhoGivesUpOnASentCommandDoesNotKnowItsOutcome(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	c := connect(t, &tap{onAnswer: func(*request, *api.Answer) bool { cancel(); return false }}, cluster.Addrs...)
	if _, err := c.Do(ctx, increment("a")); !errors.Is(err, context.Canceled) || !driver.Refusal(err).OutcomeUnknown {
		t.Errorf("after sending: %v", err)
	}
	if _, err := c.Do(ctx, increment("a")); !errors.Is(err, context.Canceled) || driver.Refusal(err).OutcomeUnknown {
		t.Errorf("before sending: %v", err)
	}
}

func TestCloseEndsWhatIsOutstanding(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	answered := make(chan struct{})
	lose := sync.OnceFunc(func() { close(answered) })
	c := connect(t, &tap{onAnswer: func(*request, *api.Answer) bool { lose(); return false }}, cluster.Addrs...)
	go func() { <-answered; c.Close() }()
	if _, err := c.Do(c.ctx, increment("a")); !errors.Is(err, driver.ErrClosed) || !driver.Refusal(err).OutcomeUnknown {
		t.Errorf("during Close: %v", err)
	}
	if _, err := c.Do(c.ctx, increment("a")); !errors.Is(err, driver.ErrClosed) || driver.Refusal(err).OutcomeUnknown {
		t.Errorf("after Close: %v", err)
	}
}

func TestAWrongClockIsCorrected(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{}).Addrs...)
	for i, skew := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		c.SkewClock(skew)
		if sum := c.do(increment("a")).GetAdd().GetNumber(); sum != int64(i+1) {
			t.Errorf("with a clock off by %v, the sum is %d", skew, sum)
		}
	}
}

func TestItLeavesANodeThatCanDoNothingAndStaleReadsDoNotGoBack(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	var cutOff string
	var seen, demanded uint64
	p := &tap{
		onCall: func(r *request) *api.Error {
			if r.addr == cutOff {
				return api.Errorf(api.Code_CODE_UNAVAILABLE, "no leader")
			}
			demanded = r.query.MinIndex
			return nil
		},
		onAnswer: func(r *request, a *api.Answer) bool {
			if r.command.Id != nil {
				seen = a.Index
			}
			return true
		},
	}
	c := connect(t, p, cluster.Addrs[0])
	c.do(increment("a"))
	p.locked(func() { cutOff = c.Addr() })
	value := c.get("a", api.Consistency_CONSISTENCY_STALE)
	p.locked(func() {
		if value != "1" || seen == 0 || demanded < seen {
			t.Errorf("read %q at index %d or later, after a write at %d", value, demanded, seen)
		}
	})
}

func TestAWaitingCommandDoesNotHoldRepliesBackAndItsSessionIsReused(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	parked := make(chan struct{}, 100)
	sessions := map[string]bool{}
	var last *api.RequestId
	p := &tap{onCall: func(r *request) *api.Error {
		sessions[string(r.command.Id.Session)] = true
		if r.command.WaitMs > 0 {
			parked <- struct{}{}
		} else {
			last = r.command.Id
		}
		return nil
	}}
	c := connect(t, p, cluster.Addrs...)
	for range 3 {
		var popper sync.WaitGroup
		popper.Go(func() {
			if jobs, err := c.Pop(c.ctx, "", &api.Pop{Queue: "q"}, time.Hour); len(jobs) != 1 {
				t.Errorf("popped %v, %v", jobs, err)
			}
		})
		<-parked
		c.do(increment("a"))
		c.do(push(&api.Push{Queue: "q"}))
		popper.Wait()
	}
	p.locked(func() {
		if len(sessions) != 2 || last.Number != 6 || last.DoneBelow != 6 {
			t.Errorf("%d sessions, and the last id is %v", len(sessions), last)
		}
	})
}

func TestARoutelessPushWithAnIdempotencyKeyAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 4})
	ids := map[string]bool{}
	for range 8 {
		cmd := push(&api.Push{Queue: "q"})
		cmd.IdempotencyKey = "order-17"
		ids[connect(t, nil, cluster.Addrs...).do(cmd).GetPush().GetJobId()] = true
	}
	if len(ids) != 1 {
		t.Errorf("made the jobs %v", ids)
	}
}

func TestItDoesNotMoveToAnotherCluster(t *testing.T) {
	t.Parallel()
	ours, theirs := nodetest.Start(t, nodetest.Options{}), nodetest.Start(t, nodetest.Options{})
	c := connect(t, nil, ours.Addrs[0], theirs.Addrs[0])
	if c.Addr() != ours.Addrs[0] { // the first was slow to answer
		ours = theirs
	}
	c.do(increment("a"))
	ours.Stop(0)
	ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := c.Ask(ctx, &api.Query{Kind: &api.Query_Get{Get: &api.Get{Key: "a"}}}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with its only node down, a read gave %v", err)
	}
	ours.Restart(0)
	if value := c.get("a", linearizable); value != "1" {
		t.Errorf("read %q", value)
	}
}

// A node that refuses what another has applied may be one of an older version.
func TestARefusalFromOutsideTheLogCannotSpeakForAnUnansweredCopy(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	applied := false
	c := connect(t, &tap{
		onAnswer: func(r *request, a *api.Answer) bool { applied = a.Index != 0; r.hangUp(); return false },
		onCall: func(*request) *api.Error {
			if applied {
				return api.Errorf(api.Code_CODE_INVALID, "an effect is of a kind that this node does not know")
			}
			return nil
		},
	}, cluster.Addrs...)
	_, err := c.Do(c.ctx, increment("a"))
	if refusal := driver.Refusal(err); refusal.GetCode() != api.Code_CODE_INVALID || !refusal.OutcomeUnknown {
		t.Errorf("the add applied, and its caller heard: %v", err)
	}
}

// The node takes calls and answers none, as one does that is cut off from the others. Each attempt
// would time out by itself, but then the next would go to the same node.
func TestItLeavesANodeThatAnswersNothingWithoutTryingItAgain(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	var cutOff string
	var swallowed int
	p := &tap{onAnswer: func(r *request, _ *api.Answer) bool {
		if r.addr == cutOff {
			swallowed++
		}
		return r.addr != cutOff
	}}
	c := connect(t, p, cluster.Addrs[0])
	c.do(increment("a"))
	p.locked(func() { cutOff = c.Addr() })
	sum := c.do(increment("a")).GetAdd().GetNumber()
	p.locked(func() {
		if sum != 2 || swallowed > 1 {
			t.Errorf("the sum is %d, after %d attempts on the node that is cut off", sum, swallowed)
		}
	})
}

// A leader that is cut off cannot empty its queue. One call is left unanswered in it, and the rest are
// refused. That attempt would time out by itself, but then the next would go to the same node.
func TestItLeavesANodeThatAnswersNothingButOverload(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	var cutOff string
	var swallowed int
	p := &tap{
		onCall: func(r *request) *api.Error {
			if r.addr == cutOff && r.command.Id == nil {
				return api.Errorf(api.Code_CODE_OVERLOADED, "busy")
			}
			return nil
		},
		onAnswer: func(r *request, _ *api.Answer) bool {
			if r.addr == cutOff {
				swallowed++
			}
			return r.addr != cutOff
		},
	}
	c := connect(t, p, cluster.Addrs[0])
	p.locked(func() { cutOff = c.Addr() })
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			if _, err := c.Ask(c.ctx, &api.Query{Kind: &api.Query_Get{Get: &api.Get{Key: "a"}}}); err != nil {
				t.Error(err)
			}
		})
	}
	sum := c.do(increment("a")).GetAdd().GetNumber()
	callers.Wait()
	p.locked(func() {
		if sum != 1 || swallowed > 1 {
			t.Errorf("the sum is %d, after %d attempts on the node that is cut off", sum, swallowed)
		}
	})
}

// A step's outcome comes from its run's partition, with no index of the one that has its writes.
// hearFromTap makes a request whose reply the tap replaces.
func (c client) hearFromTap() {
	must(c.Ask(c.ctx, &api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: "b"}}}))(c.t)
}

func TestAStaleReadAsksTheLeaderAfterAStartThatMayHaveReplacedARun(t *testing.T) {
	t.Parallel()
	var asked api.Consistency
	p := &tap{onCall: func(r *request) *api.Error {
		asked = r.query.Consistency
		return nil
	}}
	c := connect(t, p, startServing(t).Addrs...)
	c.do(command(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "b", Workflow: "w", IfEnded: api.IdPolicy_ID_POLICY_REPLACE}}}))
	c.get("a", api.Consistency_CONSISTENCY_STALE)
	p.locked(func() {
		if asked != api.Consistency_CONSISTENCY_LINEARIZABLE {
			t.Errorf("the read was %v", asked)
		}
	})
}

func TestAWriteGoesOnAfterAnOutageThatTookMostOfItsTime(t *testing.T) {
	t.Parallel()
	const outage = 8 * time.Second
	var backAt time.Time
	var refused bool
	p := &tap{onCall: func(r *request) *api.Error {
		if r.query.GetGet() != nil && backAt.IsZero() {
			backAt = time.Now().Add(outage)
			r.hangUp()
		} else if len(r.command.Effects) > 0 && !refused {
			refused = true
			return api.Errorf(api.Code_CODE_UNAVAILABLE, "there is no leader yet")
		}
		return nil
	}}
	cutOff, noteCutOff := context.WithCancel(t.Context())
	d := must(driver.Connect(t.Context(), driver.Options{Addrs: startServing(t).Addrs, OneConnection: true,
		Dial: func(ctx context.Context, addr string) (*transport.Conn, error) {
			var isOut bool
			if p.locked(func() { isOut = time.Now().Before(backAt) }); isOut {
				noteCutOff()
				return nil, net.ErrClosed
			}
			return p.dial(ctx, addr)
		}}))(t)
	defer d.Close()
	_, _ = d.Ask(cutOff, &api.Query{Kind: &api.Query_Get{Get: &api.Get{Key: "a"}}})
	ctx, cancel := context.WithTimeout(t.Context(), outage*9/4)
	defer cancel()
	must(d.Do(ctx, increment("a")))(t)
}

func TestAStaleReadAfterAStepAsksTheLeaderOnce(t *testing.T) {
	t.Parallel()
	var asked []api.Consistency
	p := &tap{onAnswer: func(r *request, a *api.Answer) bool {
		if r.query.GetGet() != nil {
			asked = append(asked, r.query.Consistency)
		} else {
			event := &api.Event{Effects: []*api.EffectRecord{{Kind: "put", Name: "a"}}}
			a.Reply = api.Encode(&api.Reply{Kind: &api.Reply_Step{Step: &api.StepOutcome{Event: event}}})
		}
		return true
	}}
	c := connect(t, p, startServing(t).Addrs...)
	const stale = api.Consistency_CONSISTENCY_STALE
	c.get("a", stale)
	c.hearFromTap()
	c.get("a", stale)
	c.get("a", stale)
	p.locked(func() {
		if !slices.Equal(asked, []api.Consistency{stale, api.Consistency_CONSISTENCY_LINEARIZABLE, stale}) {
			t.Errorf("the reads were %v", asked)
		}
	})
}

func TestAStaleReadAsksTheLeaderAfterAnyNewsOfARunsSteps(t *testing.T) {
	t.Parallel()
	claim := &api.ClaimResult{Runs: []*api.Activation{{History: []*api.Event{{Name: "reserve"}}}}}
	carried := &api.StepOutcome{
		Event: &api.Event{Kind: api.StepKind_STEP_KIND_CALL}, WaitBegan: true, WaitEvent: &api.Event{Kind: api.StepKind_STEP_KIND_WAIT, FromChild: true},
	}
	news := []*api.Reply{
		{Kind: &api.Reply_Step{Step: carried}},
		{Kind: &api.Reply_Run{Run: &api.RunInfo{Status: api.RunStatus_RUN_STATUS_COMPLETED}}},
		{Kind: &api.Reply_History{History: &api.HistoryResult{}}},
		{Kind: &api.Reply_ListRuns{ListRuns: &api.ListRunsResult{Count: 1}}},
		{Kind: &api.Reply_ListRuns{ListRuns: &api.ListRunsResult{}}},
		{Kind: &api.Reply_ListBulks{ListBulks: &api.ListBulksResult{}}},
		{Kind: &api.Reply_CountRuns{CountRuns: &api.CountRunsResult{}}},
		{Results: []*api.Result{{Kind: &api.Result_Claim{Claim: claim}}}},
	}
	var told *api.Reply
	var asked api.Consistency
	p := &tap{onAnswer: func(r *request, a *api.Answer) bool {
		if r.query.GetGet() != nil {
			asked = r.query.Consistency
		} else {
			a.Reply = api.Encode(told)
		}
		return true
	}}
	c := connect(t, p, startServing(t).Addrs...)
	for _, reply := range news {
		p.locked(func() { told = reply })
		c.hearFromTap()
		c.get("a", api.Consistency_CONSISTENCY_STALE)
		p.locked(func() {
			if asked != api.Consistency_CONSISTENCY_LINEARIZABLE {
				t.Errorf("after %v the read was %v", reply, asked)
			}
		})
	}
}

package driver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAPopWhoseLeasesRunOutOnTheirWayDoesNotSayThatTheQueueIsEmpty(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"r", ""} {
		t.Run("route "+route, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, nodetest.Options{Partitions: 2})
			other := connect(t, nil, cluster.Addrs...)
			for range 30 {
				other.do(push(&api.Push{Queue: "q", Route: "r", MaxAttempts: 1}))
			}
			// Each pop is answered only when its lease of 1 ms is over.
			p := &tap{
				onCall: func(r *request) *api.Error {
					if len(r.command.Effects) > 0 && r.command.Effects[0].GetExtend() != nil {
						return api.Errorf(api.Code_CODE_LEASE_LOST, "it is over")
					}
					return nil
				},
				onAnswer: func(r *request, a *api.Answer) bool {
					time.AfterFunc(2*time.Millisecond, func() { r.tell(a) })
					return false
				},
			}
			c := connect(t, p, cluster.Addrs...)
			jobs, err := c.Pop(c.ctx, "", &api.Pop{Queue: "q", Route: route, LeaseMs: 1}, 0)
			if refusal := driver.Refusal(err); refusal.GetCode() != api.Code_CODE_LEASE_LOST || !refusal.OutcomeUnknown {
				t.Errorf("the pop gave %v and %v, while jobs were ready", jobs, err)
			}
		})
	}
}

func TestAPopThatWasAbandonedIsMadeAgainThoughItsWaitIsOver(t *testing.T) {
	t.Parallel()
	const wait = 20 * time.Millisecond
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	// The first pop finds nothing and its answer is lost, so its repeat is as empty as that of an abandoned one.
	lost := false
	p := &tap{onAnswer: func(r *request, _ *api.Answer) bool {
		if lost || r.command.WaitMs == 0 {
			return true
		}
		lost = true
		other.meanwhile(push(&api.Push{Queue: "q", Route: "r"}).Effects...)
		r.hangUp()
		return false
	}}
	c := connect(t, p, cluster.Addrs...)
	for pushed := false; !pushed; {
		jobs := must(c.Pop(c.ctx, "", &api.Pop{Queue: "q", Route: "r"}, wait))(t)
		if p.locked(func() { pushed = lost }); pushed && len(jobs) == 0 {
			t.Error("a repeated pop was taken to say that the queue is empty")
		}
	}
}

// beforeFirstWait is a tap that lets something happen before the first query with a wait has reached the leader, and has that query sent again.
func beforeFirstWait(happen func()) *tap {
	happened := false
	return &tap{onCall: func(r *request) *api.Error {
		if happened || r.query.WaitMs == 0 {
			return nil
		}
		happened = true
		happen()
		return api.Errorf(api.Code_CODE_UNAVAILABLE, "the node has failed")
	}}
}

// meanwhile applies effects one by one, from a goroutine that is not the test's own.
func (c client) meanwhile(effects ...*api.Effect) {
	for _, effect := range effects {
		if _, err := c.Do(c.ctx, command(effect)); err != nil {
			c.t.Error(err)
		}
	}
}

func TestAnAwaitThatIsSentAgainKeepsToItsRun(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	start := &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "report", Workflow: "report", IfEnded: api.IdPolicy_ID_POLICY_REPLACE}}}
	end := &api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: "report", Action: api.Control_ACTION_TERMINATE}}}
	first := other.do(command(start)).GetStart().GetUid()
	c := connect(t, beforeFirstWait(func() { other.meanwhile(end, start, end) }), cluster.Addrs...)
	if run := must(c.AwaitRun(c.ctx, "", "report", ""))(t); run.Uid != first {
		t.Errorf("the await of the run %s gave the end of %s", first, run.Uid)
	}
}

func TestAnAwaitThatComesBeforeAnyRunGivesTheFirst(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	start := &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "report", Workflow: "report", IfEnded: api.IdPolicy_ID_POLICY_REPLACE}}}
	end := &api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: "report", Action: api.Control_ACTION_TERMINATE}}}
	c := connect(t, beforeFirstWait(func() { other.meanwhile(start, end, start, end, start, end) }), cluster.Addrs...)
	if run := must(c.AwaitRun(c.ctx, "", "report", ""))(t); run.PreviousUid != "" {
		t.Errorf("the await gave the end of %s, which has replaced %s", run.Uid, run.PreviousUid)
	}
}

func appendTo(stream string, records ...string) *api.Effect {
	a := &api.Append{Stream: stream}
	for _, record := range records {
		a.Records = append(a.Records, []byte(record))
	}
	return &api.Effect{Kind: &api.Effect_Append{Append: a}}
}

func TestAFollowerWithoutAnOffsetIsToldIfRetentionOvertakesIt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	for _, read := range []*api.Read{
		{Stream: "from a time", From: &api.Read_TimeMs{TimeMs: 1}},
		{Stream: "from a time and an epoch", From: &api.Read_TimeMs{TimeMs: 1}, Epoch: new(uint64(0))},
		{Stream: "from an epoch", Epoch: new(uint64(0))},
	} {
		other.meanwhile(&api.Effect{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: read.Stream, MaxBytes: 50}}})
		many := appendTo(read.Stream, slices.Repeat([]string{"ten bytes."}, 20)...)
		c := connect(t, beforeFirstWait(func() { other.meanwhile(many) }), cluster.Addrs...)
		for page, err := range c.Records(c.ctx, "", linearizable, read, true) {
			if driver.Refusal(err).GetCode() != api.Code_CODE_TRUNCATED {
				t.Errorf("the follower %s got %v and %v", read.Stream, page, err)
			}
			break
		}
	}
}

func TestAFollowerFromATimeToComePassesOverEarlierRecords(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	c := connect(t, beforeFirstWait(func() { other.meanwhile(appendTo("s", "early", "too")) }), cluster.Addrs...)
	read := &api.Read{Stream: "s", From: &api.Read_TimeMs{TimeMs: time.Now().Add(time.Hour).UnixMilli()}}
	for page, err := range c.Records(c.ctx, "", linearizable, read, true) {
		if got := fmt.Sprint(len(page.GetRecords()), page.GetNextOffset(), err); got != "0 2 <nil>" {
			t.Errorf("the follower got %v and %v", page, err)
		}
		break
	}
}

// A record that was appended while clocks disagreed shows too early a time, and its partition allows for that.
func TestAReadFromATimeKeepsRecordsThatOnlySeemOlder(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	for _, follow := range []bool{false, true} {
		stream := fmt.Sprint(follow)
		p := beforeFirstWait(func() { other.meanwhile(appendTo(stream, "new")) })
		if !follow {
			other.meanwhile(appendTo(stream, "new"))
		}
		p.onAnswer = func(_ *request, a *api.Answer) bool {
			if reply := new(api.Reply); reply.UnmarshalVT(a.Reply) == nil && len(reply.GetRead().GetRecords()) > 0 {
				reply.GetRead().Records[0].TimeMs = 1
				a.Reply, _ = reply.MarshalVT()
			}
			return true
		}
		c := connect(t, p, cluster.Addrs...)
		for page, err := range c.Records(c.ctx, "", linearizable, &api.Read{Stream: stream, From: &api.Read_TimeMs{TimeMs: 2}}, follow) {
			if len(page.GetRecords()) != 1 {
				t.Errorf("with follow %v, the read gave %v and %v", follow, page, err)
			}
			break
		}
	}
}

func TestAFollowerFromATimeToComeGoesOnPastRecordsThatRetentionTakesBeforeThen(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	other.meanwhile(&api.Effect{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: "s", MaxBytes: 50}}})
	many := appendTo("s", slices.Repeat([]string{"ten bytes."}, 20)...)
	c := connect(t, beforeFirstWait(func() { other.meanwhile(many) }), cluster.Addrs...)
	read := &api.Read{Stream: "s", From: &api.Read_TimeMs{TimeMs: time.Now().Add(time.Hour).UnixMilli()}}
	for page, err := range c.Records(c.ctx, "", linearizable, read, true) {
		if got := fmt.Sprint(len(page.GetRecords()), page.GetNextOffset(), err); got != "0 20 <nil>" {
			t.Errorf("the follower got %v and %v", page, err)
		}
		break
	}
}

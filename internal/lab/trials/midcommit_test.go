package trials

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/wire/transport"
)

const (
	heldSteps = 40_000
	// One driver has only so many requests outstanding, and keeps the rest to itself.
	drivers = 8

	capacity, events, slots, yard = "{yard}/free", "{yard}/events", "slots", "yard"
)

// The steps are sent as a worker sends them, but by the test. A real worker would give its runs up
// after a few seconds without answers, and a slow machine would never have them all out at once.
func TestALeaderDiesWithFortyThousandStepsUnanswered(tt *testing.T) {
	t := newTrial(tt)
	tap := new(tap)
	var senders []*driver.Driver
	for range drivers {
		d, err := driver.Connect(t.ctx, driver.Options{Addrs: t.Addrs(), Dial: tap.dial})
		t.check(err)
		t.Cleanup(func() { _ = d.Close() })
		senders = append(senders, d)
	}
	holds := t.claimRuns(senders[0])
	leader, follower, _ := t.roles()
	observer := t.connect(follower)
	committed := func() uint64 {
		end, err := keelson.NewStreams[string]("").End(t.ctx, observer, events)
		t.check(err)
		return end
	}

	replies, failures := make([]*api.Reply, heldSteps), make([]error, heldSteps)
	var steps sync.WaitGroup
	var answered atomic.Int64
	send := func(from, to int) {
		for i := from; i < to; i++ {
			steps.Go(func() {
				replies[i], failures[i] = senders[i%drivers].Do(t.ctx, reservation(holds[i]))
				answered.Add(1)
			})
		}
	}
	// Half commit, a quarter race the cut, and a quarter reach a leader that can commit nothing.
	tap.holdAt(leader.Addr)
	send(0, heldSteps/2)
	t.await("half have committed", func() bool { return committed() >= heldSteps/2 })
	send(heldSteps/2, heldSteps*3/4)
	heal := t.isolate(leader)
	send(heldSteps*3/4, heldSteps)
	t.await("every step has been sent to the leader", func() bool { return tap.sent.Load() == heldSteps })
	t.check(leader.Kill())
	unanswered, survived := heldSteps-answered.Load(), committed()
	t.Logf("the leader died with %d steps unanswered, of which %d had committed", unanswered, survived)
	if unanswered != heldSteps || survived < heldSteps/2 || survived > heldSteps*3/4 {
		t.Fatal("that is not the failure that this test is about")
	}

	tap.holdAt("")
	t.check(heal(t.ctx), leader.Start(t.ctx))
	steps.Wait()
	t.check(cmp.Or(failures...))
	t.check(t.AwaitHealthy(t.ctx))
	t.checkReservations(observer, holds, replies)
}

// claimRuns starts and claims the runs. There is room and a job for each twice over,
// so that a step that applied twice would show.
func (t *trial) claimRuns(d *driver.Driver) (holds []*api.Hold) {
	do := func(effects ...*api.Effect) ([]*api.Result, error) {
		reply, err := d.Do(t.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: effects})
		return reply.GetResults(), err
	}
	var effects []*api.Effect
	for i := range heldSteps {
		push := &api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: slots, Route: yard}}}
		effects = append(effects, push, push, &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: fmt.Sprint("{yard}/", i), Workflow: "booking"}}})
	}
	effects = append(effects, &api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: capacity, Delta: 2 * heldSteps}}})
	t.check(parallel.Each(slices.Collect(slices.Chunk(effects, api.MaxOperations)), func(chunk []*api.Effect) error {
		_, err := do(chunk...)
		return err
	}))
	opened, err := do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: giveUp.Milliseconds(), Worker: "test", Workflows: []string{"booking"}}}})
	t.check(err)
	for len(holds) < heldSteps {
		claim := &api.Claim{Lease: opened[0].GetRenew().Lease, OpensCalls: true, Sources: []*api.Claim_Source{{Workflow: "booking"}}, Limit: api.MaxPage}
		claimed, err := do(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}})
		t.check(err)
		for _, run := range claimed[0].GetClaim().Runs {
			holds = append(holds, run.Hold)
		}
	}
	return holds
}

// reservation is a step that takes room, pops a job and appends an event.
func reservation(hold *api.Hold) *api.Command {
	return &api.Command{
		Namespace: api.DefaultNamespace,
		Step:      &api.Step{Hold: hold, Place: &api.Place{}, Name: "reserve", Kind: api.StepKind_STEP_KIND_COMMIT},
		Effects: []*api.Effect{
			{Kind: &api.Effect_Add{Add: &api.Add{Key: capacity, Delta: -1}}},
			{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: slots, LeaseMs: time.Hour.Milliseconds()}}},
			{Kind: &api.Effect_Append{Append: &api.Append{Stream: events, Records: [][]byte{[]byte(hold.RunId)}}}},
		},
	}
}

func (t *trial) checkReservations(client *keelson.Client, holds []*api.Hold, replies []*api.Reply) {
	var appended []string
	for record, err := range keelson.NewStreams[string]("").Read(t.ctx, client, events, keelson.ReadOptions{}) {
		t.check(err)
		appended = append(appended, record.Value)
	}
	free, err := keelson.NewKeys[int]("").Get(t.ctx, client, capacity)
	t.check(err)
	queue, err := keelson.NewQueue[string](slots).Describe(t.ctx, client)
	t.check(err)
	if len(appended) != heldSteps || free != heldSteps || queue.Leased != heldSteps {
		t.Fatalf("%d steps appended %d events, took %d of the room and popped %d jobs", heldSteps, len(appended), 2*heldSteps-free, queue.Leased)
	}
	popped := map[string]bool{}
	for i, reply := range replies {
		did := reply.GetStep().GetEvent().GetEffects()
		if len(did) != 3 || len(did[1].Jobs) != 1 || popped[did[1].Jobs[0].Id] || appended[did[2].Position] != holds[i].RunId ||
			did[0].Number != int64(2*heldSteps-1-did[2].Position) {
			t.Fatalf("the answer to %s does not match what happened: %v", holds[i].RunId, reply)
		}
		popped[did[1].Jobs[0].Id] = true
	}
}

// tap stands between drivers and nodes. While it holds, it lets drivers reach only one node, counts
// the steps that they send there, and loses every answer.
type tap struct {
	mu    sync.Mutex
	only  string
	conns map[*transport.Conn]string
	runs  map[string]bool
	sent  atomic.Int64
}

func (p *tap) holdAt(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.only, p.runs = addr, map[string]bool{}
	for conn, to := range p.conns {
		if to != addr {
			go conn.Close()
		}
	}
}

func (p *tap) dial(ctx context.Context, addr string) (*transport.Conn, error) {
	node, err := transport.Dial(ctx, addr, api.CallsPath, nil)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.only != "" && p.only != addr {
		return nil, errors.Join(errors.New("the tap holds"), node.Close())
	}
	if p.conns == nil {
		p.conns = map[*transport.Conn]string{}
	}
	p.conns[node] = addr
	near, far := transport.Pipe()
	go pump(far, node, func(call *api.Call) bool { p.count(call, addr); return true })
	go pump(node, far, func(answer *api.Answer) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.only == "" || answer.Tag == 0
	})
	return near, nil
}

func (p *tap) count(call *api.Call, addr string) {
	var cmd api.Command
	if cmd.UnmarshalVT(call.Command) != nil || cmd.Step == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if run := cmd.Step.Hold.RunId; addr == p.only && !p.runs[run] {
		p.runs[run] = true
		p.sent.Add(1)
	}
}

// pump carries the messages that may pass, until either side ends.
func pump[M any, P interface {
	*M
	transport.Message
	UnmarshalVT([]byte) error
}](from, to *transport.Conn, passes func(P) bool) {
	defer from.Close()
	defer to.Close()
	for {
		batch, err := from.Receive()
		if err != nil {
			return
		}
		for _, data := range batch {
			if m := P(new(M)); m.UnmarshalVT(data) != nil || passes(m) && to.SendWait(context.Background(), m) != nil {
				return
			}
		}
	}
}

package worker_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
)

// connect greets a driver with a layout, and shows its commands to see, which may alter them.
func connect(t *testing.T, cluster *nodetest.Cluster, layout *api.Layout, see func(*api.Command)) *driver.Driver {
	return intercept(t, cluster, layout, see, func(*api.Command, *api.Reply) {})
}

// intercept is like connect, and also shows replied each command's reply before the driver has it.
func intercept(
	t *testing.T, cluster *nodetest.Cluster, layout *api.Layout, change func(*api.Command), replied func(*api.Command, *api.Reply),
) *driver.Driver {
	dial := func(ctx context.Context, addr string) (*transport.Conn, error) {
		node, err := transport.Dial(ctx, addr, api.CallsPath, nil)
		if err != nil {
			return nil, err
		}
		near, far := transport.Pipe()
		err = far.Send(&api.Answer{Layout: layout})
		var commands sync.Map // by tag
		go pump(node, far, func(message []byte) []byte {
			answer, reply := new(api.Answer), new(api.Reply)
			if answer.UnmarshalVT(message) == nil && reply.UnmarshalVT(answer.Reply) == nil {
				if cmd, ok := commands.LoadAndDelete(answer.Tag); ok {
					replied(cmd.(*api.Command), reply)
				}
			}
			return message
		})
		go pump(far, node, func(message []byte) []byte {
			call, cmd := new(api.Call), new(api.Command)
			if call.UnmarshalVT(message) != nil || cmd.UnmarshalVT(call.Command) != nil || len(cmd.Effects) == 0 {
				return message
			}
			change(cmd)
			commands.Store(call.Tag, cmd)
			call.Command = api.Encode(cmd)
			return api.Encode(call)
		})
		return near, err
	}
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: cluster.Addrs, Dial: dial})
	check(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

type encoded []byte

func (e encoded) SizeVT() int                                  { return len(e) }
func (e encoded) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, e), nil }

func pump(from, to *transport.Conn, change func([]byte) []byte) {
	defer to.Close()
	for messages, err := from.Receive(); err == nil; messages, err = from.Receive() {
		for _, message := range messages {
			_ = to.Send(encoded(change(message))) // the other pump finds it closed
		}
	}
}

// work has a worker with two workflows, until the test ends. It counts the runs of "hold", which never end.
func work(t *testing.T, d *driver.Driver) (begun *atomic.Int64) {
	begun = new(atomic.Int64)
	end := func(*worker.Branch, []byte) *api.Finish { return &api.Finish{Outcome: &api.Finish_Result{}} }
	hold := func(b *worker.Branch, input []byte) *api.Finish {
		begun.Add(1)
		<-t.Context().Done()
		return end(b, input)
	}
	var working sync.WaitGroup
	t.Cleanup(working.Wait)
	working.Go(func() {
		_ = worker.Run(t.Context(), worker.Config{
			Driver: d, Namespace: api.DefaultNamespace, MaxRuns: 256, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Handlers: map[string]worker.Handler{"hold": hold, "end": end}, Sources: []*api.Claim_Source{{Workflow: "hold"}, {Workflow: "end"}},
		})
	})
	return begun
}

// lengthenLease asks the node for an hour, since a stall of the machine would rightly end a lease of three seconds.
func lengthenLease(cmd *api.Command) {
	if renew := cmd.Effects[0].GetRenew(); renew.GetLeaseMs() > 0 {
		renew.LeaseMs = time.Hour.Milliseconds()
	}
}

func aheadOfASplit(cluster *nodetest.Cluster) *api.Layout {
	ahead := proto.CloneOf(cluster.Layout)
	ahead.Version += 1000
	ahead.Partitions[0].SlotEnd = api.Slots / 2
	ahead.Partitions = slices.Insert(ahead.Partitions, 1, &api.Partition{Id: 2, Parent: 1, Slot: api.Slots / 2, SlotEnd: api.Slots})
	return ahead
}

// The worker has heard of the split from a node that has since failed, and means the lease for the new
// half. But it takes runs of both, and must be renewed in both.
//
// No lease can run out here, so the test demands the renewals themselves. Each half must grant them to each lease
// often enough to keep a real one, by a clock that stands still while the machine does. None may doze or be given up.
func TestALeaseThatIsOpenedAheadOfASplitKeepsTheRunsOfBothHalves(t *testing.T) {
	t.Parallel()
	cluster, ctx := nodetest.Start(t, nodetest.Options{}), t.Context()
	type share struct {
		lease uint64
		half  uint32 // its first slot
	}
	const halfSlots = api.Slots / 2
	var mu sync.Mutex
	var now time.Duration
	renewedAt := map[share]time.Duration{} // It has each share that holds a run.
	d := intercept(t, cluster, aheadOfASplit(cluster), lengthenLease, func(cmd *api.Command, reply *api.Reply) {
		mu.Lock()
		defer mu.Unlock()
		for _, result := range reply.Results {
			for _, run := range result.GetClaim().GetRuns() {
				s := share{cmd.Effects[0].GetClaim().Lease, api.NameSlot(cmd.Namespace, run.Hold.RunId) / halfSlots * halfSlots}
				if _, known := renewedAt[s]; !known && run.Workflow == "hold" {
					renewedAt[s] = now
				}
			}
			granted, asked := result.GetRenew(), cmd.Effects[0].GetRenew()
			for s := range renewedAt {
				if s.lease == granted.GetLease() && granted.Slot <= s.half && s.half < granted.SlotEnd && asked.DozeMs == 0 && !asked.GiveUp {
					renewedAt[s] = now
				}
			}
		}
	})
	shares := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(renewedAt)
	}
	// tick waits until both halves have committed something. It moves the clock by the time that took, less any stall.
	const longestTick, leaseTime = 250 * time.Millisecond, 3 * time.Second
	tick := func() {
		began := time.Now()
		time.Sleep(longestTick / 4)
		for _, half := range []uint32{0, halfSlots} {
			key := "k"
			for api.NameSlot(api.DefaultNamespace, key)/halfSlots != half/halfSlots {
				key += "+"
			}
			check(t, errorOf(d.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: key}}}}})))
		}
		mu.Lock()
		defer mu.Unlock()
		now += min(time.Since(began), longestTick)
		for s, at := range renewedAt {
			if now-at > leaseTime {
				t.Fatalf("%+v has gone without a renewal for longer than a lease lasts", s)
			}
		}
	}
	begun := work(t, d)
	start := func(start *api.Start) {
		_, err := d.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Start{Start: start}}}})
		check(t, err)
	}

	var runs int64
	cluster.Await("both leases to have runs of both halves", func() bool { // Waiting claims take turns.
		start(&api.Start{RunId: fmt.Sprint(runs), Workflow: "hold"})
		runs++
		cluster.Await("the run to begin", func() bool { return begun.Load() >= runs })
		return runs >= 32 && shares() == 4
	})
	for now <= leaseTime {
		tick()
	}
	cluster.Split(1)
	for now <= 3*leaseTime {
		tick()
	}
	start(&api.Start{RunId: "later", Workflow: "end"})
	_, err := d.AwaitRun(ctx, api.DefaultNamespace, "later", "")
	check(t, err)
	want(t, "runs that were begun", begun.Load(), runs)
}

// Nothing but its renewals tells the worker when the new half has come to be, and has nobody.
func TestALeaseThatIsOpenedAheadOfASplitDoesNotDoze(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	var dozes sync.Map
	var dozing, awake atomic.Int64
	work(t, connect(t, cluster, aheadOfASplit(cluster), func(cmd *api.Command) {
		if renew := cmd.Effects[0].GetRenew(); renew.GetLease() != 0 && renew.DozeMs == 0 {
			awake.Add(1)
		} else if _, again := dozes.LoadOrStore(renew.GetLease(), true); renew.GetLease() != 0 && !again {
			dozing.Add(1)
		}
	}))
	cluster.Await("renewals", func() bool { return awake.Load() > 0 || dozing.Load() == 2 })
	want(t, "both leases doze", dozing.Load() == 2, false)
}

// If the new half ended it, the old one would go on giving runs to its waiting claims, which nobody reads.
func TestALeaseIsNeverCalledSpareInTheNewHalf(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 9}) // more than a worker serves unasked
	first := cluster.Layout.Partitions[0]
	var inherited atomic.Uint64
	var inNewHalf atomic.Pointer[api.Renew]
	d := connect(t, cluster, cluster.Layout, func(cmd *api.Command) {
		lengthenLease(cmd)
		switch renew := cmd.Effects[0].GetRenew(); {
		case renew.GetLease() == 0:
		case cmd.Slot == first.Slot && renew.Spare:
			inherited.CompareAndSwap(0, renew.Lease)
		case cmd.Slot == (first.Slot+first.SlotEnd)/2 && renew.Lease == inherited.Load():
			inNewHalf.CompareAndSwap(nil, renew)
		}
	})
	work(t, d)
	rouse := func(id string) { // with a run in the lower half
		for api.NameSlot(api.DefaultNamespace, id) >= first.SlotEnd/2 {
			id += "+"
		}
		_, err := d.Do(t.Context(), &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Start{Start: &api.Start{RunId: id, Workflow: "end"}}}}})
		check(t, err)
	}
	rouse("before")
	cluster.Await("a spare lease", func() bool { return inherited.Load() != 0 })
	cluster.Split(first.Id)
	rouse("after")
	cluster.Await("its renewal in the new half", func() bool { return inNewHalf.Load() != nil })
	want(t, "spare", inNewHalf.Load().Spare, false)
}

package driver_test

import (
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A follower of a stream asks the same query again and again, so that has named the old half.
func TestAStaleReadThatGoesToTheLeaderFindsTheNewHalf(t *testing.T) {
	t.Parallel()
	var moved int
	var askedLeader bool
	p := &tap{onAnswer: func(r *request, a *api.Answer) bool {
		var reply api.Reply
		_ = reply.UnmarshalVT(a.Reply)
		askedLeader = askedLeader || r.query.GetGet() != nil && r.query.Consistency == linearizable
		switch {
		case r.query.GetDescribeRun() != nil:
			event := &api.Event{Effects: []*api.EffectRecord{{Kind: "put", Name: "a"}}}
			a.Reply = api.Encode(&api.Reply{Kind: &api.Reply_Step{Step: &api.StepOutcome{Event: event}}})
		case reply.Error.GetCode() == api.Code_CODE_MOVED && r.query.Partition == 1:
			moved++
			if moved > 3 {
				a.Reply = api.Errorf(api.Code_CODE_INVALID, "the old half is named again and again").Encoded()
			}
		}
		return true
	}}
	cluster := startServing(t)
	c := connect(t, p, cluster.Addrs...)
	get := new(api.Get)
	for i := 0; get.Key == "" || api.NameSlot(api.DefaultNamespace, get.Key) < api.Slots/2; i++ {
		get.Key = strconv.Itoa(i)
	}
	q := &api.Query{Consistency: api.Consistency_CONSISTENCY_STALE, Kind: &api.Query_Get{Get: get}}
	must(c.Ask(c.ctx, q))(t)
	c.hearFromTap()
	cluster.Split(1)
	must(c.Do(c.ctx, increment(get.Key)))(t)
	if value := must(c.Ask(c.ctx, q))(t).GetKey().GetValue(); string(value) != "1" {
		t.Fatalf("the key is %q", value)
	}
	p.locked(func() {
		if !askedLeader {
			t.Error("the read never went to a leader")
		}
	})
}

// The client hears of the split only when it is told that its slots have moved.
func TestAPopThatDoesNotWaitFindsTheUpperHalfOfASplitThatItHasNotHeardOf(t *testing.T) {
	for name, partitions := range map[string]int{"before the pop": 1, "between its count and its pop": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, nodetest.Options{Partitions: partitions})
			p := &tap{}
			c, informed := connect(t, p, cluster.Addrs...), connect(t, nil, cluster.Addrs...)
			old, route := c.Layout().Partition(1), 0
			for slot := uint32(0); slot < old.SlotEnd*9/10 || slot >= old.SlotEnd; slot = api.RouteSlot(api.DefaultNamespace, strconv.Itoa(route)) {
				route++
			}
			c.do(push(&api.Push{Queue: "q", Route: strconv.Itoa(route)}))
			p.locked(func() {
				p.deaf = true
				p.onCall = func(r *request) *api.Error {
					if len(r.command.Effects) > 0 && informed.Layout().Partition(1).SlotEnd == old.SlotEnd {
						cluster.Split(1)
						must(informed.DescribeQueue(c.ctx, "", "q"))(t)
					}
					return nil
				}
				p.onAnswer = func(r *request, a *api.Answer) bool {
					if reply := new(api.Reply); reply.UnmarshalVT(a.Reply) == nil && reply.Error.GetCode() == api.Code_CODE_MOVED {
						r.tell(&api.Answer{Layout: informed.Layout()})
					}
					return true
				}
			})
			if jobs := must(c.Pop(c.ctx, "", &api.Pop{Queue: "q"}, 0))(t); len(jobs) != 1 {
				t.Fatalf("the pop gave %v", jobs)
			}
		})
	}
}

func TestAPopThatDoesNotWaitLooksInBothHalvesOfAPartitionThatItHadAsked(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 2})
	p := &tap{}
	c := connect(t, p, cluster.Addrs...)
	const route = "r"
	c.do(push(&api.Push{Queue: "q", Route: route}))

	old := c.Layout().Owner(api.RouteSlot(api.DefaultNamespace, route))
	after := proto.CloneOf(c.Layout())
	after.Version += 1000
	lower := after.Partition(old.Id)
	lower.SlotEnd = (old.Slot + old.SlotEnd) / 2
	upper := &api.Partition{Id: 3, Slot: lower.SlotEnd, SlotEnd: old.SlotEnd}
	after.Partitions = slices.Insert(after.Partitions, slices.Index(after.Partitions, lower)+1, upper)
	p.locked(func() {
		p.onCall = func(r *request) *api.Error {
			if r.query.Slot != old.Slot || r.query.SlotEnd != old.SlotEnd {
				return nil
			}
			r.tell(&api.Answer{Layout: after})
			return api.Errorf(api.Code_CODE_MOVED, "split")
		}
	})
	if jobs := must(c.Pop(c.ctx, "", &api.Pop{Queue: "q"}, 0))(t); len(jobs) != 1 {
		t.Fatalf("the pop gave %v", jobs)
	}
}

func TestARedriveGoesOnInBothHalvesOfAPartitionThatIsSplitBetweenItsPages(t *testing.T) {
	t.Parallel()
	const jobs = api.MaxPage + 100
	cluster, p := nodetest.Start(t, nodetest.Options{}), &tap{}
	c, other := connect(t, p, cluster.Addrs...), connect(t, nil, cluster.Addrs...)
	c.doAll(jobs, func(i int) *api.Command { return push(&api.Push{Queue: "q", Route: strconv.Itoa(i), MaxAttempts: 1}) })
	for range 2 {
		c.do(command(&api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q", Limit: api.MaxPage, LeaseMs: 1}}}))
	}
	cluster.Await("all jobs to die", func() bool { return must(c.DescribeQueue(c.ctx, "", "q"))(t).Dead == jobs })
	split := false
	p.locked(func() {
		p.onCall = func(r *request) *api.Error {
			if len(r.command.Effects) > 0 && r.command.Effects[0].GetRedrive().GetNext() != nil && !split {
				split = true
				cluster.Split(1)
				must(other.DescribeQueue(c.ctx, "", "q"))(t)
			}
			return nil
		}
	})
	result := must(c.Redrive(c.ctx, "", &api.Redrive{Queue: "q"}))(t)
	if info := must(c.DescribeQueue(c.ctx, "", "q"))(t); result.Jobs != jobs || info.Ready != jobs || len(other.Layout().DataPartitions()) != 2 {
		t.Fatalf("it redrove %v, which left %v", result, info)
	}
}

// startServing is for tests that count attempts. Until a partition has applied its first entry it owns no
// slots, and answers each attempt at a stale read with MOVED.
func startServing(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.Start(t, nodetest.Options{})
	connect(t, nil, cluster.Addrs...).do(increment("first"))
	return cluster
}

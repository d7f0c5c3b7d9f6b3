package view_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestAPopThatFindsNoRoomForAReadyJobRefusesItsCommand(t *testing.T) {
	p := newPartition(t)
	p.many(api.MaxPage+1, func(int) proto.Message { return &api.Push{Queue: "q", Route: "r"} })
	all := effect(&api.Pop{Queue: "q", Route: "r", Limit: api.MaxPage})
	if reply := p.send(&api.Command{Effects: []*api.Effect{all, all}}); reply.Error.GetCode() != api.Code_CODE_TOO_LARGE {
		t.Fatalf("with one job left, the second pop gives %v", reply.Error)
	}
	if jobs := p.do(all, effect(&api.Pop{Queue: "empty", Route: "r"})).GetPop().Jobs; len(jobs) != 0 {
		t.Fatalf("an empty queue gives %v", jobs)
	}
}

func TestAPopGetsPastAnyNumberOfJobsThatANewLimitHoldsBack(t *testing.T) {
	const backlog = 3000
	pop := effect(&api.Pop{Queue: "q", Route: "r"})
	for name, effects := range map[string][]*api.Effect{"alone": {pop}, "in a transaction": {effect(&api.Put{Key: "{r}k"}), pop}} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			p.many(backlog, func(i int) proto.Message { return &api.Push{Queue: "q", Route: "r", FairnessKey: fmt.Sprint(i)} })
			p.do(effect(&api.Push{Queue: "q", Route: "r", Payload: []byte("free")}))
			p.do(effect(&api.Limit{Scope: &api.LimitScope{Queue: "q", EachKey: true}, Concurrency: 5}))
			cmd := &api.Command{Effects: effects}
			if err := p.prepare(cmd); err != nil {
				t.Fatal(err)
			}
			var replies [][]byte
			for len(replies) == 0 { // as a leader logs an unfinished command again
				replies = p.apply(&viewpb.Entry{Commands: [][]byte{api.Encode(cmd)}}).replies
			}
			reply := p.decode(replies[0])
			if reply.Error != nil || len(reply.Results[len(effects)-1].GetPop().Jobs) != 1 {
				t.Fatalf("the pop gives %v", reply)
			}
		})
	}
}

// Job 0 is revived by the first page and dies again, and job 2 dies for the first time while the pages go on.
func TestThePagesOfARedrivePassOverJobsThatHaveDiedSinceTheFirst(t *testing.T) {
	p := newPartition(t)
	p.many(5, func(i int) proto.Message {
		return &api.Push{Queue: "q", Route: "r", MaxAttempts: 1, Payload: []byte{byte(i)}}
	})
	jobs := p.do(effect(&api.Pop{Queue: "q", Limit: 5})).GetPop().Jobs
	for _, i := range []int{0, 1, 3, 4} {
		p.do(effect(&api.Release{Lease: jobs[i].Lease}))
	}
	next := p.do(effect(&api.Redrive{Queue: "q", Limit: 1})).GetRedrive().Next
	p.do(effect(&api.Release{Lease: p.do(effect(&api.Pop{Queue: "q"})).GetPop().Jobs[0].Lease}), effect(&api.Release{Lease: jobs[2].Lease}))
	for next != nil {
		next = p.do(effect(&api.Redrive{Queue: "q", Limit: 1, Discard: true, Next: next})).GetRedrive().Next
	}
	var left []byte
	dead, _ := p.ask(query(&api.ListDead{Queue: "q"}))
	for _, job := range dead.GetListDead().Jobs {
		left = append(left, job.Payload...)
	}
	if !slices.Equal(left, []byte{0, 2}) {
		t.Fatalf("the dead letters that are left are %v", left)
	}
}

func TestAPopThatIsAbandonedAfterASplitCostsItsJobNoAttemptInTheOtherHalf(t *testing.T) {
	h, route := wholePartition(t), "r"
	for api.RouteSlot(api.DefaultNamespace, route) < middle {
		route += "r"
	}
	h.do(effect(&api.Push{Queue: "q", Route: route}))
	pop := h.command(effect(&api.Pop{Queue: "q"}))
	h.send(pop)
	upper := h.split()[1]
	pop.Abandoned = true
	h.send(pop)
	batch := &viewpb.RelayBatch{Slot: middle, SlotEnd: api.Slots, Messages: h.outbox()}
	upper.apply(&viewpb.Entry{Relayed: [][]byte{api.Encode(batch)}})
	upper.number++
	if jobs := upper.pop(1); len(jobs) != 1 || jobs[0].Attempt != 1 {
		t.Fatalf("the other half gives %v", jobs)
	}
}

func TestALeaseOrAJobIDWithLeadingZerosIsRefusedBeforeTheLog(t *testing.T) {
	p, zeros := newPartition(t), strings.Repeat("0", 100)
	id := api.JobID(math.MaxUint64, "r")
	for op, code := range map[proto.Message]api.Code{
		&api.Ack{Lease: api.Lease(math.MaxUint64, id)}: api.Code_CODE_LEASE_LOST,
		&api.Ack{Lease: zeros + api.Lease(1, id)}:      api.Code_CODE_INVALID,
		&api.Ack{Lease: api.Lease(1, zeros+id)}:        api.Code_CODE_INVALID,
		&api.Redrive{Queue: "q", JobId: id}:            api.Code_CODE_NOT_FOUND,
		&api.Redrive{Queue: "q", JobId: zeros + id}:    api.Code_CODE_INVALID,
	} {
		if err := p.send(&api.Command{Effects: []*api.Effect{effect(op)}}).Error; err.GetCode() != code {
			t.Errorf("%v gives %v, want %v", op, err, code)
		}
	}
}

// The push looks for the front of its line, and gives up among the jobs of the other half. That says nothing about the pop's route.
func TestAPopInATransactionIsNotEmptyBecauseAnEarlierScanGaveUp(t *testing.T) {
	h, own, foreign := wholePartition(t), "r", "r"
	for api.RouteSlot(api.DefaultNamespace, own) >= middle {
		own += "r"
	}
	for api.RouteSlot(api.DefaultNamespace, foreign) < middle {
		foreign += "r"
	}
	push := func(route, key string) *api.Effect {
		return effect(&api.Push{Queue: "q", Route: route, FairnessKey: key})
	}
	for i := range 20_000 {
		h.do(push(foreign, fmt.Sprintf("%0200d", i)))
	}
	for range api.MaxPage + 2 {
		h.do(push(own, ""))
	}
	h.do(effect(&api.Pop{Queue: "q", Route: own}))
	h.split()
	all := effect(&api.Pop{Queue: "q", Route: own, Limit: api.MaxPage})
	cmd := h.command(push(own, "newcomer"))
	cmd.Effects = append(cmd.Effects, all, all)
	if reply := h.send(cmd); reply.Error.GetCode() != api.Code_CODE_TOO_LARGE {
		t.Fatalf("with jobs left, the second pop gives %v and the error %v", reply.Results[2], reply.Error)
	}
}

func TestAnUnseenJobThatHasDiedComesBackUnlessItWouldBreakItsOrder(t *testing.T) {
	for orderKey, want := range map[string]int{"": 1, "r": 0} {
		p := newPartition(t)
		pop := func() []*api.Job { return p.do(effect(&api.Pop{Queue: "q"})).GetPop().Jobs }
		p.many(2, func(int) proto.Message { return &api.Push{Queue: "q", Route: "r", OrderKey: orderKey, MaxAttempts: 1} })
		unseen := pop()[0]
		p.pass(2 * api.DefaultJobLease.Milliseconds())
		p.settle()
		p.do(effect(&api.Ack{Lease: pop()[0].Lease}))
		reply := p.send(&api.Command{Effects: []*api.Effect{effect(&api.Release{Lease: unseen.Lease, Unseen: true})}})
		dead, _ := p.ask(query(&api.ListDead{Queue: "q"}))
		if back := len(pop()); back != want || len(dead.GetListDead().Jobs) != 1-want {
			t.Errorf("with the order key %q, %d jobs came back, after %v, and the dead letters are %v", orderKey, back, reply, dead)
		}
	}
}

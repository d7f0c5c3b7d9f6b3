package view_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

func TestAnOrderReachesEveryChildWhilePartitionsSplit(t *testing.T) {
	const children = 1000
	for seed := range uint64(4) {
		action := []api.Control_Action{api.Control_ACTION_CANCEL, api.Control_ACTION_TERMINATE}[seed%2]
		t.Run(fmt.Sprint(action, seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, seed)
			homeOf := func(id string) *half { return f.owner(api.NameSlot(api.DefaultNamespace, id)) }
			describe := func(id string) *api.RunInfo { return f.ask(homeOf(id), &api.DescribeRun{RunId: id}).GetRun() }
			parent := f.add("", "w", "")
			f.take(homeOf(parent.name), 1)
			for i := range children {
				f.serial++
				h := homeOf(parent.name)
				h.number = uint64(f.serial)
				cmd := h.command(effect(&api.Control{RunId: parent.name}))
				cmd.Effects, cmd.Step = nil, &api.Step{
					Hold: parent.hold, Place: &api.Place{Number: uint32(i)}, Name: "pay", Kind: api.StepKind_STEP_KIND_CHILD,
					Sent: []*api.Effect{effect(&api.Start{RunId: nameOf(i), Workflow: "pay"})},
				}
				if reply := h.send(cmd); reply.Error != nil {
					t.Fatal(reply.Error)
				}
			}
			splitAmidMessages := func() {
				for range 4 {
					f.split(oneOf(f, homeOf(parent.name), homeOf(parent.name), oneOf(f, f.parts...)))
					f.carry(homeOf(parent.name), homeOf(parent.name), api.MaxPage)
					for range 2 * len(f.parts) {
						f.carry(oneOf(f, f.parts...), oneOf(f, f.parts...), 1+f.rand.IntN(100))
					}
				}
			}
			f.must(f.parts[0], &api.Control{RunId: parent.name, Action: action})
			splitAmidMessages()
			f.settle()
			for i := range children {
				if info := describe(nameOf(i)); !info.GetCancelRequested() && info.GetStatus() != api.RunStatus_RUN_STATUS_TERMINATED {
					t.Fatalf("nothing has reached child %d: %v", i, info)
				}
				f.must(f.parts[0], &api.Control{RunId: nameOf(i), Action: api.Control_ACTION_TERMINATE})
			}
			splitAmidMessages()
			if f.settle(); describe(parent.name).UnfinishedChildren != 0 {
				t.Fatalf("the parent is %v", describe(parent.name))
			}
		})
	}
}

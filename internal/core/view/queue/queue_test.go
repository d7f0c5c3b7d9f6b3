package queue_test

import (
	"reflect"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// The Machine's tests cover what clients can ask for. These cover what only workflows use.

func TestTakeGivesWhatARunNeedsAndLeavesNothing(t *testing.T) {
	tx, large := statetest.New(t), make([]byte, 10_000)
	tx.Origin = []byte("the push")
	first := queue.Push(tx, &api.Push{Queue: "q", Payload: large, Route: "r", RunId: "{r}1", OrderKey: "r", FairnessKey: "f"})
	queue.Push(tx, &api.Push{Queue: "q", Payload: []byte("second"), OrderKey: "r"})
	number, _, _ := api.ParseJobID(first.JobId)
	tx.Enter(tx.Namespace)

	want := []queue.Taken{{Number: number, Route: "r", RunID: "{r}1", FairnessKey: "f", Payload: large, Origin: []byte("the push"),
		Place: &viewpb.OrderPlace{Job: number, Slot: api.RouteSlot(tx.Namespace, "r")}}}
	if got := queue.Take(tx, "q", 10, nil); !reflect.DeepEqual(got, want) {
		t.Errorf("got %.20v", got)
	}
	if got := queue.Take(tx, "q", 10, nil); len(got) != 0 {
		t.Errorf("while it keeps its place, it is followed by %v", got)
	}
	queue.Vacate(tx, want[0].Place)
	got := queue.Take(tx, "q", 10, nil)
	if len(got) != 1 || string(got[0].Payload) != "second" {
		t.Fatalf("the job behind it is %v", got)
	}
	queue.Vacate(tx, got[0].Place)
	if rows := statetest.Rows(tx, state.QueueTables, state.WorkflowTables-1); rows != 0 {
		t.Errorf("%d rows are left", rows)
	}
}

func TestTheOldestJobIsFoundWhateverGoesBeforeIt(t *testing.T) {
	tx := statetest.New(t)
	for _, push := range []*api.Push{{FairnessKey: "a"}, {FairnessKey: "a"}, {FairnessKey: "a"}, {FairnessKey: "b"}, {Priority: 9}} {
		tx.Now++
		push.Queue, push.Route = "q", "r"
		queue.Push(tx, push)
	}
	// They leave in the order 5, 1, 4, 2, 3.
	for _, age := range []int64{4, 4, 3, 3, 2} {
		tx.End()
		if got := queue.List(tx, state.Slots{End: api.Slots}, &api.ListQueues{}).Queues[0]; tx.Now-got.OldestPushedAtMs != age {
			t.Errorf("at %d the queue is %v, and its oldest job is %d ms old", tx.Now, got, age)
		}
		queue.Take(tx, "q", 1, nil)
	}
}

func TestAReadyJobWakesPopsAndClaims(t *testing.T) {
	tx := statetest.New(t)
	queue.Push(tx, &api.Push{Queue: "q", Route: "r"})
	if woken := tx.End(); !slices.Equal(woken, []state.Topic{queue.Topic(tx.Namespace, "q"), state.WorkTopic(tx.Namespace)}) {
		t.Errorf("it woke %v", woken)
	}
}

package queue_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

func queueRows(tx *state.Tx) int {
	return statetest.Rows(tx, state.QueueTables, state.WorkflowTables-1)
}

func TestARouteWithOneJobTakesOneRow(t *testing.T) {
	byRoute, other := statetest.New(t), statetest.New(t)
	queue.Push(byRoute, &api.Push{Queue: "q", FairnessKey: "k", Route: "r"})
	queue.Push(other, &api.Push{Queue: "q", FairnessKey: "k", RunId: "r"})
	if more := queueRows(byRoute) - queueRows(other); more != 1 || queue.Ready(byRoute, "q", "r") != 1 || queue.Ready(other, "q", "r") != 0 {
		t.Errorf("it takes %d rows, and has %d jobs", more, queue.Ready(byRoute, "q", "r"))
	}
	if queue.Take(byRoute, "q", 1, nil); queueRows(byRoute) != 0 {
		t.Errorf("%d rows are left", queueRows(byRoute))
	}
}

func TestALoneJobKeepsItsTurnWhenOthersComeToItsRoute(t *testing.T) {
	tx := statetest.New(t)
	for _, job := range []string{"a1", "a2", "b1"} {
		queue.Push(tx, &api.Push{Queue: "q", Route: "r", FairnessKey: job[:1], Payload: []byte(job)})
	}
	popped, err := queue.Pop(tx, &api.Pop{Queue: "q", Route: "r", Limit: 10})
	var order []byte
	for _, job := range popped.GetJobs() {
		order = append(order, job.Payload...)
	}
	if string(order) != "a1b1a2" || queue.Ready(tx, "q", "r")+queue.Ready(tx, "q", "") != 0 {
		t.Errorf("the pop gave %s and %v, and left %d jobs", order, err, queue.Ready(tx, "q", ""))
	}
}

package worker

import "testing"

func TestAPanicInALoopOfANodesWorkerEndsOnlyThatWorker(t *testing.T) {
	aborted := false
	w := &worker{Config: Config{Remote: struct{ Remote }{}}, abort: func() { aborted = true }}
	if w.contained(func() { panic("on purpose") })(); !aborted {
		t.Error("the worker goes on without its loop")
	}
}

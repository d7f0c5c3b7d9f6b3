package keelson

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
)

// A stop cannot be aimed between a call's opening and its code, so workers are stopped until one has been met there.
func TestAStoppingWorkerSaysWhichOpenedCallsHaveNotBegun(t *testing.T) {
	_, client := newTestClient(t)
	jobs := NewQueue[int]("jobs")
	for round := range 50 {
		flow, w := NewWorkflow[int, int](fmt.Sprint("flow", round)), NewWorker(client)
		ctx, stop := context.WithCancel(t.Context())
		flow.Handle(w, func(run *Run, _ int) (int, error) {
			popped := run.Commit("take", func(tx *Tx) error {
				_, err := jobs.PopTx(tx, PopOptions{Route: run.ID()})
				return err
			})
			return 0, errors.Join(popped, run.Call("ship", func(context.Context, string) error { stop(); return nil }))
		})
		ids := make([]string, 50)
		for i := range ids {
			ids[i] = fmt.Sprint(round, "-", i)
			_, pushed := jobs.Push(t.Context(), client, i, PushOptions{Route: ids[i]})
			if _, started := flow.Start(t.Context(), client, ids[i], i); errors.Join(pushed, started) != nil {
				t.Fatal(pushed, started)
			}
		}
		if err := w.Run(ctx); err != nil {
			t.Fatal(err)
		}
		for _, id := range ids {
			if info, _ := client.DescribeRun(t.Context(), id); len(info.OpenSteps) > 0 && strings.Contains(info.OpenSteps[0].LastError, "before the call began") {
				return
			}
		}
	}
	t.Error("every opened call was left as if it had begun")
}

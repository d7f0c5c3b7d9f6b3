package console_test

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestATagIsNoJobAndAMissingErrorIsNoLapse(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	flow := keelson.NewWorkflow[string, string]("flow")
	s.work(func(w *keelson.Worker) {
		flow.Handle(w, func(run *keelson.Run, _ string) (string, error) {
			return "", run.Commit("mark", func(tx *keelson.Tx) error { return tx.Tag("stage", "paid:late") })
		})
	})
	s.check(errorOf(flow.Execute(t.Context(), s.client, "r", "")))
	s.open("run", "name", "r")
	s.see("stage=paid:late", "no:job late")
	s.kill("jobs", []byte("x"), "")
	s.open("queue", "name", "jobs")
	s.see("None was given")
}

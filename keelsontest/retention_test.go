package keelsontest_test

import (
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestRunsAreForgottenAsOnACluster(t *testing.T) {
	const day = 24 * time.Hour
	for retention, forgotten := range map[time.Duration]bool{0: true, 7 * day: false} {
		env := keelsontest.New(t, keelsontest.Options{RunRetention: retention})
		invoice := keelson.NewWorkflow[string, string]("invoice")
		invoice.Handle(env.Worker, func(*keelson.Run, string) (string, error) { return "charged", nil })
		_, err := invoice.Execute(t.Context(), env.Client, "invoice-1", "Ada")
		check(t, err)
		env.Sleep(5 * day)
		again, err := invoice.Start(t.Context(), env.Client, "invoice-1", "Ada")
		check(t, err)
		if again.Created != forgotten {
			t.Errorf("with a retention of %v, a start five days later has created a run: %v", retention, again.Created)
		}
	}
}

package keelsontest_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestWhatAStepSetsIsLostAsAfterARestartAndNoStepIsRepeated(t *testing.T) {
	t.Parallel()
	var executions atomic.Int32
	got, err := execute(t, keelsontest.New(t), func(run *keelson.Run) (string, error) {
		var byCommit, byCall int32
		if err := run.Commit("commit", func(*keelson.Tx) error { byCommit = executions.Add(1); return nil }); err != nil {
			return "", err
		}
		err := run.Call("call", func(context.Context, string) error { byCall = executions.Add(1); return nil })
		return fmt.Sprint(byCommit, byCall), err
	})
	if got != "0 0" || err != nil || executions.Load() != 2 {
		t.Errorf("the variables are %q after %d executions: %v", got, executions.Load(), err)
	}
}

package worker_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"keelson.dev/keelson"
)

// These have no error to return, so code that went on would act on a zero value.
func TestAStepsCodeThatUsesItsRunEndsThereInEveryBranch(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	mistakes := map[string]func(*keelson.Run){
		"now":  func(run *keelson.Run) { run.Now() },
		"rand": func(run *keelson.Run) { run.Rand() },
		"again": func(run *keelson.Run) { // The first is refused with an error.
			for range 2 {
				_ = keelson.Sleep(run, "nap", 1)
			}
		},
	}
	wentOn := make(chan bool, 1)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, input string) (string, error) {
		words := strings.Split(input, "-")
		step := func(run *keelson.Run) error {
			code := func() (returned bool) {
				defer func() { wentOn <- returned }()
				mistakes[words[2]](run)
				return true
			}
			if words[1] == "call" {
				return errorOf(keelson.Call(run, "outer", func(context.Context, string) (bool, error) { return code(), nil }))
			}
			return errorOf(keelson.Commit(run, "outer", func(*keelson.Tx) (bool, error) { return code(), nil }))
		}
		if words[0] == "main" {
			return "", step(run)
		}
		return "", keelson.Parallel(run, "legs", step)
	})
	for _, place := range []string{"main-call-", "main-commit-", "arm-call-", "arm-commit-"} {
		for mistake := range mistakes {
			id := place + mistake
			if s.start(id, id); <-wentOn {
				t.Errorf("%s: the code went on", id)
			}
			err := s.until(id, func(info keelson.RunInfo) bool { return info.Err != nil }).Err
			if !errors.Is(err, keelson.ErrPanic) || !strings.Contains(err.Error(), `inside the step "outer"`) {
				t.Errorf("%s: the run is blocked with %v", id, err)
			}
			check(t, s.client.TerminateRun(t.Context(), id, ""))
		}
	}
}

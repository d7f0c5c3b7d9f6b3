package worker

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keelson.dev/keelson/api"
)

// Replay runs a workflow's code against a history, and says where they part, if they do. It starts
// no step's code, and needs no cluster.
func Replay(config Config, h *api.HistoryResult) error {
	info := h.GetRun()
	if config.Handlers[info.GetWorkflow()] == nil {
		return fmt.Errorf("the history is of the workflow %q, which this worker does not handle", info.GetWorkflow())
	}
	for _, event := range h.Events {
		if event.ResultApart != 0 {
			return fmt.Errorf("run %s/%s cannot be replayed, since the result of step %s was too much for its history, and is kept apart",
				info.Workflow, info.RunId, PlaceName(event.Place))
		}
	}
	w := &worker{Config: Config{Handlers: config.Handlers, Sources: config.Sources}}
	version := w.versionOf(info.Workflow)
	if version < info.NeedsVersion {
		return fmt.Errorf("run %s/%s needs version %d of the code, and this is version %d", info.Workflow, info.RunId, info.NeedsVersion, version)
	}
	if info.Status.Ended() {
		version = info.Version
	}
	r := newRun(context.Background(), w, nil, &api.Activation{
		Hold: &api.Hold{RunId: info.RunId}, Workflow: info.Workflow, Incarnation: h.Incarnation, Input: h.Input,
		History: h.Events, OpenSteps: info.OpenSteps, CancelRequested: info.CancelRequested, CreatedAtMs: info.CreatedAtMs,
		Version: version, InputVersion: h.InputVersion, PassedOn: h.PassedOn, GivenNames: h.GivenNames,
	})
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() { r.stopAfterUnwinding(recover()) }()
		r.play()
	}()
	<-done
	if failure := r.failure(); failure != nil {
		return errors.New(strings.TrimSuffix(failure.Message, mismatchAdvice))
	}
	if r.exit.GetFinish() == nil && info.Status.Ended() && info.Status != api.RunStatus_RUN_STATUS_TERMINATED {
		return fmt.Errorf("run %s/%s: history has ended, code asked for %s", info.Workflow, info.RunId, r.asked)
	}
	return nil
}

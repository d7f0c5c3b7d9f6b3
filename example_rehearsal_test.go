package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson"
)

func rehearse(ctx context.Context, client *keelson.Client, workflow string, next *keelson.Worker) error {
	for run, err := range client.Runs(ctx, keelson.RunFilter{Workflow: workflow, Unfinished: true}) {
		if err != nil {
			return err
		}
		history, err := client.RunHistory(ctx, run.ID, keelson.RunOptions{UID: run.UID})
		if err != nil {
			return err
		}
		if err := next.Replay(history); err != nil {
			fmt.Println(err)
		}
	}
	return nil
}

// Version 1 has added a step behind a version. A rehearsal finds the runs that still need the old path.
func ExampleWorker_Replay() {
	ship := keelson.NewWorkflow[string, string]("ship")
	code := func(insures func(*keelson.Run) bool) func(*keelson.Run, string) (string, error) {
		return func(run *keelson.Run, load string) (string, error) {
			if insures(run) {
				if err := run.Call("insure", func(context.Context, string) error { return nil }); err != nil {
					return "", err
				}
			}
			return load, keelson.Sleep(run, "drive", time.Hour)
		}
	}
	ctx := context.Background()
	client, stop := exampleClient()
	defer stop()
	// depart has a worker take one run as far as its drive.
	depart := func(id string, version uint32, insures func(*keelson.Run) bool) {
		working, stopWorking := context.WithCancel(ctx)
		defer stopWorking()
		worker := keelson.NewWorker(client, keelson.WorkerOptions{Observe: func(step keelson.StepEvent) {
			if step.Phase == keelson.StepWaiting {
				stopWorking()
			}
		}})
		ship.Handle(worker, code(insures), keelson.HandleOptions{Version: version})
		_, err := ship.Start(ctx, client, id, "lamps")
		exitOn(errors.Join(err, worker.Run(working)))
	}
	depart("before", 0, func(*keelson.Run) bool { return false })
	depart("after", 1, func(run *keelson.Run) bool { return run.VersionAtLeast(1) })

	next := keelson.NewWorker(nil)
	ship.Handle(next, code(func(*keelson.Run) bool { return true }), keelson.HandleOptions{Version: 1})
	exitOn(rehearse(ctx, client, "ship", next))
	// Output: run ship/before, step 0: history has wait "drive", code asked for call "insure"
}

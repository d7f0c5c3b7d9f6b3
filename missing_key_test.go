package keelson_test

import (
	"errors"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The writers have a new key, and the worker has not got it yet.
func TestARunIsBlockedAndDoesNotFailWhenItsWorkerLacksAKey(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	behind, ahead := f.encoding(keyring(1)).client, f.encoding(keyring(1, 2)).client
	orders, trucks := keelson.NewQueue[string]("orders"), keelson.NewKeys[string]("trucks/")
	f.ok(errorOf(orders.Push(f.ctx, ahead, "lamps", keelson.PushOptions{Route: "depot"})))
	f.ok(trucks.Put(f.ctx, ahead, "7", "free"))

	failing, newer := keelson.NewWorkflow[string, string]("failing"), keelson.NewWorker(ahead)
	failing.Handle(newer, func(*keelson.Run, string) (string, error) { return "", errors.New("the truck is full") })
	f.background(newer.Run)

	worker := keelson.NewWorker(behind)
	for name, code := range map[string]func(*keelson.Run, string) (string, error){
		"pop": func(run *keelson.Run, _ string) (string, error) {
			popped, err := keelson.Commit(run, "take", func(tx *keelson.Tx) (keelson.Pending[keelson.Job[string]], error) {
				return orders.PopTx(tx, keelson.PopOptions{Route: "depot"})
			})
			if err != nil {
				return "", err
			}
			job, _ := popped.Get()
			return job.Payload, nil
		},
		"message": func(run *keelson.Run, _ string) (string, error) {
			child, _ := failing.StartChild(run, "child", "child", "")
			return errorOf(child.Wait(run)).Error(), nil
		},
		"own": func(*keelson.Run, string) (string, error) { return "", keelson.ErrCodec },
		"get": func(run *keelson.Run, _ string) (string, error) {
			return keelson.Commit(run, "find", func(tx *keelson.Tx) (string, error) {
				truck, err := trucks.GetTx(tx, "7")
				if err != nil { // A read that found no leader would override this error.
					return "", keelson.Permanent(keelson.NewError("no_truck", "there is no such truck"))
				}
				return truck, nil
			})
		},
	} {
		workflow := keelson.NewWorkflow[string, string](name)
		workflow.Handle(worker, code)
		f.ok(errorOf(workflow.Start(f.ctx, behind, name, "")))
	}
	f.background(worker.Run)

	for _, id := range []string{"pop", "get", "message", "own"} {
		if info := f.blockedOrEnded(id); !info.EndedAt.IsZero() {
			t.Errorf("the run %q has %s for good: %v", id, info.Status, info.Err)
		}
	}
}

package worker

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

// The expected keys were made by another program, from the recipe in docs/protocol.md.
func TestIdempotencyKeyNeverChanges(t *testing.T) {
	var vectors struct {
		Keys []struct {
			Namespace, Run, Path, Key string
			Incarnation               []byte
		}
	}
	text, err := os.ReadFile("../../../sdk/conformance/testdata/vectors.json")
	if err = errors.Join(err, json.Unmarshal(text, &vectors)); err != nil || len(vectors.Keys) == 0 {
		t.Fatal("there are no vectors: ", err)
	}
	for _, v := range vectors.Keys {
		r := &run{
			Activation: &api.Activation{Hold: &api.Hold{RunId: v.Run}, Incarnation: v.Incarnation},
			worker:     &worker{Config: Config{Namespace: v.Namespace}},
		}
		number := func(text string) int {
			n, _ := strconv.Atoi(text) // A bad one gives a wrong key.
			return n
		}
		s := &step{Branch: &Branch{run: r}}
		for fields := strings.Split(v.Path, "\t"); ; fields = fields[3:] {
			s.name, s.occurrence = fields[0], uint32(number(fields[1]))
			if len(fields) == 2 {
				break
			}
			s.keyScope = s.keyScopeOf(number(fields[2]))
		}
		if got := s.idempotencyKey(); got != v.Key {
			t.Errorf("the key is %s, and was %s", got, v.Key)
		}
	}
}

func TestDelayDoublesUpToItsBoundAndIsSpread(t *testing.T) {
	policy := Policy{FirstDelay: time.Second, MaxDelay: time.Minute}
	for failures, most := range map[uint32]time.Duration{1: time.Second, 3: 4 * time.Second, 7: time.Minute, 1 << 31: time.Minute} {
		delays := map[time.Duration]bool{}
		for range 100 {
			delay := policy.delay(failures)
			delays[delay] = true
			if delay < most/2 || delay > most {
				t.Fatalf("after %d failures the delay is %v, want %v to %v", failures, delay, most/2, most)
			}
		}
		if len(delays) == 1 {
			t.Errorf("after %d failures every delay is the same", failures)
		}
	}
}

// Otherwise the crowd on one key could use up a worker's credit, and keep out all other runs.
func TestALoserThatWaitsTooLongToTryAgainIsPutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &step{Branch: &Branch{run: &run{ctx: t.Context()}}, conflicts: 1}
		conflict := api.Errorf(api.Code_CODE_CONFLICT, "the key has changed")
		if why := s.awaitRerun(conflict, func(context.Context, *api.Error) {}); why != "" {
			t.Errorf("one that need not wait is put off: %s", why)
		}
		if why := s.awaitRerun(conflict, func(ctx context.Context, _ *api.Error) { <-ctx.Done() }); !strings.Contains(why, conflict.Message) {
			t.Errorf("one that waits for ever is put off with %q, which should name the conflict", why)
		}
	})
}

func TestAFirstStepIsPutOffByHowLongItsRunHasBeenDueAndNotByItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		old := &api.Activation{CreatedAtMs: now.Add(-time.Hour).UnixMilli(), DueSinceMs: now.Add(-4 * time.Second).UnixMilli()}
		s := &step{Branch: &Branch{run: &run{Activation: old, worker: new(worker)}}}
		s.run.worker.postponements.next = map[string]time.Time{"k": now.Add(time.Minute)} // so that only the bound counts
		if ms := s.postponed("k", "why").Step.Retry.AfterMs; ms < 1000 || ms > 2000 {
			t.Errorf("it is put off by %d ms", ms)
		}
	})
}

package worker

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// The expected key was made with sha256sum, from the recipe in journal/worker.md.
func TestIdempotencyKeyNeverChanges(t *testing.T) {
	r := &run{
		Activation: &api.Activation{Hold: &api.Hold{RunId: "b1"}, Incarnation: []byte("life")},
		worker:     &worker{Config: Config{Namespace: "default"}},
	}
	s := &step{Branch: &Branch{run: r}, place: api.Place{Branch: "4.1/", Number: 2}}
	if got, want := s.idempotencyKey(), "5d1a1dad0340c23358bc0b9e08c50642"; got != want {
		t.Errorf("the key is %s, and was %s", got, want)
	}
}

func TestDelayDoublesUpToItsBoundAndIsSpread(t *testing.T) {
	policy := Policy{FirstDelay: time.Second, MaxDelay: time.Minute}
	for failures, most := range map[uint32]time.Duration{1: time.Second, 3: 4 * time.Second, 7: time.Minute, 1 << 31: time.Minute} {
		delays := map[time.Duration]bool{}
		for range 100 {
			delay := policy.delay(failures)
			if delays[delay] = true; delay < most/2 || delay > most {
				t.Fatalf("after %d failures the delay is %v, want %v to %v", failures, delay, most/2, most)
			}
		}
		if len(delays) == 1 {
			t.Errorf("after %d failures every delay is the same", failures)
		}
	}
}

package worker

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
)

// It is not parallel, since it takes all processors.
func TestCodeThatWaitsForAProcessorIsNotTakenToHang(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	w := new(worker)
	b := &newRun(t.Context(), w, nil, &api.Activation{Hold: new(api.Hold)}).main
	b.gone.Store(true) // It has no lease to give a place back to.
	w.branches.add(b)

	var enough atomic.Bool
	var crowd sync.WaitGroup
	for range 20 {
		crowd.Go(func() {
			for !enough.Load() {
				runtime.Gosched()
			}
		})
	}
	for range 2 * stuckTicks {
		w.branches.tick()
	}
	enough.Store(true)
	crowd.Wait()
	if b.abandoned {
		t.Fatal("code that has had a twentieth of a processor is abandoned as if it had had a whole one")
	}
	for !b.abandoned {
		w.branches.tick()
	}
	<-b.run.ctx.Done()
}

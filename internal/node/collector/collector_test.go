package collector

import (
	"context"
	"runtime"
	"runtime/metrics"
	"testing"
)

var sink []byte

func read(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestCollectsBeforeTheRuntimeWould(t *testing.T) {
	t.Setenv("GOGC", "")
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		Run(ctx)
		close(done)
	}()
	for read("/gc/gogc:percent") != backstopPercent {
		runtime.Gosched()
	}
	runtime.GC()
	forced, automatic := read("/gc/cycles/forced:gc-cycles"), read("/gc/cycles/automatic:gc-cycles")
	for range minGarbage>>20 + 8 {
		sink = make([]byte, 1<<20)
	}
	for read("/gc/cycles/forced:gc-cycles") == forced {
		if read("/gc/cycles/automatic:gc-cycles") != automatic {
			t.Fatal("the runtime started a cycle of its own")
		}
		runtime.Gosched()
	}
	cancel()
	<-done
}

func TestTheEnvironmentHasTheLastWord(t *testing.T) {
	t.Setenv("GOGC", "50")
	Run(t.Context()) // returns only if it does nothing
}

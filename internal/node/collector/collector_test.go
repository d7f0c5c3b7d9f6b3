package collector

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node/resources"
)

var sink []byte

func read(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// runBusy runs the collector, and allocates until it takes the process for busy.
func runBusy(t *testing.T) {
	t.Setenv("GOGC", "")
	done := make(chan struct{})
	go func() {
		Run(t.Context(), resources.MinMemory)
		close(done)
	}()
	t.Cleanup(func() { <-done })
	for read("/gc/gogc:percent") != backstopPercent {
		sink = make([]byte, 64<<10)
		runtime.Gosched()
	}
}

func TestGivesMemoryBackOnceIdle(t *testing.T) {
	processors := runtime.GOMAXPROCS(0)
	runBusy(t)
	for range 64 {
		sink = make([]byte, 1<<20)
	}
	for read("/gc/gogc:percent") != idlePercent ||
		read("/memory/classes/heap/objects:bytes")+read("/memory/classes/heap/free:bytes") > minGarbage+idleLive {
		time.Sleep(lookEvery)
	}
	if now := runtime.GOMAXPROCS(0); now != processors {
		t.Errorf("it has %d processors, and had %d before it was busy", now, processors)
	}
}

func TestCollectsBeforeTheRuntimeWould(t *testing.T) {
	runBusy(t)
	runtime.GC()
	forced, automatic := read("/gc/cycles/forced:gc-cycles"), read("/gc/cycles/automatic:gc-cycles")
	for range minGarbage>>20 + 8 {
		sink = make([]byte, 1<<20)
	}
	for read("/gc/cycles/forced:gc-cycles") == forced {
		if read("/gc/cycles/automatic:gc-cycles") != automatic {
			t.Fatal("the runtime started a cycle of its own")
		}
		time.Sleep(lookEvery) // reading makes garbage too
	}
}

// The heap has been a quarter larger for one cycle, as it is around a flush.
func TestABusyHeapIsNotGivenBackBetweenCycles(t *testing.T) {
	const live, burst, slack = 1 << 30, 256 << 20, 16 << 20
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(backstopPercent))
	defer setPercent(0)
	defer runtime.KeepAlive(make([]byte, live))
	// While a cycle lasts, the runtime does give memory back, and how much is up to the scheduler. That can leave
	// too little to show anything, so the burst is then made again.
	for range 10 {
		debug.FreeOSMemory()
		sink = bytes.Repeat([]byte{1}, burst) // Pages that were never touched would all go in an instant.
		sink = nil
		for range 3 { // The runtime leaves alone what was in use a cycle ago.
			collect()
		}
		afterCycles := read("/memory/classes/heap/free:bytes")
		if afterCycles < burst/2+slack {
			continue
		}
		// It gives memory back in the background and tells nobody, so there is no event to wait for.
		for range time.Second / lookEvery {
			time.Sleep(lookEvery)
			if kept := read("/memory/classes/heap/free:bytes"); kept < afterCycles-slack {
				t.Fatalf("only %d MiB are kept of the %d that the last cycle left for the next flush", kept>>20, afterCycles>>20)
			}
		}
		return
	}
	t.Fatalf("the cycles never left half of the %d MiB that the next flush will need", burst>>20)
}

func TestTheEnvironmentHasTheLastWord(t *testing.T) {
	t.Setenv("GOGC", "50")
	Run(t.Context(), resources.MinMemory) // returns only if it does nothing
}

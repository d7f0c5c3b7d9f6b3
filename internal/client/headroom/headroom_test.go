package headroom

import (
	"context"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

const mib = 1 << 20

// app is a process that allocates at a steady rate, beside its workers' blocks.
type app struct {
	perSecond, live, stacks, limit int64
	tuned                          bool
}

func held() int64 {
	process.Lock()
	defer process.Unlock()
	return int64(process.blocks) * blockBytes
}

func (a app) startWorker(t *testing.T, steps func() int64) (stop func()) {
	began, k := time.Now(), &keeper{memoryLimit: func() int64 { return a.limit }}
	k.read = func() reading {
		live := a.live + held()
		allocated := a.perSecond*int64(time.Since(began)/time.Second) + int64(len(k.blocks))*blockBytes
		return reading{allocated: allocated, live: live, mapped: 2 * live, stacks: a.stacks, tuned: a.tuned}
	}
	ctx, cancel := context.WithCancel(t.Context())
	go k.keep(ctx, steps)
	return func() { cancel(); synctest.Wait() }
}

func busy() int64 { return busySteps }

func wantHeld(t *testing.T, when string, want int64) {
	t.Helper()
	if synctest.Wait(); held() != want {
		t.Errorf("%s, %d MiB are held, want %d", when, held()/mib, want/mib)
	}
}

const most = maxBytes / costOfBlock * blockBytes

func TestTheRoomGoesByTheRateTheHeapAndTheLimit(t *testing.T) {
	for name, c := range map[string]struct {
		app
		want int64
	}{
		"a fast worker":       {app{perSecond: 500 * mib, live: 8 * mib, limit: 8000 * mib}, most},
		"a slower one":        {app{perSecond: 20 * mib, live: 8 * mib, limit: 8000 * mib}, 32 * mib},
		"a slow one":          {app{perSecond: 5 * mib, live: 8 * mib, limit: 8000 * mib}, 0},
		"one that is behind":  {app{perSecond: 20 * mib, live: 40 * mib, stacks: 3 * mib, limit: 8000 * mib}, 48 * mib},
		"a large heap":        {app{perSecond: 100 * mib, live: 200 * mib, limit: 8000 * mib}, 0},
		"a small container":   {app{perSecond: 500 * mib, live: 16 * mib, limit: 128 * mib}, 32 * mib / costOfBlock * blockBytes},
		"a container in need": {app{perSecond: 500 * mib, live: 150 * mib, limit: 512 * mib}, 0},
		"a tuned collector":   {app{perSecond: 500 * mib, live: 8 * mib, limit: 8000 * mib, tuned: true}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer c.startWorker(t, busy)()
			time.Sleep(time.Minute)
			wantHeld(t, "for "+name, c.want)
		})
	}
}

func TestWorkersShareTheRoomAndGiveItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := app{perSecond: 500 * mib, live: 8 * mib, limit: 8000 * mib}, time.Now()
		stopFirst := a.startWorker(t, busy)
		time.Sleep(5 * lookEvery / 2)
		defer a.startWorker(t, func() int64 {
			if time.Since(began) > time.Minute {
				return busySteps - 1
			}
			return busySteps
		})()
		time.Sleep(10 * lookEvery)
		wantHeld(t, "for two workers", most)
		stopFirst()
		wantHeld(t, "once the first has stopped", 0)
		time.Sleep(2 * lookEvery)
		wantHeld(t, "for the second", most)
		time.Sleep(time.Minute)
		wantHeld(t, "once that is idle, in a process that is not", 0)
	})
}

func TestEachWayOfTuningTheCollectorIsSeen(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1<<63 - 1))
	for name, tune := range map[string]func() (undo func()){
		"$GOGC":       func() func() { t.Setenv("GOGC", "100"); return func() { t.Setenv("GOGC", "") } },
		"$GOMEMLIMIT": func() func() { t.Setenv("GOMEMLIMIT", "off"); return func() { t.Setenv("GOMEMLIMIT", "") } },
		"a percent":   func() func() { was := debug.SetGCPercent(-1); return func() { debug.SetGCPercent(was) } },
		"a limit":     func() func() { was := debug.SetMemoryLimit(1 << 40); return func() { debug.SetMemoryLimit(was) } },
	} {
		before := read().tuned
		undo := tune()
		if after := read().tuned; before || !after {
			t.Errorf("it counts as tuned before %s: %v, and after: %v", name, before, after)
		}
		undo()
	}
}

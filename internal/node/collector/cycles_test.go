package collector

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestNoCycleFollowsOnTheHeelsOfTheRuntimes(t *testing.T) {
	const live, due = 600 << 20, 201 << 20
	at := time.Now()
	ended := ending{before: heap{allocated: 1000 << 20}, after: heap{at: at, allocated: 1010 << 20, pauses: 8}}
	for _, test := range []struct {
		name               string
		garbage, allocated int64
		pauses             uint64
		want               bool
	}{
		{"enough has gathered", due, due, 8, true},
		{"too little has gathered", due / 2, due, 8, false},
		{"the runtime is marking", due, due, 9, false},
		{"the last cycle's garbage is not yet swept", 2 * due, 20 << 20, 8, false},
	} {
		now := heap{at: at, live: live, garbage: test.garbage, allocated: ended.before.allocated + test.allocated, pauses: test.pauses}
		if got := ended.isNextDue(now, noShare); got != test.want {
			t.Errorf("%s: due is %v", test.name, got)
		}
	}
}

// This is what the runtime must do for isNextDue to be right.
func TestPausesTellOfACycleThatHasOnlyBegun(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var chain *any
	for range 1 << 20 { // This is slow to mark.
		chain = new(any(chain))
	}
	defer runtime.KeepAlive(chain)
	before := look()
	runtime.ReadMemStats(new(runtime.MemStats))
	if look().pauses != before.pauses {
		t.Fatal("a pause for something else was counted")
	}
	for range 100 { // The scheduler may let a whole cycle pass between two looks.
		before, done := look(), make(chan struct{})
		go func() {
			runtime.GC()
			close(done)
		}()
		seen, now := false, look()
		for ; now.cycles == before.cycles; now = look() {
			seen = seen || now.pauses != before.pauses
		}
		if <-done; look().pauses != now.pauses {
			t.Fatal("a pause was counted after its cycle")
		}
		if seen {
			return
		}
	}
	t.Error("no cycle was seen while it lasted")
}

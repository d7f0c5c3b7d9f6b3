package collector

import (
	"math"
	"runtime/debug"
	"testing"

	"keelson.dev/keelson/internal/node/resources"
)

func TestTheRuntimesLimitFollowsTheMemory(t *testing.T) {
	for _, test := range []struct {
		memory           resources.Memory
		gogc, gomemlimit string
		want             int64
	}{
		{1000 << 20, "", "", 964 << 20}, {1000 << 20, "100", "", 900 << 20}, {1000 << 20, "", "off", math.MaxInt64}, {0, "", "", math.MaxInt64},
	} {
		t.Setenv("GOGC", test.gogc)
		t.Setenv("GOMEMLIMIT", test.gomemlimit)
		before := debug.SetMemoryLimit(math.MaxInt64)
		KeepWithin(test.memory)
		keepsWithin.Store(false)
		if got := debug.SetMemoryLimit(before); got != test.want {
			t.Errorf("%+v: the limit is %d", test, got)
		}
	}
}

func TestTheHeapKeepsHalfOfItsLimit(t *testing.T) {
	for uncounted, want := range map[int64]int64{-100: 964, 64: 964, 300: 728, 450: 578, 5000: 578} {
		if got := limitBeside(1000<<20, uncounted<<20) >> 20; got != want {
			t.Errorf("beside %d MiB the limit is %d, and should be %d", uncounted, got, want)
		}
	}
}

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
		if got := debug.SetMemoryLimit(before); got != test.want {
			t.Errorf("%+v: the limit is %d", test, got)
		}
	}
}

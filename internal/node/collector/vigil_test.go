package collector

import (
	"runtime"
	"testing"
)

func TestTheRuntimeCountsProcessorsAgainAfterAVigil(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	runtime.SetDefaultGOMAXPROCS()
	quota := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(quota + 2) // as if the quota had been larger when the vigil began
	addProcessor()()
	if now := runtime.GOMAXPROCS(0); now != quota {
		t.Errorf("there are %d processors, want %d", now, quota)
	}
}

func TestTheVigilsProcessorIsNotCounted(t *testing.T) {
	before := Processors()
	undo := addProcessor()
	during := Processors()
	if undo(); during != before {
		t.Errorf("%d processors became %d", before, during)
	}
}

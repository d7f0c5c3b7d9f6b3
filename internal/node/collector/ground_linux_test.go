package collector

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

func residentBytes(t *testing.T) int {
	text, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		t.Fatal(err)
	}
	pages, _ := strconv.Atoi(strings.Fields(string(text))[1])
	return pages * os.Getpagesize()
}

func TestTheBallastTakesNoMemoryWhereTheHeapHasBeen(t *testing.T) {
	sink = make([]byte, minGarbage)
	sink = nil
	runtime.GC()
	before := residentBytes(t)
	defer runtime.KeepAlive(newBallast())
	if after := residentBytes(t); after > before+minGarbage/2 {
		t.Errorf("the process held %d MiB before, and %d after", before>>20, after>>20)
	}
}

func TestLeavingGivesBackWhatWasOnlyPrepared(t *testing.T) {
	// A node makes its ground in a new heap. Earlier tests leave holes in this one, which the runtime would fill first.
	if os.Getenv("FRESH_HEAP") == "" {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "FRESH_HEAP=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	g := newGround(0)
	before := residentBytes(t)
	for g.take(); g.prepared < 2*maxAhead; g.prepared += hugePage {
		populate(g.start+uintptr(g.prepared), hugePage)
	}
	if g.leave(); residentBytes(t) > before+maxAhead/2 {
		t.Errorf("the process held %d MiB before, and %d after", before>>20, residentBytes(t)>>20)
	}
}

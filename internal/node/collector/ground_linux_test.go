package collector

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"unsafe"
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
	g := newGround()
	// A node has nothing free below its ground, but earlier tests leave their ballast's place there.
	var below [][]byte
	for len(below) == 0 || uintptr(unsafe.Pointer(&below[len(below)-1][0])) < g.start {
		below = append(below, make([]byte, pieceBytes))
	}
	defer runtime.KeepAlive(below)
	before := residentBytes(t)
	for g.take(); g.prepared < 2*maxAhead; g.prepared += hugePage {
		populate(g.start+uintptr(g.prepared), hugePage)
	}
	if g.leave(); residentBytes(t) > before+maxAhead/2 {
		t.Errorf("the process held %d MiB before, and %d after", before>>20, residentBytes(t)>>20)
	}
}

package hosting

import (
	"slices"
	"testing"
	"time"
)

// crowdedAdmission has no room left, and returns the writers that fill it.
func crowdedAdmission() (*admission, []*writer) {
	a, busy := new(admission), make([]*writer, nodeWritingBytes/replicaWritingBytes)
	for i := range busy {
		busy[i] = new(writer)
		a.admit(busy[i], 1<<20, 0)
		a.count(busy[i], 1<<30)
	}
	return a, busy
}

func TestAFewReplicasNeverWaitForAdmission(t *testing.T) {
	a, busy := crowdedAdmission()
	a.leave(busy[0])
	if !a.admit(busy[1], 1<<20, 0) {
		t.Fatal("a large entry has to wait")
	}
}

func TestAFloodAndAModestNamespaceAreAdmittedInTurns(t *testing.T) {
	a, busy := crowdedAdmission()
	var woken []string
	for _, name := range []string{"flood 1", "flood 2", "flood 3", "modest 1", "modest 2"} {
		w := &writer{wake: func() { woken = append(woken, name) }}
		if name[0] == 'f' {
			a.countQueued(w, map[string]int{"flood": namespaceQueuedBytes / 2})
		} else {
			a.countQueued(w, map[string]int{"modest": 1 << 20})
		}
		if a.admit(w, replicaWritingBytes, 0) {
			t.Fatalf("%s is admitted without room", name)
		}
	}
	if a.mayQueue("flood") || !a.mayQueue("modest") {
		t.Errorf("with %v queued, the wrong namespace is refused", a.queued)
	}
	for i, w := range busy[:5] {
		if a.count(w, 0); len(woken) != i+1 {
			t.Fatalf("there is room for %d, and these are woken: %v", i+1, woken)
		}
	}
	if want := []string{"flood 1", "modest 1", "flood 2", "modest 2", "flood 3"}; !slices.Equal(woken, want) {
		t.Errorf("the order is %v, want %v", woken, want)
	}
}

func TestLargeEntriesGoOnSlowlyWhileFlushesStall(t *testing.T) {
	a, _ := crowdedAdmission()
	w := new(writer)
	admit := func(now time.Duration) bool { return a.admit(w, 1<<20, now) }
	got := []bool{admit(stallTime - 1), admit(stallTime), admit(stallTime + 1), admit(stallTime + admitAtLeastEvery)}
	a.noteFlushEnd(2 * stallTime)
	if got = append(got, admit(3*stallTime-1)); !slices.Equal(got, []bool{false, true, false, true, false}) {
		t.Errorf("the answers are %v", got)
	}
}

// The room is taken by entries that wait for other nodes, and those may be waiting for this one.
func TestTheFlushesOfLightWritesDoNotPutOffATurnForEver(t *testing.T) {
	a, _ := crowdedAdmission()
	w, turns := new(writer), 0
	for now := time.Duration(0); now <= 3*longestStall; now += stallTime / 4 {
		if a.noteFlushEnd(now); a.admit(w, 1<<20, now) {
			turns++
		}
	}
	if turns != 3 {
		t.Errorf("there were %d turns in %v, want 3", turns, 3*longestStall)
	}
}

package freelist

import (
	"runtime"
	"testing"
)

func TestOnlySoManyValuesOutlastCollections(t *testing.T) {
	var list List[int]
	for i := range 2 * maxKept {
		list.Put(new(i + 1))
	}
	runtime.GC()
	runtime.GC()
	for want := maxKept; want >= 0; want-- { // The last is a new one.
		if got := *list.Get(); got != want {
			t.Fatalf("got the value %d, and want %d", got, want)
		}
	}
}

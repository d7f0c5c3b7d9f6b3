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

func TestNobodyWaitsForTheMutex(t *testing.T) {
	var l List[int]
	kept := new(int)
	l.Put(kept)
	l.mu.Lock()
	v := l.Get()
	if v == nil || v == kept {
		t.Errorf("it gave %p while the list that holds %p was in use", v, kept)
	}
	l.Put(v)
	l.mu.Unlock()
	if l.Get() != kept {
		t.Error("the list has changed meanwhile")
	}
}

package worker

import (
	"iter"
	"math"
	"reflect"
	"runtime"
	"testing"
)

//go:noinline
func descend(depth int, then func()) {
	if depth == 0 {
		then()
		return
	}
	descend(depth-1, then)
}

func TestFramePointersShowWhatTheRuntimeShows(t *testing.T) {
	for name, way := range map[string]struct {
		reach            func(look func())
		inBranch, panics bool
	}{
		"directly":        {func(look func()) { look() }, true, false},
		"on a deep stack": {func(look func()) { descend(5000, look) }, true, false},
		"by reflection": {func(look func()) {
			reflect.MakeFunc(reflect.TypeOf(look), func([]reflect.Value) []reflect.Value { look(); return nil }).Call(nil)
		}, true, false},
		"in a panic":    {func(look func()) { defer look(); panic("oops") }, true, true},
		"after a fault": {func(look func()) { defer look(); var none func(); descend(1, none) }, true, true},
		"at an exit":    {func(look func()) { defer look(); runtime.Goexit() }, true, false},
		"in a coroutine": {func(look func()) {
			next, _ := iter.Pull(func(func(int) bool) { look() })
			next()
		}, false, false},
	} {
		looked := make(chan [4]bool)
		go func() {
			defer func() { _ = recover() }()
			callBranchCode(func() {
				way.reach(func() {
					looked <- [4]bool{InBranch(), runtimeReturnsTo(branchFrame, math.MaxInt), panicking(), runtimeReturnsTo(panicFrame, searchedFrames)}
				})
			})
		}()
		if got, want := <-looked, [4]bool{way.inBranch, way.inBranch, way.panics, way.panics}; got != want {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

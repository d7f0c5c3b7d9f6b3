// Package allocations lets a test bound what parts of its process allocate, and shows where it goes.
// Such a test must not be parallel, nor run under the race detector, which makes sync.Pool drop what it is given.
package allocations

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// Module begins the name of each of our functions.
const Module = "keelson.dev/keelson"

// Amount is what has been allocated, or may be.
type Amount struct{ Objects, Bytes int64 }

func (a Amount) plus(objects, bytes int64) Amount {
	return Amount{a.Objects + objects, a.Bytes + bytes}
}

// Budget is what some work may allocate.
type Budget struct {
	// WarmUp rounds are not counted. In each round, the work does so many Units.
	WarmUp, Rounds, Units int
	// Owner is given the functions of an allocation's stack, from the innermost, and says whose it is.
	Owner func(stack []string) string
	// Limits are for one unit, on average, by owner. Other owners are not counted.
	Limits map[string]Amount
}

// Check fails the test if the work goes over the budget.
func (b Budget) Check(t *testing.T, work func(round int) error) {
	t.Helper()
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // Pools are filled for each thread.
	runtime.MemProfileRate = 0                      // Recording is slow, so it is on only while it counts.
	var before map[string]map[string]Amount
	for round := range b.WarmUp + b.Rounds {
		if round == b.WarmUp {
			before = b.soFar()
			runtime.MemProfileRate = 1
		}
		if err := work(round); err != nil {
			t.Fatal(err)
		}
	}
	runtime.MemProfileRate = 0
	units := int64(b.Rounds * b.Units)
	for owner, after := range b.soFar() {
		var total Amount
		var report strings.Builder
		for _, place := range slices.Sorted(maps.Keys(after)) {
			here := after[place].plus(-before[owner][place].Objects, -before[owner][place].Bytes)
			if total = total.plus(here.Objects, here.Bytes); 2*here.Objects >= units || here.Bytes >= 200*units {
				fmt.Fprintf(&report, "%4.1f %5d B  %s\n", float64(here.Objects)/float64(units), here.Bytes/units, place)
			}
		}
		t.Logf("\n%s%s: %d objects and %d bytes", &report, owner, total.Objects/units, total.Bytes/units)
		if total.Objects == 0 {
			t.Errorf("no allocation was put down to %s", owner)
		}
		if limit := b.Limits[owner]; total.Objects/units > limit.Objects || total.Bytes/units > limit.Bytes {
			t.Errorf("the limits of %s are %d objects and %d bytes", owner, limit.Objects, limit.Bytes)
		}
	}
}

// soFar reads the heap profile, and sums it by owner, and then by the innermost line of this module.
func (b Budget) soFar() map[string]map[string]Amount {
	runtime.GC() // The profile ends at the last collection.
	var records []runtime.MemProfileRecord
	n, ok := 0, false
	for !ok {
		records = make([]runtime.MemProfileRecord, n+1024)
		n, ok = runtime.MemProfile(records, true)
	}
	sums := map[string]map[string]Amount{}
	for owner := range b.Limits {
		sums[owner] = map[string]Amount{}
	}
	var stack []string
	for _, record := range records[:n] {
		place, frames := "", runtime.CallersFrames(record.Stack())
		stack = stack[:0]
		for more := true; more; {
			var frame runtime.Frame
			frame, more = frames.Next()
			stack = append(stack, frame.Function)
			if name, ours := strings.CutPrefix(frame.Function, Module); ours && place == "" {
				place = name + ":" + strconv.Itoa(frame.Line)
			}
		}
		if places := sums[b.Owner(stack)]; places != nil {
			places[place] = places[place].plus(record.AllocObjects, record.AllocBytes)
		}
	}
	return sums
}

// Through tells whether the name of a function on the stack holds one of the texts.
func Through(stack []string, texts ...string) bool {
	return slices.ContainsFunc(stack, func(function string) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(function, text) })
	})
}

package resources

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const someStat = `cpu  9 9 9 9 9 9 9 9 9 9
cpu0 1 2 4 8 16 32 64 128 256 512
cpu1 7 7 7 7 7 7 7 7 7 7
cpu12 1000 0 0 2000
`

func someCores() *unix.CPUSet {
	var allowed unix.CPUSet
	allowed.Set(0)
	allowed.Set(12)
	return &allowed
}

func TestTicksAreThoseOfTheAllowedCores(t *testing.T) {
	for stat, want := range map[string][2]float64{
		someStat + "intr 5 6\ncpu0 1 1 1 1\n":                  {2024, 3255},
		someStat + "intr" + strings.Repeat(" 0", 1<<16) + "\n": {2024, 3255},
		someStat + "cpu0 1 x\n":                                {},
		"":                                                     {},
	} {
		if idle, all := sumTicks(strings.NewReader(stat), someCores()); [2]float64{idle, all} != want {
			t.Errorf("%.150q has %v idle of %v, and not %v", stat, idle, all, want)
		}
	}
}

func FuzzSumTicks(f *testing.F) {
	f.Add(someStat)
	f.Add("cpu9223372036854775807 1 2 3 4\ncpu4294967295 1\n")
	f.Fuzz(func(t *testing.T, stat string) {
		if idle, all := sumTicks(strings.NewReader(stat), someCores()); idle < 0 || idle > all {
			t.Errorf("%q has %v idle of %v", stat, idle, all)
		}
	})
}

func BenchmarkReadCoreTimes(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		ReadCoreTimes()
	}
}

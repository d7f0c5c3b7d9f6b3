package resources

import "testing"

func TestBudgetsAreSharesOfTheMemory(t *testing.T) {
	t.Parallel()
	const budget = 384 << 20
	for memory, want := range map[Memory]int{
		0: budget, StandardMemory: budget, 1 << 30: budget / 4, 16 << 30: 4 * budget, MinMemory / 4: budget / 8, maxMemory: budget << 18,
	} {
		if got := memory.Scale(budget); got != want {
			t.Errorf("with %d bytes the budget is %d, want %d", memory, got, want)
		}
	}
}

func TestTheSmallestNodeHasNothingToSpare(t *testing.T) {
	t.Parallel()
	const budget = 7 << 25
	for memory, want := range map[Memory]int{0: budget, StandardMemory: budget, MinMemory / 4: 0, MinMemory: 0, 1 << 30: budget / 2} {
		if got := memory.ScaleSpare(budget); got != want {
			t.Errorf("with %d bytes the budget is %d, want %d", memory, got, want)
		}
	}
}

// A size of 0 must be refused.
var sizes = map[string]Memory{
	"2GiB": 2 << 30, "2Gi": 2 << 30, "1.5 gib": 3 << 29, "8GB": 8e9, "1073741824": 1 << 30,
	"": 0, "4": 0, "-1GiB": 0, "1,5GiB": 0, "100MiB": 0, "15EiB": 0, "lots": 0,
}

func TestSizes(t *testing.T) {
	t.Parallel()
	for text, want := range sizes {
		var got Memory
		if err := got.Set(text); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q is %d, want %d: %v", text, got, want, err)
		}
	}
}

func FuzzSize(f *testing.F) {
	for text := range sizes {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if m := new(Memory); m.Set(text) == nil && (*m < MinMemory || m.Scale(1<<30) < 1<<27) {
			t.Errorf("%q is %d", text, *m)
		}
	})
}

package worker

import (
	"fmt"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

func TestAPatternNamesTheSameKindOfKeyForAnotherRun(t *testing.T) {
	for _, c := range []struct{ run, key, otherRun, otherKey string }{
		{"{t17}/o5", "free/{t17}", "{t2}/o9", "free/{t2}"},
		{"{t17}/o5", "t17/{t17}/t17", "{t2}/o9", "t17/{t2}/t17"},
		{"{t17}/o5", "state/{t17}/o5/x", "{t2}/o9", "state/{t2}/o9/x"},
		{"{t17}/o5", "t17", "{t2}/o9", "t2"},
		{"cart", "cart/{cart}", "other", "cart/{other}"},
		{"{t17}/o5", "free/{t18}", "{t2}/o9", ""},
		{"{t17}/o5", "free/t17", "{t2}/o9", ""},
	} {
		got := ""
		if p, ok := patternOf(c.key, c.run); ok {
			got = (&api.Prefetch{Before: p.before, After: p.after, WholeId: p.wholeID}).KeyOf(c.otherRun)
		}
		if got != c.otherKey {
			t.Errorf("%s has read %s, and for %s that names %q, want %q", c.run, c.key, c.otherRun, got, c.otherKey)
		}
	}
}

func TestKeysAreAskedForOnlyWhileThatPays(t *testing.T) {
	var p prefetcher
	p.init(map[string]Handler{"w": nil})
	runs := 0
	// see shows it n runs, each of which reads the keys with some prefixes, and may write them.
	see := func(n int, first, writes bool, prefixes func() []string) {
		for range n {
			runs++
			var attempt Attempt
			for _, prefix := range prefixes() {
				key := fmt.Sprintf("%s{r%d}", prefix, runs)
				attempt.Conditions = append(attempt.Conditions, (&api.KeyValue{Key: key}).Unchanged())
				if writes {
					attempt.Effects = append(attempt.Effects, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key}}})
				}
			}
			p.learn(&api.Activation{Workflow: "w", First: first, Hold: &api.Hold{RunId: fmt.Sprintf("{r%d}/x", runs)}}, &attempt)
		}
	}
	always := func(prefixes ...string) func() []string { return func() []string { return prefixes } }
	expect := func(when string, want ...string) {
		t.Helper()
		var got []string
		for _, asked := range *p.asked.Load() {
			got = append(got, fmt.Sprint(asked.Before, " ", asked.Swaps))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s it asks for %q, want %q", when, got, want)
		}
	}

	see(100, true, true, func() []string { return []string{fmt.Sprint(runs)} })
	expect("if each run reads another kind of key,")
	see(100, true, true, func() []string { return []string{"a", "b"}[runs%2:][:1] })
	expect("if half of the runs read each key,")
	see(20, true, true, always("a"))
	see(100, false, false, always())
	expect("if new runs swap one key, and resumed ones read nothing,", "a{ true")
	see(20, true, false, always("a"))
	expect("once they only read it,", "a{ false")
	see(10, true, true, always("c"))
	expect("once they have gone over to another,", "c{ true")
	see(10, true, true, always())
	expect("once they read nothing,")
}

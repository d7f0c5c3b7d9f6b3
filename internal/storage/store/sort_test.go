package store

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSortByKeyAgainstTheLibrary(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.StringMatching(`(a{9})?[\x00b]{0,9}(c{9})?[\x00-\x02]?`)
		keys := rapid.SliceOfNDistinct(key, rapid.IntRange(0, 100).Draw(t, "least"), -1, rapid.ID).Draw(t, "keys")
		want := slices.Sorted(slices.Values(keys))
		if sortByKey(keys, func(key string) []byte { return []byte(key) }); !slices.Equal(keys, want) {
			t.Fatalf("got %q, want %q", keys, want)
		}
	})
}

package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The keys share long prefixes and end in zero bytes, which marks cannot tell from padding. Each
// seed grows the map to many leaves and empties it again, twice. With odd seeds the bounds
// have a prefix, and a few keys lie on either side of it.
func TestSortedAgainstMap(t *testing.T) {
	parts := []string{"", "\x00", "\x00\x00\x00", "a", "b", "a long shared part", "\xff"}
	for seed := range uint64(10) {
		random, s, want := rand.New(rand.NewPCG(seed, 0)), new(sortedRows), map[string]string{}
		for step := range 40_000 {
			var name strings.Builder
			if seed%2 == 1 && random.IntN(300) > 0 {
				name.WriteString("common to nearly all")
			}
			for range 4 {
				name.WriteString(parts[random.IntN(len(parts))])
			}
			key, growing := name.String(), step/10_000%2 == 0
			_, r := s.find([]byte(key))
			if value, ok := want[key]; ok != (r != nil) || ok && string(r.value()) != value {
				t.Fatalf("seed %d: found %v for %q, want %q, %v", seed, r, key, value, ok)
			}
			if r == nil && growing {
				want[key] = key + "'s value"
				s.put(new(spares).newRow(inserted, []byte(key), []byte(want[key])))
			} else if r != nil && (!growing || step%4 == 0) {
				delete(want, key)
				s.remove([]byte(key))
			}
			if step%500 == 0 {
				checkSorted(t, s, slices.Sorted(maps.Keys(want)))
			}
		}
	}
}

func checkSorted(t *testing.T, s *sortedRows, want []string) {
	t.Helper()
	var got []string
	for at := (cursor{in: s}); at.row() != nil; at.index++ {
		if len(got) > 0 && string(at.previous().key()) != got[len(got)-1] {
			t.Fatalf("the row before %q is not %q", at.row().key(), got[len(got)-1])
		}
		got = append(got, string(at.row().key()))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("keys %q, want %q", got, want)
	}
	if len(s.leaves) > 2+len(want)/(leafRows/8) {
		t.Fatalf("%d leaves for %d keys", len(s.leaves), len(want))
	}
}

package codec

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
)

// orderedSet writes its elements in order.
type orderedSet struct{ shuffled[int] }

func (s orderedSet) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.Sorted(maps.Keys(s.shuffled)))
}

// distinct is a slice that has been through a map.
type distinct []int

func (d *distinct) UnmarshalJSON(data []byte) error {
	var set shuffled[int]
	err := set.UnmarshalJSON(data)
	*d = slices.Collect(maps.Keys(set))
	return err
}

func TestASetHasNoOrderToKeep(t *testing.T) {
	stored := []byte(`[2,1]`)
	for range 200 {
		if lost := lostBy[shuffled[int]](t, stored) + lostBy[orderedSet](t, stored) + lostBy[distinct](t, stored); lost != "" {
			t.Fatalf("they lose %q", lost)
		}
		if got := Settled[distinct](stored); string(got) != `[2,1]` {
			t.Fatalf("a first write stores %s, which its repeat would not", got)
		}
	}
}

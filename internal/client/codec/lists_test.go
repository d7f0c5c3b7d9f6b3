package codec

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

type sorted []int

func (s *sorted) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]int)(s))
	slices.Sort(*s)
	return err
}

// ranking keeps its list where no declaration shows it.
type ranking struct{ places sorted }

func (r ranking) MarshalJSON() ([]byte, error)     { return json.Marshal(r.places) }
func (r *ranking) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &r.places) }

func TestATypeThatSortsAListDoesNotReorderIt(t *testing.T) {
	expectKept(t, `[2,1]`, func(*sorted) {}, "value")
	expectPart[sorted](t, `[1,2]`, `[1,2]`)
	expectPart[ranking](t, `[2,1]`, "value.P")
	expectPart[[]sorted](t, `[[1],[3,2]]`, "value.P[]")
	for _, name := range []string{"P", "P[]"} {
		expectKept(t, `{"P":[2,1]}`, func(*holding[sorted]) {}, `{"P":[1,2]}`, name)
	}
	type both struct {
		Set  shuffled[int]
		List sorted
	}
	for range 50 {
		if lost := lostBy[both](t, []byte(`{"Set":[2,1,3],"List":[2,1]}`)); lost != "value.List" {
			t.Fatalf("beside a set it loses %q", lost)
		}
		if got := Settled[both]([]byte(`{"Set":[2,1,3],"List":[2,1]}`)); string(got) != `{"Set":[2,1,3],"List":[1,2]}` {
			t.Fatalf("beside a set a first write stores %s", got)
		}
	}
	if _, loss := WrittenOver[sorted]([]byte(`[2,1]`), nil, FieldSet{}); !strings.Contains(loss.String(), "stored as [2,1] and the type reorders as [1,2]") {
		t.Errorf("the refusal is %v", loss)
	}
	if loss := UnreadInput[sorted]([]byte(`[2,1]`), FieldSet{}); loss != nil {
		t.Errorf("an input that is only read loses %v", loss)
	}
}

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

type (
	// tidyStops puts each name in lower case, and sorts by that. It never touches a code.
	tidyStops []codedStop
	codedStop struct{ Name, Code string }
)

func (s *tidyStops) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]codedStop)(s))
	for i, stop := range *s {
		(*s)[i].Name = strings.ToLower(strings.TrimSpace(stop.Name))
	}
	slices.SortStableFunc(*s, func(a, b codedStop) int { return strings.Compare(a.Name, b.Name) })
	return err
}

func TestATypeThatSortsCanWriteBackWhatItHasStored(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	oneOf := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
	for range 500 {
		stops := make(tidyStops, dice.IntN(5))
		for i, n := range dice.Perm(len(stops)) {
			stops[i] = codedStop{oneOf("", " ") + oneOf("abcde", "ABCDE")[n:n+1], oneOf("aB", "Ab", "x")}
		}
		written := mustEncode(t, stops)
		read, err := Decode[tidyStops](written)
		if err != nil {
			t.Fatal(err)
		}
		if stored := Settled[tidyStops](written); string(stored) != string(mustEncode(t, read)) || lostBy[tidyStops](t, stored) != "" {
			t.Fatalf("%s is stored as %s", written, stored)
		}
	}
}

package codec

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"keelson.dev/keelson/api"
)

type (
	olderLeg struct{ Load string }
	// A haul is a leg that can change and still be the same.
	olderHaul struct {
		Load string
		Tons int
	}
	newerHaul struct {
		Load   string
		Tons   int
		Hazard *int
	}
	newerLeg struct {
		Load   string
		Hazard *int
	}
	truckOf[Leg any] struct {
		Miles         int
		Current, Next *Leg           `json:",omitempty"`
		First, Last   Leg            `json:",omitzero"`
		Planned, Done map[string]Leg `json:",omitzero"`
		Log           []Leg          `json:",omitempty"`
	}
)

// edit is the same code in both releases.
func (t *truckOf[Leg]) edit(kind int) {
	reload := func(leg *Leg) {
		if leg != nil {
			tons := reflect.ValueOf(leg).Elem().FieldByName("Tons")
			if load := reflect.ValueOf(leg).Elem().Field(0); tons.IsValid() && load.String() != "" {
				tons.SetInt(tons.Int() + 1)
			} else {
				load.SetString(load.String() + "+")
			}
		}
	}
	var fresh Leg
	reload(&fresh)
	leg, planned := t.Planned["a"]
	switch {
	case kind == 0:
		t.Current, t.Next = t.Next, nil
	case kind == 1:
		t.First, t.Last = t.Last, t.First
	case kind == 2:
		reload(t.Current)
	case kind == 3:
		t.Current = &fresh
	case kind == 4 && t.Current != nil:
		t.Log, t.Current = append(t.Log, *t.Current), nil
	case kind == 5:
		t.Log = append(t.Log, fresh)
	case kind == 6 && len(t.Log) > 0:
		t.Last, t.Log = t.Log[0], t.Log[1:]
	case kind == 7:
		t.Planned, t.Done = t.Done, t.Planned
	case kind == 8 && planned:
		t.Planned["c"] = leg
		delete(t.Planned, "a")
	case kind == 9 && planned:
		reload(&leg)
		t.Done["a"] = leg
		delete(t.Planned, "a")
	case kind == 10 && planned:
		reload(&leg)
		t.Planned["a"] = leg
	case kind == 11:
		reload(&t.First)
		reload(&t.Last)
	default:
		t.Miles++
	}
}

// rewrite does what a transaction does that gets a key, changes it and puts it.
func rewrite[T any](t *testing.T, stored []byte, change func(*T)) (kept []byte, lost string) {
	t.Helper()
	value, err := Decode[T](stored)
	if err != nil {
		t.Fatal(err)
	}
	change(&value)
	written, err := Encode(value)
	if err != nil {
		t.Fatal(err)
	}
	return keepUnknown[T](stored, written, FieldSet{})
}

// openHaul is older than newerHaul, and has a place for what it lacks.
type openHaul struct {
	Load string
	Tons int
	Rest jsontext.Value `json:",embed"`
}

func TestOlderCodeWritesWhatNewerCodeWouldWithARestAndIsRefusedWithout(t *testing.T) {
	random, refused := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		legs, hazards := 0, 0
		leg := func() newerHaul {
			if legs++; random.IntN(6) > 0 {
				return newerHaul{strconv.Itoa(legs), random.IntN(3), nil}
			}
			hazards++
			return newerHaul{strconv.Itoa(legs), random.IntN(3), new(random.IntN(3))}
		}
		stored, _ := Encode(truckOf[newerHaul]{
			Current: new(leg()), Next: new(leg()), First: leg(), Last: leg(), Log: []newerHaul{leg()},
			Planned: map[string]newerHaul{"a": leg(), "b": leg()}, Done: map[string]newerHaul{},
		})
		edits := []int{random.IntN(14), random.IntN(14), random.IntN(14)}
		want, _ := afterEdits[newerHaul](t, stored, edits)
		if got, lost := afterEdits[openHaul](t, stored, edits); !bytes.Equal(got, want) {
			t.Fatalf("with a Rest, edits %v of\n%s gave\n%s and lost %q, want\n%s", edits, stored, got, lost, want)
		}
		got, lost := afterEdits[olderHaul](t, stored, edits)
		if hazards == 0 && !bytes.Equal(got, want) || hazards > 0 && !strings.HasSuffix(lost, ".Hazard") {
			t.Fatalf("without a Rest, edits %v of\n%s gave\n%s and lost %q", edits, stored, got, lost)
		}
		refused += min(hazards, 1)
	}
	if refused < 100 || refused > 2900 {
		t.Errorf("%d values had an unknown field, so one side was hardly tested", refused)
	}
}

// afterEdits gives the truck as newer code sees it, once code with some type of leg has edited it.
func afterEdits[Leg any](t *testing.T, stored []byte, edits []int) (seen []byte, lost string) {
	kept, lost := rewrite(t, stored, func(truck *truckOf[Leg]) {
		for _, kind := range edits {
			truck.edit(kind)
		}
	})
	if lost != "" {
		return nil, lost
	}
	return rewrite(t, kept, func(*truckOf[newerHaul]) {})
}

type inGob[Fields any] struct{ Fields Fields }

func (g inGob[Fields]) EncodeKeelson() ([]byte, error) {
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(g.Fields)
	return data.Bytes(), err
}

func (g *inGob[Fields]) DecodeKeelson(data []byte) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode(&g.Fields)
}

type inText struct{ Plate string }

func (p inText) MarshalText() ([]byte, error) { return []byte(p.Plate), nil }

func (p *inText) UnmarshalText(text []byte) error {
	p.Plate, _, _ = strings.Cut(string(text), ";")
	return nil
}

type onlyCards []string

func (c *onlyCards) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]string)(c))
	*c = slices.Compact(slices.DeleteFunc(*c, func(kind string) bool { return kind != "card" }))
	return err
}

func lostBy[T any](t *testing.T, stored []byte) string {
	_, lost := rewrite(t, stored, func(*T) {})
	return lost
}

func TestATypeWithItsOwnFormIsRefusedIfItLosesSomething(t *testing.T) {
	older, _ := Encode(inGob[olderLeg]{olderLeg{"milk"}})
	newer, _ := Encode(inGob[newerLeg]{newerLeg{"acid", new(1)}})
	got := []string{
		lostBy[inGob[olderLeg]](t, newer), lostBy[inText](t, []byte(`"AB;red"`)), lostBy[onlyCards](t, []byte(`["card","bank"]`)),
		lostBy[inGob[newerLeg]](t, older), lostBy[inText](t, []byte(`"AB"`)), lostBy[onlyCards](t, []byte(`["card","card"]`)),
	}
	if want := []string{"value", "value", "value", "value", "", "value"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

type bareCart struct{ Items map[string]int }

func (c bareCart) MarshalJSONTo(to *jsontext.Encoder) error { return jsonv2.MarshalEncode(to, c.Items) }

func (c *bareCart) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	return jsonv2.UnmarshalDecode(from, &c.Items)
}

func TestNothingComesBackThatWasDeletedOrNull(t *testing.T) {
	if kept, lost := rewrite(t, []byte(`{"pears":2,"apples":1}`), func(c *bareCart) { delete(c.Items, "pears") }); string(kept)+lost != `{"apples":1}` {
		t.Errorf("the cart is %s, and has lost %q", kept, lost)
	}
	if kept, lost := rewrite(t, []byte(`{"Load":"milk","Hazard":null}`), func(*olderLeg) {}); string(kept)+lost != `{"Load":"milk"}` {
		t.Errorf("the leg is %s, and has lost %q", kept, lost)
	}
}

func refusalOf[T any](value T) error {
	_, err := Encode(value)
	return err
}

func TestAValueThatWouldNotComeBackIsRefused(t *testing.T) {
	type named struct {
		*olderLeg `json:"leg"`
	}
	at := time.Unix(1e9, 0)
	for name, err := range map[string]error{
		"embedded pointer": refusalOf(struct{ *olderLeg }{&olderLeg{"milk"}}),
		"named pointer":    refusalOf(named{&olderLeg{"milk"}}),
		"oneof":            refusalOf(&api.Effect{Kind: &api.Effect_Put{}}),
		"whole number":     refusalOf(map[string]any{"id": int64(1234567890123456800)}),
		"fraction":         refusalOf(map[string]any{"sum": json.Number("1234567890123456.78")}),
		"raw fraction":     refusalOf([]any{json.RawMessage("1234567890123456.78")}),
		"one key twice":    refusalOf(map[time.Time]int{at.In(time.FixedZone("a", 3600)): 1, at.In(time.FixedZone("b", 3600)): 2}),
	} {
		if err == nil {
			t.Errorf("%s: it was stored", name)
		}
	}
	if err := refusalOf([]any{1234567890123456800.0, 1e300, 1.0 / 3, float32(1e30), json.Number("0.10"), int64(1) << 60}); err != nil {
		t.Error(err)
	}
}

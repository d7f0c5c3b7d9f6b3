package codec_test

import (
	"encoding/json"
	"errors"
	"math"
	"math/big"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/client/codec"
)

func TestTextThatIsNotUTF8IsNeverChanged(t *testing.T) {
	type note struct{ Text string }
	for _, value := range []any{
		note{"caf\xe9"}, []string{"\xff"}, map[string]int{"\xff": 1}, map[string]any{"a": "\xed\xa0\x80"}, json.RawMessage("\"\xff\""),
	} {
		if data, err := codec.Encode(value); err == nil {
			t.Errorf("%#v was stored as %s, with the error %v", value, data, err)
		}
	}
	// JavaScript writes the second for a string that was cut in the middle of a character.
	for _, text := range []string{"\"caf\xe9\"", `"\ud83d"`} {
		if got, err := codec.Decode[note]([]byte(`{"Text":` + text + `}`)); err == nil {
			t.Errorf("%q was read as %q", text, got.Text)
		}
	}
	if got, err := codec.Decode[string]([]byte(`"\ud83d"`)); err == nil {
		t.Errorf("half of a character was read as %q", got)
	}
	storedAsByEncodingJSON(t, note{"\ufffd \\ufffd \U0001F69A"})
}

func TestAnArrayIsReadOnlyFromAListOfItsLength(t *testing.T) {
	type route struct{ Stops [2]int }
	for data, fits := range map[string]bool{`{"Stops":[1,2,3]}`: false, `{"Stops":[1]}`: false, `{"Stops":[1,2]}`: true, `{}`: true} {
		if got, err := codec.Decode[route]([]byte(data)); (err == nil) != fits {
			t.Errorf("%s was read as %v, with the error %v", data, got, err)
		}
	}
	if got, err := codec.Decode[[]map[string][1]byte]([]byte(`[{"a":[1,2]}]`)); err == nil {
		t.Errorf("two bytes were read as %v", got)
	}
}

func TestValuesAreStoredAsByEncodingJSON(t *testing.T) {
	type Inner struct{ Deep, Hidden int }
	type level uint8
	type all struct {
		*Inner
		Hidden   string
		Empty    []int     `json:"empty,omitempty"`
		Zero     time.Time `json:",omitzero"`
		Quoted   int64     `json:"quoted,string"`
		Nil      []string
		NilMap   map[string]int
		Sorted   map[int]string
		Bytes    []byte
		Levels   []level
		Hash     [3]byte
		Floats   []float64
		Small    float32
		Wait     time.Duration
		At       time.Time
		Big      *big.Int
		Addrs    map[netip.Addr]bool
		Raw      json.RawMessage
		Number   json.Number
		InQuotes json.Number `json:",string"`
		ByNumber map[json.Number]*json.Number
		Any      any
	}
	storedAsByEncodingJSON(t, all{})
	storedAsByEncodingJSON(t, all{
		Inner: &Inner{Deep: 1}, Hidden: "<a&b>\u2028\x00\b\"é", Quoted: math.MinInt64, Sorted: map[int]string{10: "a", 9: "b", -1: ""},
		Bytes: []byte{0xff, 0}, Levels: []level{1}, Hash: [3]byte{1, 2, 3}, Floats: []float64{0.1, 1e21, 1e-7, math.Copysign(0, -1)}, Small: 0.1,
		Wait: time.Second, At: time.Date(2026, 1, 2, 3, 4, 5, 6, time.UTC), Big: big.NewInt(7), Addrs: map[netip.Addr]bool{netip.IPv6Loopback(): true},
		Raw: json.RawMessage(`{ "a": "\u00e9<" }`), Number: "12345678901234567890", InQuotes: "1.5",
		ByNumber: map[json.Number]*json.Number{"1": new(json.Number("2"))}, Any: map[string]any{"b": json.Number("3"), "a": []any{nil, true}},
	})
	for _, data := range []string{`{"hidden":"a","HIDDEN":"b","unknown":[1]}`, `{"Number":"7"}`, `{"Number":"a"}`, `{"Deep":1.5}`, `{"Deep":1} x`} {
		readAsByEncodingJSON[all](t, []byte(data))
	}
}

// These have text of their own, and get an AppendText that knows nothing of that from what they embed.
type (
	host struct{ netip.Addr }
	day  struct{ time.Time }
)

func (h host) MarshalText() ([]byte, error) { return []byte("@" + h.String()), nil }
func (d day) MarshalText() ([]byte, error)  { return []byte(d.Format(time.DateOnly)), nil }

func (h *host) UnmarshalText(text []byte) error { return h.Addr.UnmarshalText(text[1:]) }

func (d *day) UnmarshalText(text []byte) (err error) {
	d.Time, err = time.Parse(time.DateOnly, string(text))
	return err
}

func TestAnEmbeddedAppendTextDoesNotTakeThePlaceOfMarshalText(t *testing.T) {
	storedAsByEncodingJSON(t, []*host{{netip.IPv6Loopback()}, nil})
	friday := day{time.Date(2026, 1, 2, 0, 0, 0, 0, time.UTC)}
	want, _ := json.Marshal(map[day]day{friday: friday})
	if got, err := codec.Encode(map[day]day{friday: friday}); string(got) != string(want) {
		t.Errorf("a map was stored as %s, and not as %s, with the error %v", got, want, err)
	}
}

func storedAsByEncodingJSON[T any](t *testing.T, value T) {
	t.Helper()
	want, _ := json.Marshal(value)
	if got, err := codec.Encode(value); err != nil || string(got) != string(want) {
		t.Errorf("a %T was stored with the error %v as\n%s, and not as\n%s", value, err, got, want)
	}
	readAsByEncodingJSON[T](t, want)
}

func readAsByEncodingJSON[T any](t *testing.T, data []byte) {
	t.Helper()
	var want T
	wantErr := json.Unmarshal(data, &want)
	if got, err := codec.Decode[T](data); (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
		t.Errorf("%s was read as\n%+v (%v), and encoding/json gives\n%+v (%v)", data, got, err, want, wantErr)
	}
}

// Each of these would lose an entry, or hide a null or a rounded number from the checks that go by encoding/json's rules.
func TestATypeThatEncodingJSONTreatsDifferentlyIsRefused(t *testing.T) {
	type price struct{ Amount float64 }
	refusedBothWays[struct {
		Price price `json:",embed"`
	}](t, `{"Amount":null}`)
	refusedBothWays[[]struct {
		Count int
		Rest  map[string]int `json:",embed"`
	}](t, `[{"other":null}]`)
	refusedBothWays[*struct {
		Count int `json:"count,case:strict"`
	}](t, `{"Count":1}`)
	refusedBothWays[struct {
		ID any `json:"№"`
	}](t, `{"№":9007199254740993}`)
	refusedBothWays[struct {
		Amount int `json:"what's due"` //nolint:staticcheck // the tag is wrong on purpose
	}](t, `{"what's due":1}`)
	refusedBothWays[map[float32]int](t, `{"16777216":1,"16777217":2}`)
	refusedBothWays[map[string]map[any]int](t, `{"a":{"1":1}}`)
	refusedBothWays[map[*string]int](t, `{"a":1}`)
	if data, err := codec.Encode(map[string]any{"a": map[any]int{1: 1, "1": 2}}); err == nil {
		t.Errorf("a map in an interface was stored as %s, with the error %v", data, err)
	}

	type usual struct {
		Size    int             `json:"größe in m/s,omitempty,string"`
		Case    int             `json:"case"`
		Ignored map[float64]int `json:"-"`
		Next    *usual
	}
	storedAsByEncodingJSON(t, usual{Size: 1, Case: 2})
}

func refusedBothWays[T any](t *testing.T, data string) {
	t.Helper()
	if stored, err := codec.Encode(*new(T)); err == nil {
		t.Errorf("a %T was stored as %s, with the error %v", *new(T), stored, err)
	}
	if got, err := codec.Decode[T]([]byte(data)); err == nil {
		t.Errorf("%s was read as %+v", data, got)
	}
}

type (
	// optionalTime embeds a type with JSON of its own, and replaces that with JSON which keeps its other field.
	optionalTime struct {
		time.Time
		Valid bool
	}
	// tier has its text on the value, and is a string, whose text encoding/json does not ask for in a map's key.
	tier string
)

func (o optionalTime) MarshalJSON() ([]byte, error) {
	if !o.Valid {
		return []byte("null"), nil
	}
	return o.Time.MarshalJSON()
}

func (o *optionalTime) UnmarshalJSON(data []byte) error {
	o.Valid = string(data) != "null"
	return o.Time.UnmarshalJSON(data)
}

func (t tier) MarshalText() ([]byte, error) { return []byte("tier " + t), nil }

func (t *tier) UnmarshalText(text []byte) error {
	*t = tier(text[min(len("tier "), len(text)):])
	return nil
}

// These are written field by field, and read by a method. A struct that embeds one inherits that, unless it has its own.
type (
	lenient    struct{ ID int }
	lenientToo struct{ Rank int }
	lenientSum struct {
		lenient
		Cents int
	}
)

func (l *lenient) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*struct{ ID int })(l))
}

func (l *lenientToo) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*struct{ Rank int })(l))
}

func (l *lenientSum) UnmarshalJSON(data []byte) error {
	return errors.Join(l.lenient.UnmarshalJSON(data), json.Unmarshal(data, &struct{ Cents *int }{&l.Cents}))
}

func TestAValueComesBackWholeOrIsRefused(t *testing.T) {
	type (
		Base    struct{ ID int }
		Stamped struct {
			time.Time
			Cents int
		}
		Chain struct {
			*Chain
			N int
		}
		Left  struct{ Base }
		Right struct{ Base }
		cache struct{ Seen sync.Map }
	)
	at, used := time.Unix(5, 0).UTC(), new(cache)
	used.Seen.Store("a", 1)
	comesBackOrIsRefused(t, []Stamped{{at, 1}})
	comesBackOrIsRefused(t, map[string]any{"a": Stamped{at, 1}})
	comesBackOrIsRefused(t, map[Stamped]int{{at, 1}: 1})
	comesBackOrIsRefused(t, struct{ Stamped }{Stamped{at, 1}})
	comesBackOrIsRefused(t, struct {
		*big.Int
		Unit string
	}{big.NewInt(1), "kg"})
	comesBackOrIsRefused(t, struct {
		netip.Addr
		port int
	}{netip.IPv6Loopback(), 80})
	comesBackOrIsRefused(t, struct { // Neither MarshalJSON is inherited.
		time.Time
		big.Int
		N int
	}{Time: at})
	comesBackOrIsRefused(t, struct {
		keelson.Pending[int64]
		Note string
	}{Note: "a"})
	comesBackOrIsRefused(t, struct {
		Base
		ID int
	}{Base{1}, 2})
	comesBackOrIsRefused(t, struct {
		Base
		Other int `json:"ID"`
	}{Base{1}, 2})
	comesBackOrIsRefused(t, struct {
		Left
		Right
	}{Left: Left{Base{1}}})
	comesBackOrIsRefused(t, Chain{&Chain{N: 1}, 2})
	comesBackOrIsRefused(t, map[tier]int{"platinum": 1})
	comesBackOrIsRefused(t, used)
	comesBackOrIsRefused(t, []struct {
		lenient
		Cents int
	}{{lenient{1}, 2}})

	storedAsByEncodingJSON(t, []optionalTime{{at, true}, {}})
	storedAsByEncodingJSON(t, Stamped{Time: at})
	storedAsByEncodingJSON(t, Chain{N: 1})
	storedAsByEncodingJSON(t, lenientSum{lenient{1}, 2})
	storedAsByEncodingJSON(t, struct { // Either of the two keeps the other's method from being inherited.
		lenient
		lenientToo
		N int
	}{lenient{1}, lenientToo{2}, 3})
}

func comesBackOrIsRefused[T any](t *testing.T, value T) {
	t.Helper()
	data, err := codec.Encode(value)
	if err != nil {
		return
	}
	if got, err := codec.Decode[T](data); err != nil || !reflect.DeepEqual(got, value) {
		t.Errorf("a %T was stored as %s, and does not come back the same (error: %v)", value, data, err)
	}
}

func TestANullDoesNotPassForZeroInDisguise(t *testing.T) {
	readsNull[struct{ time.Time }](t, false)
	readsNull[optionalTime](t, true)
	type quoted struct {
		Cents int    `json:",string"`
		Tip   *int   `json:",string"`
		Note  string `json:",omitempty"`
	}
	for data, fits := range map[string]bool{`{"Cents":"null"}`: false, `{"Cents":"1","Tip":"null","Note":"null"}`: true} {
		if got, err := codec.Decode[quoted]([]byte(data)); (err == nil) != fits {
			t.Errorf("%s was read as %v, with the error %v", data, got, err)
		}
	}
}

// reordered is written in another order than it was read in, as a set may be.
type reordered[T any] []T

func (r reordered[T]) MarshalJSON() ([]byte, error) {
	elements := slices.Clone([]T(r))
	slices.Reverse(elements)
	return json.Marshal(elements)
}

func (r *reordered[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*[]T)(r)) }

func TestAPartThatMovesWithinASetIsNotTakenForDropped(t *testing.T) {
	type stop struct {
		City  string
		Dock  int `json:",omitempty"`
		Notes []string
	}
	stops := reordered[stop]{{"Oslo", 4, []string{"ring"}}, {City: "Bern"}}
	for stored, want := range map[string]string{
		`[{"City":"Oslo","Dock":4,"Notes":["ring"]},{"City":"Bern"}]`:          "",
		`[{"City":"Oslo","Dock":4,"Notes":["ring"]},{"City":"Bern","Gate":2}]`: "input[].Gate",
		`[{"City":"Oslo","Dock":4,"Notes":["ring"]},{"City":"Bern","Dock":2}]`: "input[].Dock",
	} {
		if got := codec.DroppedPart([]byte(stored), stops, codec.FieldSet{}); got != want {
			t.Errorf("%s: got %q, want %q", stored, got, want)
		}
	}
}

func TestAnotherElementsValueDoesNotHideADroppedPart(t *testing.T) {
	type road struct{ Kind string }
	for _, c := range []struct {
		stored string
		toll   any
	}{
		{`[{"Kind":"road","Toll":50},{"Toll":0}]`, 0},
		{`[{"Kind":"road","Toll":50},{}]`, 0},
		{`[{"Kind":"road","Toll":50},{}]`, 7},
		{`[{"Kind":"road","Toll":[50]},{"Toll":[]}]`, []int{}},
		{`[{"Kind":"road","Toll":[50]},{}]`, []int{7}},
	} {
		legs := []any{road{"road"}, struct{ Toll any }{c.toll}}
		if got := codec.DroppedPart([]byte(c.stored), legs, codec.FieldSet{}); !strings.HasPrefix(got, "input[].Toll") {
			t.Errorf("%s, with a toll of %v in the second leg: got %q", c.stored, c.toll, got)
		}
	}
}

func TestAnElementThatTakesAnothersPlaceDoesNotHideADroppedPart(t *testing.T) {
	type (
		road  struct{ Kind, Currency string }
		ferry struct {
			Kind, Currency string
			Toll           any
		}
	)
	for _, toll := range []any{0, 7} {
		stored := `[{"Kind":"road","Currency":"EUR","Toll":50},{"Kind":"ferry","Currency":"EUR"}]`
		legs := reordered[any]{road{"road", "EUR"}, ferry{"ferry", "EUR", toll}}
		if got := codec.DroppedPart([]byte(stored), legs, codec.FieldSet{}); got != "input[].Toll" {
			t.Errorf("with a toll of %v for the ferry: got %q", toll, got)
		}
	}
	// A value that is only written in another form is not dropped, though another element has no such field.
	stored := `[{"Kind":"ferry","Currency":"EUR","Toll":"50"},{"Kind":"road","Currency":"EUR"}]`
	if got := codec.DroppedPart([]byte(stored), []any{ferry{"ferry", "EUR", 50}, road{"road", "EUR"}}, codec.FieldSet{}); got != "" {
		t.Errorf("got %q", got)
	}
}

func TestAMapWhoseDataIsInItsNamesIsNotDropped(t *testing.T) {
	type address struct{ City string }
	type order struct {
		ID   int
		Home address `json:",omitzero"`
	}
	for stored, want := range map[string]string{
		`{"ID":1,"Paid":{"inv-1":{}}}`:      "input.Paid",
		`{"ID":1,"OptIn":{"letter":false}}`: "input.OptIn",
		`{"ID":1,"Paid":{}}`:                "",
		`{"ID":1,"Home":{"City":""}}`:       "", // The code knows this field, and only leaves it out.
	} {
		if got := codec.DroppedPart([]byte(stored), order{ID: 1}, codec.FieldSet{}); got != want {
			t.Errorf("%s: got %q, want %q", stored, got, want)
		}
	}
}

type withDefaults struct{ ID int }

func (w *withDefaults) UnmarshalJSON(data []byte) error {
	type plain withDefaults
	return json.Unmarshal(data, (*plain)(w))
}

func (w withDefaults) MarshalJSON() ([]byte, error) { return json.Marshal(struct{ ID int }(w)) }

type enveloped struct {
	Home struct{ City string } `json:",omitzero"`
}

func (e enveloped) EncodeKeelson() ([]byte, error) {
	return json.Marshal(struct{ Data enveloped }{e})
}

func (e *enveloped) DecodeKeelson(data []byte) error {
	return json.Unmarshal(data, &struct{ Data *enveloped }{e})
}

func TestATypeThatDecodesItselfKnowsOnlyTheMapsThatItWritesBack(t *testing.T) {
	if got := codec.DroppedPart([]byte(`{"ID":1,"Paid":{"inv-1":{}}}`), withDefaults{1}, codec.FieldSet{}); got != "input.Paid" {
		t.Errorf("with an UnmarshalJSON, got %q", got)
	}
	if got := codec.DroppedPart([]byte(`{"Data":{"Home":{"City":""}}}`), enveloped{}, codec.FieldSet{}); got != "input.Data.Home" {
		t.Errorf("with an envelope, got %q", got)
	}
}

// prefixed reads only its own spelling, in which the names are not sorted.
type prefixed struct{ ID int }

func (p prefixed) EncodeKeelson() ([]byte, error) {
	return []byte(`{"v":1,"data":{"ID":` + strconv.Itoa(p.ID) + `}}`), nil
}

func (p *prefixed) DecodeKeelson(data []byte) error {
	body, ok := strings.CutPrefix(string(data), `{"v":1,"data":`)
	if !ok {
		return strconv.ErrSyntax
	}
	return json.Unmarshal([]byte(body[:len(body)-1]), p)
}

func TestATypeThatRefusesAnotherSpellingDropsNoMap(t *testing.T) {
	if got := codec.DroppedPart([]byte(`{"v":1,"data":{"ID":1,"Paid":{"inv-1":{}}}}`), prefixed{1}, codec.FieldSet{}); got != "input.data.Paid" {
		t.Errorf("got %q", got)
	}
}

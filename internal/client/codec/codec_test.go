package codec_test

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/big"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/codec"
)

func TestShortcutsAgreeWithJSON(t *testing.T) {
	agreesWithJSON(t, struct{}{})
	agreesWithJSON[int64](t, 0, -7, math.MaxInt64, math.MinInt64)
}

func agreesWithJSON[T comparable](t *testing.T, values ...T) {
	for _, value := range values {
		want, _ := json.Marshal(value)
		if got, err := codec.Encode(value); err != nil || string(got) != string(want) {
			t.Errorf("%v was stored as %q, not %q: %v", value, got, want, err)
		}
	}
	if _, err := codec.Decode[T](nil); (err == nil) != (reflect.TypeFor[T]().Size() == 0) {
		t.Errorf("no bytes were read as a %T with the error %v, and only struct{} may be stored so", values[0], err)
	}
	for _, data := range []string{" ", "{}", `{"a":1}`, "-12", " 3\n", "1.5", "9223372036854775808", `"4"`} {
		var want T
		wantErr := json.Unmarshal([]byte(data), &want)
		if got, err := codec.Decode[T]([]byte(data)); got != want || (err == nil) != (wantErr == nil) {
			t.Errorf("%q was read as the %T %[2]v (%v), and JSON gives %v (%v)", data, got, err, want, wantErr)
		}
	}
}

func TestAStructWhoseFieldsWouldAllBeLostIsRefused(t *testing.T) {
	type hidden struct{ title string }
	type sparse struct {
		Title string `json:",omitempty"`
	}
	for value, lost := range map[any]bool{hidden{"Emma"}: true, &hidden{"Emma"}: true, sparse{}: false, struct{ sparse }{}: false, &struct{}{}: false} {
		if _, err := codec.Encode(value); (err != nil) != lost {
			t.Errorf("a %T was stored with the error %v", value, err)
		}
	}
}

// shouted is stored in capitals, so that it shows whether its own encoding was used.
type shouted struct{ Text string }

func (s *shouted) EncodeKeelson() ([]byte, error) { return []byte(strings.ToUpper(s.Text)), nil }

func (s *shouted) DecodeKeelson(data []byte) error {
	s.Text = strings.ToLower(string(data))
	return nil
}

func TestACustomEncodingIsNeverSkipped(t *testing.T) {
	data, err := codec.Encode(&shouted{"hi"})
	if back, backErr := codec.Decode[*shouted](data); string(data) != "HI" || err != nil || backErr != nil || back.Text != "hi" {
		t.Errorf("a pointer was stored as %q (%v), and read as %v (%v)", data, err, back, backErr)
	}
	if _, err := codec.Encode[*shouted](nil); err == nil {
		t.Errorf("nil was stored with the error %v", err)
	}
	type tree struct {
		Children []tree
		Leaves   map[string]*shouted
	}
	for _, value := range []any{[]shouted{{"hi"}}, struct{ Field shouted }{}, tree{}, shouted{}} {
		if data, err := codec.Encode(value); err == nil {
			t.Errorf("a %T was stored as %q, with the error %v", value, data, err)
		}
	}
}

func TestEveryStringComesBackAsItWas(t *testing.T) {
	for _, text := range []string{"", "plain", "123", `"`, `""`, `"quoted"`, `"a" and "b"`, `"\"twice\""`, "\"\xff\""} {
		data, err := codec.Encode(text)
		if back, backErr := codec.Decode[string](data); err != nil || backErr != nil || back != text {
			t.Errorf("%q was stored as %q (%v), and read as %q (%v)", text, data, err, back, backErr)
		}
	}
}

func TestAnUnexportedFieldThatHoldsSomethingIsRefused(t *testing.T) {
	type loan struct {
		Title string
		fine  int
	}
	type shelf struct {
		Loans map[string][]*loan
		Next  *shelf
	}
	type deliberate struct {
		loan
		Due   time.Time
		Where *api.Place
		mu    *sync.Mutex
		cache string `json:"-"`
	}
	shelved := func(fine int) shelf {
		return shelf{Next: &shelf{Loans: map[string][]*loan{"ada": {nil, {"Emma", fine}}}}}
	}
	for _, value := range []any{loan{"Emma", 3}, &loan{fine: 3}, shelved(3), deliberate{loan: loan{fine: 3}}} {
		if _, err := codec.Encode(value); err == nil || !strings.Contains(err.Error(), "loan.fine") {
			t.Errorf("%+v was stored with the error %v", value, err)
		}
	}
	place := &api.Place{Number: 1}
	place.ProtoReflect().SetUnknown([]byte{0x78, 1})
	for _, value := range []any{nil, loan{Title: "Emma"}, shelved(0), deliberate{loan{}, time.Now(), place, new(sync.Mutex), "kept nowhere"}} {
		if _, err := codec.Encode(value); err != nil {
			t.Errorf("%+v was refused: %v", value, err)
		}
	}
}

// JSON would leave the zero value, so a null from TypeScript would read as 0, or as a refusal.
func TestNullIsReadOnlyByATypeThatCanHoldIt(t *testing.T) {
	readsNull[int64](t, false)
	readsNull[bool](t, false)
	readsNull[struct{ Approved bool }](t, false)
	readsNull[*int](t, true)
	readsNull[[]int](t, true)
	readsNull[map[string]int](t, true)
	readsNull[any](t, true)
	readsNull[struct{}](t, true)
	readsNull[json.RawMessage](t, true)
}

func readsNull[T any](t *testing.T, want bool) {
	if _, err := codec.Decode[T]([]byte("null")); (err == nil) != want {
		t.Errorf("null was read as a %v with the error %v", reflect.TypeFor[T](), err)
	}
}

func TestAValueInAnInterfaceIsNotStoredEmpty(t *testing.T) {
	type hidden struct{ cents int }
	for _, lost := range []any{errors.New("declined"), context.DeadlineExceeded, hidden{1}, &hidden{1}, []any{hidden{1}}, *big.NewInt(7)} {
		if data, err := codec.Encode(map[string]any{"e": lost}); err == nil {
			t.Errorf("a %T was stored as %s, with the error %v", lost, data, err)
		}
	}
	if data, err := codec.Encode(struct{ Err error }{errors.New("declined")}); err == nil {
		t.Errorf("a field with an error was stored as %s, with the error %v", data, err)
	}
	if _, err := codec.Encode([]any{nil, 1, "a", struct{}{}, time.Now(), big.NewInt(7), (*hidden)(nil), struct{ Err error }{}}); err != nil {
		t.Error(err)
	}
}

func TestAWholeNumberIsNotRoundedIntoAnInterface(t *testing.T) {
	type order struct {
		ID    int64
		Exact json.Number
		Extra any
	}
	if value, err := codec.Decode[any]([]byte("9007199254740993")); err == nil {
		t.Errorf("it was read as %v", value)
	}
	if value, err := codec.Decode[[]*order]([]byte(`[null,{"Extra":{"ids":[1,-9007199254740993]}}]`)); err == nil {
		t.Errorf("it was read as %v", value[1])
	}
	harmless := `{"ID":9007199254740993,"Exact":9007199254740993,` +
		`"Extra":["9007199254740993",0.12345678901234568,1e30,1152921504606846976,1152921504606847000,null]}`
	if _, err := codec.Decode[order]([]byte(harmless)); err != nil {
		t.Error(err)
	}
}

func TestJSONThatIsDeclaredOnAPointerIsUsedForAValue(t *testing.T) {
	if data, err := codec.Encode(struct{ N big.Int }{*big.NewInt(7)}); string(data) != `{"N":7}` {
		t.Errorf("it was stored as %s, with the error %v", data, err)
	}
}

func TestANullFieldIsReadOnlyByATypeThatCanHoldIt(t *testing.T) {
	type Stamp struct{ At time.Time }
	type line struct {
		Price float64 `json:"cost,omitempty"`
		Note  *string
	}
	type order struct {
		*Stamp
		Price   *int
		Title   string
		Lines   []*line
		Totals  map[string][2]int
		Raw     json.RawMessage
		Extra   any
		Sum     keelson.Pending[int64]
		Ignored int `json:"-"`
	}
	for data, where := range map[string]string{
		`{"Title":null}`:                      ".Title",
		`{"title": null}`:                     ".title",
		`{"At":null}`:                         ".At",
		`{"Lines":[null,{"cost":null}]}`:      ".Lines[1].cost",
		`{"Totals":{"a":[1,null]}}`:           ".Totals.a[1]",
		`{"Title":"null","Price":null}`:       "",
		`{"Lines":[{"Note":null,"x":1e999}]}`: "",
		`{"Lines":null,"Totals":null,"Raw":[null],"Extra":{"a":null},"Sum":null,"Ignored":null,"Unknown":null}`: "",
	} {
		if _, err := codec.Decode[order]([]byte(data)); (err == nil) != (where == "") || err != nil && !strings.Contains(err.Error(), "at "+where+" ") {
			t.Errorf("%s was read with the error %v", data, err)
		}
	}
}

// cents and price have their JSON on a pointer, and would look different without it.
type (
	cents int
	price struct{ Amount int }
)

func (*cents) MarshalText() ([]byte, error) { return []byte("own"), nil }
func (*price) MarshalJSON() ([]byte, error) { return []byte(`"own"`), nil }

func TestJSONThatIsDeclaredOnAPointerIsNeverSkipped(t *testing.T) {
	type item struct{ Prices [1]price }
	for _, value := range []any{
		map[string]price{"a": {1}}, map[string]cents{"a": 1}, map[string]item{"a": {}}, []any{price{1}}, []any{cents(1)}, price{1},
	} {
		if data, err := codec.Encode(value); err == nil {
			t.Errorf("a %T was stored as %s, with the error %v", value, data, err)
		}
	}
	for _, value := range []any{map[string]*price{"a": {1}}, map[string][]cents{"a": {1}}, []any{&price{1}}, &item{}} {
		if data, err := codec.Encode(value); !strings.Contains(string(data), "own") {
			t.Errorf("a %T was stored as %s, with the error %v", value, data, err)
		}
	}
}

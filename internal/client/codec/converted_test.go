package codec

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

type fallback string

func (f *fallback) UnmarshalText(text []byte) error {
	if *f = fallback(text); *f != "paid" {
		*f = "open"
	}
	return nil
}

type zeroFallback string

func (f *zeroFallback) UnmarshalJSON(data []byte) error {
	if string(data) == `"paid"` {
		*f = "paid"
	}
	return nil
}

type convertedRow struct {
	N int          `json:"n"`
	S fallback     `json:"s,omitempty"`
	Z zeroFallback `json:"z,omitempty"`
}

func expectKept[T any](t *testing.T, stored string, edit func(*T), want string, dropping ...string) {
	t.Helper()
	value, err := Decode[T]([]byte(stored))
	if err != nil {
		t.Fatal(err)
	}
	edit(&value)
	written, err := spell(&value)
	if err != nil {
		t.Fatal(err)
	}
	kept, lost := keepUnknown[T]([]byte(stored), written, FieldSet{}.With(dropping))
	if lost != "" {
		kept = []byte(lost)
	}
	if string(kept) != want || !MayReadInPart[T]() {
		t.Errorf("%s became %s, want %s", stored, kept, want)
	}
}

func TestAConvertedValueIsRefusedWhateverTheCodeDoes(t *testing.T) {
	bump := func(r *convertedRow) { r.N++ }
	expectKept(t, `{"n":1,"S":"paid"}`, bump, `{"n":2,"s":"paid"}`)
	expectKept(t, `{"n":1,"S":"refunded"}`, bump, "value.S")
	expectKept(t, `{"n":1,"z":"refunded"}`, bump, "value.z")
	expectKept(t, `{"n":1,"s":"refunded"}`, bump, `{"n":2,"s":"open"}`, "s")
	expectKept(t, `{"n":1,"s":"x"}`, func(r *convertedRow) { r.S = "paid" }, "value.s")
	expectKept(t, `"refunded"`, func(*fallback) {}, "value")
	expectKept(t, `{"refunded":1}`, func(*map[fallback]int) {}, "value.refunded")
	expectKept(t, `[{"a":{"refunded":1}}]`, func(*[]map[string]map[fallback]int) {}, "value[].a.refunded")
	for _, edit := range []func(*[]convertedRow){func(r *[]convertedRow) { slices.Reverse(*r) }, func(r *[]convertedRow) { *r = nil }} {
		expectKept(t, `[{"n":1,"s":"refunded"},{"n":2,"s":"open"}]`, edit, "value[].s")
	}
}

type holding[T any] struct{ P T }

func expectPart[T any](t *testing.T, part, want string) {
	t.Helper()
	if want[0] != 'v' {
		want = `{"P":` + want + `}`
	}
	expectKept(t, `{"P":`+part+`}`, func(*holding[T]) {}, want)
}

func TestTypesWithoutMethodsConvertNothingEither(t *testing.T) {
	type quoted struct {
		Zip  int     `json:",string,omitzero"`
		Rate float64 `json:",string,omitzero"`
	}
	expectPart[map[int]int](t, `{"01234":1}`, "value.P.01234")
	expectPart[map[int]int](t, `{"1234":1}`, `{"1234":1}`)
	expectPart[map[time.Time]int](t, `{"2026-05-01T00:00:00.000Z":1}`, `value.P.2026-05-01T00:00:00\.000Z`)
	expectPart[map[netip.Addr]int](t, `{"2001:DB8::1":1}`, "value.P.2001:DB8::1")
	expectPart[json.Number](t, `"9007199254740993"`, "value.P")
	expectPart[[]uint8](t, `[5,4,5]`, "value.P")
	expectPart[quoted](t, `{"Zip":"01234"}`, "value.P.Zip")
	expectPart[quoted](t, `{"Rate":"1.50"}`, `{"Rate":"1.5"}`)
	expectPart[any](t, `1000000000000000000000`, "value.P")
	expectPart[float64](t, `5.0`, `5`)
	expectPart[time.Time](t, `"2026-05-01T00:00:00.000+00:00"`, `"2026-05-01T00:00:00Z"`)
}

func TestAZeroThatWouldBeLeftOutIsRefused(t *testing.T) {
	type shipper struct {
		Limit  int      `json:",omitempty"`
		Active bool     `json:",omitempty"`
		Tags   []string `json:",omitempty"`
	}
	for stored, want := range map[string]string{
		`{"Limit":0}`: "value.Limit", `{"Active":false}`: "value.Active", `{"Tags":[]}`: "value.Tags", `{"Tags":null}`: `{}`, `{"Limit":1}`: `{}`,
	} {
		wantPut(t, stored, shipper{}, want)
	}
	wantPut(t, `{"Limit":0}`, shipper{}, `{}`, "Limit")
}

func TestAValueThatDoesNotDecodeIsNotWrittenOver(t *testing.T) {
	type shipper struct {
		Tier  tier
		Limit int
	}
	put := shipper{"gold", 7}
	for stored, want := range map[string]string{
		`{"Tier":"ferry","Limit":5,"Deposit":900}`: "value", `{"Tier":"gold","Limit":null}`: "value.Limit", `{"Limit":1.5}`: "value", `text`: "value",
	} {
		wantPut(t, stored, put, want)
		wantPut(t, stored, put, `{"Tier":"gold","Limit":7}`, "")
	}
	wantPut(t, `[1.5]`, []int{1}, "value")
}

func TestARefusalHasBothSpellings(t *testing.T) {
	_, value := WrittenOver[convertedRow]([]byte(`{"s":"refunded"}`), nil, FieldSet{})
	_, key := WrittenOver[map[int]int]([]byte(`{"01":5}`), nil, FieldSet{})
	if !strings.HasPrefix(value.String(), `value.s, which is stored as "refunded" and the type writes as "open": deploy`) ||
		!strings.HasPrefix(key.String(), `value.01, which is stored as 5 and the type writes under the name "1": deploy`) {
		t.Errorf("got %v, and %v", value, key)
	}
}

type trimmed string

func (s *trimmed) UnmarshalText(text []byte) error {
	*s = trimmed(strings.TrimSpace(string(text)))
	return nil
}

// doubled gives another value at each read.
type doubled int

func (d *doubled) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*int)(d))
	*d *= 2
	return err
}

func TestATypeCanWriteBackWhatItHasStored(t *testing.T) {
	type person struct {
		Name  trimmed `json:",omitempty"`
		Names map[trimmed]int
	}
	for written, want := range map[string]string{
		`{"Name":" Ada ","Names":{"a ":1}}`: `{"Name":"Ada","Names":{"a":1}}`, `{"Name":" Ada"}`: `{"Name":"Ada"}`,
	} {
		if stored := Settled[person]([]byte(written)); string(stored) != want || lostBy[person](t, stored) != "" {
			t.Errorf("%s is stored as %s", written, stored)
		}
	}
	if got := Settled[person]([]byte(`{"Names":{"a":1,"a ":2}}`)); string(got) != `{"Names":{"a":1,"a ":2}}` {
		t.Errorf("two entries have become %s", got)
	}
	type tagged struct {
		Tags []string `json:",omitempty"`
	}
	type account struct {
		Debt tagged `json:",omitzero"`
	}
	if stored := Settled[account](mustEncode(t, account{tagged{[]string{}}})); string(stored) != `{"Debt":{}}` {
		t.Errorf("an empty part has become %s", stored)
	}
	for _, written := range []string{`{"z":"refunded","n":1}`, `{"n":1,"other":""}`, `{"n":1,"other":{}}`} {
		if got := Settled[convertedRow]([]byte(written)); string(got) != written {
			t.Errorf("%s is stored as %s", written, got)
		}
	}
	if got := Settled[[]doubled]([]byte(`[1]`)); string(got) != `[1]` {
		t.Errorf("a value that never settles has become %s", got)
	}
}

// numbered gives the next number in place of a 0.
type numbered int

var lastNumber atomic.Int64

func (n *numbered) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*int)(n))
	if *n == 0 {
		*n = numbered(lastNumber.Add(1))
	}
	return err
}

type atLeastOne int

func (n *atLeastOne) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*int)(n))
	*n = max(*n, 1)
	return err
}

func TestAFirstWriteIsOnlyTidied(t *testing.T) {
	type order struct {
		Name  trimmed
		State fallback
		N     numbered
		Tier  atLeastOne
	}
	for _, written := range []string{`{"Name":" Ada","State":"paid","N":1,"Tier":0}`,
		`{"Name":" Ada","State":"frozen","N":1}`, `{"Name":"Ada","State":"paid","N":0}`} {
		if got := Settled[order]([]byte(written)); string(got) != written {
			t.Errorf("%s is stored as %s", written, got)
		}
	}
	unset, want := `{"Name":"Ada","State":"","N":1,"Tier":1}`, `{"Name":"Ada","State":"open","N":1,"Tier":1}`
	if got := Settled[order]([]byte(unset)); string(got) != want {
		t.Errorf("an enum that was left unset is stored as %s", got)
	}
}

// serial gives an empty text a new value at each reading.
type serial string

func (s *serial) UnmarshalText(text []byte) error {
	if *s = serial(text); *s == "" {
		*s = serial(fmt.Sprint("no. ", lastNumber.Add(1)))
	}
	return nil
}

func TestAFirstWriteStoresNothingThatVaries(t *testing.T) {
	const written = `{"ID":""}`
	if got := Settled[struct{ ID serial }]([]byte(written)); string(got) != written {
		t.Errorf("%s is stored as %s, which no repeat would be", written, got)
	}
}

// withCents writes a point in each number.
type withCents float64

func (c withCents) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, "%.2f", float64(c)), nil }

func TestAWholeNumberStaysWhole(t *testing.T) {
	type bill struct{ Net, Tax withCents }
	expectKept(t, `{"Net":120,"Tax":0}`, func(b *bill) { b.Tax = 1.5 }, `{"Net":120,"Tax":1.50}`)
}

// inSeconds cuts a time.
type inSeconds struct{ at time.Time }

func (s inSeconds) MarshalText() ([]byte, error) {
	return s.at.UTC().AppendFormat(nil, time.RFC3339), nil
}
func (s *inSeconds) UnmarshalText(text []byte) error { return s.at.UnmarshalText(text) }

func TestACutTimeIsKnownByItsValue(t *testing.T) {
	type visit struct {
		N  int
		At inSeconds
	}
	const first, second, near = `"2026-01-02T03:04:05.123Z"`, `"2026-01-02T05:04:06+02:00"`, `"2026-01-02T03:04:05.9Z"`
	visits := func(n int, a, b string) string {
		return fmt.Sprintf(`[{"N":%d,"At":%s},{"N":%d,"At":%s}]`, n, a, 3-n, b)
	}
	expectKept(t, visits(1, first, second), func(v *[]visit) { (*v)[0].At, (*v)[1].At = (*v)[1].At, (*v)[0].At }, visits(1, second, first))
	expectKept(t, visits(1, first, near), func(v *[]visit) { slices.Reverse(*v) }, visits(2, near, first))
	expectKept(t, visits(1, first, near), func(v *[]visit) { (*v)[0].N = 7 }, "value[].At")
	expectKept(t, `{"N":1,"At":`+first+`}`, func(*visit) {}, `{"N":1,"At":"2026-01-02T03:04:05Z"}`, "At")
	type round struct{ From, To visit }
	expectKept(t, `{"From":{"N":1,"At":`+first+`},"To":{"N":2,"At":`+near+`}}`, func(r *round) {
		r.From, r.To = visit{12, r.To.At}, visit{11, r.From.At}
	}, "value.From.At")
	type noted struct {
		At   inSeconds
		Note string
	}
	expectKept(t, `{"At":`+second+`,"Note":""}`, func(n *noted) { n.Note = "2026-01-02T03:04:06Z" }, "value.Note")
}

// shuffled is a set that writes its elements in a map's order.
type shuffled[T comparable] map[T]bool

func (s shuffled[T]) MarshalJSON() ([]byte, error) { return json.Marshal(slices.Collect(maps.Keys(s))) }

func (s *shuffled[T]) UnmarshalJSON(data []byte) error {
	var all []T
	err := json.Unmarshal(data, &all)
	*s = shuffled[T]{}
	for _, each := range all {
		(*s)[each] = true
	}
	return err
}

// joined is a set in one text, which is in order only if the type says so.
type joined[Order interface{ sort([]string) }] struct{ names map[string]bool }

type (
	anyOrder struct{}
	byName   struct{}
)

func (anyOrder) sort([]string)     {}
func (byName) sort(names []string) { slices.Sort(names) }

func (j joined[Order]) MarshalText() ([]byte, error) {
	names := slices.Collect(maps.Keys(j.names))
	(*new(Order)).sort(names)
	return []byte(strings.Join(names, ",")), nil
}

func (j *joined[Order]) UnmarshalText(text []byte) error {
	j.names = map[string]bool{}
	for name := range strings.SplitSeq(string(text), ",") {
		j.names[name] = true
	}
	return nil
}

func TestNoVerdictDependsOnChance(t *testing.T) {
	cart, leg := mustEncode(t, inGob[map[string]int]{map[string]int{"a": 1, "b": 2}}), mustEncode(t, inGob[olderLeg]{olderLeg{"milk"}})
	for range 200 {
		got := []string{
			lostBy[inGob[map[string]int]](t, cart), lostBy[inGob[olderLeg]](t, leg), lostBy[holding[joined[anyOrder]]](t, []byte(`{"P":"a,b"}`)),
			lostBy[holding[joined[byName]]](t, []byte(`{"P":"a,b"}`)), lostBy[shuffled[olderHaul]](t, []byte(`[{"Load":"b"},{"Load":"a","Tons":1},{"Load":"a"}]`)),
		}
		if want := []string{"value", "value", "value.P", "", ""}; !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	if _, lost := keepUnknown[inGob[map[string]int]](cart, cart, FieldSet{}.With([]string{""})); lost != "" {
		t.Errorf("it loses %q, though all may go", lost)
	}
}

type optional[T any] struct {
	Value T
	IsSet bool
}

func (o optional[T]) MarshalJSON() ([]byte, error) {
	if !o.IsSet {
		return []byte("null"), nil
	}
	return json.Marshal(o.Value)
}

func (o *optional[T]) UnmarshalJSON(data []byte) error {
	o.IsSet = string(data) != "null"
	return json.Unmarshal(data, &o.Value)
}

func TestARestIsNotStoredUnderItsOwnName(t *testing.T) {
	if err := refusalOf(optional[openHaul]{openHaul{Rest: []byte(`{"Hazard":1}`)}, true}); err == nil {
		t.Error("its fields were stored where nobody finds them")
	}
	if err := refusalOf(optional[openHaul]{IsSet: true}); err != nil {
		t.Error(err)
	}
}

func TestARequiredFieldIsMissingWithItsStruct(t *testing.T) {
	type money struct {
		Cents int `keelson:"required"`
	}
	type order struct {
		Price  money
		Tip    *money
		Fee    money `json:",omitzero"`
		Refund optional[money]
	}
	for stored, fits := range map[string]bool{`{"Amount":{"Cents":9}}`: false, `{}`: false, `{"Price":{"Cents":0},"Refund":{"Cents":1}}`: true} {
		_, err := Decode[order]([]byte(stored))
		inDetails := DecodeDetails([]byte(stored), new(order), func([]byte, *error) error { return nil })
		if errors.Is(err, ErrMissingField) == fits || errors.Is(inDetails, ErrMissingField) == fits {
			t.Errorf("%s: %v, and in details %v", stored, err, inDetails)
		}
	}
}

func TestAHigherVersionConvertsOnlyWhatNoCallerHasGiven(t *testing.T) {
	type contract struct{ Given, Made fallback }
	first, second := []byte(`{"Given":"ferry","Made":"none"}`), []byte(`{"Given":"ferry","Made":"barge"}`)
	given := ReadGiven(AllGiven.NamesIn(first, second))
	_, loss := NextInput[contract](second, second, FieldSet{}, given)
	_, named := NextInput[contract](second, second, FieldSet{}.With([]string{"Given"}), given)
	if pathOfLoss(loss) != "input.Given" || named != nil {
		t.Errorf("it loses %v, and with Dropping %v", loss, named)
	}
	for names, want := range map[string]string{"": "input.Given", string(given.NamesIn(second, []byte(`{"Given":"paid","Made":"barge"}`))): ""} {
		given := ReadGiven([]byte(names))
		if _, loss := NextInput[contract](second, second, FieldSet{}, given); pathOfLoss(loss) != want {
			t.Errorf("after %x it loses %v, want %q", names, loss, want)
		}
	}
}

func FuzzTreeOf(f *testing.F) {
	f.Add([]byte(` {"a\u0062":[1.50,"2026-01-02T03:04:05.10Z",{}],"":null} `), []byte(`{"ab":[1.5,"2026-01-02T03:04:05Z",{}]}`))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		one, other := treeOf(a), treeOf(b)
		if valid := jsontext.Value(a).IsValid(jsonOptions); valid != (one != nil) {
			t.Fatalf("%q is valid: %v", a, valid)
		}
		isGob(a)
		ReadGiven(a)
		if one != nil && other != nil {
			var c comparison
			c.compare(nil, valueRoot, one, other)
			if kept, _ := c.withUncutTimes(valueRoot, other, other); treeOf(kept) == nil {
				t.Errorf("%s has become %s", b, kept)
			}
		}
	})
}

type shortDecimal float64

func (d shortDecimal) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%.4g", float64(d)), nil }

func (d *shortDecimal) UnmarshalText(text []byte) error { return json.Unmarshal(text, (*float64)(d)) }

func TestAnElementCanBeEditedWhoseAmountIsOnlySpelledInAnotherWay(t *testing.T) {
	type lines []struct {
		N   int
		Sum shortDecimal
	}
	bump := func(l *lines) { (*l)[0].N++ }
	expectKept(t, `[{"N":1,"Sum":"19.90"},{"N":5,"Sum":"2.50"}]`, bump, `[{"N":2,"Sum":"19.9"},{"N":5,"Sum":"2.5"}]`)
	expectKept(t, `[{"N":1,"Sum":"100.00"}]`, bump, `[{"N":2,"Sum":"100"}]`)
	expectKept(t, `[{"N":1,"Sum":"19.901"}]`, bump, "value[].Sum")

	type floats []struct {
		N   int
		Sum *big.Float
	}
	expectKept(t, `[{"N":1,"Sum":"1000000"}]`, func(l *floats) { (*l)[0].N++ }, `[{"N":2,"Sum":"1e+06"}]`)
}

type grams struct {
	N    int
	Unit string
}

func (g *grams) UnmarshalJSON(data []byte) error {
	type plain grams
	err := json.Unmarshal(data, (*plain)(g))
	if g.Unit == "kg" {
		*g = grams{g.N * 1000, "g"}
	}
	return err
}

func TestLeavesThatAreConvertedTogetherAreRefused(t *testing.T) {
	expectKept(t, `{"N":2,"Unit":"kg"}`, func(*grams) {}, "value.N")
	expectKept(t, `{"N":2,"Unit":"kg"}`, func(g *grams) { g.N++ }, `{"N":2001,"Unit":"g"}`, "N", "Unit")
}

type hiddenBigFloat struct{ f big.Float }

func (h *hiddenBigFloat) UnmarshalText(text []byte) error { return h.f.UnmarshalText(text) }
func (h hiddenBigFloat) MarshalText() ([]byte, error)     { return h.f.MarshalText() }

func TestABigFloatInAnUnexportedFieldDoesNotRound(t *testing.T) {
	for stored, want := range map[string]string{`"1.2345678901234567890123456789"`: "value", `"1.2345678901234567890"`: "", `"1.50"`: ""} {
		if _, lost := keepUnknown[hiddenBigFloat]([]byte(stored), []byte(`"2"`), FieldSet{}); lost != want {
			t.Errorf("%s loses %q, want %q", stored, lost, want)
		}
	}
}

type shortBigFloat struct{ f *big.Float }

func (s *shortBigFloat) UnmarshalText(text []byte) error {
	s.f = new(big.Float).SetPrec(24)
	return s.f.UnmarshalText(text)
}

func (s shortBigFloat) MarshalText() ([]byte, error) { return s.f.Append(nil, 'f', 2), nil }

func TestABigFloatWithAPrecisionOfItsOwnDoesNotRound(t *testing.T) {
	type sums map[string]shortBigFloat
	for number, want := range map[string]string{"12345678.91": "value.a", "1.00000001": "value.a", "16777217": "value.a", "19.9": "", "0.125": "value.a", "0": ""} {
		stored, written := []byte(`{"a":"`+number+`"}`), []byte(`{"a":"2.00"}`)
		if _, lost := keepUnknown[sums](stored, written, FieldSet{}); lost != want {
			t.Errorf("%s loses %q, want %q", stored, lost, want)
		}
		if _, lost := keepUnknown[sums](stored, written, FieldSet{}.With([]string{"a"})); lost != "" {
			t.Errorf("%s loses %q, though that may be rounded", stored, lost)
		}
	}
}

type withDefaults struct {
	N, Limit int
	Tags     []string
	Until    time.Time `json:",omitzero"`
}

func (w *withDefaults) UnmarshalJSON(data []byte) error {
	type plain withDefaults
	*w = withDefaults{Limit: 5}
	err := json.Unmarshal(data, (*plain)(w))
	w.Tags = append([]string{}, w.Tags...)
	return err
}

func TestADefaultDoesNotReplaceAStoredNull(t *testing.T) {
	const stored = `{"N":1,"Limit":null,"Tags":null,"Until":null}`
	bump := func(w *withDefaults) { w.N++ }
	expectKept(t, stored, bump, "value.Limit")
	expectKept(t, stored, bump, `{"N":2,"Limit":5,"Tags":[]}`, "Limit")
	expectKept(t, `{"N":1}`, bump, `{"N":2,"Limit":5,"Tags":[]}`)
	expectKept(t, `[`+stored+`]`, func(*[]withDefaults) {}, "value[].Limit")
}

// stamped adds the next number if it has none, as a type adds the time.
type stamped struct {
	Name trimmed
	At   int64 `json:",omitempty"`
}

func (s *stamped) UnmarshalJSON(data []byte) error {
	type plain stamped
	s.At = lastNumber.Add(1)
	return json.Unmarshal(data, (*plain)(s))
}

func TestAFirstWriteIsTidiedThoughNoTwoReadingsAgree(t *testing.T) {
	if got := Settled[stamped]([]byte(`{"Name":" Ada "}`)); string(got) != `{"Name":"Ada"}` {
		t.Errorf("it is stored as %s", got)
	}
}

func TestAFirstWriteLeavesOutNoSet(t *testing.T) {
	type load struct {
		Permits forgetful `json:",omitempty"`
	}
	written := mustEncode(t, load{forgetful{"hazmat": {}}})
	if got := Settled[load](written); string(got) != string(written) {
		t.Errorf("%s is stored as %s", written, got)
	}
}

// forgetful is a set that knows none of its members when it reads.
type forgetful map[string]struct{}

func (*forgetful) UnmarshalJSON([]byte) error { return nil }

func TestAFirstWriteIsTidiedWhateverDigitsAreBesideIt(t *testing.T) {
	type load struct {
		Name trimmed
		ID   string
		N    int64
		Meta map[string]any
	}
	for _, given := range []load{{ID: "3e"}, {ID: "1234567890123456"}, {N: 1<<62 + 1}, {Meta: map[string]any{"n": 1e300}}} {
		given.Name = " Ada "
		stored := Settled[load](mustEncode(t, given))
		if given.Name = "Ada"; string(stored) != string(mustEncode(t, given)) || lostBy[load](t, stored) != "" {
			t.Errorf("%v is stored as %s", given, stored)
		}
	}
	const long = `{"Name":" Ada ","Meta":{"n":4611686018427387905}}`
	if got := Settled[load]([]byte(long)); !strings.Contains(string(got), `{"n":4611686018427387905}`) {
		t.Errorf("a number that an any would round has become %s", got)
	}
}

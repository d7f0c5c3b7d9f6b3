package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func FuzzKeepUnknown(f *testing.F) {
	type account struct {
		Points int
		Legs   []struct {
			To   string
			Rest jsontext.Value `json:",embed"`
		}
		Home struct{ City string }
	}
	f.Add([]byte(`{"Points":1,"Home":{"City":"a\\\":{","Zip":7},"Legs":[{"To":"b","Toll":0}],"Frozen":true}`))
	f.Add([]byte(`{"Points":1,"Home":{"City":"a"},"Legs":[{"To":"b","Toll":0}],"Frozen":true}`))
	f.Fuzz(func(t *testing.T, stored []byte) {
		decoded, err := Decode[account](stored)
		written, _ := Encode(decoded)
		kept, lost := keepUnknown[account](stored, written, FieldSet{})
		if err != nil || lost != "" {
			return
		}
		if back, err := Decode[account](kept); err != nil || !bytes.Equal(mustEncode(t, back), written) {
			t.Errorf("%s has become %s: %v", stored, kept, err)
		}
		var c comparison
		if before := treeOf(withoutMark(stored)); before != nil && jsontext.Value(before.raw).IsValid() { // It has no name twice.
			c.compare(reflect.TypeFor[account](), valueRoot, before, treeOf(kept))
		}
		if len(c.losses) > 0 {
			t.Errorf("%s has lost %v", stored, &c.losses[0])
		}
	})
}

func mustEncode[T any](t testing.TB, value T) []byte {
	t.Helper()
	data, err := Encode(value)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// wantPut wants what a put of value makes of stored: the new value, or the path for which it is refused.
func wantPut[T any](t *testing.T, stored string, value T, want string, dropping ...string) {
	t.Helper()
	set := FieldSet{}.With(dropping)
	if kept, lost := keepUnknown[T]([]byte(stored), WithoutDropped[T](mustEncode(t, value), set), set); string(kept)+lost != want {
		t.Errorf("a %T over %s gave %s%s, want %s", value, stored, kept, lost, want)
	}
}

func TestWhatIsPutDoesNotDecideARefusal(t *testing.T) {
	type truck struct {
		Current *olderLeg
		Done    []olderLeg
	}
	for _, put := range []*truck{{Current: &olderLeg{"acid"}}, {Done: []olderLeg{{"acid"}}}, {}, nil} {
		for _, hazard := range []string{`1`, `0`, `false`, `""`, `[]`, `{}`} {
			wantPut(t, `{"Current":{"Load":"acid","Hazard":`+hazard+`}}`, put, "value.Current.Hazard")
		}
		wantPut(t, `{"Current":{"Load":"acid","Hazard":null}}`, put, string(mustEncode(t, put)))
	}
	wantPut(t, `[{"Load":"acid","Hazard":1}]`, []olderLeg(nil), "value[].Hazard")
	wantPut(t, `{"a":{"Load":"acid","Hazard":1}}`, map[string]olderLeg{}, "value.a.Hazard")
	wantPut(t, `{"Load":"acid","LOAD":"milk"}`, olderLeg{}, "value.Load")
	wantPut(t, `{"Load":"acid","LOAD":"acid"}`, olderLeg{}, "value.LOAD")
	wantPut(t, `{"1":1,"01":2}`, map[int]int{}, "value.1")
	wantPut(t, `{"Current":7,"Old":{"Hazard":1}}`, truck{}, "value")
}

func TestTheFieldsAtTheTopBelongToTheKey(t *testing.T) {
	type embedding struct {
		olderLeg
		Miles int
	}
	const stored = `{"Load":"acid","Hazard":1,"Tons":2}`
	wantPut(t, stored, olderHaul{"milk", 3}, `{"Load":"milk","Hazard":1,"Tons":3}`)
	wantPut(t, stored, &embedding{}, `{"Load":"","Miles":0,"Hazard":1,"Tons":2}`)
	wantPut(t, stored, (*olderHaul)(nil), "value.Hazard")
	wantPut(t, stored, openHaul{}, `{"Load":"","Hazard":1,"Tons":0}`)
	wantPut(t, `{"Load":"acid","Tons":2,"Hazard":1}`, &openHaul{}, `{"Load":"","Tons":0,"Hazard":1}`)
	wantPut(t, stored, openHaul{Rest: []byte(`{"Hazard":2}`)}, `{"Load":"","Tons":0,"Hazard":2}`)
}

func TestDroppingAlsoTakesAFieldOutOfARest(t *testing.T) {
	const stored = `{"Log":[{"Load":"a","Tons":1,"Hazard":1,"Seal":{"A":1,"B":2}}],"Old":1}`
	type truck struct {
		Log  []openHaul
		Rest jsontext.Value `json:",embed,omitzero"`
	}
	read, _ := Decode[truck]([]byte(stored))
	wantPut(t, stored, read, stored)
	wantPut(t, stored, read, `{"Log":[{"Load":"a","Tons":1,"Seal":{"B":2}}]}`, "Old", "Log[].Hazard", "Log[].Seal.A", "Log[].Tons")
	wantPut(t, stored, read, `{"Log":[{"Load":"a","Tons":1}]}`, "")
	if data, _ := json.Marshal(truck{}); string(data) != `{"Log":null}` {
		t.Errorf("encoding/json writes %s", data)
	}
}

// defaulted decodes itself with encoding/json, which fills no Rest.
type defaulted struct {
	Note string `json:",omitempty"`
	Rate float64
	Leg  *openHaul `json:",omitempty"`
}

func (d *defaulted) UnmarshalJSON(data []byte) error {
	type plain defaulted
	return json.Unmarshal(data, (*plain)(d))
}

func TestATypeThatDecodesItselfKnowsWhatItDeclaresOrWritesBack(t *testing.T) {
	for stored, want := range map[string]string{
		`[{"Note":""}]`:                       "value[].Note",
		`[{"Rate":0.10}]`:                     `[]`,
		`[{"Active":false}]`:                  "value[].Active",
		`[{"Leg":{"Hazard":0}}]`:              "value[].Leg.Hazard",
		`[{"Rate":1.2345678901234567890123}]`: "value[].Rate",
	} {
		wantPut(t, stored, []defaulted{}, want)
	}
	wantPut(t, `{"a":{"b":false,"c":1.2345678901234567890123}}`, map[string]json.RawMessage{}, `{}`)
}

type weighed struct{ Tons float32 }

func (w *weighed) UnmarshalJSON(data []byte) error {
	type plain weighed
	return json.Unmarshal(data, (*plain)(w))
}

func TestATypeThatDecodesItselfDoesNotRoundToAFloat32(t *testing.T) {
	wantPut(t, `[{"Tons":1234567.891}]`, []weighed{}, "value[].Tons")
	wantPut(t, `[{"Tons":0.10},{"Tons":0.25}]`, []weighed{}, `[]`)
}

// parcel has floats of both sizes, and one in quotes.
type parcel struct {
	Tons  float32 `json:",omitzero"`
	Miles float64 `json:",omitzero"`
	Rate  float64 `json:",omitzero,string"`
}

func (p *parcel) UnmarshalJSON(data []byte) error {
	type plain parcel
	return json.Unmarshal(data, (*plain)(p))
}

func TestAnotherNumberNeitherHidesNorFeignsARounding(t *testing.T) {
	for stored, want := range map[string]string{
		`[{"Tons":1234567.891,"Miles":1234567.891}]`:  "value[].Tons",
		`[{"Rate":"1.00000000000000000001"}]`:         "value[].Rate",
		`[{"Tons":1073741824}]`:                       "value[].Tons",
		`[{"Tons":1234567.90,"Miles":1234567.8910}]`:  `[]`,
		`[{"Miles":1700000000,"Old":1700000030}]`:     `[]`,
		`[{"Rate":"1.50","Miles":9.300000000000001}]`: `[]`,
	} {
		wantPut(t, stored, []parcel{}, want, "[].Old")
	}
}

// wholeSeconds drops a time's fraction.
type wholeSeconds int64

func (s *wholeSeconds) UnmarshalJSON(data []byte) error {
	var seconds float64
	err := json.Unmarshal(data, &seconds)
	*s = wholeSeconds(seconds)
	return err
}

func TestANumberThatATypeCutsIsRefused(t *testing.T) {
	wantPut(t, `[1700000000.5]`, []wholeSeconds{}, "value[]")
	wantPut(t, `[1700000000.0,3]`, []wholeSeconds{}, `[]`)
}

func TestABigFloatDoesNotRoundALongerText(t *testing.T) {
	wantPut(t, `["1234567890.12345678901234567890123"]`, []*big.Float{}, "value[]")
	wantPut(t, `["0.10","-12345678901.25","1.2345678901234567891e+09","0.0","+Inf"]`, []*big.Float{}, `[]`)
}

func TestANumberThatWouldBeRoundedIsNotWrittenBack(t *testing.T) {
	type rate struct{ N float64 }
	for number, isFloat := range map[string]bool{
		"0.1": true, "0.10": true, "-0.0": true, "1E3": true, "9.300000000000001": true, "0.10000000000000001": true,
		"0.1000000000000000055511": true, "1152921504606847000": true, "5e-324": true, "1e23": true,
		"0.10000000000000000001": false, "1234567890.12345678901234567": false, "1e-400": false, "1152921504606846976": false,
	} {
		_, inFloat := rewrite(t, []byte(`{"N":`+number+`}`), func(r *rate) { r.N = 1 })
		got := []bool{inFloat == "", lostBy[float64](t, []byte(number)) == "", lostBy[map[string]any](t, []byte(`{"a":[`+number+`]}`)) == ""}
		if !reflect.DeepEqual(got, []bool{isFloat, isFloat, isFloat}) || lostBy[json.Number](t, []byte(number)) != "" {
			t.Errorf("%s could be written back from a field, a float and an interface: %v", number, got)
		}
	}
	wantPut(t, `{"N":9007199254740993}`, rate{}, "value.N")
	wantPut(t, `{"N":9007199254740993}`, rate{}, `{"N":0}`, "N")
	wantPut(t, `[0.1,0.250]`, []float32{}, `[]`)
	wantPut(t, `[0.10000000149011612]`, []float32{}, "value[]")
	wantPut(t, `[0.123456789]`, []float32{}, "value[]")
}

func TestARestThatWouldNotWorkIsRefused(t *testing.T) {
	type inner struct {
		Rest jsontext.Value `json:",embed"`
	}
	type untagged struct {
		N    int
		Rest jsontext.Value
	}
	type embedded struct {
		N              int
		jsontext.Value `json:",embed"`
	}
	type hiding struct {
		inner
		Own jsontext.Value `json:",embed"`
	}
	_, readEmbedded := Decode[embedded]([]byte(`{"N":1}`))
	for name, err := range map[string]error{
		"untagged": refusalOf(untagged{}), "embedded": refusalOf(embedded{}), "embedded, and read": readEmbedded,
		"hidden":         refusalOf(hiding{inner: inner{[]byte(`{"a":1}`)}}),
		"a field's name": refusalOf([]openHaul{{Tons: 1, Rest: []byte(`{"tons":2}`)}}),
		"no object":      refusalOf(openHaul{Rest: []byte(`[1]`)}),
	} {
		if err == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
}

func TestARequiredFieldMustBeThere(t *testing.T) {
	type account struct {
		Cents int `json:"cents" keelson:"required"`
		Note  string
	}
	for stored, missing := range map[string]string{
		`[{"cents":0}]`: "", `[null,{"New":1,"CENTS":5}]`: "", `[{"cents":1},{"balance":5}]`: "[].cents", `[{"Note":"a"}]`: "[].cents", `[{}]`: "[].cents",
	} {
		_, err := Decode[[]*account]([]byte(stored))
		if missing == "" && err != nil || missing != "" && (!errors.Is(err, ErrMissingField) || !strings.HasSuffix(err.Error(), ": "+missing)) {
			t.Errorf("%s: %v", stored, err)
		}
	}
	wantPut(t, `{"balance":5}`, account{}, `{"cents":0,"Note":"","balance":5}`)
	type omitted struct {
		N int `json:",omitempty" keelson:"required"`
	}
	type misspelled struct {
		N int `keelson:"requierd"`
	}
	if refusalOf(omitted{}) == nil || refusalOf(misspelled{}) == nil {
		t.Error("a value was stored that could not be read, or whose tag means nothing")
	}
}

// tier refuses to read its zero, and strictTier also to write it.
type (
	tier       string
	strictTier struct{ tier }
)

func (t tier) MarshalText() ([]byte, error) { return []byte(t), nil }

func (t strictTier) MarshalText() ([]byte, error) {
	return []byte(t.tier), t.UnmarshalText([]byte(t.tier))
}

func (t *tier) UnmarshalText(text []byte) error {
	if *t = tier(text); *t != "gold" {
		return errors.New("no such tier")
	}
	return nil
}

func TestANewEnumCanBeSetButNotLeftUnreadable(t *testing.T) {
	checkNewEnum(t, tier("gold"))
	checkNewEnum(t, strictTier{"gold"})
}

func checkNewEnum[Tier any](t *testing.T, gold Tier) {
	type account struct{ Tier Tier }
	stored := []byte(`{"Debt":1}`)
	if kept, lost := rewrite(t, stored, func(a *account) { a.Tier = gold }); string(kept)+lost != `{"Tier":"gold","Debt":1}` {
		t.Errorf("%T: got %s, and lost %q", gold, kept, lost)
	}
	if got := DroppedPart(stored, account{}, FieldSet{}); got != "input.Debt" {
		t.Errorf("%T: an input drops %q", gold, got)
	}
	if refusalOf(account{}) == nil {
		t.Errorf("an unset %T was stored", gold)
	}
}

func BenchmarkAccount(b *testing.B) {
	type address struct{ City, Zip string }
	type account struct {
		Cents int
		Rate  float64
		Name  string
		Tags  []string
		Addr  address
	}
	type open struct {
		Cents int
		Rate  float64
		Name  string
		Tags  []string
		Addr  address
		Rest  jsontext.Value `json:",embed"`
	}
	b.Run("plain", benchmarkAccount[account])
	b.Run("rest", benchmarkAccount[open])
}

func benchmarkAccount[T any](b *testing.B) {
	inOrder := []byte(`{"Cents":5,"Rate":1.25,"Name":"Ada","Tags":["a","b"],"Addr":{"City":"Oslo","Zip":"1"}}`)
	reordered := []byte(`{"Name":"Ada","Cents":5,"Rate":1.25,"Tags":["a","b"],"Addr":{"City":"Oslo","Zip":"1"}}`)
	value, _ := Decode[T](inOrder)
	for name, work := range map[string]func(){
		"decode":           func() { _, _ = Decode[T](inOrder) },
		"decode-reordered": func() { _, _ = Decode[T](reordered) },
		"encode":           func() { _, _ = Encode(value) },
		"keep":             func() { keepUnknown[T](inOrder, inOrder, FieldSet{}) },
		"keep-reordered":   func() { keepUnknown[T](reordered, inOrder, FieldSet{}) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				work()
			}
		})
	}
}

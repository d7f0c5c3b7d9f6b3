package codec

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"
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
	kept, lost := KeepConverted[T]([]byte(stored), written, FieldSet{}.With(dropping))
	if lost != "" {
		kept = []byte(lost)
	}
	if string(kept) != want || !MayReadInPart[T]() {
		t.Errorf("%s became %s, want %s", stored, kept, want)
	}
}

func TestAConvertedLeafKeepsItsStoredFormUnlessItIsChanged(t *testing.T) {
	bump := func(r *convertedRow) { r.N++ }
	expectKept(t, `{"n":1,"S":"refunded"}`, bump, `{"n":2,"s":"refunded"}`)
	expectKept(t, `{"n":1,"z":"refunded"}`, bump, `{"n":2,"z":"refunded"}`)
	expectKept(t, `{"n":1,"s":"refunded"}`, bump, `{"n":2,"s":"open"}`, "s")
	expectKept(t, `{"n":1,"s":"x","z":"y"}`, func(r *convertedRow) { r.S, r.Z = "paid", "paid" }, `{"n":1,"s":"paid","z":"paid"}`)
	expectKept(t, `"refunded"`, func(*fallback) {}, `"refunded"`)
	expectKept(t, `{"refunded":1}`, func(*map[fallback]int) {}, "value.refunded")
}

func TestAConvertedLeafFollowsOnlyAnUnchangedElement(t *testing.T) {
	type rows = []convertedRow
	for _, field := range []string{"s", "z"} {
		first := `{"n":1,"` + field + `":"refunded"}`
		stored := `[` + first + `,{"n":2,"s":"open"}]`
		expectKept(t, stored, func(r *rows) { slices.Reverse(*r); (*r)[0].N++ }, `[{"n":3,"s":"open"},`+first+`]`)
		expectKept(t, stored, func(r *rows) { *r = (*r)[1:] }, `[{"n":2,"s":"open"}]`)
		expectKept(t, stored, func(r *rows) { (*r)[0].N = 7 }, "value[]."+field)
		expectKept(t, stored, func(r *rows) { (*r)[0] = convertedRow{1, "paid", "paid"} }, `[{"n":1,"s":"paid","z":"paid"},{"n":2,"s":"open"}]`)
	}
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
	expectKept(t, `[{"N":1,"Sum":"19.90"},{"N":5,"Sum":"2.50"}]`, bump, `[{"N":2,"Sum":"19.9"},{"N":5,"Sum":"2.50"}]`)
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

func TestLeavesThatAreConvertedTogetherAreNotKeptApart(t *testing.T) {
	expectKept(t, `{"N":2,"Unit":"kg"}`, func(*grams) {}, `{"N":2,"Unit":"kg"}`)
	expectKept(t, `{"N":2,"Unit":"kg"}`, func(g *grams) { g.N++ }, "value.Unit")
}

func TestAPlainTypeIsNotSearchedForConversions(t *testing.T) {
	type plain struct {
		At   time.Time
		Any  any
		Raw  json.RawMessage
		Seen map[time.Time]int
	}
	stored, written := []byte(`{"Any":1}`), []byte(`{"Any":2}`)
	if n := testing.AllocsPerRun(10, func() { KeepConverted[plain](stored, written, FieldSet{}) }); n != 0 {
		t.Errorf("it allocates %v times", n)
	}
}

type hiddenBigFloat struct{ f big.Float }

func (h *hiddenBigFloat) UnmarshalText(text []byte) error { return h.f.UnmarshalText(text) }
func (h hiddenBigFloat) MarshalText() ([]byte, error)     { return h.f.MarshalText() }

func TestABigFloatInAnUnexportedFieldDoesNotRound(t *testing.T) {
	for stored, want := range map[string]string{`"1.2345678901234567890123456789"`: "value", `"1.2345678901234567890"`: "", `"1.50"`: ""} {
		if _, lost := KeepUnknown[hiddenBigFloat]([]byte(stored), []byte(`"2"`), FieldSet{}); lost != want {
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
	for number, want := range map[string]string{"12345678.91": "value.a", "1.00000001": "value.a", "16777217": "value.a", "19.9": "", "0.125": "", "0": ""} {
		stored, written := []byte(`{"a":"`+number+`"}`), []byte(`{"a":"2.00"}`)
		if _, lost := KeepUnknown[sums](stored, written, FieldSet{}); lost != want {
			t.Errorf("%s loses %q, want %q", stored, lost, want)
		}
		if _, lost := KeepUnknown[sums](stored, written, FieldSet{}.With([]string{"a"})); lost != "" {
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
	expectKept(t, stored, bump, `{"N":2,"Limit":null,"Tags":[]}`)
	expectKept(t, stored, bump, `{"N":2,"Limit":5,"Tags":[]}`, "Limit")
	expectKept(t, stored, func(w *withDefaults) { w.Limit++ }, `{"N":1,"Limit":6,"Tags":[]}`)
	expectKept(t, `{"N":1}`, bump, `{"N":2,"Limit":5,"Tags":[]}`)
	bumpFirst := func(w *[]withDefaults) { (*w)[0].N++ }
	expectKept(t, `[`+stored+`]`, bumpFirst, "value[].Limit")
	expectKept(t, `[{"N":1,"Limit":3,"Tags":null},`+stored+`]`, bumpFirst, `[{"N":2,"Limit":3,"Tags":[]},{"N":1,"Limit":null,"Tags":[]}]`)
}

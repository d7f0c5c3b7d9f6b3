package spelling

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

// Each row has the spellings of one input.
var inputs = [][]string{
	{`{"a":"S \u0026 S","b":[0.00005,1e17]}`, `{ "b": [5e-05, 100000000000000000], "\u0061": "S & S" }`},
	{``, `{}`, `{ }`, `""`},
	{`10045`, `"10045"`},
	{`"\"10045\""`},
	{`{"b":1,"a":"` + strings.Repeat("x", 1<<17) + `"}`, `{"a":"` + strings.Repeat("x", 1<<17) + `","b":1}`},
	{`1.10`}, {`1.1`},
	{`[1,2]`, `[1.0,0.2E+1]`, "\n [1,2]\n"}, {`[2,1]`}, {`[-1,2]`}, {`["1",2]`}, {`[12]`}, {`[[1],2]`},
	{`[9007199254740993]`}, {`[9007199254740992]`},
	{`["\ud800"]`}, {`["\ud801"]`},
	{`["a","b"]`}, {`["a\",\"b"]`},
	{`{"a":1,"a":2}`}, {`{"a":2,"a":1}`},
	{`[1e99999999999]`}, {`[1e99999999998]`},
	{strings.Repeat("[", 40) + "1" + strings.Repeat("],[]", 39) + "]"}, {strings.Repeat("[", 40) + "2" + strings.Repeat("],[]", 39) + "]"},
}

func TestOnlySpellingsOfOneValueAreTheSame(t *testing.T) {
	rows := map[string]int{}
	for row, spellings := range inputs {
		for _, input := range spellings {
			rows[string(CanonicalInput([]byte(input)))] = row
		}
		if len(rows) != row+1 {
			t.Fatalf("after %q, the forms are %v", spellings, rows)
		}
	}
}

func FuzzCanonical(f *testing.F) {
	for _, spellings := range inputs {
		f.Add([]byte(spellings[0]))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var before, after any
		out := Canonical(payload)
		if json.Unmarshal(payload, &before) != nil || bytes.ContainsFunc(out, func(r rune) bool { return r < ' ' }) {
			return
		}
		if err := json.Unmarshal(out, &after); err != nil || !reflect.DeepEqual(before, after) {
			t.Errorf("%s became %s: %v", payload, out, err)
		}
	})
}

// Stored hashes depend on what counts as JSON, so no version of the package may judge otherwise.
func FuzzValidityIsTheStandardLibrarys(f *testing.F) {
	for _, spellings := range inputs {
		f.Add([]byte(spellings[0]))
	}
	for _, odd := range []string{
		"[\"\xff\"]", "{\"\xff\":1,\"\xfe\":2}", "[\"\t\"]", `["\udc00\ud800"]`, `["\ud800\u"]`, `["\x"]`, "[\x00]", "[\f]", "[1]\xef\xbb\xbf",
		`[1,]`, `{"a":1,}`, `{1:1}`, `[] []`, `[]]`, `[`, `[01]`, `[-]`, `[1.]`, `[1e]`, `[-0e-0]`, `[nul]`, `[NaN]`,
	} {
		f.Add([]byte(odd))
	}
	for _, depth := range []int{10_000, 10_001} {
		f.Add([]byte(strings.Repeat("[", depth) + strings.Repeat("]", depth)))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if got := isValid(value); got != json.Valid(value) {
			t.Errorf("isValid(%q) is %v", value, got)
		}
	})
}

func BenchmarkCanonical(b *testing.B) {
	order := []byte(`{"id":"o1234567","shipper":"s4711","trucks":["t815"],"pallets":3,"deadline":"2027-01-10T03:20:22.123456789Z","manifest":"` +
		strings.Repeat("bWFu", 170) + `"}`)
	room := make([]byte, 0, 4*len(order))
	for b.Loop() {
		canonical(order, func(int) []byte { return room })
	}
}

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

package codec

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
)

func TestOnlyTheFieldsThatWerePassedOnAreOverlooked(t *testing.T) {
	const row = `{"N":1,"Discount":20}`
	for _, tc := range []struct{ passed, written int }{{1, 1}, {1024, 1}, {1024, 0}, {1025, 0}} {
		rows := func(first string) []byte {
			all := append(slices.Repeat([]string{first}, tc.passed), slices.Repeat([]string{row}, tc.written)...)
			return []byte("[" + strings.Join(all, ",") + "]")
		}
		full, older := rows(row), slices.Repeat([]struct{ N int }{{1}}, tc.passed+tc.written)
		part := DroppedPart(WithoutPassedOn(full, older, PassedOn(full, rows(`{"N":1}`))), older)
		if (part != "") != (tc.written > 0) {
			t.Errorf("with the discounts %+v, the dropped part is %q", tc, part)
		}
	}
}

func TestAPassedOnFieldHasTheSameSumInEverySDK(t *testing.T) {
	if sum := hex.EncodeToString(PassedOn([]byte(`{"é":[{"b":1}]}`), []byte(`{"é":[{}]}`))); sum != "23486517" {
		t.Errorf("the sum is %s, which is not that of /é/0/b", sum)
	}
}

//go:build open

package codec

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestATimeThatReplacesOneReadAsTheSameGetsNoneOfItsDigits(t *testing.T) {
	type visit struct{ At inSeconds }
	kept, loss := WrittenOver[visit]([]byte(`{"At":"2026-01-02T03:04:05.9Z"}`), []byte(`{"At":"2026-01-02T03:04:05Z"}`), FieldSet{})
	if loss == nil && string(kept) != `{"At":"2026-01-02T03:04:05Z"}` {
		t.Errorf("the code has set the whole second, and %s is stored", kept)
	}
}

func TestACallersValueThatIsMovedAndChangedStaysGuarded(t *testing.T) {
	type debt struct{ State fallback }
	second := []byte(`{"State":"FROZEN"}`)
	given := ReadGiven(AllGiven.NamesIn([]byte(`{"Asked":"frozen"}`), second))
	if kept, loss := NextInput[debt](second, []byte(`{"State":"open"}`), FieldSet{}, given); loss == nil {
		t.Errorf("a higher version has made %s of it", kept)
	}
}

type sorted []int

func (s *sorted) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]int)(s))
	slices.Sort(*s)
	return err
}

func TestATypeThatSortsAListDoesNotReorderIt(t *testing.T) {
	if kept, loss := WrittenOver[sorted]([]byte(`[2,1]`), []byte(`[1,2]`), FieldSet{}); loss == nil && string(kept) != `[2,1]` {
		t.Errorf("an untouched list has become %s", kept)
	}
}

func TestAStringDoesNotReadANilPointerAsAText(t *testing.T) {
	if text, err := Decode[string](mustEncode[*string](t, nil)); err == nil && text != "" {
		t.Errorf("it reads %q", text)
	}
}

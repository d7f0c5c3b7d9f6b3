//go:build open

package keelson

import (
	"encoding/json"
	"testing"
)

type owingStatusError struct {
	Owed writtenCents
	Err  error `json:"-"`
}

func (*owingStatusError) Error() string       { return "owing" }
func (*owingStatusError) FailureCode() string { return "owing" }

func (e *owingStatusError) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Owed": e.Owed})
}

func TestAnErrorWithItsOwnMarshalerIsNotRecordedWithAFieldThatWouldComeBackChanged(t *testing.T) {
	if data, err := new(recorder).marshalDetails(&owingStatusError{Owed: writtenCents{500}}); err == nil {
		t.Errorf("it was recorded as %s", data)
	}
}

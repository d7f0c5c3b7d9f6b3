package keelson

import (
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"testing"
)

func TestShortcutsAgreeWithJSON(t *testing.T) {
	agreesWithJSON(t, struct{}{})
	agreesWithJSON[int64](t, 0, -7, math.MaxInt64, math.MinInt64)
}

func agreesWithJSON[T comparable](t *testing.T, values ...T) {
	for _, value := range values {
		want, _ := json.Marshal(value)
		if got, err := encode(value); err != nil || string(got) != string(want) {
			t.Errorf("%v was stored as %q, not %q: %v", value, got, want, err)
		}
	}
	if _, err := decode[T](nil); (err == nil) != (reflect.TypeFor[T]().Size() == 0) {
		t.Errorf("no bytes were read as a %T with the error %v, and only struct{} may be stored so", values[0], err)
	}
	for _, data := range []string{" ", "{}", `{"a":1}`, "null", "-12", " 3\n", "1.5", "9223372036854775808", `"4"`} {
		var want T
		wantErr := json.Unmarshal([]byte(data), &want)
		if got, err := decode[T]([]byte(data)); got != want || (err == nil) != (wantErr == nil) {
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
		if _, err := encode(value); errors.Is(err, ErrInvalid) != lost {
			t.Errorf("a %T was stored with the error %v", value, err)
		}
	}
}

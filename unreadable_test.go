package keelson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"
)

type label string

func (l label) String() string { return string(l) }

// labeled knows which type its interface holds.
type labeled struct{ Label fmt.Stringer }

func (l *labeled) UnmarshalJSON(data []byte) error {
	var plain struct{ Label label }
	err := json.Unmarshal(data, &plain)
	l.Label = plain.Label
	return err
}

func isRefusedAtTheWrite[T any](t *testing.T, value T) {
	t.Helper()
	if data, err := encode(value); !errors.Is(err, ErrInvalid) {
		t.Errorf("a %T was stored as %s, with the error %v", value, data, err)
	}
}

func storedAndRead[T any](t *testing.T, value T) T {
	t.Helper()
	data, err := encode(value)
	if err == nil {
		value, err = decodePlain[T](data)
	}
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func TestAValueThatCouldNotBeReadBackIsRefused(t *testing.T) {
	isRefusedAtTheWrite(t, struct{ Label fmt.Stringer }{label("a")})
	isRefusedAtTheWrite(t, map[string]any{"id": int64(1<<53 + 1)})
	isRefusedAtTheWrite(t, map[string]any{"bytes": []byte("hi")})
	isRefusedAtTheWrite(t, new(big.Float).SetPrec(200).Quo(big.NewFloat(1), big.NewFloat(3)))

	storedAndRead(t, struct{ Label fmt.Stringer }{})
	storedAndRead(t, map[string]any{"id": int64(1 << 53), "raw": json.RawMessage("1")})
	if got := storedAndRead(t, labeled{label("a")}); got.Label != label("a") {
		t.Errorf("got %v", got)
	}
	if tenth := big.NewFloat(0.1); storedAndRead(t, tenth).Cmp(tenth) != 0 {
		t.Error("a big.Float has changed")
	}
}

func TestATimeWhoseOffsetHasSecondsComesBackAsTheSameInstant(t *testing.T) {
	type times struct {
		At       time.Time
		Embedded struct{ time.Time }
		Keys     map[time.Time]bool
	}
	zero := time.Time{}.In(time.FixedZone("LMT", -17762)) // as in New York
	got := storedAndRead(t, times{zero, struct{ time.Time }{zero}, map[time.Time]bool{zero: true}})
	if !got.At.IsZero() || !got.Embedded.IsZero() || !got.Keys[time.Time{}] {
		t.Errorf("got %v", got)
	}
}

type (
	writtenState int
	writtenCents struct{ Cents int }
	withTotal    struct{ A, B int }
	namedBytes   []byte
)

func (writtenState) MarshalText() ([]byte, error) { return []byte("booked"), nil }

func (c writtenCents) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `{"amount":%d}`, c.Cents), nil
}

func (w withTotal) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `{"A":%d,"B":%d,"total":%d}`, w.A, w.B, w.A+w.B), nil
}

func TestAMarshalerWithoutItsUnmarshalerIsRefusedUnlessTheValueComesBack(t *testing.T) {
	isRefusedAtTheWrite(t, struct{ State writtenState }{1})
	isRefusedAtTheWrite(t, map[writtenState]int{1: 1})
	isRefusedAtTheWrite(t, []*writtenCents{{150}})
	isRefusedAtTheWrite(t, map[string]any{"bytes": namedBytes("hi")})
	isRefusedAtTheWrite(t, map[string]any{"bytes": [][]byte{{1}}})

	type mixed struct {
		Sum   withTotal
		Other any
	}
	if got := storedAndRead(t, mixed{withTotal{1, 2}, struct{ Z, A int }{}}); got.Sum != (withTotal{1, 2}) {
		t.Errorf("got %v", got)
	}
}

type (
	readLevel  int
	readName   string
	writtenKey int
)

func (*readLevel) UnmarshalText([]byte) error { return nil }

func (n *readName) UnmarshalText(text []byte) error {
	*n = readName(bytes.ToLower(text))
	return nil
}

func (writtenKey) MarshalText() ([]byte, error) { return []byte("key"), nil }
func (writtenKey) MarshalJSON() ([]byte, error) { return []byte("1"), nil }
func (*writtenKey) UnmarshalJSON([]byte) error  { return nil }

func TestAnUnmarshalerWithoutItsMarshalerIsRefusedUnlessItReadsTheValue(t *testing.T) {
	isRefusedAtTheWrite(t, struct{ Level readLevel }{3})
	isRefusedAtTheWrite(t, map[writtenKey]int{1: 1})
	if got := storedAndRead(t, []readName{"Ann"}); got[0] != "ann" {
		t.Errorf("got %v", got)
	}
}

type owingError[T any] struct {
	Owed T
	Err  error
}

func (*owingError[T]) Error() string       { return "owing" }
func (*owingError[T]) FailureCode() string { return "owing" }

func TestAnErrorIsNotRecordedWithAFieldThatWouldComeBackChanged(t *testing.T) {
	if data, err := new(recorder).marshalDetails(&owingError[writtenCents]{Owed: writtenCents{500}}); err == nil {
		t.Errorf("it was recorded as %s", data)
	}
	for _, cause := range []error{nil, fmt.Errorf("wrapped: %w", ErrTimeout)} {
		if _, err := new(recorder).marshalDetails(&owingError[withTotal]{withTotal{1, 2}, cause}); err != nil {
			t.Error(err)
		}
	}
}

type statusError struct {
	Status int   `json:"status"`
	Err    error `json:"-"`
}

func (e *statusError) Error() string     { return fmt.Sprint(e.Status, ": ", e.Err) }
func (*statusError) FailureCode() string { return "status" }

func (e *statusError) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"status": e.Status, "message": e.Error()})
}

func TestAnErrorsOwnMarshalerMayWriteWhatComesFromAFieldThatIsLeftOut(t *testing.T) {
	if _, err := new(recorder).marshalDetails(&statusError{402, errors.New("declined")}); err != nil {
		t.Error(err)
	}
}

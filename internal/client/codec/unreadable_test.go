package codec_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/client/codec"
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
	if data, err := codec.Encode(value); err == nil {
		t.Errorf("a %T was stored as %s, with the error %v", value, data, err)
	}
}

func storedAndRead[T any](t *testing.T, value T) T {
	t.Helper()
	data, err := codec.Encode(value)
	if err == nil {
		value, err = codec.Decode[T](data)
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

// statusError writes its message, which comes from a field that is left out on purpose.
type statusError[T any] struct {
	Status T     `json:"status"`
	Err    error `json:"-"`
}

func (e *statusError[T]) Error() string     { return "status: " + e.Err.Error() }
func (*statusError[T]) FailureCode() string { return "status" }

func (e *statusError[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"status": e.Status, "message": e.Error()})
}

// tracedError is a statusError with a field that its marshaler has no use for.
type tracedError[T any] struct {
	Status T     `json:"status"`
	Err    error `json:"-"`
	stack  []uintptr
}

func (e *tracedError[T]) Error() string { return "status: " + e.Err.Error() }

func (e *tracedError[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"status": e.Status, "message": e.Error()})
}

// partialError writes only its message, and so loses whatever its other fields hold.
type partialError struct {
	Shown  int
	hidden int
	Cause  error
	Note   string `json:"-"`
}

func (e *partialError) Error() string { return fmt.Sprint(e.Shown, e.hidden, e.Cause, e.Note) }

func (e *partialError) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"message": e.Error()})
}

// ring leads back to itself, also once it has been read.
type ring struct {
	Next *ring
	Note string `json:"-"`
}

func (r *ring) MarshalJSON() ([]byte, error) { return json.Marshal(r.Note) }

func (r *ring) UnmarshalJSON([]byte) error {
	r.Next = r
	return nil
}

func TestAnErrorIsRecordedOnlyIfItsFieldsComeBack(t *testing.T) {
	cause, circle := errors.New("declined"), &ring{Note: "a"}
	circle.Next = circle
	status := &statusError[int]{402, cause}
	type ordinary struct {
		At     time.Time
		Amount *big.Int
		Extra  map[string]any
		Lines  []withTotal
		None   []int `json:",omitempty"`
	}
	for name, c := range map[string]struct {
		details  any
		recorded bool
	}{
		"a plain field":                   {&owingError[int]{500, cause}, true},
		"a field that cannot be read":     {&owingError[writtenCents]{Owed: writtenCents{500}}, false},
		"a derived total":                 {&owingError[withTotal]{Owed: withTotal{1, 2}}, true},
		"a derived total and a cause":     {&owingError[withTotal]{withTotal{1, 2}, fmt.Errorf("wrapped: %w", keelson.ErrTimeout)}, true},
		"a message from a left-out cause": {status, true},
		"that within a field":             {&owingError[*statusError[int]]{status, cause}, true},
		"that within a list and a map":    {&owingError[[]map[int]*statusError[int]]{Owed: []map[int]*statusError[int]{{1: status}}}, true},
		"that within an interface":        {&owingError[any]{Owed: status}, true},
		"that with ordinary fields": {&statusError[ordinary]{
			ordinary{time.Now(), big.NewInt(7), map[string]any{"n": 1, "list": []string{"a"}}, []withTotal{{1, 2}}, []int{}}, cause}, true},
		"that with a ring":                      {&statusError[*ring]{circle, cause}, true},
		"that with a field that cannot be read": {&statusError[writtenCents]{writtenCents{500}, cause}, false},
		"that with such a field in a list":      {&statusError[[]*writtenCents]{[]*writtenCents{{500}}, cause}, false},
		"that with such a field in a map":       {&statusError[map[int]writtenCents]{map[int]writtenCents{1: {500}}, cause}, false},
		"that with a field that hides its data": {&statusError[struct{ cents int }]{struct{ cents int }{500}, cause}, false},
		"that with a stack":                     {&tracedError[int]{402, cause, []uintptr{1}}, true},
		"that with a stack, and a field lost":   {&tracedError[writtenCents]{writtenCents{500}, cause, []uintptr{1}}, false},
		"a marshaler that drops the left-out":   {&partialError{Note: "a"}, true},
		"one that drops an exported field":      {&partialError{Shown: 1}, false},
		"one that drops an unexported field":    {&partialError{hidden: 1}, false},
		"one that drops a cause":                {&partialError{Cause: cause}, false},
	} {
		if data, err := encodeDetails(c.details); (err == nil) != c.recorded {
			t.Errorf("%s: got %s, with the error %v", name, data, err)
		}
	}
}

type embeddedFloat struct{ *big.Float }

// allocatedFloat makes what it embeds before it reads into that.
type allocatedFloat struct{ *big.Float }

func (f *allocatedFloat) UnmarshalText(text []byte) error {
	f.Float = new(big.Float)
	return f.Float.UnmarshalText(text)
}

type customByte struct{ b byte }

func (c *customByte) EncodeKeelson() ([]byte, error) { return []byte{c.b}, nil }

func (c *customByte) DecodeKeelson(data []byte) error {
	c.b = data[0]
	return nil
}

func TestAnUnmarshalerThatIsInheritedThroughAPointerDoesNotPanic(t *testing.T) {
	half, now := big.NewFloat(0.5), time.Now()
	isRefusedAtTheWrite(t, embeddedFloat{half})
	isRefusedAtTheWrite(t, struct{ *customByte }{&customByte{1}})
	storedAndRead(t, struct{ customByte }{customByte{1}})
	isRefusedAtTheWrite(t, struct{ Prices []struct{ embeddedFloat } }{[]struct{ embeddedFloat }{{embeddedFloat{half}}}})
	isRefusedAtTheWrite(t, map[string]struct{ *time.Time }{"at": {&now}})
	if _, err := encodeDetails(&owingError[embeddedFloat]{Owed: embeddedFloat{half}}); err == nil {
		t.Error("an error that could not be read was recorded")
	}
	if _, err := codec.Decode[embeddedFloat]([]byte(`"0.5"`)); err == nil {
		t.Error("a value was read into nothing")
	}
	if got := storedAndRead(t, allocatedFloat{half}); got.Cmp(half) != 0 {
		t.Errorf("got %v", got)
	}
}

// encodeDetails keeps only the message of an error within the details.
func encodeDetails(details any) ([]byte, error) {
	write := func(field *error) ([]byte, error) {
		if *field == nil {
			return []byte("null"), nil
		}
		return codec.Encode(new((*field).Error()))
	}
	return codec.EncodeDetails(details, write, func(data []byte, field *error) error {
		message, err := codec.Decode[*string](data)
		if message != nil {
			*field = errors.New(*message)
		}
		return err
	})
}

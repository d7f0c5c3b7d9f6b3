package keelson

import (
	"time"

	"keelson.dev/keelson/internal/client/codec"
)

// CustomEncoding is implemented by a type that brings its own stored form in place of JSON, for speed or
// size. DecodeKeelson must go on reading what older code wrote. To encrypt, use a [PayloadCodec].
// A value that is not JSON may be written back only if reading and writing it gives the same bytes. So an older form needs
// [Keys.Dropping] with the name "", and so does each form whose bytes vary, as gob's do.
//
// Its methods are looked for on the pointer to the type, and are used if a value is of that type or is
// a pointer to one. JSON would not call them for a field or an element, so such a value is refused,
// unless the type has a MarshalJSON method too. So is a struct that has the methods from a type that it embeds, and data beside that.
type CustomEncoding interface {
	EncodeKeelson() ([]byte, error)
	// DecodeKeelson must copy whatever it keeps of data.
	DecodeKeelson(data []byte) error
}

// encode gives a value's stored form. It is a mistake in the calling code if there is none.
func encode[T any](value T) ([]byte, error) { return storable(codec.Encode(value)) }

// encodeForRun is encode for the results of runs and steps.
func encodeForRun[T any](value T) ([]byte, error) { return storable(codec.EncodeForRun(value)) }

// encodeForKey and encodeInput are for the values that may be written back.
func encodeForKey[T any](value T) ([]byte, error) { return settled[T](encode(value)) }
func encodeInput[T any](value T) ([]byte, error)  { return settled[T](encodeForRun(value)) }

func settled[T any](data []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return codec.Settled[T](data), nil
}

func storable(data []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, invalidf("%v", err)
	}
	return data, nil
}

// decode opens stored bytes, and reads a T from them.
func decode[T any](s sealer, stored []byte) (value T, err error) {
	data, err := s.open(stored)
	if err != nil {
		return value, err
	}
	return codec.Decode[T](data)
}

// timeOf gives the zero time for 0.
func timeOf(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms)
}

package codec

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// jsonOptions make the second version of Go's JSON package write and read what encoding/json does, except where that
// would change a value without a word: it puts U+FFFD in place of text that is not UTF-8, and cuts or pads a list to
// the length of the array that it is read into. Both are errors here. The second version also decodes faster.
var jsonOptions = jsonv2.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsontext.AllowInvalidUTF8(false),
	jsonv1.UnmarshalArrayFromAnyLength(false),
	jsonv2.WithMarshalers(ownMarshalers),
	jsonv2.WithUnmarshalers(ownUnmarshalers),
)

var (
	ownMarshalers   = jsonv2.JoinMarshalers(jsonv2.MarshalToFunc(writeNumber), jsonv2.MarshalToFunc(writeText))
	ownUnmarshalers = jsonv2.UnmarshalFromFunc(readNumber)
)

func marshalJSON(value any) ([]byte, error) { return marshalWith(jsonOptions, value) }

// marshalAsRead writes null for a zero that refuses to be written, as an enum may that the stored form lacked.
func marshalAsRead(pointer any) ([]byte, error) {
	if data, err := marshalJSON(pointer); err == nil {
		return data, nil
	}
	unset := jsonv2.MarshalToFunc(func(to *jsontext.Encoder, part any) error {
		if v := reflect.ValueOf(part); hasOwnJSON(v.Type()) && v.Elem().IsZero() {
			if _, err := marshalJSON(part); err != nil {
				return to.WriteToken(jsontext.Null)
			}
		}
		return errors.ErrUnsupported
	})
	return marshalWith(jsonv2.JoinOptions(jsonOptions, jsonv2.WithMarshalers(jsonv2.JoinMarshalers(unset, ownMarshalers))), pointer)
}

func unmarshalJSON(data []byte, into any) error { return unmarshalWith(jsonOptions, data, into) }

func marshalWith(options jsonv2.Options, value any) ([]byte, error) {
	if err := planOf(reflect.TypeOf(value)).unwritable; err != nil {
		return nil, err
	}
	return jsonv2.Marshal(value, options)
}

func unmarshalWith(options jsonv2.Options, data []byte, into any) (err error) {
	p := planOf(reflect.TypeOf(into))
	if p.unreadable != nil {
		return p.unreadable
	}
	if p.lone.throughNil {
		defer explainNil(&err)
	}
	return jsonv2.Unmarshal(data, into, options)
}

// The package has a Number of its own, and would take that of encoding/json for a string.

func writeNumber(to *jsontext.Encoder, n json.Number) error {
	return jsonv1.Number(n).MarshalJSONTo(to)
}

func readNumber(from *jsontext.Decoder, n *json.Number) error {
	return (*jsonv1.Number)(n).UnmarshalJSONFrom(from)
}

// textInTwoWays is a type for which the package would call AppendText, and encoding/json MarshalText.
type textInTwoWays interface {
	encoding.TextMarshaler
	encoding.TextAppender
}

// writeText calls MarshalText. A struct that embeds a time.Time, say, may have replaced only that of the two.
func writeText(to *jsontext.Encoder, value textInTwoWays) error {
	within, written := to.StackIndex(to.StackDepth())
	isName := within == '{' && written%2 == 0
	ownJSON := writesOwnJSON(reflect.TypeOf(value))
	if at, odd := timeWithOddOffset(value, isName); odd {
		value = at.UTC()
	} else if ownJSON && !isName {
		return errors.ErrUnsupported // That leaves it to the package, which calls MarshalJSON.
	}
	if f, ok := value.(*big.Float); ok {
		if f.MinPrec() > bigFloatBits {
			return fmt.Errorf("a big.Float of %d bits would be read with %d: store a big.Rat", f.MinPrec(), bigFloatBits)
		}
		value = new(big.Float).SetPrec(bigFloatBits).Set(f) // Its own text has only the digits that its own precision needs.
	}
	text, err := value.MarshalText()
	if err != nil {
		return err
	}
	return to.WriteToken(jsontext.String(string(text)))
}

// bigFloatBits is the precision with which a big.Float is read.
const bigFloatBits = 64

// timeWithOddOffset finds a time, or a struct that is written as the one that it embeds, whose zone's offset has seconds. RFC 3339
// drops those, which gives another instant. Most zones have such an offset before about 1900, and so at the zero time.
func timeWithOddOffset(value textInTwoWays, isName bool) (at time.Time, odd bool) {
	if plain, ok := value.(*time.Time); ok {
		at = *plain
	} else if v := reflect.Indirect(reflect.ValueOf(value)); v.Kind() == reflect.Struct {
		if field, ok := v.Type().FieldByName("Time"); ok {
			if held, err := v.FieldByIndexErr(field.Index); err == nil && reflect.Indirect(held).IsValid() {
				at, _ = reflect.Indirect(held).Interface().(time.Time)
			}
		}
	}
	if _, offset := at.Zone(); offset%60 == 0 {
		return at, false
	}
	write, writeTime := value.MarshalText, at.MarshalText
	if own, ok := value.(json.Marshaler); ok && !isName {
		write, writeTime = own.MarshalJSON, at.MarshalJSON
	}
	written, err := write()
	asTime, _ := writeTime() // It fails only if the two differ, or both fail.
	return at, err == nil && bytes.Equal(written, asTime)
}

// plainType follows pointers, and tells whether the type's declaration alone decides its JSON.
func plainType(t reflect.Type) (_ reflect.Type, plain bool) {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	pointer := reflect.PointerTo(t)
	return t, t.Kind() != reflect.Interface && !hasOwnJSON(pointer) && !decodesItself(t) && !customForm.has(pointer)
}

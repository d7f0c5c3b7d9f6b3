// Package codec gives Go values their stored form, and reads them back. It refuses whatever JSON would change or lose without a word.
package codec

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// customEncoding has the methods of keelson.CustomEncoding.
type customEncoding interface {
	EncodeKeelson() ([]byte, error)
	DecodeKeelson(data []byte) error
}

// nothing is the JSON of struct{}, the result of most steps.
const nothing = "{}"

// Encode stores []byte and string as they are, a customEncoding as it likes, and everything else as JSON.
// The commonest JSON, a counter or nothing, it writes without reflection.
func Encode[T any](value T) ([]byte, error) {
	switch raw := any(&value).(type) {
	case *[]byte:
		return append([]byte{}, *raw...), nil // a Tx keeps it, and nil would mean "not set"
	case *string:
		return encodeText(*raw)
	case *struct{}:
		return []byte(nothing), nil
	case *int64:
		return strconv.AppendInt(nil, *raw, 10), nil
	}
	return encodeByType(value)
}

// encodeByType is the rest of Encode. It is a function of its own because it moves its argument to the heap.
func encodeByType[T any](value T) ([]byte, error) {
	if custom, ok := any(&value).(customEncoding); ok {
		return encodeCustom[T](custom)
	}
	if isPointerToCustom[T]() {
		custom := any(value).(customEncoding)
		if reflect.ValueOf(custom).IsNil() {
			return nil, fmt.Errorf("a nil %T cannot be stored, since the type has an encoding of its own", value)
		}
		return encodeCustom[T](custom)
	}
	p := planOf(reflect.TypeFor[T]())
	if p.shape != nil {
		if data := p.shape.write(make([]byte, 0, p.usualBytes.Load()), reflect.ValueOf(&value).Elem()); data != nil {
			if p.noteSize(len(data)); !p.parts.ownForm || checkReadable[T](data) == nil {
				return data, nil
			}
		}
	}
	if inner := planOf(reflect.TypeOf(value)).customWithin; inner != nil {
		return nil, fmt.Errorf("a %T would be stored as JSON, without the EncodeKeelson of the %v in it: store that by itself, or give it MarshalJSON", value, inner)
	}
	data, err := marshalJSON(&value) // without the pointer, JSON would skip a MarshalJSON that is declared on one
	if err != nil {
		return nil, fmt.Errorf("a %T cannot be stored as JSON: %w", value, err)
	}
	if string(data) == nothing && hidesAllFields(reflect.TypeOf(value)) {
		return nil, fmt.Errorf("a %T would be stored as {}, since it has no exported field: export those that are to be kept", value)
	}
	if p.mayLoseFields || p.lone.throughNil {
		if lost := lostField(reflect.ValueOf(&value).Elem(), false); lost != "" {
			return nil, fmt.Errorf("a %T would be stored without %s", value, lost)
		}
	}
	if err := cmp.Or(checkOwnRests(p, data), checkComesBack(p, &value, data)); err != nil {
		return nil, fmt.Errorf("a %T %w", value, err)
	}
	return data, nil
}

// checkComesBack reads a value's JSON back, since JSON writes much that it cannot read. Its error follows the name of the type.
func checkComesBack[T any](p *plan, value *T, data []byte) error {
	if p.lone.marshaler {
		if err := checkRoundTrip[T](data); err != nil {
			return fmt.Errorf("has a MarshalJSON or MarshalText in it that needs its UnmarshalJSON or UnmarshalText: %w", err)
		}
	} else if err := checkReadable[T](data); err != nil { // An unmarshaler may tidy what it reads, so the value need not come back the same.
		if p.lone.unmarshaler && !p.lone.throughNil {
			return fmt.Errorf("has an UnmarshalJSON or UnmarshalText in it that needs its MarshalJSON or MarshalText: %w", err)
		}
		return fmt.Errorf("could be stored, but never read back: %w", err)
	}
	if (p.parts.textKeys || p.parts.interfaces) && !jsontext.Value(data).IsValid() {
		return errors.New("has two keys of a map that are written as the same text, so only one would come back")
	}
	if err := checkExactNumbers(value, data); err != nil {
		return fmt.Errorf("would come back with another number: %w", err)
	}
	return nil
}

func isPointerToCustom[T any]() bool {
	_, custom := any(*new(T)).(customEncoding)
	return custom && reflect.TypeFor[T]().Kind() == reflect.Pointer
}

// spell writes what a pointer leads to without any check. It is for a value that has been read, which need not be fit to store:
// a field that the stored form lacks is zero, and its type may refuse to read that.
func spell(pointer any) ([]byte, error) {
	custom, ok := pointer.(customEncoding)
	if held := reflect.ValueOf(pointer).Elem(); !ok && held.Kind() == reflect.Pointer && !held.IsNil() {
		custom, ok = held.Interface().(customEncoding)
	}
	if !ok {
		return marshalAsRead(pointer)
	}
	data, err := custom.EncodeKeelson()
	return bytes.Clone(data), err
}

func encodeCustom[T any](value customEncoding) ([]byte, error) {
	data, err := value.EncodeKeelson()
	if err != nil {
		return nil, fmt.Errorf("a %T cannot be stored: %w", value, err)
	}
	data = append([]byte{}, data...) // A Tx keeps it, while the value may change it or use it again.
	v := reflect.ValueOf(value).Elem()
	if lost := customForm.lostBesideEmbedded(v); lost != "" {
		return nil, fmt.Errorf("a %T would be stored without %s", value, lost)
	}
	if planOf(v.Type()).embedsCustomPointer && !customForm.readBack(v).IsValid() {
		return nil, fmt.Errorf("a %T could be stored, but never read back, as if it had its DecodeKeelson from a pointer that it embeds: embed the value", value)
	}
	if _, err := decodeByType[T](bytes.Clone(data), false); err != nil {
		return nil, fmt.Errorf("a %T could be stored, but never read back: %w", value, err)
	}
	return data, nil
}

func findCustom(t reflect.Type, seen map[reflect.Type]bool) reflect.Type {
	if t == nil || seen[t] || writesOwnJSON(reflect.PointerTo(t)) {
		return nil
	}
	seen[t] = true
	switch kind := t.Kind(); {
	case reflect.PointerTo(t).Implements(reflect.TypeFor[customEncoding]()):
		return t
	case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array, kind == reflect.Map:
		return findCustom(t.Elem(), seen)
	case kind == reflect.Struct:
		for field := range t.Fields() {
			if !field.IsExported() && !field.Anonymous || field.Tag.Get("json") == "-" {
				continue
			}
			if found := findCustom(field.Type, seen); found != nil {
				return found
			}
		}
	}
	return nil
}

// encodeText stores a string as it is, unless decodeText would take that for a string in JSON.
func encodeText(text string) ([]byte, error) {
	if data := []byte(text); !isJSONString(data) {
		return data, nil
	}
	return quoteText(text)
}

// EncodeForRun is Encode for a run's input and for the results of runs and steps. TypeScript reads those as JSON
// unless it is told otherwise, and would take the text 123 for a number. So such a text is stored as a string in JSON.
func EncodeForRun[T any](value T) ([]byte, error) {
	if text, ok := any(&value).(*string); ok && readsAsJSON(*text) {
		return quoteText(*text)
	}
	return Encode(value)
}

// readsAsJSON also holds for no bytes at all, which are undefined in TypeScript. Most texts are ruled out without
// the parser, whose error would cost an allocation.
func readsAsJSON(text string) bool {
	switch bare := strings.Trim(text, " \t\r\n"); {
	case bare == "":
		return text == ""
	case bare == "true", bare == "false", bare == "null":
		return true
	case bare[0] == '"', bare[0] == '[', bare[0] == '{', strings.Trim(bare, "0123456789+-.eE") == "":
		return utf8.ValidString(text) && json.Valid([]byte(text))
	}
	return false
}

func quoteText(text string) ([]byte, error) {
	var quoted bytes.Buffer
	encoder := json.NewEncoder(&quoted)
	encoder.SetEscapeHTML(false) // as in JavaScript, so that both SDKs store the same bytes
	err := encoder.Encode(text)
	return bytes.TrimSuffix(quoted.Bytes(), []byte("\n")), err
}

// decodeText also reads a string in JSON, which is how TypeScript stores one by default.
func decodeText(data []byte) (string, error) {
	if !isJSONString(data) {
		return string(data), nil
	}
	return decodeByType[string](data, false) // It fails for half of a surrogate pair.
}

func isJSONString(data []byte) bool {
	return len(data) >= 2 && data[0] == '"' && data[len(data)-1] == '"' && utf8.Valid(data) && json.Valid(data)
}

// hidesAllFields tells whether t is a struct with data, of which JSON would keep none.
func hidesAllFields(t reflect.Type) bool {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct || t.Size() == 0 || writesOwnJSON(reflect.PointerTo(t)) {
		return false
	}
	return !slices.ContainsFunc(reflect.VisibleFields(t), reflect.StructField.IsExported)
}

// Decode undoes Encode.
func Decode[T any](data []byte) (T, error) { return decode[T](data, false) }

// DecodeForRun is Decode for a value that a workflow's code will see, whose times get fixed offsets.
func DecodeForRun[T any](data []byte) (T, error) { return decode[T](data, true) }

func decode[T any](data []byte, fixedZones bool) (value T, err error) {
	switch raw := any(&value).(type) {
	case *[]byte:
		*raw = bytes.Clone(data)
	case *string:
		*raw, err = decodeText(data)
	case *struct{}:
		if len(data) > 0 && string(data) != nothing { // in TypeScript, nothing is no bytes
			value, err = decodeByType[T](data, fixedZones)
		}
	case *int64:
		if *raw, err = strconv.ParseInt(string(data), 10, 64); err != nil {
			value, err = decodeByType[T](data, fixedZones)
		}
	default:
		value, err = decodeByType[T](data, fixedZones)
	}
	if err != nil {
		return value, fmt.Errorf("%.40q is not a %T: %w", data, value, err)
	}
	return value, nil
}

// decodeByType undoes encodeByType.
func decodeByType[T any](data []byte, fixedZones bool) (value T, err error) {
	if custom, ok := any(&value).(customEncoding); ok {
		err = custom.DecodeKeelson(data)
	} else if isPointerToCustom[T]() {
		value = reflect.New(reflect.TypeFor[T]().Elem()).Interface().(T)
		err = any(value).(customEncoding).DecodeKeelson(data)
	} else {
		err = decodeJSON(data, &value)
	}
	if fixedZones {
		fixZones(reflect.ValueOf(&value).Elem(), map[visit]bool{})
	}
	return value, err
}

// withoutMark passes over the byte order mark with which some editors begin a file of JSON.
func withoutMark(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }

// decodeJSON fails where JSON would quietly give another value than the one that was written.
func decodeJSON[T any](data []byte, into *T) error {
	data = withoutMark(data)
	if s := planOf(reflect.TypeFor[T]()).shape; s != nil && len(data) <= maxShapedBytes {
		if s.readAll(data, reflect.ValueOf(into).Elem()) {
			return nil
		}
		*into = *new(T)
	}
	if err := unmarshalJSON(data, into); err != nil {
		return err
	}
	return cmp.Or(checkNumbers(reflect.TypeFor[T](), data), checkNulls(reflect.TypeFor[T](), data), checkRequired(reflect.TypeFor[T](), data))
}

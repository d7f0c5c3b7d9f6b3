package codec

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/big"
	"reflect"
	"slices"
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

// DroppedPart names a field that is not zero in a run's input, and that the value decoded from it would be stored without. It is empty if there is none.
func DroppedPart[T any](data []byte, decoded T, dropping FieldSet) string {
	data = withoutMark(data)
	t := reflect.TypeFor[T]()
	if !planOf(t).parts.mayLose() || !hidesFields(t) && !hasParts(data) {
		return ""
	}
	again, err := spell(&decoded)
	if err != nil || bytes.Equal(data, again) || dropping.paths != nil && UnreadInput[T](data, again, dropping) == "" {
		return ""
	}
	if losesHiddenField(t, data, again) {
		return inputRoot
	}
	return lostPart(t, inputRoot, data, again, dropping)
}

// lostPart names a field that has a value in data, and is missing from again, which a t has made of it.
func lostPart(t reflect.Type, root string, data, again []byte, dropping FieldSet) string {
	var before, after any
	if json.Unmarshal(data, &before) != nil || json.Unmarshal(again, &after) != nil {
		return ""
	}
	dropping.removeFrom(root, before)
	before = withoutKnown(t, before)
	// A set may be written in another order each time, so a value that has only moved to another element is not missing.
	lost := map[jsonPart]int{}
	countParts(lost, root, before, 1)
	countParts(lost, root, after, -1)
	return missingPart(root, before, after, lost)
}

// withoutKnown takes out of decoded JSON all that t is declared to hold, and gives nil if nothing is left. Such a field is not lost,
// even if it is left out for being zero, or is written in another case. Nothing is known of a type that encodes itself.
func withoutKnown(t reflect.Type, value any) any {
	t, plain := plainType(t)
	if !plain && t != reflect.TypeFor[time.Time]() {
		return value
	}
	switch value := value.(type) {
	case map[string]any:
		if t.Kind() != reflect.Struct && t.Kind() != reflect.Map {
			return nil
		}
		rest := map[string]any{}
		for name, field := range value {
			if inner, _ := memberOf(t, name); inner == nil {
				rest[name] = field
			} else if field = withoutKnown(inner, field); field != nil {
				rest[writtenName(t, name)] = field
			}
		}
		if len(rest) > 0 {
			return rest
		}
	case []any:
		if t.Kind() != reflect.Slice && t.Kind() != reflect.Array {
			return nil
		}
		for i, element := range value {
			value[i] = withoutKnown(t.Elem(), element)
		}
		if slices.ContainsFunc(value, func(element any) bool { return element != nil }) {
			return value
		}
	}
	return nil
}

// plainType follows pointers, and tells whether the type's declaration alone decides its JSON.
func plainType(t reflect.Type) (_ reflect.Type, plain bool) {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	pointer := reflect.PointerTo(t)
	return t, t.Kind() != reflect.Interface && !hasOwnJSON(pointer) && !decodesItself(t) && !customForm.has(pointer)
}

// someNames stands for the value of an object that is not empty.
type someNames struct{}

// A jsonPart is a value at a path that leaves out the indexes of arrays. An array's length stands for its value, and nil for any that is not zero.
type jsonPart struct {
	path  string
	value any
}

// countParts adds n to the count of each part of a value.
func countParts(counts map[jsonPart]int, path string, value any, n int) {
	switch value := value.(type) {
	case nil:
	case map[string]any:
		if len(value) > 0 {
			counts[jsonPart{path, someNames{}}] += n
		}
		for name, field := range value {
			countParts(counts, path+"."+name, field, n)
		}
	case []any:
		countParts(counts, path, len(value), n)
		for _, element := range value {
			countParts(counts, path+"[]", element, n)
		}
	default:
		if !reflect.ValueOf(value).IsZero() {
			counts[jsonPart{path, value}] += n
			counts[jsonPart{path, nil}] += n
		}
	}
}

// movedElements yields the old and the new index of each element that seems to have moved within an array.
// An element is known by the rarest of its parts that are still there.
func movedElements(before, after []any) iter.Seq2[int, int] {
	partsOf := func(element any) map[jsonPart]int {
		parts := map[jsonPart]int{}
		countParts(parts, "", element, 1)
		return parts
	}
	return func(yield func(int, int) bool) {
		if len(before) < 2 {
			return
		}
		holders := map[jsonPart][]int{}
		for j, element := range after {
			for part := range partsOf(element) {
				holders[part] = append(holders[part], j)
			}
		}
		for i, element := range before {
			rarest, to := len(after)+1, i
			for part := range partsOf(element) {
				found := holders[part]
				if part.value == nil || part.value == (someNames{}) || len(found) == 0 || len(found) > rarest {
					continue
				}
				j := found[0]
				if _, stays := slices.BinarySearch(found, i); stays {
					j = i
				}
				if len(found) < rarest || j == i || to != i && j < to { // A tie must not depend on the map's order.
					rarest, to = len(found), j
				}
			}
			if to != i && !yield(i, to) {
				return
			}
		}
	}
}

// countDistinct leaves out the elements that a set or a tidy list would: repeats, nulls and zeros.
func countDistinct(elements []any) int {
	distinct := map[string]bool{}
	for _, element := range elements {
		if element != nil && !reflect.ValueOf(element).IsZero() {
			distinct[fmt.Sprintf("%#v", element)] = true
		}
	}
	return len(distinct)
}

func missingPart(path string, before, after any, lost map[jsonPart]int) string {
	isRarer := func(value any) bool { return lost[jsonPart{path, value}] > 0 || lost[jsonPart{path, nil}] > 0 }
	switch before := before.(type) {
	case nil:
	case map[string]any:
		fields, _ := after.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(before)) {
			if part := missingPart(path+"."+name, before[name], fields[name], lost); part != "" {
				return part
			}
		}
		if after == nil && len(before) > 0 && lost[jsonPart{path, someNames{}}] > 0 {
			return path
		}
	case []any:
		elements, _ := after.([]any)
		if len(before) > 0 && after == nil {
			if isRarer(len(before)) {
				return path
			}
			elements = make([]any, len(before)) // Another element has an array as long, which must then have these values.
		}
		if len(elements) < len(before) && len(elements) < countDistinct(before) { // A list that decodes itself has skipped one.
			return path
		}
		for i := range min(len(before), len(elements)) {
			if part := missingPart(path+"[]", before[i], elements[i], lost); part != "" {
				return part
			}
		}
		for i, j := range movedElements(before, elements) {
			if part := missingPart(path+"[]", before[i], elements[j], lost); part != "" {
				return part
			}
		}
	default:
		if after == nil && !reflect.ValueOf(before).IsZero() && isRarer(before) {
			return path
		}
	}
	return ""
}

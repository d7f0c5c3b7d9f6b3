package codec

import (
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
)

// A worker handles each value on a core that has just done something else, and then most of the JSON package's time goes into
// fetching its code. So the commonest types are also written and read by a few small functions, which follow a shape. Those know
// only compact JSON with fields in their declared order, and give up on anything else without a reason. The package then does
// the work, and it alone decides what is an error. journal/design/cheap-workers.md has the numbers.

// maxShapedBytes bounds the JSON that is read by a shape, and so the work that is lost if it gives up.
const maxShapedBytes = 8 << 10

// A shape says how a plain type looks in JSON.
type shape struct {
	form   form
	elem   *shape // of a slice or a pointer
	fields []shapeField
	// rest is the index of a struct's Rest, or nil. A value is written by its shape only while that is empty.
	rest []int
}

type form uint8

const (
	boolForm form = iota
	intForm
	uintForm
	floatForm
	stringForm
	bytesForm
	timeForm
	textForm // a number or a string with MarshalText and UnmarshalText
	sliceForm
	pointerForm
	structForm
)

type shapeField struct {
	*shape
	index int
	// label is the name with its quotes and the colon.
	label               string
	omitEmpty, required bool
}

var plainTag = regexp.MustCompile(`^(\w[\w.-]*)?(,omitempty)?$`)

// shapeOf is nil unless the type is plain. outer are the types that it lies in.
func shapeOf(t reflect.Type, outer ...reflect.Type) *shape {
	pointer, zero := reflect.PointerTo(t), reflect.Zero(t)
	switch {
	case t == reflect.TypeFor[time.Time]():
		return &shape{form: timeForm}
	case t == reflect.TypeFor[[]byte]():
		return &shape{form: bytesForm}
	case t == reflect.TypeFor[json.Number](), slices.Contains(outer, t), slices.ContainsFunc([]reflect.Type{
		reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.Unmarshaler](), reflect.TypeFor[encoding.TextAppender](),
		reflect.TypeFor[jsonv2.MarshalerTo](), reflect.TypeFor[jsonv2.UnmarshalerFrom](), reflect.TypeFor[customEncoding](),
	}, pointer.Implements):
		return nil
	case isTextMarshaler(t) && isTextUnmarshaler(t) && (zero.CanInt() || zero.CanUint() || t.Kind() == reflect.String):
		return &shape{form: textForm}
	case isTextMarshaler(pointer), isTextUnmarshaler(t):
		return nil
	case zero.CanInt():
		return &shape{form: intForm}
	case zero.CanUint():
		return &shape{form: uintForm}
	}
	return shapeByKind(t, append(outer, t))
}

func shapeByKind(t reflect.Type, outer []reflect.Type) *shape {
	switch t.Kind() {
	case reflect.Bool:
		return &shape{form: boolForm}
	case reflect.Float64:
		return &shape{form: floatForm}
	case reflect.String:
		return &shape{form: stringForm}
	case reflect.Struct:
		return structShape(t, outer)
	case reflect.Slice:
		if elem := shapeOf(t.Elem(), outer...); elem != nil && t.Elem().Kind() != reflect.Uint8 {
			return &shape{form: sliceForm, elem: elem}
		}
	case reflect.Pointer:
		if elem := shapeOf(t.Elem(), outer...); elem != nil {
			return &shape{form: pointerForm, elem: elem}
		}
	default:
	}
	return nil
}

func structShape(t reflect.Type, outer []reflect.Type) *shape {
	if checkTags(t) != nil {
		return nil
	}
	s := &shape{form: structForm}
	for field := range t.Fields() {
		tag := field.Tag.Get("json")
		if tag == "-" && field.IsExported() {
			continue
		}
		if isRest(field) && s.rest == nil {
			s.rest = field.Index
			continue
		}
		name, omitEmpty := strings.CutSuffix(tag, ",omitempty")
		if name == "" {
			name = field.Name
		}
		f := shapeField{index: field.Index[0], label: `"` + name + `":`, omitEmpty: omitEmpty, required: isRequired(field)}
		clashes := slices.ContainsFunc(s.fields, func(other shapeField) bool { return strings.EqualFold(other.label, f.label) })
		if !field.IsExported() || field.Anonymous || !plainTag.MatchString(tag) || clashes || f.required && omitEmpty {
			return nil
		}
		if f.shape = shapeOf(field.Type, outer...); f.shape == nil {
			return nil
		}
		s.fields = append(s.fields, f)
	}
	return s
}

package codec

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// Embedding loses data in two ways. JSON lifts the fields of an embedded struct into the outer one, and leaves out
// those whose names then clash. And a struct inherits the encoding of what it embeds, which knows nothing of the
// struct's other fields. This file finds both.

// A jsonMember is a field of a struct, or of one that it embeds. Its Index leads there from the outer struct.
type jsonMember struct {
	reflect.StructField
	owner reflect.Type
	// ofMessage is set if the owner is a Protocol Buffers message.
	ofMessage bool
	// jsonName is "" if JSON has no name for it.
	jsonName string
	tagged   bool
	// hidden is set if JSON leaves it out although it is exported.
	hidden bool
	isRest bool
}

// restName is the jsonName of every Rest, so that one hides another. No tag can give it to a field.
const restName = ","

func (m jsonMember) isKept() bool { return m.jsonName != "" && !m.hidden && !m.isRest }

// knownMembers remembers the answers of membersOf. A program has only so many types.
var knownMembers sync.Map

// membersOf lists the fields that JSON finds in a struct. Of several with one name, it keeps the one that is least
// deeply embedded, or of those the one that has the name from a tag, and otherwise none.
func membersOf(t reflect.Type) []jsonMember {
	if known, ok := knownMembers.Load(t); ok {
		return known.([]jsonMember)
	}
	members := appendMembers(nil, []reflect.Type{t}, nil)
	for i, m := range members {
		for j, rival := range members {
			if i != j && m.jsonName != "" && m.jsonName == rival.jsonName &&
				(len(rival.Index) < len(m.Index) || len(rival.Index) == len(m.Index) && (rival.tagged || !m.tagged)) {
				members[i].hidden = true
			}
		}
	}
	knownMembers.Store(t, members)
	return members
}

// appendMembers adds the members of the last of some structs, each of which is embedded in the one before.
func appendMembers(members []jsonMember, structs []reflect.Type, index []int) []jsonMember {
	owner := structs[len(structs)-1]
	for field := range owner.Fields() {
		if field.Tag.Get("json") == "-" {
			continue
		}
		field.Index = slices.Concat(index, field.Index)
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		m, inner := jsonMember{StructField: field, owner: owner, ofMessage: isMessage(owner), tagged: name != ""}, pointee(field.Type)
		switch {
		case isDropped(field):
		case isRest(field):
			m.jsonName, m.isRest = restName, true
		case !field.Anonymous || m.tagged || inner.Kind() != reflect.Struct:
			m.jsonName = cmp.Or(name, field.Name)
		case isNoData(field):
			continue
		case slices.Contains(structs, inner):
			m.hidden = true
		default:
			members = appendMembers(members, append(slices.Clip(structs), inner), field.Index)
			continue
		}
		members = append(members, m)
	}
	return members
}

func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

// An ownForm is a way for a type to say how it is stored. Its functions are given pointers.
type ownForm struct {
	has    func(reflect.Type) bool
	encode func(any) ([]byte, error)
	decode func([]byte, any) error
}

var (
	jsonForm = ownForm{hasOwnJSON, marshalJSON, unmarshalJSON}
	// readerForm is for a type that JSON writes field by field, and that may have inherited the way in which it is read.
	readerForm = ownForm{readsOwnJSON, marshalJSON, unmarshalJSON}
	customForm = ownForm{
		has:    func(t reflect.Type) bool { return t.Implements(reflect.TypeFor[customEncoding]()) },
		encode: func(value any) ([]byte, error) { return value.(customEncoding).EncodeKeelson() },
		decode: func(data []byte, into any) error { return into.(customEncoding).DecodeKeelson(data) },
	}
)

// besideEmbedded lists the fields of t that would be lost if t had its form from a type that it embeds.
func (f ownForm) besideEmbedded(t reflect.Type, outer ...reflect.Type) (beside []reflect.StructField) {
	if t.Kind() != reflect.Struct || slices.Contains(outer, t) {
		return nil
	}
	var givers, others []reflect.StructField
	for field := range t.Fields() {
		if field.Anonymous && (f.has(field.Type) || f.has(reflect.PointerTo(field.Type))) {
			givers = append(givers, field)
		} else if !isNoData(field) {
			others = append(others, field)
		}
	}
	if len(givers) == 0 {
		return nil
	}
	for _, giver := range givers {
		for _, inner := range f.besideEmbedded(pointee(giver.Type), append(outer, t)...) {
			inner.Index = slices.Concat(giver.Index, inner.Index)
			others = append(others, inner)
		}
	}
	if len(givers) > 1 { // At most one of them is inherited from.
		return append(others, givers...)
	}
	return others
}

// lostBesideEmbedded is lostField for a value with this form. Reflection cannot tell an inherited method from a struct's
// own, so a struct that may have inherited its form is read back, to see whether its other fields are still there.
func (f ownForm) lostBesideEmbedded(v reflect.Value) string {
	beside := slices.DeleteFunc(f.besideEmbedded(v.Type()), func(field reflect.StructField) bool { return isEmpty(v, field.Index) })
	if len(beside) == 0 {
		return ""
	}
	back := f.readBack(v)
	for _, field := range beside {
		if !back.IsValid() || isEmpty(back, field.Index) {
			return fmt.Sprintf("the field %s of %v, which does not come back, as if the struct had the encoding of a type that it embeds: "+
				"give the embedded field a name, or tag %[1]s `json:\"-\"`", field.Name, v.Type())
		}
	}
	return ""
}

// readBack gives what a reader would get of v, or the zero Value if the read would fail.
func (f ownForm) readBack(v reflect.Value) reflect.Value {
	defer func() { _ = recover() }() // A method that is inherited through a pointer is called on nil.
	written, back := reflect.New(v.Type()), reflect.New(v.Type())
	written.Elem().Set(v)
	if data, err := f.encode(written.Interface()); err != nil || f.decode(data, back.Interface()) != nil {
		return reflect.Value{}
	}
	return back.Elem()
}

// isEmpty tells whether a field of a struct holds nothing, or lies behind a nil pointer.
func isEmpty(v reflect.Value, index []int) bool {
	field, err := v.FieldByIndexErr(index)
	return err != nil || field.IsZero() || (field.Kind() == reflect.Slice || field.Kind() == reflect.Map) && field.Len() == 0
}

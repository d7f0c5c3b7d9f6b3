package state

import (
	"reflect"
	"strconv"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Generated code allocates each message, list and oneof that it decodes, and that was half of all that an entry
// allocated. The decoder in this file borrows them instead. It knows only the usual kinds of field, in their usual
// encodings. At anything else, be it unknown, repeated or malformed, it hands the rest of the message to the
// generated code. So the result is always what that would have given alone.

// DecodeBorrowed is UnmarshalVTUnsafe, but the messages and lists that it adds are valid only until the next Enter.
func (tx *Tx) DecodeBorrowed(data []byte, message Row) error {
	pointer := reflect.ValueOf(message)
	return tx.decode(tx.poolOf(pointer.Type().Elem()), pointer.UnsafePointer(), data)
}

// pool is the lender of a type that is known only at run time.
type pool struct {
	typ    reflect.Type
	values []reflect.Value
	lent   int
	// fields is made when a message of this type is first decoded.
	fields []field
}

func (tx *Tx) poolOf(typ reflect.Type) *pool {
	p := tx.pools[typ]
	if p == nil {
		p = &pool{typ: typ}
		tx.pools[typ] = p
	}
	return p
}

func (p *pool) lend(tx *Tx) unsafe.Pointer {
	if p.lent == 0 {
		tx.owed = append(tx.owed, p)
	}
	if p.lent == maxLent {
		return reflect.New(p.typ).UnsafePointer()
	}
	if p.lent == len(p.values) {
		p.values = append(p.values, reflect.New(p.typ).Elem())
	}
	p.lent++
	return unsafe.Pointer(p.values[p.lent-1].UnsafeAddr())
}

func (p *pool) reclaim() {
	for _, value := range p.values[:p.lent] {
		value.SetZero()
	}
	p.lent = 0
}

// field says how to decode one field of a message into its struct. The zero value is for an unknown one.
type field struct {
	kind   fieldKind
	wire   protowire.Type
	offset uintptr
	// box lends what the struct points to, if the value does not lie in the struct itself: a oneof's wrapper,
	// an optional number, or the first array of a list.
	box *pool
	// itab is the first word of a oneof's interface while that has this field's wrapper.
	itab unsafe.Pointer
	// message lends the value, if it is a message.
	message *pool
}

type fieldKind uint8

const (
	unknownField fieldKind = iota
	boolField
	int32Field
	int64Field
	stringField
	bytesField
	messageField
	bytesListField
	messageListField
)

const (
	// maxFieldNumber bounds a message's table of fields.
	maxFieldNumber = 127
	// usualList is how many elements a list has room for before it moves to the heap.
	usualList = 4
)

// words is how Go lays out an interface.
type words struct{ itab, data unsafe.Pointer }

// decode merges data into the struct at p, which is of l's type.
func (tx *Tx) decode(l *pool, p unsafe.Pointer, data []byte) error {
	if l.fields == nil {
		l.fields = tx.fieldsOf(l.typ)
	}
	for len(data) > 0 {
		f, number, bytes, rest := nextField(l.fields, data)
		if f == nil || f.itab != nil && (*words)(unsafe.Add(p, f.offset)).itab != nil {
			return reflect.NewAt(l.typ, p).Interface().(Row).UnmarshalVTUnsafe(data)
		}
		data = rest
		at := tx.placeOf(f, p)
		switch f.kind {
		case boolField:
			*(*bool)(at) = number != 0
		case int32Field:
			*(*uint32)(at) = uint32(number)
		case int64Field:
			*(*uint64)(at) = number
		case stringField:
			*(*string)(at) = unsafe.String(unsafe.SliceData(bytes), len(bytes))
		case bytesField:
			*(*[]byte)(at) = bytes
		case bytesListField:
			appendBorrowed(tx, f.box, (*[][]byte)(at), bytes)
		case messageListField:
			at = unsafe.Pointer(appendBorrowed(tx, f.box, (*[]unsafe.Pointer)(at), nil))
			fallthrough
		case messageField:
			message := (*unsafe.Pointer)(at)
			if *message == nil {
				*message = f.message.lend(tx)
			}
			if err := tx.decode(f.message, *message, bytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// nextField reads a tag and a value, which is a number or bytes. f is nil if generated code must read them.
func nextField(fields []field, data []byte) (f *field, number uint64, bytes, rest []byte) {
	tag, n := uint64(data[0]), 1
	if tag >= 0x80 {
		tag, n = protowire.ConsumeVarint(data)
	}
	if n < 0 || n == len(data) || tag>>3 >= uint64(len(fields)) {
		return nil, 0, nil, nil
	}
	f, data = &fields[tag>>3], data[n:]
	if f.kind == unknownField || f.wire != protowire.Type(tag&7) {
		return nil, 0, nil, nil
	}
	if number, n = uint64(data[0]), 1; number >= 0x80 {
		number, n = protowire.ConsumeVarint(data)
	}
	switch {
	case n < 0:
	case f.wire == protowire.VarintType:
		return f, number, nil, data[n:]
	case number <= uint64(len(data)-n):
		return f, 0, data[n:][:number], data[n:][number:]
	}
	return nil, 0, nil, nil
}

// placeOf says where a field's value goes, in the struct at p or in a box that it now points to.
func (tx *Tx) placeOf(f *field, p unsafe.Pointer) unsafe.Pointer {
	at := unsafe.Add(p, f.offset)
	if f.box == nil || f.kind >= bytesListField {
		return at
	}
	box := f.box.lend(tx)
	if f.itab != nil {
		*(*words)(at) = words{f.itab, box}
	} else {
		*(*unsafe.Pointer)(at) = box
	}
	return box
}

// appendBorrowed returns the new element. arrays lends values of type [usualList]E.
func appendBorrowed[E any](tx *Tx, arrays *pool, list *[]E, element E) *E {
	if cap(*list) == 0 {
		*list = (*[usualList]E)(arrays.lend(tx))[:0]
	}
	*list = append(*list, element)
	return &(*list)[len(*list)-1]
}

// fieldsOf makes the table of a generated struct's fields, by their numbers.
func (tx *Tx) fieldsOf(typ reflect.Type) []field {
	fields := make([]field, 1)
	add := func(f field, member reflect.StructField) {
		// The tag looks like "varint,3,opt,name=slot,proto3".
		encoding, rest, _ := strings.Cut(member.Tag.Get("protobuf"), ",")
		digits, _, _ := strings.Cut(rest, ",")
		number, _ := strconv.Atoi(digits)
		if (encoding == "varint" || encoding == "bytes") && number <= maxFieldNumber {
			fields = append(fields, make([]field, max(number+1-len(fields), 0))...)
			fields[number] = tx.withType(f, member.Type)
		}
	}
	for i := range typ.NumField() {
		member := typ.Field(i)
		add(field{offset: member.Offset}, member)
		name := member.Tag.Get("protobuf_oneof")
		if name == "" {
			continue
		}
		// Only by setting each field of a oneof can its wrapper be found.
		sample := reflect.New(typ)
		message := sample.Interface().(proto.Message).ProtoReflect()
		choices := message.Descriptor().Oneofs().ByName(protoreflect.Name(name)).Fields()
		for j := range choices.Len() {
			message.Set(choices.Get(j), message.NewField(choices.Get(j)))
			wrapper := sample.Elem().Field(i).Elem().Type().Elem()
			itab := (*words)(unsafe.Add(sample.UnsafePointer(), member.Offset)).itab
			add(field{offset: member.Offset, box: tx.poolOf(wrapper), itab: itab}, wrapper.Field(0))
		}
	}
	return fields
}

// withType completes a field whose value has a Go type. It leaves the kind unknown if decode cannot handle that.
func (tx *Tx) withType(f field, typ reflect.Type) field {
	f.wire = protowire.BytesType
	switch typ.Kind() {
	case reflect.Bool:
		f.kind, f.wire = boolField, protowire.VarintType
	case reflect.Int32, reflect.Uint32:
		f.kind, f.wire = int32Field, protowire.VarintType
	case reflect.Int64, reflect.Uint64:
		f.kind, f.wire = int64Field, protowire.VarintType
	case reflect.String:
		f.kind = stringField
	case reflect.Pointer:
		if typ.Elem().Kind() != reflect.Struct {
			f.box = tx.poolOf(typ.Elem())
			return tx.withType(f, typ.Elem())
		}
		if typ.Implements(reflect.TypeFor[Row]()) {
			f.kind, f.message = messageField, tx.poolOf(typ.Elem())
		}
	case reflect.Slice:
		switch element := tx.withType(field{}, typ.Elem()); {
		case typ.Elem().Kind() == reflect.Uint8:
			f.kind = bytesField
		case element.kind == bytesField:
			f.kind, f.box = bytesListField, tx.poolOf(reflect.TypeFor[[usualList][]byte]())
		case element.kind == messageField:
			f.kind, f.box, f.message = messageListField, tx.poolOf(reflect.TypeFor[[usualList]unsafe.Pointer]()), element.message
		}
	}
	return f
}

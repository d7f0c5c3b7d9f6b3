package api

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// An empty effect is two bytes on the wire and seventy in memory. So a request's fields are counted
// before it is decoded, unless it is too short to have too many.
const fewBytes = 2 * MaxFields

// FieldBytes is about what a field takes once it is decoded, apart from its contents. Budgets of memory count with it.
const FieldBytes = 32

var errTooManyFields = Errorf(Code_CODE_TOO_LARGE, "the request has more than %d fields, counting each item of a list: split it up", MaxFields)

// CheckFields says why data should not be decoded into m, if it should not.
func CheckFields(data []byte, m proto.Message) *Error {
	if len(data) <= fewBytes {
		return nil
	}
	left := MaxFields
	return spendFields(&left, data, m.ProtoReflect().Descriptor())
}

// spendFields takes a message's fields, at any depth, off those that are left.
func spendFields(left *int, data []byte, message protoreflect.MessageDescriptor) *Error {
	for len(data) > 0 {
		number, kind, n := protowire.ConsumeField(data)
		if n < 0 { // A laxer decoder might go on from here.
			return Errorf(Code_CODE_INVALID, "the request cannot be decoded: %v", protowire.ParseError(n))
		}
		*left--
		if *left < 0 {
			return errTooManyFields
		}
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			if refusal := spendFields(left, inner, field.Message()); refusal != nil {
				return refusal
			}
		}
		data = data[n:]
	}
	return nil
}

// CountFields counts the fields of a decoded message as MaxFields does.
func CountFields(m protoreflect.Message) (fields int) {
	for field, value := range m.Range {
		switch {
		case field.IsList():
			list := value.List()
			fields += list.Len()
			for i := 0; field.Message() != nil && i < list.Len(); i++ {
				fields += CountFields(list.Get(i).Message())
			}
		case field.Message() != nil && !field.IsMap():
			fields += 1 + CountFields(value.Message())
		default:
			fields++
		}
	}
	return fields
}

// CheckJSONFields is CheckFields for JSON, where a field is the first of its object or follows a comma.
func CheckJSONFields(data []byte) *Error {
	if len(data) <= fewBytes {
		return nil
	}
	left, quoted := MaxFields, false
	for i := 0; i < len(data); i++ {
		switch b := data[i]; {
		case b == '"':
			quoted = !quoted
		case quoted && b == '\\':
			i++
		case !quoted && (b == '{' || b == ','):
			left--
			if left < 0 {
				return errTooManyFields
			}
		}
	}
	return nil
}

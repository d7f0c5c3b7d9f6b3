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
	fields, refusal := CountFields(data, m.ProtoReflect().Descriptor())
	if fields > MaxFields {
		return errTooManyFields
	}
	return refusal
}

// CountFields counts an encoded message's fields at any depth, until they are more than MaxFields, or one is malformed.
func CountFields(data []byte, message protoreflect.MessageDescriptor) (fields int, refusal *Error) {
	for len(data) > 0 && fields <= MaxFields && refusal == nil {
		number, kind, n := protowire.ConsumeField(data)
		if n < 0 { // A laxer decoder might go on from here.
			return fields, Errorf(Code_CODE_INVALID, "the request cannot be decoded: %v", protowire.ParseError(n))
		}
		var within int
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			within, refusal = CountFields(inner, field.Message())
		}
		fields += 1 + within
		data = data[n:]
	}
	return fields, refusal
}

// CheckJSONFields is CheckFields for JSON.
func CheckJSONFields(data []byte) *Error {
	if len(data) > fewBytes && CountJSONFields(data) > MaxFields {
		return errTooManyFields
	}
	return nil
}

// CountJSONFields is CountFields for JSON, where a field is the first of its object or follows a comma.
func CountJSONFields(data []byte) (fields int) {
	for i, quoted := 0, false; i < len(data) && fields <= MaxFields; i++ {
		switch b := data[i]; {
		case b == '"':
			quoted = !quoted
		case quoted && b == '\\':
			i++
		case !quoted && (b == '{' || b == ','):
			fields++
		}
	}
	return fields
}

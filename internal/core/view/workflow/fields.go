package workflow

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// noField is above the number of every field.
const noField = math.MaxUint64

// fieldReader goes through an encoded message. It stops at whatever is malformed, and is then not done.
type fieldReader struct{ rest []byte }

// field is one of a message's. It has a value or data, as its type says.
type field struct {
	number, value uint64
	data, whole   []byte
}

func (r *fieldReader) done() bool { return len(r.rest) == 0 }

// next takes any field.
func (r *fieldReader) next(f *field) bool {
	tag, at := binary.Uvarint(r.rest)
	f.number, f.value, f.data = noField, 0, nil
	if at <= 0 {
		return false
	}
	var size int
	switch kind := protowire.Type(tag & 7); kind {
	case protowire.VarintType:
		f.value, size = protowire.ConsumeVarint(r.rest[at:])
	case protowire.BytesType:
		f.data, size = protowire.ConsumeBytes(r.rest[at:])
	default:
		size = protowire.ConsumeFieldValue(protowire.Number(tag>>3), kind, r.rest[at:])
	}
	if size < 0 {
		return false
	}
	f.number, f.data, f.whole, r.rest = tag>>3, slices.Clip(f.data), r.rest[:at+size], r.rest[at+size:]
	return true
}

// numberOf and bytesOf take a field only if it is the next. So they must be called in the order of the fields' numbers.
func (r *fieldReader) numberOf(number uint64) uint64 {
	if r.done() {
		return 0
	}
	return r.takeNumber(number)
}

func (r *fieldReader) takeNumber(number uint64) uint64 {
	if tag, at := binary.Uvarint(r.rest); tag == number<<3|uint64(protowire.VarintType) {
		if value, size := protowire.ConsumeVarint(r.rest[at:]); size > 0 {
			r.rest = r.rest[at+size:]
			return value
		}
	}
	return 0
}

func (r *fieldReader) bytesOf(number uint64) []byte {
	if tag, at := binary.Uvarint(r.rest); tag == number<<3|uint64(protowire.BytesType) {
		if data, size := protowire.ConsumeBytes(r.rest[at:]); size > 0 {
			r.rest = r.rest[at+size:]
			return slices.Clip(data)
		}
	}
	return nil
}

// asText and asBytes share memory that never changes.
func asText(data []byte) string  { return unsafe.String(unsafe.SliceData(data), len(data)) }
func asBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// fieldWriter appends the fields that are set, in the order of their numbers, and puts those of an encoded message between them.
type fieldWriter struct {
	data   []byte
	others fieldReader
	// other is the next of those. Its number is noField if there is none, and within a nested message.
	other field
}

// nested is a message that has been begun.
type nested struct {
	from        int
	otherNumber uint64
}

func (w *fieldWriter) copyOthersBefore(number uint64) {
	for w.other.number < number {
		w.data = append(w.data, w.other.whole...)
		w.others.next(&w.other)
	}
}

// head appends a tag, and then a value or a length.
func (w *fieldWriter) head(number uint64, kind protowire.Type, value uint64) {
	if w.other.number < number {
		w.copyOthersBefore(number)
	}
	w.data = binary.AppendUvarint(binary.AppendUvarint(w.data, number<<3|uint64(kind)), value)
}

func (w *fieldWriter) number(number, value uint64) {
	if value != 0 {
		w.head(number, protowire.VarintType, value)
	}
}

func (w *fieldWriter) flag(number uint64, set bool) {
	if set {
		w.head(number, protowire.VarintType, 1)
	}
}

func (w *fieldWriter) bytes(number uint64, data []byte) {
	if len(data) > 0 {
		w.head(number, protowire.BytesType, uint64(len(data)))
		w.data = append(w.data, data...)
	}
}

func (w *fieldWriter) text(number uint64, text string) { w.bytes(number, asBytes(text)) }

func (w *fieldWriter) begin(number uint64) nested {
	w.head(number, protowire.BytesType, 0)
	message := nested{len(w.data), w.other.number}
	w.other.number = noField
	return message
}

// end moves the message if its length takes more than the one byte that begin has left for it.
func (w *fieldWriter) end(message nested) {
	body := w.data[message.from:]
	if more := protowire.SizeVarint(uint64(len(body))) - 1; more > 0 {
		w.data = append(w.data[:message.from+more], body...)
	}
	binary.PutUvarint(w.data[message.from-1:], uint64(len(body)))
	w.other.number = message.otherNumber
}

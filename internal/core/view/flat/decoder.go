// Package flat decodes entries, commands and messages into their usual Go types, in one pass and with no allocation.
// tools/flat writes a short method for each type of message, from the .proto files. journal/design/flat-commands.md has the figures.
//
// Those methods read regular encodings, which are all that an encoder of this release makes. An encoding is irregular if it is malformed,
// has a field or a value that this program does not know, or has a list of numbers that is not packed. A message that comes twice where one is
// expected is irregular too. The general decoder reads those, so the result is always the same as that one's.
package flat

import (
	"math/bits"

	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/internal/base/format"
)

// Decoder is ready at its zero value. The strings and bytes of its messages share the memory of their encodings.
// Their structs and lists are valid until Reset. If that is never called, the collector frees them, a few neighbours at a time.
type Decoder struct {
	round uint32
	// These are about the last message. formats is empty if that was irregular.
	formats formatSet
	fields  int
	pools   pools
}

// Reset lets the next messages have the memory of all the earlier ones.
func (d *Decoder) Reset() { d.round++ }

// Release lets go of the earlier messages, and so of their encodings. Those that were valid stay so for good.
func (d *Decoder) Release() { d.pools = pools{} }

// Needs is what the last message asks of whoever takes it. That is known only if its encoding was regular.
func (d *Decoder) Needs() (needs format.Needs, known bool) {
	return format.Needs{Format: format.Oldest + uint32(bits.Len32(uint32(d.formats))) - 1, Fields: d.fields}, d.formats != 0
}

func (d *Decoder) begin() { d.formats, d.fields = 1, 0 }

func irregular[T any, P interface {
	*T
	UnmarshalVTUnsafe([]byte) error
}](d *Decoder, data []byte) (*T, error) {
	d.formats = 0
	m := new(T)
	return m, P(m).UnmarshalVTUnsafe(data)
}

// formatSet has a bit for each format, of which the lowest is format.Oldest.
type formatSet uint32

func formatOf(name protoreflect.FullName) formatSet {
	return 1 << (max(format.Since[name], format.Oldest) - format.Oldest)
}

var fieldFormats = func() (formats [len(fieldNames)]formatSet) {
	for i, name := range fieldNames {
		formats[i] = formatOf(protoreflect.FullName(name))
	}
	return formats
}()

// formatsOfValues is by number, and has an empty set where the enum has no value.
func formatsOfValues(enum protoreflect.Enum) (formats []formatSet) {
	values := enum.Descriptor().Values()
	for i := range values.Len() {
		value := values.Get(i)
		formats = append(formats, make([]formatSet, max(int(value.Number())+1-len(formats), 0))...)
		formats[value.Number()] = formatOf(value.FullName())
	}
	return formats
}

func (d *Decoder) knows(enum []formatSet, value uint64) bool {
	if value >= uint64(len(enum)) {
		return false
	}
	d.formats |= enum[value]
	return enum[value] != 0
}

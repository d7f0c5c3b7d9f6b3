package migrate

import (
	"encoding/binary"
	"errors"
	"slices"

	"keelson.dev/keelson/internal/core/view/viewpb"
)

// In format 5 an item of a line moves up when one ahead of it with the same fairness key is removed. For that, a key's
// share has more numbers, each item has a second row in the order of arrival, and its ticket ends with the key.

// lineHead has six numbers for each priority, of which the last two are the share of the empty fairness key.
func (m *migration) lineHead(row key, value []byte) {
	const mayHaveGaps = 1
	var head []byte
	for level := range slices.Chunk(m.unpack(value, 6), 6) {
		head = slices.Concat(head, pack(level[:4]...), share(level[4:]), pack(mayHaveGaps))
	}
	m.to.Put(row, head)
}

func (m *migration) lineShare(row key, value []byte) {
	for old := range slices.Chunk(m.unpack(value, 2), 2) {
		m.to.Put(row, share(old))
	}
}

// share takes a count and a last turn. It clears the two flags below the count, and knows of no first arrival.
func share(old []uint64) []byte { return pack(old[0]<<2, old[1], 0) }

// lineItem takes a key that ends with a priority, a turn, an arrival and a slot.
func (m *migration) lineItem(row key, value []byte) {
	line, ticket := row.split(3)
	priority, turn, arrival := ticket[:1], ticket[1:], ticket[1+numberBytes:1+2*numberBytes]
	fairnessKey, _ := cutName(value)
	m.to.Put(join(row.table()-items+shares, line, priority, name(fairnessKey), arrival, noSlot),
		pack(binary.BigEndian.Uint64(turn), uint64(binary.BigEndian.Uint16(row.slot()))))
}

// gateItem also wraps the asker in an ask.
func (m *migration) gateItem(row key, value []byte) {
	m.lineItem(row, value)
	_, ticket := row.split(3)
	fairnessKey, asker := cutName(value)
	ask := &viewpb.LimitMessage_Ask{Asker: new(viewpb.Asker), FairnessKey: fairnessKey, Priority: uint32(ticket[0])}
	m.decode(asker, ask.Asker)
	m.to.Put(row, append(name(fairnessKey), encode(ask)...))
}

func ticketWith(ticket []byte, fairnessKey string) []byte {
	if len(ticket) == 0 {
		return nil
	}
	return append(ticket, fairnessKey...)
}

func pack(numbers ...uint64) (data []byte) {
	for _, n := range numbers {
		data = binary.AppendUvarint(data, n)
	}
	return data
}

var errNumbers = errors.New("its numbers are malformed")

// unpack reads varints that come in groups of a given size.
func (m *migration) unpack(data []byte, group int) (numbers []uint64) {
	for len(data) > 0 || len(numbers)%group != 0 {
		n, size := binary.Uvarint(data)
		if size <= 0 {
			m.err = errNumbers
			return nil
		}
		numbers, data = append(numbers, n), data[size:]
	}
	return numbers
}

package ready

import (
	"bytes"

	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/state"
)

// Lone is all of a line that has one item: its ticket, and then its row's value. An owner may store that in place of the line.
type Lone []byte

// NewLone is Add for a line that is empty, but writes nothing. It is valid until the next Enter.
func NewLone(tx *state.Tx, priority uint8, fairnessKey string, item Item) Lone {
	arrival := tx.Next()
	lone := state.Key(tx.Scratch(ticketBytes + len(fairnessKey) + 1 + len(item.Subject)))
	return Lone(lone.Bytes(priority).Uint(arrival).Uint(arrival).In(item.Slot).Name(fairnessKey).Bytes(item.Subject...))
}

// Ticket finds the item once it is seated.
func (lone Lone) Ticket() Ticket { return Ticket(lone[:ticketBytes:ticketBytes]) }

// Seat makes an empty line what it would be if the item had been added to it.
func (l Line) Seat(tx *state.Tx, lone Lone) {
	r := rowOf(lone.Ticket().place(), lone[ticketBytes:])
	ticket := l.add(tx, lone[0], r.fairnessKey, r.Item, r.at.Minor)
	invariant.Assert(bytes.Equal(ticket, lone.Ticket()), "a lone item is seated where its ticket says")
}

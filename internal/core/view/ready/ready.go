// Package ready is the one index of work that waits for a taker: queues' jobs and workflows' runs.
package ready

import (
	"encoding/binary"
	"math"
	"slices"

	"keelson.dev/keelson/internal/core/view/state"
)

// Tables is how many consecutive tables a kind of line needs.
const Tables = 3

const (
	heads state.Table = iota
	items
	shares
)

// Line is one order of ready work, in the present namespace. It needs no creating, and has no rows
// while it is empty.
//
// Priority is strict. Within a priority, fairness keys take turns, and each key's items keep their
// order. That takes only one ordered index: an item is given the turn after both the one being
// served and its key's last, so a key with a long backlog reaches far ahead, and a newcomer steps
// in near the front. Once a key has had an item removed, its others move up as they become its first: see gaps.go.
//
// The head row counts each priority's items and remembers the last one taken. So a scan starts
// beyond the rows that were taken, and stops at the last one that exists.
type Line struct {
	// Base is the first of the line's Tables.
	Base state.Table
	// Name and Lane together name the line. Neither has a zero byte, and Lane may be empty.
	Name, Lane string
}

// Item is what waits in a line.
type Item struct {
	// Subject is whatever lets the owner find its own row.
	Subject []byte
	Slot    uint32
}

// Ticket finds an item again, until it is taken or removed.
type Ticket []byte

// A ticket is the end of the key that its item was given: priority, turn, arrival and slot. If the item may yet
// move up, its fairness key follows.
const ticketBytes = 1 + 8 + 8 + 2

func ticketOf(key state.Key) Ticket { return Ticket(key[len(key)-ticketBytes:]) }

func (t Ticket) place() state.Place {
	return state.Place{Major: binary.BigEndian.Uint64(t[1:]), Minor: binary.BigEndian.Uint64(t[9:]), Rest: state.Key(t[17:ticketBytes])}
}

// Add puts an item in the line. It copies the subject, and wakes nobody.
func (l Line) Add(tx *state.Tx, priority uint8, fairnessKey string, item Item) Ticket {
	return slices.Clone(l.AddBriefly(tx, priority, fairnessKey, item))
}

// AddBriefly is Add for a ticket that is needed only until the next Enter.
func (l Line) AddBriefly(tx *state.Tx, priority uint8, fairnessKey string, item Item) Ticket {
	return l.add(tx, priority, fairnessKey, item, tx.Next())
}

func (l Line) add(tx *state.Tx, priority uint8, fairnessKey string, item Item, arrival uint64) Ticket {
	line := l.open(tx)
	h := line.levels(make(head, 0, usualLevels))
	i, existed := h.find(uint64(priority))
	if !existed {
		// No turn is above its arrival, so this is beyond the deleted rows of the level's earlier lives.
		h = slices.Insert(h, i, level{priority: uint64(priority), served: place{turn: arrival - 1}})
	}
	v := line.open(&h[i])
	if !existed {
		v.items.NoneFrom(v.front())
	}
	if fairnessKey != "" && v.count == v.unkeyed.count {
		v.shares().NoneFrom(state.Place{Rest: firstKeyedShare})
	}
	share := v.share(fairnessKey)
	if share.count == 0 && v.removed > 0 {
		v.catchUp()
	}
	if share.count == 0 {
		share.from, share.opening = arrival, true
	}
	share.lastTurn = max(share.lastTurn, v.served.turn) + 1
	share.count++
	v.setShare(fairnessKey, share, share.count > 1)
	v.count++
	h[i] = v.level
	line.save(h)

	ticket := state.Key(tx.Scratch(ticketBytes + len(fairnessKey))).Bytes(priority).Uint(share.lastTurn).Uint(arrival).In(item.Slot)
	v.items.Insert(Ticket(ticket).place(), state.Key(tx.Scratch(len(fairnessKey)+1+len(item.Subject))).Name(fairnessKey).Bytes(item.Subject...))
	if share.count > 1 {
		v.shares().Insert(followerPlace(tx, fairnessKey, arrival), pack(tx.Scratch(packedBytes), share.lastTurn, uint64(item.Slot)))
		ticket = ticket.Prefix(fairnessKey)
	}
	return Ticket(ticket)
}

// Remove takes an item out of turn. It does nothing if the item has already left.
func (l Line) Remove(tx *state.Tx, ticket Ticket) {
	line := l.open(tx)
	h := line.levels(make(head, 0, usualLevels))
	i, ok := h.find(uint64(ticket[0]))
	if !ok {
		return
	}
	v := line.open(&h[i])
	if r, ok := v.find(ticket); ok {
		v.removed = 1
		v.drop(r, true)
		h[i] = v.level
		line.save(h)
	}
}

// Uncount takes a row that a split has given away out of its line, if it is an item of these tables.
func Uncount(tx *state.Tx, base state.Table, row state.Key) {
	if row.Table() == base+items {
		tx.Namespace = row.Namespace()
		parts := row.Parts()
		Line{base, parts.Name(), parts.Name()}.Remove(tx, ticketOf(row))
	}
}

// TakeWhile removes the next items, up to limit or to the first that accept refuses. They are valid until the next Enter.
// After a split it may take too few, and Tx.GaveUp then says so. The next call goes on from where it stopped.
// accept must not use the line.
func (l Line) TakeWhile(tx *state.Tx, limit int, accept func(Item) bool) []Item {
	line := l.open(tx)
	h := line.levels(make(head, 0, usualLevels))
	if len(h) == 0 {
		return nil
	}
	taken := state.Borrow[[usualTake]Item](tx)[:0]
	var passed bool
	for i := 0; i < len(h) && len(taken) < limit; i++ {
		v, stopped := line.open(&h[i]), false
		gaveUpAt, gaveUp := v.items.Scan(v.front(), state.LastPlace, func(at state.Place, value []byte) bool {
			r := rowOf(at, value)
			if stopped = !accept(r.Item); !stopped {
				v.served = placeOf(at)
				v.drop(r, false)
				taken = append(taken, r.Item)
				stopped = len(taken) == limit || v.count == 0
			}
			return !stopped
		})
		if gaveUp {
			v.served, passed = placeOf(gaveUpAt), true
		} else if !stopped { // What is left has gone in a split, and should not be walked over again.
			v.served, passed = place{turn: tx.Last()}, true
		}
		if h[i] = v.level; v.count > 0 && (stopped || gaveUp) {
			break
		}
	}
	if len(taken) > 0 || passed {
		line.save(h)
	}
	return taken
}

// usualTake is how many items can be taken without an allocation.
const usualTake = 16

// Len is the number of items in the line.
func (l Line) Len(tx *state.Tx) (n int) {
	h := l.open(tx).head.Value.levels()
	for i := range h {
		n += int(h[i].count)
	}
	return n
}

// headKinds are by the base of their lines. They change only while packages are initialized.
var headKinds [math.MaxUint8]*state.Kind[headRow]

// WithLines declares one kind of line, and adds its tables to its owner's. It must initialize a package's variable.
func WithLines(base state.Table, of string, schemas state.Schemas) state.Schemas {
	headKinds[base] = state.NewKind(base+heads, headKey, sumOfHead)
	schemas[base+heads] = state.Schema{Name: of + "-lines", Parts: "nnn"}
	schemas[state.Sequenced(base+items, 2)] = state.Schema{Name: of + "-tickets", Parts: "nnnbuu"}
	schemas[state.Sequenced(base+shares, 0)] = state.Schema{Name: of + "-shares", Parts: "nnnbn"}
	return schemas
}

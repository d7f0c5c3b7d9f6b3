// Package ready is the one index of work that waits for a taker: queues' jobs and workflows' runs.
package ready

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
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

func (t Ticket) place() place {
	return place{binary.BigEndian.Uint64(t[1:]), binary.BigEndian.Uint64(t[9:])}
}

// Add puts an item in the line. It copies the subject, and wakes nobody.
func (l Line) Add(tx *state.Tx, priority uint8, fairnessKey string, item Item) Ticket {
	return l.add(tx, priority, fairnessKey, item, tx.Next())
}

func (l Line) add(tx *state.Tx, priority uint8, fairnessKey string, item Item, arrival uint64) Ticket {
	h := l.load(tx, make(head, 0, usualLevels))
	existed := len(h) > 0
	i, ok := h.find(uint64(priority))
	if !ok {
		// No turn is above its arrival, so this is beyond the deleted rows of the level's earlier lives.
		h = slices.Insert(h, i, level{priority: uint64(priority), served: place{turn: arrival - 1}})
	}
	level := &h[i]
	share := l.share(tx, level, fairnessKey)
	if share.count == 0 && level.removed > 0 {
		l.catchUp(tx, level)
	}
	if share.count == 0 {
		share.from, share.opening = arrival, true
	}
	share.lastTurn = max(share.lastTurn, level.served.turn) + 1
	share.count++
	l.setShare(tx, level, fairnessKey, share, share.count > 1)
	level.count++
	write(tx, l.headKey(tx), h.encode(tx.Scratch(usualHeadBytes)), existed)

	ticket := append(make(state.Key, 0, ticketBytes+len(fairnessKey)), priority).Uint(share.lastTurn).Uint(arrival).In(item.Slot)
	value := state.Key(tx.Scratch(len(fairnessKey) + 1 + len(item.Subject))).Name(fairnessKey).Bytes(item.Subject...)
	tx.Insert(l.key(tx, items).Bytes(ticket...), value)
	if share.count > 1 {
		tx.Insert(l.followerKey(tx, priority, fairnessKey, arrival), pack(tx.Scratch(usualHeadBytes), share.lastTurn, uint64(item.Slot)))
		ticket = ticket.Prefix(fairnessKey)
	}
	return Ticket(ticket)
}

// catchUp moves served past the turns that removals have emptied. A newcomer would otherwise get all of those, ahead of every other key.
func (l Line) catchUp(tx *state.Tx, level *level) {
	rows, _, next := l.front(tx, level, 1, func(Item) bool { return true })
	if len(rows) > 0 {
		next = rows[0].key
	}
	if next != nil && ticketOf(next).place().turn > level.served.turn+1 {
		level.served = place{turn: ticketOf(next).place().turn - 1}
	}
}

// Remove takes an item out of turn. It does nothing if the item has already left.
func (l Line) Remove(tx *state.Tx, ticket Ticket) {
	key, value, ok := l.find(tx, ticket)
	if !ok {
		return
	}
	h := l.load(tx, make(head, 0, usualLevels))
	i, _ := h.find(uint64(ticket[0]))
	h[i].removed = 1
	l.drop(tx, &h[i], row{key, value}, true)
	write(tx, l.headKey(tx), h.encode(tx.Scratch(usualHeadBytes)), true)
}

// Uncount takes a row that a split has given away out of its line, if it is an item of these tables.
func Uncount(tx *state.Tx, base state.Table, row state.Key) {
	if row.Table() == base+items {
		tx.Namespace = row.Namespace()
		parts := row.Parts()
		Line{base, parts.Name(), parts.Name()}.Remove(tx, ticketOf(row))
	}
}

// TakeWhile removes and returns the next items, up to limit or to the first that accept refuses.
// After a split it may take too few, and Tx.GaveUp then says so. The next call goes on from where it stopped.
// accept may Get, but must neither write nor Scan, nor keep the item.
func (l Line) TakeWhile(tx *state.Tx, limit int, accept func(Item) bool) []Item {
	h := l.load(tx, make(head, 0, usualLevels))
	var taken []Item
	var passed bool
	for i := range h {
		level := &h[i]
		var all bool
		var gaveUpAt state.Key
		for more := true; more; {
			var front []row
			front, all, gaveUpAt = l.front(tx, level, limit-len(taken), accept)
			more = len(front) > 0 && l.leavesGap(tx, level, front[len(front)-1])
			taken = slices.Grow(taken, len(front))
			for _, row := range front {
				level.served = ticketOf(row.key).place()
				l.drop(tx, level, row, false)
				taken = append(taken, row.item())
			}
		}
		if gaveUpAt != nil {
			level.served, passed = ticketOf(gaveUpAt).place(), true
		}
		if level.count > 0 && !all {
			break
		}
		if level.count > 0 { // What is left has gone in a split, and should not be walked over again.
			level.served, passed = place{turn: tx.Last()}, true
		}
	}
	if len(taken) > 0 || passed {
		write(tx, l.headKey(tx), h.encode(tx.Scratch(usualHeadBytes)), true)
	}
	return taken
}

// Len is the number of items in the line.
func (l Line) Len(tx *state.Tx) (n int) {
	for _, level := range l.load(tx, make(head, 0, usualLevels)) {
		n += int(level.count)
	}
	return n
}

// row is an item as it is stored. Its value is the fairness key, a zero byte and the subject.
type row struct {
	key   state.Key
	value []byte
}

func (r row) fairnessKey() string { return string(r.value[:bytes.IndexByte(r.value, 0)]) }

func (r row) item() Item {
	return Item{Subject: r.value[bytes.IndexByte(r.value, 0)+1:], Slot: r.key.Slot()}
}

// front copies a level's first rows, and tells whether it came to the end of them. It may give up as Tx.ScanAcross does.
// It stops after a row that leavesGap, since the next may then be another.
func (l Line) front(tx *state.Tx, level *level, limit int, accept func(Item) bool) (rows []row, all bool, gaveUpAt state.Key) {
	limit = min(limit, int(level.count))
	if limit <= 0 {
		return nil, false, nil
	}
	if level.removed == 0 {
		rows = make([]row, 0, limit)
	}
	prefix := l.key(tx, items).Bytes(byte(level.priority))
	end := prefix.End()
	more := true
	gaveUpAt = tx.ScanAcross(prefix.Uint(level.served.turn).Uint(level.served.arrival+1), end, func(key state.Key, value []byte) bool {
		if more = accept(row{key, value}.item()); more {
			rows = append(rows, row{tx.Copy(key), bytes.Clone(value)})
			more = len(rows) < limit && !l.leavesGap(tx, level, row{key, value})
		}
		return more
	})
	return rows, more && gaveUpAt == nil, gaveUpAt
}

func (l Line) drop(tx *state.Tx, level *level, r row, outOfTurn bool) {
	tx.Delete(r.key)
	fairnessKey, arrival := r.fairnessKey(), ticketOf(r.key).place().arrival
	share := l.share(tx, level, fairnessKey)
	if share.opening && arrival == share.from {
		share.opening = false
	} else {
		tx.Delete(l.followerKey(tx, uint8(level.priority), fairnessKey, arrival))
	}
	if !outOfTurn && !share.opening {
		share.from = arrival
	}
	share.gapped = share.gapped || outOfTurn
	share.count--
	level.count--
	if share.gapped && !share.opening && share.count > 0 && share.count < level.count {
		l.moveUp(tx, level, fairnessKey, &share)
	}
	l.setShare(tx, level, fairnessKey, share, true)
}

func (l Line) share(tx *state.Tx, level *level, fairnessKey string) share {
	if fairnessKey == "" {
		return level.unkeyed
	}
	if level.count > level.unkeyed.count {
		if value, ok := tx.Get(l.shareKey(tx, level, fairnessKey)); ok {
			r := numbers(value)
			return r.share()
		}
	}
	return share{}
}

func (l Line) setShare(tx *state.Tx, level *level, fairnessKey string, s share, existed bool) {
	if s.count == 0 {
		s = share{}
	}
	switch {
	case fairnessKey == "":
		level.unkeyed = s
	case s.count == 0:
		tx.Delete(l.shareKey(tx, level, fairnessKey))
	default:
		write(tx, l.shareKey(tx, level, fairnessKey), s.encode(nil), existed)
	}
}

func (l Line) load(tx *state.Tx, into head) head {
	value, _ := tx.Get(l.headKey(tx))
	return into.decode(value)
}

// write stores a row, or deletes it if it has become empty.
func write(tx *state.Tx, key state.Key, value []byte, existed bool) {
	switch {
	case len(value) == 0:
		tx.Delete(key)
	case existed:
		tx.Put(key, value)
	default:
		tx.Insert(key, value)
	}
}

func (l Line) key(tx *state.Tx, table state.Table) state.Key {
	return tx.Key(l.Base + table).Name(l.Name).Name(l.Lane)
}

func (l Line) headKey(tx *state.Tx) state.Key { return l.key(tx, heads).In(state.WholePartition) }

func (l Line) shareKey(tx *state.Tx, level *level, fairnessKey string) state.Key {
	return l.key(tx, shares).Bytes(byte(level.priority)).Name(fairnessKey).In(state.WholePartition)
}

// WithLines adds the tables of one kind of line to its owner's.
func WithLines(base state.Table, of string, schemas state.Schemas) state.Schemas {
	schemas[base+heads] = state.Schema{Name: of + "-lines", Parts: "nnn"}
	schemas[base+items] = state.Schema{Name: of + "-tickets", Parts: "nnnbuu"}
	schemas[base+shares] = state.Schema{Name: of + "-shares", Parts: "nnnbn"}
	return schemas
}

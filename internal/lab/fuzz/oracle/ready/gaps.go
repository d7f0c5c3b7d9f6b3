package ready

import "keelson.dev/keelson/internal/lab/fuzz/oracle/state"

// A removal leaves a gap in its key's turns, and the key's next item would wait while the other keys go through those.
// So each key's first item is kept no further back than the turn after the one being served. Only that item moves, and only
// if other keys wait too. For a key that is alone, catchUp moves the place of service instead.
//
// All items of a key but the one that opened its share are followers. Each has a row beside the share's, in the order of arrival,
// with its present turn and its slot. That row finds a key's first item, and also an item that is no longer where its ticket says.

func (l Line) followers(tx *state.Tx, priority uint8, fairnessKey string) state.Key {
	return l.key(tx, shares).Bytes(priority).Name(fairnessKey)
}

// followerKey belongs to no slot, so that the row goes with its item and never before.
func (l Line) followerKey(tx *state.Tx, priority uint8, fairnessKey string, arrival uint64) state.Key {
	return l.followers(tx, priority, fairnessKey).Uint(arrival).In(state.WholePartition)
}

func (l Line) itemKey(tx *state.Tx, priority uint8, at place, slot uint32) state.Key {
	return l.key(tx, items).Bytes(priority).Uint(at.turn).Uint(at.arrival).In(slot)
}

// find gives the row of a ticket's item, if that is still in the line.
func (l Line) find(tx *state.Tx, ticket Ticket) (key state.Key, value []byte, ok bool) {
	key = l.key(tx, items).Bytes(ticket[:ticketBytes]...)
	if value, ok = tx.Get(key); ok {
		return key, value, true
	}
	arrival := ticket.place().arrival
	if value, ok = tx.Get(l.followerKey(tx, ticket[0], string(ticket[ticketBytes:]), arrival)); !ok {
		return nil, nil, false
	}
	r := numbers(value)
	key = l.itemKey(tx, ticket[0], place{r.next(), arrival}, key.Slot())
	value, ok = tx.Get(key)
	return key, value, ok
}

// leavesGap tells whether another item may move up when this one is taken.
func (l Line) leavesGap(tx *state.Tx, level *level, r row) bool {
	if level.removed == 0 {
		return false
	}
	s := l.share(tx, level, r.fairnessKey())
	return s.gapped && s.count > 1 && s.count < level.count
}

// moveUp gives a key's first item the next turn, if it has a later one.
func (l Line) moveUp(tx *state.Tx, level *level, fairnessKey string, s *share) {
	priority := uint8(level.priority)
	var first place
	var slot uint32
	for key, value := range tx.Scan(l.followers(tx, priority, fairnessKey).Uint(s.from), l.followers(tx, priority, fairnessKey).Uint(tx.Last()+1)) {
		r, arrival := numbers(value), state.Parts(key[len(key)-8-2:])
		first, slot = place{r.next(), arrival.Uint()}, uint32(r.next())
		break
	}
	if first.arrival == 0 { // Those that are left have gone in a split, and were passed over.
		return
	}
	s.from = first.arrival
	next := place{level.served.turn + 1, first.arrival}
	// An item of the other half of a split must stay where the sweep will find it. Its removal comes here again.
	if first.turn <= next.turn || tx.Sweeping() && !tx.Owns(slot) {
		return
	}
	from := l.itemKey(tx, priority, first, slot)
	if value, ok := tx.Get(from); ok {
		tx.Delete(from)
		tx.Insert(l.itemKey(tx, priority, next, slot), value)
		tx.Put(l.followerKey(tx, priority, fairnessKey, first.arrival), pack(nil, next.turn, uint64(slot)))
	}
}

package ready

import "keelson.dev/keelson/internal/core/view/state"

// A removal leaves a gap in its key's turns, and the key's next item would wait while the other keys go through those.
// So each key's first item is kept no further back than the turn after the one being served. Only that item moves, and only
// if other keys wait too. For a key that is alone, catchUp moves the place of service instead.
//
// All items of a key but the one that opened its share are followers. Each has a row beside the share's, in the order of arrival,
// with its present turn and its slot. That row finds a key's first item, and also an item that is no longer where its ticket says.

// followerPlace belongs to no slot, so that the row goes with its item and never before.
func followerPlace(tx *state.Tx, fairnessKey string, arrival uint64) state.Place {
	return state.Place{Rest: state.Key(tx.Scratch(len(fairnessKey) + 1 + 8 + 2)).Name(fairnessKey).Uint(arrival).In(state.WholePartition)}
}

// find gives the row of a ticket's item, if that is still in the line.
func (v *openLevel) find(ticket Ticket) (row, bool) {
	at := ticket.place()
	value, ok := v.items.Get(at)
	if !ok {
		if value, ok = v.shares().Get(followerPlace(v.line.tx, state.Text(ticket[ticketBytes:]), at.Minor)); ok {
			r := numbers(value)
			at.Major = r.next()
			value, ok = v.items.Get(at)
		}
	}
	if !ok {
		return row{}, false
	}
	return rowOf(at, value), true
}

// moveUp gives a key's first item the next turn, if it has a later one.
func (v *openLevel) moveUp(fairnessKey string, s *share) {
	tx := v.line.tx
	var first place
	var slot uint32
	v.shares().Scan(followerPlace(tx, fairnessKey, s.from), followerPlace(tx, fairnessKey, tx.Last()+1), func(at state.Place, value []byte) bool {
		r, arrival := numbers(value), state.Parts(at.Rest[len(fairnessKey)+1:])
		first, slot = place{r.next(), arrival.Uint()}, uint32(r.next())
		return false
	})
	if first.arrival == 0 { // Those that are left have gone in a split, and were passed over.
		return
	}
	s.from = first.arrival
	next := v.served.turn + 1
	// An item of the other half of a split must stay where the sweep will find it. Its removal comes here again.
	if first.turn <= next || tx.Sweeping() && !tx.Owns(slot) {
		return
	}
	at := state.Place{Major: first.turn, Minor: first.arrival, Rest: state.Key(tx.Scratch(2)).In(slot)}
	if value, ok := v.items.Get(at); ok {
		v.items.Delete(at)
		at.Major = next
		v.items.Insert(at, value)
		v.shares().Put(followerPlace(tx, fairnessKey, first.arrival), pack(tx.Scratch(packedBytes), next, uint64(slot)))
	}
}

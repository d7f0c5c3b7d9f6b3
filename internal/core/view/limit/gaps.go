package limit

import (
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A vouch may lose messages as a recovery does, but most lose none. To count afresh lets work pass its limit, so it needs proof.
// Each partition therefore numbers its messages to each slot, and after a vouch sends one more to all of those slots.
// A partition that finds a gap, or a number again, has all go on as after a recovery. The numbers then begin again, so that no gap counts twice.

type count = viewpb.LimitMessage_Count

// Probe follows a vouch anywhere in the cluster. That may have lost the next partition's lossMark, without which its gaps would be ignored.
func Probe(tx *state.Tx) {
	scheduleReminders(tx, tx.Next(), state.Key{byte(sent)})
	if _, ok := tx.Get(gapKey(tx)); ok {
		passMark(tx)
	}
}

func probe(tx *state.Tx, row state.Key) {
	if last := new(count); tx.Load(row, last) && last.Partition == tx.Config().Partition {
		send(tx, last.Slot, new(viewpb.LimitMessage))
	}
}

func countSent(tx *state.Tx, slot uint32) *count {
	if tx.Owns(slot) {
		return nil
	}
	c := &count{Partition: tx.Config().Partition, Slot: slot, Recovered: lossMark(tx)}
	c.Number = nextNumber(tx, sent, c)
	tx.Save(countKey(tx, sent, c), c)
	return c
}

func countReceived(tx *state.Tx, c *count) {
	if c == nil {
		return
	}
	if c.Number != nextNumber(tx, received, c) && c.Recovered >= lossMark(tx) {
		send(tx, 0, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Afresh{Afresh: c.Recovered + 1}})
	}
	tx.Save(countKey(tx, received, c), c)
}

// nextNumber follows the last one that a table has for the same partition, slot and lossMark.
func nextNumber(tx *state.Tx, table state.Table, c *count) uint64 {
	if last := state.Borrow[count](tx); tx.Load(countKey(tx, table, c), last) && last.Recovered == c.Recovered {
		return last.Number + 1
	}
	return 1
}

func countAfresh(tx *state.Tx, mark uint64, recount func(*state.Tx)) {
	if mark > lossMark(tx) {
		tx.Put(gapKey(tx), binary.BigEndian.AppendUint64(nil, mark))
		AskAgain(tx)
		if passMark(tx); tx.HasFormat(12) {
			recount(tx)
		}
	}
}

// passMark sends the lossMark on round the ring of partitions. It stops at one that has it, and has passed it on already.
func passMark(tx *state.Tx) {
	send(tx, tx.Config().SlotEnd%api.Slots, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Afresh{Afresh: lossMark(tx)}})
}

// lossMark rises whenever the gates have to count afresh: by much at a recovery, and by one at a gap.
func lossMark(tx *state.Tx) uint64 {
	mark := tx.Config().Recovered << 20
	if value, ok := tx.Get(gapKey(tx)); ok {
		return max(mark, binary.BigEndian.Uint64(value))
	}
	return mark
}

func gapKey(tx *state.Tx) state.Key { return tx.BareKey(lastGap).In(state.WholePartition) }

func countKey(tx *state.Tx, table state.Table, c *count) state.Key {
	return tx.BareKey(table).Uint(uint64(c.Partition)).Uint(uint64(c.Slot)).In(state.WholePartition)
}

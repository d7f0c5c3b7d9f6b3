package relay

import (
	"bytes"

	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A message for a slot of the sender's own partition is best handled at once, which saves a commit. But one
// message can lead to others without end, as when a tree of runs is canceled. So once an item has done enough
// work, its messages go through the outbox like any other, and later entries handle them.
//
// They must still arrive in order. So while a slot has such a backlog, newer messages for it go into the outbox too.
// A slot with a backlog has a row, which names the last message of it. The row moves with the slot in a split.

// Direct tells whether the sender may handle a message for a slot at once. If not, it must Post it.
func Direct(tx *state.Tx, slot uint32) bool {
	return tx.Owns(slot) && !tx.ShouldYield() && !HasBacklog(tx, slot)
}

// HasBacklog tells whether messages from this partition are on their way to one of its own slots.
func HasBacklog(tx *state.Tx, slot uint32) bool {
	if !tx.Backlogged() {
		return false
	}
	_, behind := tx.Get(backlogKey(tx, tx.Namespace, slot))
	return behind
}

// Post is Send for a message that no later one may overtake by way of Direct.
func Post(tx *state.Tx, view viewpb.RelayMessage_View, slot uint32, body []byte) {
	Send(tx, view, slot, body)
	if tx.Owns(slot) {
		tx.NoteBacklog()
		tx.Put(backlogKey(tx, tx.Namespace, slot), messageName(tx.Config().Partition, tx.Last()))
	}
}

// shortenBacklog is told of each message that is about to be delivered.
func shortenBacklog(tx *state.Tx, message *viewpb.RelayMessage) {
	if !tx.Backlogged() {
		return
	}
	key := backlogKey(tx, message.Namespace, message.Slot)
	if last, ok := tx.Get(key); ok && bytes.Equal(last, messageName(message.From, message.Number)) {
		tx.Delete(key)
	}
}

func messageName(from uint32, number uint64) []byte {
	return state.Key(nil).Uint(uint64(from)).Uint(number)
}

func backlogKey(tx *state.Tx, namespace string, slot uint32) state.Key {
	return tx.BareKey(state.Backlogs).Name(namespace).In(slot)
}

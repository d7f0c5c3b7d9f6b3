// Package relay carries messages from one partition's log to another's, exactly once and in order.
//
// A message is written to the outbox by the entry that decides it, and stays there until its
// destination is known to have applied it. Numbers rise across all of a partition's messages, so a
// receiver needs only the highest that it has applied from each sender, and neither side needs to
// know who owns which slots. The leader does the carrying.
//
// There is a mark for each of a sender's terms. A recovered partition keeps entries that the lost
// majority may have replaced, and only the term tells their messages from those that took their numbers.
//
// Both halves of a split inherit the marks, and the outbox. So two may carry one message, and the
// new half's own cannot overtake what its slots had sent before.
//
// The outbox is also where a partition leaves work for itself that an entry has no budget for: see local.go.
package relay

import (
	"bytes"
	"encoding/binary"
	"iter"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Sent is woken when the outbox has grown.
var Sent = state.TopicOf(state.Outbox, "", "")

// Send puts in the outbox a copy of a message for a slot of the present namespace, which may be this partition's own.
func Send(tx *state.Tx, view viewpb.RelayMessage_View, slot uint32, body []byte) {
	m := state.Borrow[viewpb.RelayMessage](tx)
	m.Number, m.From, m.Term = tx.Next(), tx.Config().Partition, tx.Term()
	m.Namespace, m.Slot, m.View, m.Body = tx.Namespace, slot, view, body
	messages := outbox(tx)
	messages.NoneFrom(placeOf(m.Number))
	messages.Insert(placeOf(m.Number), tx.EncodeForCopy(m))
	tx.Wake(Sent)
}

// Unsent yields the outbox above a number, in order.
func Unsent(tx *state.Tx, after uint64) iter.Seq[*viewpb.RelayMessage] {
	return func(yield func(*viewpb.RelayMessage) bool) {
		outbox(tx).Scan(placeOf(after+1), state.LastPlace, func(_ state.Place, value []byte) bool {
			message := new(viewpb.RelayMessage)
			state.Decode(bytes.Clone(value), message)
			return yield(message)
		})
	}
}

// HasUnsent tells whether a message with a number from first to last is not yet known to have been applied.
func HasUnsent(tx *state.Tx, first, last uint64) (found bool) {
	if first <= last {
		outbox(tx).Scan(placeOf(first), placeOf(last+1), func(state.Place, []byte) bool {
			found = true
			return false
		})
	}
	return found
}

// Delivered takes a message out of the outbox.
func Delivered(tx *state.Tx, number uint64) {
	outbox(tx).Delete(placeOf(number))
}

var errNoBudget = api.Errorf(api.Code_CODE_OVERLOADED, "the entry had no budget for all of the batch: send it again")

// Receive hands deliver each message of the batch that has not been applied yet. If the entry's budget runs out,
// it refuses the batch, and keeps the messages that it has applied. The sender then repeats the batch, and all behind it.
// It does the same at a message that mustWait refuses.
func Receive(tx *state.Tx, batch *viewpb.RelayBatch, mustWait func(*viewpb.RelayMessage) *api.Error, deliver func(*viewpb.RelayMessage)) *api.Error {
	// A batch for only some of the slots would raise the mark past the messages for the others.
	if config := tx.Config(); batch.Slot != config.Slot || batch.SlotEnd != config.SlotEnd {
		return api.Errorf(api.Code_CODE_MOVED, "partition %d owns the slots %d to %d, not %d to %d",
			config.Partition, config.Slot, config.SlotEnd-1, batch.Slot, batch.SlotEnd-1)
	}
	if batch.Format > tx.Format {
		return api.Errorf(api.Code_CODE_UNAVAILABLE, "the batch has format %d, and the partition is still at %d", batch.Format, tx.Format)
	}
	// Among many partitions most batches follow no other, and the mark of no sender would be looked for on the disk.
	if (batch.After != 0 || !tx.HasFormat(14)) && batch.After > mark(tx, sender(batch.AfterFrom), batch.AfterTerm) {
		return api.Errorf(api.Code_CODE_CONFLICT, "message %d of partition %d has not arrived yet", batch.After, batch.AfterFrom)
	}
	for _, split := range batch.Splits {
		if from := splitOf(split.Partition); split.Number > mark(tx, from, split.Term) {
			setMark(tx, from, split.Term, split.Number)
		}
	}
	for rest := batch.Messages; len(rest) > 0; {
		from, term := sender(rest[0].From), rest[0].Term
		applied := mark(tx, from, term)
		for ; len(rest) > 0 && sender(rest[0].From) == from && rest[0].Term == term; rest = rest[1:] {
			var refusal *api.Error
			if tx.PhaseSpent() {
				refusal = errNoBudget
			} else if rest[0].Number > applied {
				refusal = mustWait(rest[0])
			}
			if refusal != nil {
				setMark(tx, from, term, applied)
				return refusal
			}
			if message := rest[0]; message.Number > applied {
				applied = message.Number
				shortenBacklog(tx, message)
				deliver(message)
			}
		}
		setMark(tx, from, term, applied)
	}
	return nil
}

// Standpoint is how far a copy of a partition has come: the term of its last entry, and the last number that its state has given out.
type Standpoint struct {
	Partition     uint32
	Term, Counter uint64
}

// Standpoints are by partition. After a power cut there is one for each, so they are all looked for in one pass.
type Standpoints map[uint32][]Standpoint

// Overtaken is a set of standpoints from which their partitions are known to have gone on.
type Overtaken map[Standpoint]bool

func (found Overtaken) note(asked Standpoints, partition uint32, term, number uint64) {
	for _, at := range asked[partition] {
		if term > at.Term && number > at.Counter {
			found[at] = true
		}
	}
}

// HeardAfter finds each standpoint whose partition has sent a message, which was applied, in a later term and with a number above its counter.
// The number leaves out the terms of a majority that an earlier recovery has given up, since the counter has leapt past theirs.
//
// A split counts as such a message once a batch of either half has come. The new half's own terms would prove nothing,
// since they are later than the split's even if the old half has kept its leader.
func HeardAfter(tx *state.Tx, asked Standpoints, found Overtaken) {
	inbox := tx.BareKey(state.Inbox)
	for key, value := range tx.Scan(inbox, inbox.End()) {
		parts := state.Parts(key[len(inbox):])
		from, term := parts.Uint(), parts.Uint()
		found.note(asked, uint32(from), term, binary.BigEndian.Uint64(value)) // That undoes splitOf.
	}
}

// SentAfter is HeardAfter for a batch that has not been applied. It need never be, since a batch is sent only from committed entries.
func SentAfter(batch *viewpb.RelayBatch, asked Standpoints, found Overtaken) {
	for _, m := range batch.Messages {
		found.note(asked, m.From, m.Term, m.Number)
	}
	for _, s := range batch.Splits {
		found.note(asked, s.Partition, s.Term, s.Number)
	}
}

// sender is whose marks a row of the inbox has: a partition's id, or splitOf that.
type sender uint64

// splitOf keeps the marks of a partition's splits apart from those of its messages, which they must not raise.
func splitOf(partition uint32) sender { return 1<<32 | sender(partition) }

// mark is the highest number that has been applied from one term of a partition.
func mark(tx *state.Tx, from sender, term uint64) uint64 {
	if value, ok := tx.Get(inboxKey(tx, from, term)); ok {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func setMark(tx *state.Tx, from sender, term, number uint64) {
	tx.Put(inboxKey(tx, from, term), binary.BigEndian.AppendUint64(nil, number))
}

var outboxPrefix = state.Key{byte(state.Sequenced(state.Outbox, 1))}

func outbox(tx *state.Tx) *state.Sequence { return tx.Sequence(outboxPrefix) }

func placeOf(number uint64) state.Place { return state.Place{Major: number, Rest: state.NoSlot} }

func inboxKey(tx *state.Tx, from sender, term uint64) state.Key {
	return tx.BareKey(state.Inbox).Uint(uint64(from)).Uint(term).In(state.WholePartition)
}

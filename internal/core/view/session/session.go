// Package session makes a command apply once, however often it is sent.
//
// A client numbers its commands, and the reply to each is stored in the same entry as its effects.
// A retry finds that reply. Three rules keep the records few without ever running a command twice:
//
//   - Each command says below which number the client needs no more replies. Those are deleted, and
//     a straggler with such a number is refused.
//   - A command without a record is refused if it was first sent more than api.RetryWindow ago.
//   - So a session can be forgotten once that long has passed since any of its commands was first sent.
//
// A caller's own idempotency key is a second record, which outlives the session.
package session

import (
	"encoding/binary"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

const (
	windowMs = int64(api.RetryWindow / time.Millisecond)
	// aheadMs is how far a client's clock may run ahead. It bounds how long a session is kept.
	aheadMs = int64(2 * time.Hour / time.Millisecond)
	// maxDeletes bounds the replies that one command deletes. Later commands delete the rest.
	maxDeletes = 8 * state.StepRows
	// maxGuessesAtExpiry is low, since no command pays for an expiry. Sessions with one high number each would otherwise
	// make chores far faster than entries handle them.
	maxGuessesAtExpiry = 16
)

// Once returns the command's first reply. If it has none yet, run makes it, and those bytes must never change.
// If run returns nil, the command has done nothing and leaves no record.
func (c *Cache) Once(tx *state.Tx, cmd *api.Command, run func() []byte) []byte {
	id := cmd.Id
	s := c.find(tx, (*[api.SessionBytes]byte)(id.Session))
	if reply, ok := c.knownAnswer(tx, id, s); ok {
		return reply
	}
	tx.Origin = originOf(tx, id)
	tx.Repetition = tx.RepetitionAt(EarliestSending(tx, id))
	reply := oncePerKey(tx, cmd, run)
	if reply == nil {
		return nil
	}
	c.addReply(tx, s, id.Number, reply)
	if id.DoneBelow > s.DoneBelow {
		s.DoneBelow = c.deleteReplies(tx, s, id.DoneBelow, maxDeletes)
	}
	s.Highest = max(s.Highest, id.Number)
	s.KeepUntilMs = max(s.KeepUntilMs, id.FirstSentMs+windowMs+1)
	if s.ScheduledMs == 0 {
		scheduleExpiry(tx, s)
	}
	c.save(s, true, state.Sum(id.Number).Bytes(reply))
	return reply
}

func originOf(tx *state.Tx, id *api.RequestId) []byte {
	origin := tx.Scratch(len(state.NamedPrefix) + len(id.Session) + 8)
	if tx.NamesOriginsAt(EarliestSending(tx, id), 0) {
		origin = append(origin, state.NamedPrefix...)
	}
	return binary.BigEndian.AppendUint64(append(origin, id.Session...), id.Number)
}

// EarliestSending is when a request may first have been sent. If its client's clock is plainly ahead, only the retry window bounds that.
func EarliestSending(tx *state.Tx, id *api.RequestId) int64 {
	const toleranceMs = 1000
	if id.FirstSentMs > tx.Now+tx.Lag+toleranceMs {
		return tx.Now - windowMs
	}
	return id.FirstSentMs
}

// Want has the rows fetched that Once would read. A client that is behind has replies on disk, and its commands come out of order.
func (c *Cache) Want(tx *state.Tx, cmd *api.Command) {
	if cmd.IdempotencyKey != "" {
		tx.Want(idempotencyKey(tx, cmd))
	}
	id := cmd.Id
	if len(id.GetSession()) != api.SessionBytes {
		return
	}
	s := c.byID[[api.SessionBytes]byte(id.Session)]
	if s == nil || !s.isIn(tx.Namespace) {
		return
	}
	if _, cached := s.search(id.Number); !cached && s.DoneBelow <= id.Number && id.Number <= s.storedUpTo {
		tx.Want(c.rowOf(s, id.Number))
	}
}

// HasAnswer tells whether Once would answer without running the command.
func (c *Cache) HasAnswer(tx *state.Tx, cmd *api.Command) bool {
	if _, ok := c.knownAnswer(tx, cmd.Id, c.find(tx, (*[api.SessionBytes]byte)(cmd.Id.Session))); ok {
		return true
	}
	if cmd.IdempotencyKey == "" {
		return false
	}
	_, used := tx.Get(idempotencyKey(tx, cmd))
	return used
}

// knownAnswer returns the stored reply, which may be empty, or a refusal, or false for a command that is surely new.
func (c *Cache) knownAnswer(tx *state.Tx, id *api.RequestId, session *session) ([]byte, bool) {
	if id.Number < session.DoneBelow {
		return tooOld(tx, "the client has already finished with this request"), true
	}
	if id.Number <= session.Highest {
		if reply, ok := c.replyTo(tx, session, id.Number); ok {
			return reply, true
		}
	}
	if id.FirstSentMs == api.LongAgoMs || id.FirstSentMs < tx.Now-windowMs || id.FirstSentMs > tx.Now+aheadMs {
		return tooOld(tx, "the request was first sent too long ago to be judged, or the client's clock is wrong"), true
	}
	return nil, false
}

// tooOld cannot speak for earlier attempts. Only the client knows whether there were any.
func tooOld(tx *state.Tx, message string) []byte {
	return (&api.Error{Code: api.Code_CODE_TOO_OLD, Message: message, OutcomeUnknown: true, TimeMs: tx.Now}).Encoded()
}

// deleteReplies deletes a session's replies below a number, and returns how far it came.
func (c *Cache) deleteReplies(tx *state.Tx, s *session, to, maxGuesses uint64) uint64 {
	from, last := s.DoneBelow, min(to-1, s.Highest)
	if last < from {
		return to
	}
	// Clients use every number, so the rows need not be looked for unless there could be more than maxGuesses.
	if last-from < maxGuesses {
		c.deleteUnseen(tx, s, max(from, 1), last)
		return to
	}
	var numbers []uint64
	c.scanReplies(s, from, to, func(number uint64, data []byte) bool {
		tx.Spend(s.replyWork() + len(data))
		if len(numbers) == maxDeletes || len(numbers) > 0 && tx.ShouldYield() {
			to = number
			return false
		}
		numbers = append(numbers, number)
		return true
	})
	for _, number := range numbers {
		c.deleteUnseen(tx, s, number, number)
	}
	return to
}

// Expire forgets a session that nothing can retry any more.
func (c *Cache) Expire(tx *state.Tx, key state.Key, at int64) int {
	s := c.find(tx, (*[api.SessionBytes]byte)(key.Parts()))
	if !s.exists || s.ScheduledMs != at {
		return 1
	}
	rows := 1
	if s.KeepUntilMs <= tx.Now {
		s.DoneBelow = c.deleteReplies(tx, s, maxNumber, maxGuessesAtExpiry)
		if s.DoneBelow == maxNumber {
			c.save(s, false, 0)
			c.evict(s)
			return rows
		}
		rows = maxDeletes
	}
	scheduleExpiry(tx, s)
	c.save(s, true, 0)
	return rows
}

// scheduleExpiry only says when to look. A session ends by log time, since that is what refuses its retries.
func scheduleExpiry(tx *state.Tx, s *session) {
	s.ScheduledMs = tx.Aging() + 1
	if s.KeepUntilMs > tx.Now {
		s.ScheduledMs = tx.Aging() + s.KeepUntilMs - tx.Now
	}
	tx.Reschedule(state.LocalChores, s.key, 0, s.ScheduledMs)
}

const maxNumber = 1<<64 - 1

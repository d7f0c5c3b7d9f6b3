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
	"bytes"
	"encoding/binary"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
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

// Cache keeps the row of one session at hand, since a client's commands come several in a row. The store is
// behind it until Close, which must come before anything else reads a session, and before the entry ends.
type Cache struct {
	key     state.Key // empty while closed
	session viewpb.Session
	changed bool
}

// Close writes the row at hand.
func (c *Cache) Close(tx *state.Tx) {
	if c.changed {
		tx.Save(c.key, &c.session)
	}
	c.key, c.changed = c.key[:0], false
}

func (c *Cache) open(tx *state.Tx, key state.Key) *viewpb.Session {
	if !bytes.Equal(key, c.key) {
		c.Close(tx)
		c.key = append(c.key, key...)
		c.session = viewpb.Session{}
		tx.Load(key, &c.session)
	}
	return &c.session
}

// Once returns the command's first reply. If it has none yet, run makes it. If run returns nil, the
// command has done nothing and leaves no record.
func (c *Cache) Once(tx *state.Tx, cmd *api.Command, run func() []byte) []byte {
	id, key := cmd.Id, sessionKey(tx, cmd.Id)
	session := c.open(tx, key)
	if reply, ok := knownAnswer(tx, cmd, session); ok {
		return reply
	}
	tx.Origin = originOf(tx, id)
	tx.Repetition = tx.RepetitionAt(earliestSending(tx, id))
	reply := oncePerKey(tx, cmd, run)
	if reply == nil {
		return nil
	}
	tx.Insert(replyKey(tx, id.Session, id.Number), reply)

	if id.DoneBelow > session.DoneBelow {
		session.DoneBelow = deleteReplies(tx, id.Session, session, id.DoneBelow, maxDeletes)
	}
	session.Highest = max(session.Highest, id.Number)
	session.KeepUntilMs = max(session.KeepUntilMs, id.FirstSentMs+windowMs+1)
	if session.ScheduledMs == 0 {
		scheduleExpiry(tx, key, session)
	}
	c.changed = true
	return reply
}

func originOf(tx *state.Tx, id *api.RequestId) []byte {
	origin := tx.Scratch(len(state.NamedPrefix) + len(id.Session) + 8)
	if tx.NamesOriginsAt(earliestSending(tx, id), 0) {
		origin = append(origin, state.NamedPrefix...)
	}
	return binary.BigEndian.AppendUint64(append(origin, id.Session...), id.Number)
}

// earliestSending is when a request may first have been sent. If its client's clock is plainly ahead, only the retry window bounds that.
func earliestSending(tx *state.Tx, id *api.RequestId) int64 {
	const toleranceMs = 1000
	if id.FirstSentMs > tx.Now+tx.Lag+toleranceMs {
		return tx.Now - windowMs
	}
	return id.FirstSentMs
}

// HasAnswer tells whether Once would answer without running the command.
func HasAnswer(tx *state.Tx, cmd *api.Command) bool {
	var session viewpb.Session
	tx.Load(sessionKey(tx, cmd.Id), &session)
	if _, ok := knownAnswer(tx, cmd, &session); ok {
		return true
	}
	if cmd.IdempotencyKey == "" {
		return false
	}
	_, used := tx.Get(idempotencyKey(tx, cmd))
	return used
}

// knownAnswer returns the stored reply, which may be empty, or a refusal, or false for a command that is surely new.
func knownAnswer(tx *state.Tx, cmd *api.Command, session *viewpb.Session) ([]byte, bool) {
	id := cmd.Id
	if id.Number < session.DoneBelow {
		return tooOld(tx, "the client has already finished with this request"), true
	}
	if id.Number <= session.Highest {
		if reply, ok := tx.Get(replyKey(tx, id.Session, id.Number)); ok {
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
func deleteReplies(tx *state.Tx, id []byte, session *viewpb.Session, to, maxGuesses uint64) uint64 {
	from := session.DoneBelow
	// Clients use every number, so the rows need not be looked for unless there could be more than maxGuesses.
	if last := min(to-1, session.Highest); last < from || last-from < maxGuesses {
		for number := max(from, 1); number <= last; number++ {
			tx.Delete(replyKey(tx, id, number))
		}
		return to
	}
	var keys []state.Key
	for key := range tx.Scan(replyKey(tx, id, from), replyKey(tx, id, to)) {
		if len(keys) == maxDeletes || len(keys) > 0 && tx.ShouldYield() {
			to = binary.BigEndian.Uint64(key.Parts()[api.SessionBytes:])
			break
		}
		keys = append(keys, tx.Copy(key))
	}
	for _, key := range keys {
		tx.Delete(key)
	}
	return to
}

// Expire forgets a session that nothing can retry any more.
func Expire(tx *state.Tx, key state.Key, at int64) int {
	var session viewpb.Session
	if !tx.Load(key, &session) || session.ScheduledMs != at {
		return 1
	}
	rows := 1
	if session.KeepUntilMs <= tx.Now {
		id := bytes.Clone(key.Parts())
		session.DoneBelow = deleteReplies(tx, id, &session, maxNumber, maxGuessesAtExpiry)
		if session.DoneBelow == maxNumber {
			tx.Delete(key)
			return rows
		}
		rows = maxDeletes
	}
	scheduleExpiry(tx, key, &session)
	tx.Save(key, &session)
	return rows
}

// scheduleExpiry only says when to look. A session ends by log time, since that is what refuses its retries.
func scheduleExpiry(tx *state.Tx, key state.Key, session *viewpb.Session) {
	session.ScheduledMs = tx.Aging() + 1
	if session.KeepUntilMs > tx.Now {
		session.ScheduledMs = tx.Aging() + session.KeepUntilMs - tx.Now
	}
	tx.Reschedule(state.LocalChores, key, 0, session.ScheduledMs)
}

const maxNumber = 1<<64 - 1

func sessionKey(tx *state.Tx, id *api.RequestId) state.Key {
	return tx.Key(state.Sessions).Bytes(id.Session...).In(state.WholePartition)
}

func replyKey(tx *state.Tx, session []byte, number uint64) state.Key {
	return tx.Key(state.Replies).Bytes(session...).Uint(number).In(state.WholePartition)
}

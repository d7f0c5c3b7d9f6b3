package session

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

const (
	// maxCacheBytes also bounds the time for which a flush holds up the loop.
	maxCacheBytes = 512 << 10
	// rowBytes is what a session counts for, and a reply on top of its length.
	rowBytes = 192
	// maxCachedReplyBytes keeps one reply from pushing out all the others.
	maxCachedReplyBytes = maxCacheBytes / 8
)

// Cache has the sessions that were used lately, with their newest replies. Most replies are finished with
// within milliseconds, and never become rows. It is an overlay of the store, which asks for the rows before they could be missed.
//
// Atomically does not undo its changes. They come only after a command's fate is decided.
type Cache struct {
	store *store.Store
	byID  map[[api.SessionBytes]byte]*session
	// last spares the search, since a client's commands come several in a row.
	last *session
	// ring is no session. Its newer is the oldest in the cache, and its older the newest.
	ring session
	// spare is the last that was evicted, for its memory.
	spare        *session
	bytes, limit int
	// buffer is not Scratch, since a write-back can come at any time.
	buffer []byte
}

// session stands in for a session's row, or the lack of one, and for some of its replies' rows.
type session struct {
	viewpb.Session
	// replies are those that the store lacks, in order. The first few are gone.
	replies []reply
	gone    int
	// storedUpTo is a number above which the store has no reply.
	storedUpTo uint64

	key    state.Key
	keySum state.Sum
	// stored says that the store has some row under the key, and dirty that it may be another.
	exists, stored, dirty bool
	older, newer          *session
}

type reply struct {
	number uint64
	data   []byte
}

// Open gives the sessions of a Tx, which must have no other Cache.
func Open(tx *state.Tx) *Cache {
	c := &Cache{byID: map[[api.SessionBytes]byte]*session{}}
	c.ring.older, c.ring.newer = &c.ring, &c.ring
	c.store = tx.AddOverlay(c, state.Sessions, state.Replies)
	c.Settle()
	return c
}

// Settle ends an entry. The cache then follows its share of the node's memory.
func (c *Cache) Settle() {
	c.limit = min(maxCacheBytes, c.store.OverlayBytes())
	c.shrink()
}

func (s *session) id() *[api.SessionBytes]byte {
	return (*[api.SessionBytes]byte)(s.key[len(s.key)-2-api.SessionBytes:])
}

func (s *session) isIn(namespace string) bool {
	return string(s.key[1:len(s.key)-3-api.SessionBytes]) == namespace
}

// find gives a session of the present namespace, which is valid until the next find. It counts as a read of the row.
func (c *Cache) find(tx *state.Tx, id *[api.SessionBytes]byte) *session {
	if c.bytes > c.limit {
		c.shrink()
	}
	s := c.last
	if s == nil || *s.id() != *id {
		s = c.byID[*id]
	}
	if s == nil || !s.isIn(tx.Namespace) {
		if s != nil {
			c.evict(s)
		}
		s = c.load(tx.Namespace, id)
	}
	c.last = s
	tx.Spend(api.RowWorkBytes + len(s.key))
	return s
}

func (c *Cache) load(namespace string, id *[api.SessionBytes]byte) *session {
	invariant.Assert(c.store.HasOverlay(c), "only the last Tx that was opened on a store is used")
	s := c.spare
	if c.spare = nil; s == nil {
		s = new(session)
	}
	key := append(s.key[:0], byte(state.Sessions)).Name(namespace).Bytes(id[:]...).In(state.WholePartition)
	*s = session{key: key, keySum: state.Sum(xxhash.Sum64(key)), older: c.ring.older, newer: &c.ring}
	if value, ok := c.store.GetUnder(key); ok {
		state.Decode(value, &s.Session)
		s.exists, s.stored, s.storedUpTo = true, true, s.Highest
	}
	s.older.newer, c.ring.older, c.byID[*id] = s, s, s
	c.bytes += rowBytes
	return s
}

// save takes a change of a session into the digest, together with a sum of what else has changed.
func (c *Cache) save(s *session, exists bool, sum state.Sum) {
	s.exists, s.dirty = exists, true
	c.store.NoteSum(uint64((s.keySum + sum).Of(s.DoneBelow, s.Highest, uint64(s.KeepUntilMs), uint64(s.ScheduledMs))))
}

// replyKey appends the key of a reply's row.
func (s *session) replyKey(key state.Key, number uint64) state.Key {
	return append(key, byte(state.Replies)).Bytes(s.key[1 : len(s.key)-2]...).Uint(number).In(state.WholePartition)
}

// replyWork is what a reply's row counts for, apart from its value.
func (s *session) replyWork() int { return api.RowWorkBytes + len(s.key) + 8 }

func (s *session) search(number uint64) (place int, found bool) {
	place, found = slices.BinarySearchFunc(s.replies[s.gone:], number, func(r reply, n uint64) int { return cmp.Compare(r.number, n) })
	return s.gone + place, found
}

// rowOf is replyKey for a key that is valid until the next call.
func (c *Cache) rowOf(s *session, number uint64) []byte {
	c.buffer = s.replyKey(c.buffer[:0], number)
	return c.buffer
}

func (c *Cache) replyTo(tx *state.Tx, s *session, number uint64) (data []byte, ok bool) {
	if i, found := s.search(number); found {
		data, ok = s.replies[i].data, true
	} else if number <= s.storedUpTo {
		data, ok = c.store.GetUnder(c.rowOf(s, number))
	}
	tx.Spend(s.replyWork() + len(data))
	if len(data) == 0 {
		return nil, ok // as from a row
	}
	return data, ok
}

// addReply keeps data, which must never change.
func (c *Cache) addReply(tx *state.Tx, s *session, number uint64, data []byte) {
	tx.CountInsert(len(s.key)+8, len(data))
	switch {
	case len(data) > maxCachedReplyBytes:
		c.storeReply(s, reply{number, data})
		return
	case number > s.Highest:
		s.replies = append(s.replies, reply{number, data})
	default:
		i, _ := s.search(number)
		s.replies = slices.Insert(s.replies, i, reply{number, data})
	}
	c.bytes += rowBytes + len(data)
}

func (c *Cache) storeReply(s *session, r reply) {
	c.store.WriteBack(c.rowOf(s, r.number), r.data, false, true)
	s.storedUpTo = max(s.storedUpTo, r.number)
}

// scanReplies visits those of [from, to) in order. The session has none below from.
func (c *Cache) scanReplies(s *session, from, to uint64, visit func(number uint64, data []byte) (more bool)) {
	if s.storedUpTo < from {
		for _, r := range s.replies[s.gone:] {
			if r.number >= to || !visit(r.number, r.data) {
				break
			}
		}
		return
	}
	for len(s.replies) > 0 && s.replies[s.gone].number < to {
		c.storeReply(s, c.takeFirst(s))
	}
	c.store.ScanUnder(s.replyKey(nil, from), s.replyKey(nil, to), func(key, value []byte) bool {
		return visit(binary.BigEndian.Uint64(state.Key(key).Parts()[api.SessionBytes:]), value)
	})
}

// deleteUnseen deletes any replies from first to last, without looking for their rows. The session has none below first.
func (c *Cache) deleteUnseen(tx *state.Tx, s *session, first, last uint64) {
	tx.Spend(int(last+1-first) * s.replyWork())
	for number := first; number <= min(last, s.storedUpTo); number++ {
		c.store.WriteBack(c.rowOf(s, number), nil, true, false)
	}
	for len(s.replies) > 0 && s.replies[s.gone].number <= last {
		c.takeFirst(s)
	}
}

// takeFirst leaves replies empty if it takes the last.
func (c *Cache) takeFirst(s *session) reply {
	first := s.replies[s.gone]
	s.replies[s.gone].data = nil
	c.bytes -= rowBytes + len(first.data)
	if s.gone++; s.gone > len(s.replies)*3/4 {
		s.replies, s.gone = slices.Delete(s.replies, 0, s.gone), 0
	}
	return first
}

// shrink writes back a row at a time. A busy session whose turn has come is simply read again.
func (c *Cache) shrink() {
	for c.bytes > c.limit {
		if s := c.ring.newer; len(s.replies) > 0 {
			c.storeReply(s, c.takeFirst(s))
		} else {
			c.evict(s)
		}
	}
}

func (c *Cache) evict(s *session) {
	c.writeBack(s)
	s.older.newer, s.newer.older = s.newer, s.older
	delete(c.byID, *s.id())
	c.bytes -= rowBytes
	c.last, c.spare = nil, s
}

func (c *Cache) writeBack(s *session) {
	for len(s.replies) > 0 {
		c.storeReply(s, c.takeFirst(s))
	}
	s.replies = nil
	if s.dirty {
		size := s.SizeVT()
		c.buffer = slices.Grow(c.buffer[:0], size)[:size]
		_, _ = s.MarshalToSizedBufferVT(c.buffer) // Generated code cannot fail.
		c.store.WriteBack(s.key, c.buffer, s.stored, s.exists)
		s.stored, s.dirty = s.exists, false
	}
}

// WriteBack is part of store.Overlay.
func (c *Cache) WriteBack(byte) {
	for s := c.ring.newer; s != &c.ring; s = s.newer {
		c.writeBack(s)
	}
	invariant.Assert(c.bytes == len(c.byID)*rowBytes, "the cache counts its sessions and their replies")
}

// Invalidate is part of store.Overlay.
func (c *Cache) Invalidate(byte) {
	for len(c.byID) > 0 {
		c.evict(c.ring.newer)
	}
}

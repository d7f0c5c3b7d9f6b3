package driver

import (
	"context"
	"hash/maphash"
	"sync/atomic"

	"keelson.dev/keelson/api"
)

// Prefetched is a key that has come with a claimed run. It must be used or dropped, since it may hold a turn.
type Prefetched struct {
	key   *api.KeyValue
	index uint64
	heard *keysHeard
	// line is nil if it came without a turn.
	line  *turnLine
	taken atomic.Bool
}

// ReceivePrefetched takes in the keys that have come with a claim, and gives them in the order of its runs.
func (d *Driver) ReceivePrefetched(namespace string, claimed *api.ClaimResult) []Prefetched {
	n := 0
	for _, run := range claimed.GetRuns() {
		n += len(run.Prefetched)
	}
	if n == 0 {
		return nil
	}
	heard := d.keysHeardIn(claimed.Partition)
	all := make([]Prefetched, 0, n)
	d.turnLines.mu.Lock()
	defer d.turnLines.mu.Unlock()
	for _, run := range claimed.Runs {
		for _, p := range run.Prefetched {
			var line *turnLine
			if p.Turn != 0 {
				line = d.lineOf(keyName{namespace, p.Key.GetKey()})
				line.receive(p, claimed.Index)
			}
			all = append(all, Prefetched{key: p.Key, index: claimed.Index, heard: heard, line: line})
		}
	}
	return all
}

// Key is the key's name.
func (p *Prefetched) Key() string { return p.key.GetKey() }

// HasTurn tells whether Use may give a Turn, and a value that has no version yet.
func (p *Prefetched) HasTurn() bool { return p.line != nil }

// Use gives the key as TakeTurn does. It gives nothing if the key must be read after all.
func (p *Prefetched) Use(ctx context.Context) (*api.KeyValue, *Turn, error) {
	if p.taken.Swap(true) {
		return nil, nil, nil
	}
	l := p.line
	if l == nil {
		if p.heard.since(p.index, p.Key(), false) || p.heard.since(p.index, p.Key(), true) {
			return nil, nil, nil
		}
		return p.key, nil, nil
	}
	l.lock()
	l.expected--
	if l.value != nil && p.heard.since(l.index, l.key, false) { // The value has what was written in turn.
		l.breakChain()
	}
	return l.take(ctx, Swap{})
}

// Drop gives up a key that has not been used. Any goroutine may call it, at any time.
func (p *Prefetched) Drop() {
	if l := p.line; !p.taken.Swap(true) && l != nil {
		l.lock()
		defer l.unlock()
		l.expected--
		l.advance()
	}
}

// keysHeard keeps a step from being given a prefetched value that is older than one which its Driver has read or
// written. A real read gets that from the partition's index. But a busy Driver hears of a new entry every millisecond,
// so here the index is kept for each key, by its hash. A collision only costs a read.
type keysHeard struct {
	// any is the index for answers that may tell of any key.
	any   atomic.Uint64
	byKey [512]atomic.Uint64
}

var keySeed = maphash.MakeSeed()

// indexOf keeps what was written in a turn apart from all else.
func (h *keysHeard) indexOf(key string, inTurn bool) *atomic.Uint64 {
	const half = uint64(len(h.byKey) / 2)
	i := maphash.String(keySeed, key) % half
	if inTurn {
		i += half
	}
	return &h.byKey[i]
}

// since tells whether an answer may have shown the key as it was after a later entry than index. A nil keysHeard knows nothing.
func (h *keysHeard) since(index uint64, key string, inTurn bool) bool {
	return h == nil || max(h.any.Load(), h.indexOf(key, inTurn).Load()) > index
}

// keysHeardIn begins to keep track of a partition's keys, if it has not yet. It is nil for an unknown partition.
func (d *Driver) keysHeardIn(partition uint32) *keysHeard {
	lane := d.routes.Load().lanes[partition]
	if lane == nil {
		return nil
	}
	if lane.keysHeard.Load() == nil {
		d.prefetches.Store(true)
		lane.keysHeard.CompareAndSwap(nil, new(keysHeard))
		raiseTo(&lane.keysHeard.Load().any, lane.index.Load())
	}
	return lane.keysHeard.Load()
}

// noteQuery is called when a query has been answered.
func (l *lane) noteQuery(q *api.Query, reply *api.Reply) {
	h := l.keysHeard.Load()
	if h == nil {
		return
	}
	switch kind := q.Kind.(type) {
	case *api.Query_Get:
		// A read that only ends a turn is shown to nobody. One that only looks, and finds the key busy, is made again in turn.
		if q.Turn != api.Turn_TURN_UNSPECIFIED || q.EndsTurn == 0 {
			looks := q.Turn == api.Turn_TURN_NOT_YET || q.Turn == api.Turn_TURN_ONLY_LOOK
			raiseTo(h.indexOf(kind.Get.Key, looks && reply.GetBusy()), l.index.Load())
		}
	case *api.Query_Scan, *api.Query_Changes:
		raiseTo(&h.any, l.index.Load())
	}
}

// noteCommand is called when a command has been answered by the partition of a lane.
func (d *Driver) noteCommand(answerer *lane, cmd *api.Command, turn *Turn) {
	if !d.prefetches.Load() {
		return
	}
	note := func(key string) {
		site := d.lane(api.NameSlot(cmd.Namespace, key))
		if site == nil || site.keysHeard.Load() == nil {
			return
		}
		h, index := site.keysHeard.Load(), site.index.Load()
		if site != answerer { // It went through the relay, and the entry that applied it may be newer than any heard of.
			index++
		}
		raiseTo(h.indexOf(key, turn != nil && turn.unanswered && turn.line.key == key), index)
	}
	for _, condition := range cmd.Conditions {
		if key := condition.GetKey(); key != nil {
			note(key.Key)
		}
	}
	for _, effect := range cmd.Effects {
		if key := effect.WrittenKey(); key != "" {
			note(key)
		}
	}
}

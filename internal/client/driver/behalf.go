package driver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

// A node's Driver also works for thin clients, which may repeat a request through another node. So nothing that makes a write
// apply once can be kept here: the client brings the id, and all that is chosen for the command follows from that.

// clientRequest is a thin client's write, which is one command with effects and any number that only confirm reads.
type clientRequest struct {
	id       *api.RequestId
	prefix   []byte
	inDoubt  bool
	written  atomic.Bool
	confirms atomic.Uint32
}

type clientRequestKey struct{}

// OnBehalf has a shared Driver send the commands of ctx under a client's id. The client's session must have only one
// request at a time. It then serves all partitions, each of which keeps just one reply for it. prefix is that of the client's token.
// A push must have its route already, or each copy would get a random one.
func OnBehalf(ctx context.Context, id *api.RequestId, prefix []byte, inDoubt bool) context.Context {
	return context.WithValue(ctx, clientRequestKey{}, &clientRequest{id: id, prefix: prefix, inDoubt: inDoubt})
}

// behalf is the id of one command that is sent for a client.
type behalf struct {
	id      *api.RequestId
	inDoubt bool
}

// takeBehalf gives nil for a command that is the Driver's own, as is any with effects but the first.
func (d *Driver) takeBehalf(ctx context.Context, cmd *api.Command) *behalf {
	if !d.opts.Shared {
		return nil
	}
	r, ok := ctx.Value(clientRequestKey{}).(*clientRequest)
	if !ok || len(cmd.Effects) > 0 && r.written.Swap(true) {
		return nil
	}
	var part uint32
	if len(cmd.Effects) == 0 {
		part = r.confirms.Add(1)
	}
	session := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, part), r.id.Session...))
	copy(session[:], r.prefix)
	id := &api.RequestId{Session: session[:api.SessionBytes], Number: r.id.Number, DoneBelow: r.id.Number, FirstSentMs: r.id.FirstSentMs}
	return &behalf{id, r.inDoubt}
}

// doOnBehalf leaves it to the client to begin again after TOO_OLD, which is safe unless the outcome is unknown.
func (d *Driver) doOnBehalf(ctx context.Context, cmd *api.Command, b *behalf, turn *Turn) (*api.Reply, error) {
	d.dropEarlyDigests(cmd)
	size, refusal := prepare(cmd)
	if refusal != nil {
		return nil, &api.Error{Code: refusal.Code, Message: refusal.Message, OutcomeUnknown: b.inDoubt}
	}
	lane := d.lane(cmd.Slot)
	if lane == nil {
		return nil, errNoSlot(cmd.Slot)
	}
	room, weight := lane.roomFor(purposeOf(cmd, nil), size)
	if err := room.Acquire(ctx, weight); err != nil {
		return nil, giveUp(err, nil, b.inDoubt)
	}
	defer room.Release(weight)

	c := d.newCall(cmd.Slot, cmd.WaitMs)
	defer d.recycle(c)
	cmd.Id = b.id
	c.wire.Command, c.maybeApplied = c.encode(cmd), b.inDoubt
	if turn != nil {
		c.onSent = func() { turn.passAfter(cmd) }
	}
	reply, err := d.settleCommand(ctx, lane, c, cmd)
	d.noteCommand(lane, cmd, turn)
	if isLonePop(cmd) && cmd.Effects[0].GetPop().Route == "" {
		d.finders.notePop(cmd, reply)
	}
	switch refusal := Refusal(err); {
	case refusal.GetCode() == api.Code_CODE_TOO_OLD:
		d.setClock(refusal.TimeMs)
		refusal.OutcomeUnknown = c.maybeApplied && b.id.FirstSentMs != api.LongAgoMs
	case err != nil && c.maybeApplied && isLonePop(cmd) && !cmd.Abandoned && errors.Is(ctx.Err(), context.Canceled):
		// The client may have died. After a mere time-out it asks again, and a slow partition's jobs must then still be its own.
		again := &api.Command{Namespace: cmd.Namespace, Slot: cmd.Slot, WaitMs: cmd.WaitMs, Effects: cmd.Effects, Abandoned: true}
		d.cleanUp(func(ctx context.Context) { _, _ = d.doOnBehalf(ctx, again, b, nil) }) // If it fails, the leases run out.
	}
	return reply, err
}

// FirstSentMs is the time for the id of a command that is new now.
func (d *Driver) FirstSentMs() int64 { return d.clusterTime() }

// TellsOfSteps is true of a reply after which the next stale read in each partition must be linearizable.
func TellsOfSteps(reply *api.Reply) bool { return tellsOfSteps(reply) }

// FindJobs gives the span of the next partition in turn that has ready jobs for a pop without a route, or nothing after wait.
func (d *Driver) FindJobs(ctx context.Context, namespace string, pop *api.Pop, wait time.Duration) ([]*api.SlotSpan, error) {
	all := spanOf(namespace, "")
	if _, err := prepare(popCommand(namespace, all.slot, pop, 0)); err != nil {
		return nil, err
	}
	if err := d.spread(ctx, len(d.partsOf(all))); err != nil {
		return nil, err
	}
	f := d.finders.enter(d.life, queueName{namespace, pop.Queue})
	defer d.finders.leave(f)
	defer nudge(f.changed)
	for timeout := time.After(wait); ; {
		if p := f.claim(d, uint64(max(pop.Limit, 1)), wait); p != nil {
			f.expectPop(p)
			return []*api.SlotSpan{{Slot: p.span.slot, SlotEnd: p.span.end}}, nil
		}
		select {
		case <-f.changed:
			continue
		case <-timeout:
			return nil, d.checkReach(ctx, namespace, pop.Queue, d.partsOf(all))
		case <-ctx.Done():
		case <-d.life.Done():
		}
		return nil, giveUp(cmp.Or(ctx.Err(), d.Err()), nil, false)
	}
}

// checkReach asks one of the parts. A finder keeps its errors to itself, so a node that is cut off would seem to have an empty queue.
func (d *Driver) checkReach(ctx context.Context, namespace, queue string, parts []span) error {
	ctx, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	_, err := d.countJobs(ctx, namespace, queue, parts[rand.N(len(parts))])
	return err
}

// FindDead gives the spans of the partitions that have dead letters of a queue.
func (d *Driver) FindDead(ctx context.Context, namespace, queue string) (spans []*api.SlotSpan, err error) {
	parts, err := d.partsWithDead(ctx, namespace, queue)
	for _, part := range parts {
		spans = append(spans, &api.SlotSpan{Slot: part.slot, SlotEnd: part.end})
	}
	return spans, err
}

// PollWithCursors is Poll, with the cursor that follows each change. If there are no changes, it gives just the present cursor.
func (w *Watch) PollWithCursors(ctx context.Context, wait time.Duration) (changes []*api.Change, cursors []string, err error) {
	behind := &Watch{d: w.d, namespace: w.namespace, key: w.key, prefix: w.prefix, positions: map[span]uint64{}}
	behind.resume(w.Cursor())
	if changes, err = w.Poll(ctx, wait); err != nil {
		return nil, nil, err
	}
	// It must be cut just as w was, since each part's positions are its own from then on.
	before := behind.positions
	// A part with no change left in the page is as far as in w. Otherwise it would never move while pages are cut.
	behind.positions = maps.Clone(w.positions)
	spanOf := func(c *api.Change) span { return spanWith(w.positions, api.NameSlot(w.namespace, c.Key.Key)) }
	left := map[span]int{}
	for _, change := range changes {
		s := spanOf(change)
		behind.positions[s] = before[spanWith(before, s.slot)]
		left[s]++
	}
	size := 0
	for i := range len(changes) - 1 {
		s := spanOf(changes[i])
		behind.positions[s] = changes[i].Key.Version
		if left[s]--; left[s] == 0 {
			behind.positions[s] = w.positions[s]
		}
		cursors = append(cursors, behind.Cursor())
		if size += len(cursors[i]); size > maxCursorBytes {
			return changes[:i+1], cursors, nil
		}
	}
	return changes, append(cursors, w.Cursor()), nil
}

// maxCursorBytes bounds the cursors of one page, which grow with the number of partitions.
const maxCursorBytes = 64 << 10

func spanWith(spans map[span]uint64, slot uint32) span {
	for s := range spans {
		if s.slot <= slot && slot < s.end {
			return s
		}
	}
	return span{}
}

// Grant is what the Driver's own token allows, or nil if it needs none.
func (d *Driver) Grant() *api.Grant { return d.grant }

package mesh

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// The gateway can take a relay batch to any leader, but on a connection for that partition alone. Once its answer has named
// the leader's node, later batches take that node's link. That is only a shortcut, like a client's direct link: the node refuses
// a batch unless it leads, and whatever fails goes through the gateway after all. A batch that overtakes another is refused, and sent again.

// bulkTime is for how long a partition's batches follow a large one through the gateway, so that they stay behind it.
const bulkTime = 3 * time.Second

// destination is what is known of the way to a partition.
type destination struct {
	// leader is the node that answered last, or 0.
	leader atomic.Uint32
	// bulkAt is when the shortcut last had no room for a batch.
	bulkAt atomic.Pointer[time.Time]
}

// relay is a batch on its way. It is a gateway.Sender.
type relay struct {
	to    *destination
	slot  uint32
	batch []byte
	done  func(*api.Error)
}

// awaitedRelays are those that a connection has carried, by tag.
type awaitedRelays struct {
	mu      sync.Mutex
	byTag   map[uint64]*relay
	lastTag uint64
	ended   bool
}

// Relay takes a batch to the leader of the slot's partition. done must not block, and may be called before Relay returns.
func (m *Mesh) Relay(slot uint32, batch []byte, done func(*api.Error)) {
	partition := m.plan.Load().layout.Owner(slot).Id
	to, known := m.destinations.Load(partition)
	if !known {
		to, _ = m.destinations.LoadOrStore(partition, new(destination))
	}
	r := &relay{to.(*destination), slot, batch, done}
	if c := m.shortcut(r); c != nil {
		if tag := c.relays.add(r); tag != 0 {
			c.sendOrClose(&frame{relayFrame, partition, &api.Call{Tag: tag, Slot: slot, Relay: batch}})
			return
		}
	}
	suspect := r.to.leader.Load()
	if suspect != 0 && !m.link(suspect).hasFailed() {
		suspect = 0
	}
	m.forward(r, suspect)
}

func (l *link) hasFailed() bool {
	c := l.current.Load()
	return l.broken.Load() || c != nil && c.quiet.Load()
}

// shortcut is nil if the batch must go through the gateway. A node with one partition has nobody to share a write with.
func (m *Mesh) shortcut(r *relay) *conn {
	if len(r.batch) > MaxBytes {
		r.to.bulkAt.Store(new(time.Now()))
	}
	node, bulkAt := r.to.leader.Load(), r.to.bulkAt.Load()
	if node == 0 || node == m.cfg.Node || !m.Shares(m.cfg.Node) || bulkAt != nil && time.Since(*bulkAt) < bulkTime {
		return nil
	}
	l := m.link(node)
	c := l.current.Load()
	if c == nil {
		return l.hold(nil)
	}
	if c.quiet.Load() {
		return nil
	}
	if c.wire.Queued() >= congestedBytes {
		r.to.bulkAt.Store(new(time.Now()))
		return nil
	}
	return c
}

func (m *Mesh) forward(r *relay, suspect uint32) {
	m.cfg.Forward(r, []*api.Call{{Tag: 1, Slot: r.slot, Relay: r.batch, Suspect: suspect}})
}

// Answer takes the gateway's.
func (r *relay) Answer(answers []*api.Answer) {
	r.to.leader.Store(answers[0].Leader)
	r.done(errorOf(answers[0]))
}

func errorOf(answer *api.Answer) *api.Error {
	if len(answer.Reply) == 0 {
		return nil
	}
	var reply api.Reply
	if err := reply.UnmarshalVT(answer.Reply); err != nil {
		return api.Errorf(api.Code_CODE_INTERNAL, "the reply cannot be decoded: %v", err)
	}
	return reply.Error
}

// Answer takes those of this node's leaders to the batches that the connection has brought.
func (c *conn) Answer(answers []*api.Answer) {
	frames := make([]transport.Message, len(answers))
	for i, answer := range answers {
		frames[i] = &frame{receiptFrame, answer.Partition, answer}
	}
	c.sendOrClose(frames...)
}

func (c *conn) takeReceipt(answer *api.Answer) {
	switch r, err := c.relays.take(answer.Tag), errorOf(answer); {
	case r == nil:
	case err.GetCode() == api.Code_CODE_UNAVAILABLE:
		r.to.leader.CompareAndSwap(c.node, 0)
		c.forward(r, 0)
	case err.GetCode() == api.Code_CODE_OVERLOADED: // That node's own clients may have filled its route, which the gateway's link avoids.
		r.to.bulkAt.Store(new(time.Now()))
		r.done(err)
	default:
		r.done(err)
	}
}

// abandonRelays is for a connection that has ended.
func (c *conn) abandonRelays() {
	left := c.relays.takeAll(true)
	if len(left) > 0 && c.current.Load() == nil {
		c.broken.Store(true)
	}
	c.divertRelays(left)
}

// divertRelays names the node as suspect. The gateway's own links to it have rested, and each would need as long again to find it silent.
func (c *conn) divertRelays(byTag map[uint64]*relay) {
	for _, tag := range slices.Sorted(maps.Keys(byTag)) {
		c.forward(byTag[tag], c.node)
	}
}

func (a *awaitedRelays) takeAll(ended bool) map[uint64]*relay {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := a.byTag
	a.byTag, a.ended = nil, ended
	return all
}

// add gives 0 if the connection has ended.
func (a *awaitedRelays) add(r *relay) (tag uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended {
		return 0
	}
	if a.byTag == nil {
		a.byTag = map[uint64]*relay{}
	}
	a.lastTag++
	a.byTag[a.lastTag] = r
	return a.lastTag
}

func (a *awaitedRelays) take(tag uint64) *relay {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.byTag[tag]
	delete(a.byTag, tag)
	return r
}

package mesh

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/wire/transport"
)

const (
	// RedialDelay separates attempts to reach a peer.
	RedialDelay = 50 * time.Millisecond
	// DialTimeout is how long an attempt that was lost in a cut can keep a peer out once that is healed.
	DialTimeout = time.Second
	// heldMessages bounds what is kept of each group while a peer is being dialed. Raft repeats the rest.
	heldMessages = 8
	// A link is congested while congestedBytes wait to be written.
	congestedBytes = 1 << 20
	// A connection that no group needs is closed once it has brought nothing for one to two times idleTime.
	idleTime = 10 * time.Second
)

// link is the way to one node. Either side may dial, and both send on the connection that came about last.
type link struct {
	*Mesh
	node uint32
	// current is the last of conns, or nil. heardOn is the last to have brought a frame.
	current, heardOn atomic.Pointer[conn]

	// broken is set from when a connection has ended with relay batches on their way, until there is another.
	broken atomic.Bool

	changing sync.Mutex
	conns    []*conn
	// held is by partition, and is nil unless the node is being dialed.
	held   map[uint32][]transport.Message
	dialAt time.Time
}

// conn is one connection of a link.
type conn struct {
	*link
	wire   *transport.Conn
	relays awaitedRelays
	// receipts takes the answers to the batches that it brings.
	receipts gateway.Sender
	// used is set by each frame that arrives.
	used atomic.Bool
	// quiet is set from when the node has broken its promise of quick pings until its next frame.
	quiet atomic.Bool
}

// Send goes to a partition's replica on a node. It never blocks, and may lose the message.
func (m *Mesh) Send(node, partition uint32, message *replicapb.Message) {
	l, f := m.link(node), &frame{raftFrame, partition, message}
	c := l.current.Load()
	if c == nil {
		c = l.hold(f)
	}
	if c != nil {
		_ = m.cfg.Rounds.Send(c.wire, f) // Raft makes up for a lost message, and the reader for a dead connection.
	}
}

// IsCongested tells whether a node's link has more to carry than it can. Groups with much to send should then leave it to the others.
func (m *Mesh) IsCongested(node uint32) bool {
	c := m.link(node).current.Load()
	return c != nil && c.wire.Queued() >= congestedBytes
}

// hold keeps a frame for the connection that is being made, and dials if it may. It returns a connection that has come about meanwhile.
func (l *link) hold(f *frame) *conn {
	l.changing.Lock()
	defer l.changing.Unlock()
	if c := l.current.Load(); c != nil {
		return c
	}
	if l.held == nil && !time.Now().Before(l.dialAt) && l.start(l.dial) {
		l.held = map[uint32][]transport.Message{}
	}
	if f != nil && l.held != nil && len(l.held[f.partition]) < heldMessages {
		l.held[f.partition] = append(l.held[f.partition], f)
	}
	return nil
}

func (l *link) dial() {
	ctx, cancel := context.WithTimeout(l.ctx, DialTimeout)
	wire, err := l.cfg.Dial(ctx, l.node)
	cancel()
	if err == nil {
		l.Serve(l.node, wire)
	}
	l.changing.Lock()
	waiting := slices.Collect(maps.Keys(l.held))
	l.held, l.dialAt = nil, time.Now().Add(RedialDelay)
	l.changing.Unlock()
	l.lose(l.node, waiting)
}

// Serve takes a connection to a node, and reads it in the background.
func (m *Mesh) Serve(node uint32, wire *transport.Conn) {
	c := &conn{link: m.link(node), wire: wire}
	if c.receipts = c; m.cfg.Receipts != nil {
		c.receipts = m.cfg.Receipts(c)
	}
	c.changing.Lock()
	_ = wire.SendNow(slices.Concat(slices.Collect(maps.Values(c.held))...)...) // as in Send
	clear(c.held)
	c.conns = append(c.conns, c)
	c.current.Store(c)
	c.broken.Store(false)
	c.changing.Unlock()
	if !m.start(c.read) {
		c.end()
	}
}

// Disconnect ends the connections with a node, so that nothing more passes unless a new dial is accepted.
func (m *Mesh) Disconnect(node uint32) {
	l := m.link(node)
	l.changing.Lock()
	defer l.changing.Unlock()
	for _, c := range l.conns {
		go c.wire.Close()
	}
}

func (c *conn) read() {
	defer c.end()
	open, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go c.closeWhenIdle(open)
	c.wire.OnQuiet(func() {
		if c.heardOn.Load() == c {
			c.lose(c.node, c.partitions())
		}
		c.quiet.Store(true)
		c.divertRelays(c.relays.takeAll(false))
	})
	var seat beat.Seat
	for {
		frames, err := c.wire.Borrow()
		if err != nil || c.plan.Load().layout.Removed(c.node) {
			return
		}
		c.used.Store(true)
		c.quiet.Store(false)
		c.heardOn.Store(c)
		c.cfg.Rounds.Join(&seat)
		err = c.deliver(frames)
		c.cfg.Rounds.Leave(&seat)
		if err != nil {
			return
		}
	}
}

// closeWhenIdle also closes the connection when ctx ends. In a large cluster, every leader's node may once have relayed to every other.
func (c *conn) closeWhenIdle(ctx context.Context) {
	defer c.wire.Close()
	for needed := true; needed; needed = c.used.Swap(false) || c.Shares(c.node) {
		select {
		case <-time.After(idleTime):
		case <-ctx.Done():
			return
		}
	}
}

func (c *conn) deliver(frames [][]byte) error {
	var calls []*api.Call
	for _, data := range frames {
		// A log keeps its entries for long, and those of a quiet group must not pin all that came along with them.
		f, err := parseFrame(slices.Clone(data))
		if err != nil {
			return err
		}
		switch body := f.body.(type) {
		case *replicapb.Message:
			if g := c.group(f.partition); g != nil {
				g.Deliver(c.node, body, len(data))
			} else {
				c.sendOrClose(&frame{kind: absentFrame, partition: f.partition})
			}
		case *api.Call:
			calls = append(calls, &api.Call{Tag: body.Tag, Slot: body.Slot, Relay: body.Relay, Direct: true})
			if len(body.Relay) == 0 || body.Slot > api.DirectorySlot {
				return errBadFrame
			}
		case *api.Answer:
			c.takeReceipt(body)
		default:
			c.lose(c.node, []uint32{f.partition})
		}
	}
	if len(calls) > 0 {
		c.cfg.Forward(c.receipts, calls)
	}
	return nil
}

// sendOrClose is for frames that nobody would repeat.
func (c *conn) sendOrClose(frames ...transport.Message) {
	if c.cfg.Rounds.Send(c.wire, frames...) != nil {
		go c.wire.Close()
	}
}

// end does not count the node as lost if that is sending on another connection.
func (c *conn) end() {
	c.changing.Lock()
	c.conns = slices.DeleteFunc(c.conns, func(other *conn) bool { return other == c })
	var last *conn
	if len(c.conns) > 0 {
		last = c.conns[len(c.conns)-1]
	}
	c.current.Store(last)
	c.changing.Unlock()
	if last == nil || c.heardOn.Load() == c {
		c.lose(c.node, c.partitions())
	}
	c.abandonRelays()
	c.wire.Close()
}

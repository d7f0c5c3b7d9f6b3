package hosting

import (
	"context"
	"time"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/node/mesh"
	"keelson.dev/keelson/internal/wire/transport"
)

const (
	// A lane that still has maxLaneBytes to write, or whose node's link is congested, is too narrow. It then rests for narrowTime.
	maxLaneBytes = 4 << 20
	narrowTime   = 2 * time.Second
	// idleLaneTime is how long a lane outlasts its last use.
	idleLaneTime = 10 * time.Second
)

// lane takes a leader's stretches to one follower, and nothing else, so that no append waits behind them. The leader dials it.
// Whatever it cannot take at once is dropped, and the follower executes that. It belongs to the loop.
type lane struct {
	conn             *transport.Conn
	dialing          bool
	usedAt, restsTil time.Duration
	narrowness       narrowness
}

func (l *loop) sendStretch(node uint32, m *replicapb.Message) {
	way, now := &l.peer(node).lane, l.Mono()
	way.usedAt = now
	switch {
	case way.dialing || now < way.restsTil:
	case way.conn == nil:
		l.dialLane(node, way)
	case way.conn.Queued() >= maxLaneBytes || l.cfg.Mesh.Shares(node) && l.cfg.Mesh.IsCongested(node):
		way.restsTil = now + narrowTime
	default:
		if rest := way.narrowness.restFor(now, way.conn.Path()); rest > 0 {
			l.logger.Info("rows would delay the log on the way to a follower, which executes it instead", "peer", node, "for", rest)
			go way.conn.Close() // On an idle one, pings spoil the kernel's figures.
			way.conn, way.restsTil = nil, now+rest
			return
		}
		_ = way.conn.Send(m) // The reader finds a dead connection.
	}
}

func (l *loop) dialLane(node uint32, way *lane) {
	way.dialing = true
	l.working.Go(func() {
		ctx, cancel := context.WithTimeout(l.ctx, mesh.DialTimeout)
		conn, err := l.cfg.DialLane(ctx, node)
		cancel()
		if err == nil {
			conn.ReuseUpTo(maxLaneBytes) // The stretches of a leader that is behind are just over the usual bound.
			l.post(func() { way.conn, way.dialing = conn, false })
			l.readLane(node, conn)
		}
		l.post(func() {
			if way.conn == conn || err != nil {
				way.conn, way.dialing, way.restsTil = nil, false, l.Mono()+mesh.RedialDelay
			}
		})
	})
}

// ServeLane takes a lane that the partition's leader has dialed.
func (h *Hosted) ServeLane(node uint32, accept func() (*transport.Conn, error)) error {
	return h.serve(accept, func(l *loop, conn *transport.Conn) { l.readLane(node, conn) })
}

// readLane closes the connection when that has failed, or this life is over.
func (l *loop) readLane(node uint32, conn *transport.Conn) {
	defer conn.Close()
	defer context.AfterFunc(l.ctx, func() { conn.Close() })()
	for {
		messages, err := receiveFromPeer(conn)
		if err != nil {
			return
		}
		taken := make(chan struct{})
		l.post(func() {
			defer close(taken)
			for _, m := range messages {
				if m.Stretch != nil && m.Raft == nil {
					l.partition.Receive(node, m)
				}
			}
		})
		select { // Stretches count toward the node's memory only once the replica has them.
		case <-taken:
		case <-l.ctx.Done():
			return
		}
	}
}

// allLanesRest tells that rows would reach nobody, and so are not worth noting.
func (l *loop) allLanesRest(now time.Duration) bool {
	for _, p := range l.peers {
		if now >= p.lane.narrowness.restEnds {
			return false
		}
	}
	return len(l.peers) > 0
}

// laneBytes is what the lanes have yet to write.
func (l *loop) laneBytes() (bytes int) {
	for _, p := range l.peers {
		if p.lane.conn != nil {
			bytes += p.lane.conn.Queued()
		}
	}
	return bytes
}

func (l *loop) closeIdleLanes(now time.Duration) {
	for _, p := range l.peers {
		if way := &p.lane; way.conn != nil && now-way.usedAt > idleLaneTime {
			go way.conn.Close()
			way.conn = nil
		}
	}
}

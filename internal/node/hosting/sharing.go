package hosting

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/node/mesh"
)

// A replica whose node has several partitions shares the node's links (package mesh), rounds and alarms (package beat).
// It still makes a connection of its own to a peer (peers.go) for whatever would hold up the others.

const (
	// mailBytes bounds the messages that wait for a loop that hangs. It is well above what a leader has in flight.
	mailBytes = 24 << 20
	// letterBytes is about what a decoded message takes besides its own bytes.
	letterBytes = 512
	// On a congested link, a message is bulky from congestedBulkBytes on.
	congestedBulkBytes = 2 << 10
	// Messages follow a bulky append on its connection for at least minBulkTime, and until it is acknowledged or maxBulkTime has passed.
	minBulkTime = time.Second
	maxBulkTime = 2 * arrivalTime
	// A connection that was needed only for bulk is closed after idleBulkTime.
	idleBulkTime = time.Minute
	// If it cannot be made, bulk takes the node's link for bulkRedialDelay.
	bulkRedialDelay = 2 * time.Second
)

// mailbox has what the node's links have brought. Unlike the inbox, it never makes their readers wait.
type mailbox struct {
	mu      sync.Mutex
	letters []letter
	bytes   int
	// spare belongs to the turn.
	spare []letter
}

// letter has no message if the node is lost.
type letter struct {
	from    uint32
	message *replicapb.Message
}

// bulk is what a peer has lately been sent, or has sent, on the group's own connection.
type bulk struct {
	usedAt time.Duration
	// appendAt is when the last bulky append was sent, and unacknowledged is its last index, or 0.
	appendAt       time.Duration
	unacknowledged uint64
}

// sharesNode tells whether the node has several partitions, and may use its links for them.
func (l *loop) sharesNode() bool { return l.cfg.Mesh.Shares(l.cfg.Replica.Node) }

// Deliver is that of mesh.Group.
func (l *loop) Deliver(from uint32, m *replicapb.Message, bytes int) {
	box := &l.mailbox
	box.mu.Lock()
	if box.bytes < mailBytes {
		box.letters, box.bytes = append(box.letters, letter{from, m}), box.bytes+bytes+letterBytes
	}
	box.mu.Unlock()
	if !l.onBeat.Load() || !changesNothing(m.GetRaft(), l.committed.Load()) {
		l.nudge()
	}
}

// changesNothing is true of an answer that commits no entry and confirms no read, and so can wait for the next beat.
func changesNothing(w *replicapb.Raft, committed uint64) bool {
	kind := raftpb.MessageType(w.GetType())
	return kind == raftpb.MsgAppResp && !w.Reject && w.Index <= committed || kind == raftpb.MsgHeartbeatResp && len(w.Context) == 0
}

// Lost is that of mesh.Group.
func (l *loop) Lost(node uint32) {
	if l.cfg.Mesh.Shares(node) {
		l.Deliver(node, nil, 0)
	}
}

func (l *loop) takeMail() {
	box := &l.mailbox
	box.mu.Lock()
	letters := box.letters
	box.letters, box.bytes = box.spare, 0
	box.mu.Unlock()
	for _, letter := range letters {
		if letter.message == nil {
			l.partition.Unreachable(letter.from)
		} else {
			l.receive(letter.from, letter.message)
		}
	}
	clear(letters)
	if box.spare = letters[:0]; cap(letters) > inboxEvents {
		box.spare = nil
	}
}

func (l *loop) receive(from uint32, m *replicapb.Message) {
	if w := m.Raft; raftpb.MessageType(w.GetType()) == raftpb.MsgAppResp && !w.Reject {
		if b := &l.peer(from).bulk; w.Index >= b.unacknowledged {
			b.unacknowledged = 0
		}
	}
	l.partition.Receive(from, m)
}

// needsOwnConnection is true of a bulky message, and of those that must not overtake one. Appends that did would be
// refused, and heartbeats would have it sent again.
func (l *loop) needsOwnConnection(p *peer, m *replicapb.Message) bool {
	b, entries := &p.bulk, m.GetRaft().GetEntries()
	bytes := 0
	for _, e := range entries {
		bytes += len(e.Data)
	}
	bulky := m.Chunk != nil || bytes > mesh.MaxBytes || bytes > congestedBulkBytes && l.cfg.Mesh.IsCongested(p.node)
	if !bulky && b.appendAt == 0 {
		return false
	}
	now := l.Mono()
	switch age := now - b.appendAt; {
	case bulky && len(entries) > 0:
		b.appendAt, b.unacknowledged = now, m.Raft.Index+uint64(len(entries))
	case age > maxBulkTime || age > minBulkTime && b.unacknowledged == 0:
		b.appendAt = 0
	}
	b.usedAt = now
	if p.conn == nil { // Nothing else waits for a dial.
		return (p.dialing || now >= p.dialAt) && (bulky || b.appendAt != 0 && raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgApp)
	}
	return bulky || b.appendAt != 0
}

// closeIdleConnections also ends those from before the node's links could be used.
func (l *loop) closeIdleConnections(now time.Duration) {
	for node, p := range l.peers {
		if p.conn != nil && now-p.bulk.usedAt > idleBulkTime && l.cfg.Mesh.Shares(node) {
			go p.conn.Close()
			p.conn = nil
		}
	}
}

// shareAlarm has the node's clock ask for a turn at about that time.
func (l *loop) shareAlarm(now, at time.Duration) {
	if l.sharedAlarmAt <= now || at < l.sharedAlarmAt {
		l.sharedAlarmAt = at
		l.clock.WakeAt(l.booted.Add(at), l.writer.wake)
	}
}

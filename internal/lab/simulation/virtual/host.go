package virtual

import (
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/witness"
)

// Host is the replica.Host and the replica.Witness of one group's replica in a process.
type Host struct {
	*Process
	Group uint32
}

// Envelope is the message that a Host sends.
type Envelope struct {
	Group uint32
	bytes []byte
}

// Open decodes a copy of its own for each delivery.
func (e Envelope) Open() *replicapb.Message {
	m := new(replicapb.Message)
	if err := m.UnmarshalVT(e.bytes); err != nil {
		panic(err) // Send encoded it
	}
	return m
}

// Send encodes m, as a real connection would.
func (h Host) Send(to uint32, m *replicapb.Message) {
	bytes, _ := m.MarshalVT() // never fails
	h.Process.Send(to, Envelope{h.Group, bytes})
}

// Load reads the node's shared memory.
func (h Host) Load() witness.Mark { return h.node.marks[h.Group].Mark }

// Store writes the node's shared memory.
func (h Host) Store(m witness.Mark) {
	if !h.dead.Load() {
		h.node.marks[h.Group] = page{m, h.Founded()}
	}
}

// Founded reads the node's shared memory.
func (h Host) Founded() uint64 { return h.node.marks[h.Group].founded }

// NoteFounded writes the node's shared memory.
func (h Host) NoteFounded(index uint64) {
	if !h.dead.Load() {
		h.node.marks[h.Group] = page{h.Load(), max(h.Founded(), index)}
	}
}

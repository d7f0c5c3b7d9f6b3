package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// link stands in for the gateway: it takes a process's calls to the node that it believes to lead.
// It is less patient than the real one and sometimes asks any node, so that copies of a call race,
// and deposed leaders get calls too.
type link struct {
	c       *cluster
	process *virtual.Process
	// layout is the newest that the process has heard of.
	layout  *api.Layout
	guesses map[uint32]uint32 // by partition
	pending []*attempt
}

// request is a call, with the partition that its sender takes to own the slot.
type request struct {
	*api.Call
	partition uint32
}

type attempt struct {
	tag  uint64
	node uint32
	done func(*api.Answer)
}

// newLink calls learned whenever the layout has changed.
func newLink(c *cluster, node uint32, process *virtual.Process, layout *api.Layout, learned func()) *link {
	l := &link{c: c, process: process, layout: layout, guesses: map[uint32]uint32{}}
	l.follow(node, learned)
	return l
}

// follow hears of newer layouts late, and skips some.
func (l *link) follow(node uint32, learned func()) {
	c := l.c
	l.process.After(20*time.Millisecond+c.upTo(time.Second), func() {
		if newer := c.layouts[slices.Index(c.layouts, l.layout)+1:]; len(newer) > 0 && !c.deaf[node] {
			l.layout = pick(c, []*api.Layout{c.layout, pick(c, newer)})
			learned()
		}
		l.follow(node, learned)
	})
}

// attempt sends one copy of a call. done gets nil if no answer comes in time.
func (l *link) attempt(call *api.Call, wait time.Duration, done func(*api.Answer)) {
	p := l.layout.Owner(call.Slot)
	if l.c.Chance(l.c.wander) { // through a gateway that is behind
		p = pick(l.c, l.c.layouts[:slices.Index(l.c.layouts, l.layout)+1]).Owner(call.Slot)
	}
	node := l.guesses[p.Id]
	if node == 0 || call.Stale || l.c.Chance(l.c.wander) {
		node = pick(l.c, p.Hosts())
	}
	l.attemptAt(node, p.Id, call, wait, func(answer *api.Answer) {
		switch {
		case call.Stale:
		case answer != nil && answer.Index != 0:
			l.guesses[p.Id] = node
		case l.guesses[p.Id] == node:
			l.guesses[p.Id] = 0
		}
		done(answer)
	})
}

func (l *link) attemptAt(node, partition uint32, call *api.Call, wait time.Duration, done func(*api.Answer)) {
	call = proto.CloneOf(call)
	call.Tag = l.c.next()
	sent := l.c.Now()
	l.pending = append(l.pending, &attempt{call.Tag, node, func(answer *api.Answer) {
		l.c.noteAnswer(call, sent, answer)
		done(answer)
	}})
	l.process.Send(node, request{call, partition})
	timeout := wait + 10*time.Millisecond + l.c.upTo(2*time.Second)
	if l.c.layout.Addr(node) == "" && l.c.down[node] {
		timeout = time.Millisecond // Only a very old layout names it, and nothing listens there.
	}
	l.process.After(timeout, func() { l.end(call.Tag, nil) })
}

func (l *link) receive(answer *api.Answer) {
	l.c.trace.Write(binary.BigEndian.AppendUint64(api.Encode(answer), uint64(l.c.Now())))
	l.end(answer.Tag, answer)
}

func (l *link) end(tag uint64, answer *api.Answer) {
	if i := slices.IndexFunc(l.pending, func(a *attempt) bool { return a.tag == tag }); i >= 0 {
		a := l.pending[i]
		l.pending = slices.Delete(l.pending, i, i+1)
		a.done(answer)
	}
}

func (l *link) broke(node uint32) {
	for _, a := range slices.Clone(l.pending) {
		if a.node == node {
			l.end(a.tag, nil)
		}
	}
}

func replyOf(answer *api.Answer) *api.Reply {
	reply := new(api.Reply)
	if err := reply.UnmarshalVT(answer.Reply); err != nil {
		panic(err)
	}
	return reply
}

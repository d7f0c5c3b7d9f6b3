package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/wire/transport"
)

// Past these, a route refuses calls as OVERLOADED. The bytes always fit in a link's queue.
const (
	routeCalls = 1 << placeBits
	routeBytes = transport.MaxQueuedBytes * 3 / 4
	// Past sharedBytes, a route takes a client's call only if it then still has as much room as all of that client's
	// calls take. So the heaviest clients are refused first. One SDK by itself keeps below this.
	sharedBytes = routeBytes * 2 / 3
	// The fields of a command of up to shortCommandBytes are not counted.
	shortCommandBytes = 512
	// framingBytes is about what a call takes on a link besides its body and its grant.
	framingBytes = 32
	// A replica's loop writes to the sockets of this many clients itself, which spares them a goroutine's wake-up. The
	// rest of a crowd get goroutines, or a partition would spend its time in system calls.
	writesOnLoop = 8
)

// route is the way to one target. It has no notion of who leads: it asks all of the partition's
// nodes for a link and takes the first that is granted. When the link breaks, falls silent or is
// closed by a deposed leader, it seeks another and sends again whatever is unanswered. That is
// safe, since reads change nothing and commands apply once.
//
// Every leader may have a route to every other, so one without calls must cost no time. Its link
// rests, and if that breaks the route ends, and does not seek.
type route struct {
	gateway *Gateway
	to      Target

	mu      sync.Mutex
	link    Link // nil while seeking
	pending pendingCalls
	bytes   int
	ended   bool
	// hosts are the nodes to ask, and linked the one that link goes to. reseek ends the search or the link.
	hosts  []uint32
	linked uint32
	reseek context.CancelFunc
	// heardAt is when the link was made, or last brought an answer.
	heardAt time.Time
	// doubted is the last node whose link was dropped on a client's word, and doubtedAt is when.
	doubted   uint32
	doubtedAt time.Time

	// These belong to withdraw.
	withdrawing sync.Mutex
	looks       atomic.Uint64
}

// pending is a call that waits for its answer, under a tag of the route's.
type pending struct {
	body  []byte
	grant *api.Grant
	kind  bodyKind
	// abandonOnClose is the call's field of that name.
	abandonOnClose bool
	// counted is set while it is among its client's waits, and surplus if it has found no room there.
	counted, surplus bool
	slot             uint32
	weight           uint32
	// sends counts the links that it has gone out on.
	sends uint32
	from  Sender
	tag   uint64 // the sender's
	// waitingSince is when it last found itself without a link.
	waitingSince time.Time
}

type bodyKind uint8

const (
	commandBody bodyKind = iota
	queryBody
	relayBody
	cutBody
)

func bodyOf(call *api.Call) ([]byte, bodyKind) {
	switch {
	case len(call.Command) > 0:
		return call.Command, commandBody
	case len(call.Query) > 0:
		return call.Query, queryBody
	case len(call.Relay) > 0:
		return call.Relay, relayBody
	}
	return call.Cut, cutBody
}

var commandShape = format.ShapeOf(new(api.Command).ProtoReflect().Descriptor())

// weigh is what a call counts for in routeBytes. A long command counts by its fields if those are many, since
// a link is first come, first served, and the leader decodes whatever stands in front of another client's call.
func weigh(call *api.Call) uint32 {
	body, _ := bodyOf(call)
	bytes := len(body)
	if len(call.Command) > shortCommandBytes {
		needs, _ := commandShape.Needs(body) // The leader refuses what is malformed, or has too many.
		bytes = max(bytes, min(needs.Fields, api.MaxFields)*api.FieldBytes)
	}
	return uint32(bytes + call.Grant.SizeVT() + framingBytes)
}

func (p *pending) call(tag uint64) *api.Call {
	call := &api.Call{Tag: tag, Slot: p.slot, Grant: p.grant, Surplus: p.surplus}
	if client, ok := p.from.(*served); ok {
		call.Client = client.number
	}
	switch p.kind {
	case commandBody:
		call.Command = p.body
	case queryBody:
		call.Query = p.body
	case relayBody:
		call.Relay = p.body
	case cutBody:
		call.Cut = p.body
	}
	return call
}

// isOrphan tells whether the call's client has gone, or the caller that this client made it for.
func (p *pending) isOrphan() bool {
	client, ok := p.from.(*served)
	return ok && (client.gone.Load() || client.Awaits != nil && !client.Awaits(p.tag) || p.kind == queryBody && client.withdrawn.seeks(p.tag))
}

// settle is for a call that is about to be answered or withdrawn.
func (p *pending) settle() {
	if client, ok := p.from.(*served); ok {
		client.settled.Add(int64(costOf(p.weight)))
	}
}

// hasRoom is for a caller who holds mu.
func (r *route) hasRoom(p *pending) bool {
	bytes := r.bytes + int(p.weight)
	if client, ok := p.from.(*served); ok && bytes > sharedBytes {
		bytes += max(int(client.unanswered.Load()), int(p.weight))
	}
	return r.pending.len() < routeCalls && bytes <= routeBytes
}

// add reports false if the route has ended. Otherwise it uses up the slice.
func (r *route) add(from Sender, batch []*api.Call) bool {
	var refused []pending
	accepted := batch[:0]
	weights := slices.Grow(make([]uint32, 0, stackMessages), len(batch))
	for _, call := range batch {
		weights = append(weights, weigh(call))
	}

	waiter := countingWaits(from)

	r.mu.Lock()
	if r.ended {
		r.mu.Unlock()
		return false
	}
	if suspect := batch[len(batch)-1].Suspect; suspect != 0 {
		r.doubt(suspect)
	}
	link := r.link
	for i, call := range batch {
		p := pending{grant: call.Grant, slot: call.Slot, weight: weights[i], from: from, tag: call.Tag, abandonOnClose: call.AbandonOnClose}
		p.body, p.kind = bodyOf(call)
		if !r.hasRoom(&p) {
			refused = append(refused, p)
			continue
		}
		p.surplus = !waiter.admitWait(&p)
		call.Surplus = p.surplus
		if link == nil {
			p.waitingSince = time.Now()
		} else {
			p.sends = 1
			accepted = append(accepted, call)
		}
		call.Tag = r.pending.add(p)
		r.bytes += int(p.weight)
	}
	r.mu.Unlock()

	send(link, accepted)
	if len(refused) > 0 {
		refuse(refused, api.Errorf(api.Code_CODE_OVERLOADED, "too many requests are waiting for partition %d: try again", r.to.Partition))
	}
	return true
}

func send(link Link, calls []*api.Call) {
	if link != nil && len(calls) > 0 {
		link.send(calls)
	}
}

func refuse(calls []pending, err *api.Error) {
	reply := err.Encoded()
	var answers grouped[Sender, *api.Answer]
	for _, p := range calls {
		p.settle()
		answers.add(p.from, &api.Answer{Tag: p.tag, Reply: reply, Resent: p.sends > 0})
	}
	answers.drain(Sender.Answer)
}

// remove takes out the calls that pick chooses.
func (r *route) remove(pick func(tag uint64, p pending) bool) (removed []pending, link Link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for tag, p := range r.pending.all() {
		if pick(tag, *p) {
			p, _ := r.pending.take(tag)
			r.bytes -= int(p.weight)
			removed = append(removed, p)
		}
	}
	return removed, r.link
}

// withdraw drops the calls whose callers have gone, and tells the leader to drop those that are parked there.
// A pop may have leased jobs already, whose answer will now reach nobody. So it is sent once more, as abandoned.
//
// It must look at every call, and holds up the route meanwhile. So when a crowd leaves, one look serves all who wait for it.
func (r *route) withdraw() {
	looks := r.looks.Load()
	r.withdrawing.Lock()
	defer r.withdrawing.Unlock()
	if !r.looks.CompareAndSwap(looks, looks+1) {
		return // Another look has begun since this one was asked for.
	}
	var withdrawals []*api.Call
	removed, link := r.remove(func(tag uint64, p pending) bool {
		if !p.isOrphan() {
			return false
		}
		p.settle()
		withdrawals = append(withdrawals, &api.Call{Tag: tag})
		return true
	})
	send(link, withdrawals)
	var pops []*api.Call
	for _, p := range removed {
		if p.abandonOnClose && p.kind == commandBody && p.sends > 0 {
			pops = append(pops, &api.Call{Slot: p.slot, Grant: p.grant, Command: slices.Concat(p.body, abandonedField)})
		}
	}
	r.gateway.Forward(nobody{}, pops)
}

// abandonedField sets Command.abandoned when it is appended to an encoded command.
var abandonedField = api.Encode(&api.Command{Abandoned: true})

// nobody is the Sender of calls whose answers do not matter.
type nobody struct{}

func (nobody) Answer([]*api.Answer) {}

func (r *route) isEmpty() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pending.len() == 0
}

// deliver passes on answers that came from a node. It may run on the loop of a replica, and so must not block.
func (r *route) deliver(answers []*api.Answer, node uint32, bySender *grouped[Sender, *api.Answer]) {
	var behind []pending
	var surplus grouped[Sender, pending]
	var leader uint32
	if !r.to.Follower {
		leader = node
	}
	now := time.Now()

	r.mu.Lock()
	r.heardAt = now
	for _, answer := range answers {
		p, ok := r.pending.take(answer.Tag)
		if !ok {
			continue
		}
		r.bytes -= int(p.weight)
		if answer.Behind {
			p.sends = 0
			behind = append(behind, p)
			continue
		}
		if p.surplus && p.sends <= 1 && isBareRefusal(answer) {
			surplus.add(p.from, p)
			continue
		}
		p.settle()
		answer.Tag, answer.Resent, answer.Leader = p.tag, answer.Resent || p.sends > 1, leader
		bySender.add(p.from, answer)
	}
	r.mu.Unlock()

	writes := 0
	bySender.drain(func(to Sender, answers []*api.Answer) {
		writes++
		if client, ok := to.(*served); ok && node == r.gateway.node && writes > writesOnLoop {
			client.answer(answers, false)
		} else {
			to.Answer(answers)
		}
	})
	surplus.drain(func(to Sender, waits []pending) { to.(*served).refuseWaits(waits) })
	r.passOn(behind)
}

// passOn takes reads that a follower could not answer to the leader.
func (r *route) passOn(reads []pending) {
	switch {
	case len(reads) == 0:
	case r.to.Follower:
		var calls grouped[Sender, *api.Call]
		for _, p := range reads {
			calls.add(p.from, p.call(p.tag))
		}
		calls.drain(r.gateway.Forward)
	default:
		refuse(reads, api.Errorf(api.Code_CODE_UNAVAILABLE,
			"no replica of partition %d that can be reached has applied the index that the read asks for", r.to.Partition))
	}
}

// end takes a route that has no calls out of use, and reports whether it has ended.
func (r *route) end() bool {
	r.gateway.mu.Lock()
	defer r.gateway.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.ended && r.pending.len() == 0 {
		r.ended = true
		delete(r.gateway.routes, r.to)
	}
	return r.ended
}

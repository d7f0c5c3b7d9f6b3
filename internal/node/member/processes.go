package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

// A node is whichever process its address leads to. A machine that was frozen, and replaced under its name, still dials in
// that name when it wakes. So each dialer names its process, and the node that it dials calls the address back.
//
// A process that is not the one to answer there is refused, and loses its links. If nobody answers, the dialer keeps them,
// since a node that only takes no connections is still needed. But it is not believed when it says that its disk is old.
const (
	// callBackEvery is how long an answer counts for further dials, and separates the calls that get none.
	callBackEvery = 500 * time.Millisecond
	// callBackWait is how long a dial waits for the answer. It leaves the dialer most of its time.
	callBackWait = 250 * time.Millisecond
	// drainTime lets the replicas work off what a replaced process had sent before it was cut off.
	drainTime = 5 * time.Second
	// maxProcesses is how many of one node's are remembered although they have no link.
	maxProcesses = 16
)

// processes are those that have dialed this node.
type processes struct {
	life context.Context
	// whoIsAt names the process that answers at a node's address.
	whoIsAt func(ctx context.Context, node uint32) (string, error)
	// livesOn hears, once, of a process that still dials well after it was replaced. That it has links says nothing, since
	// a machine that loses power closes none.
	livesOn func(node uint32)

	mu      sync.Mutex
	byNode  map[uint32]map[string]*process
	calling sync.WaitGroup
}

type process struct {
	conns []*transport.Conn
	// placed says that the last call back has led to it, and replaced that the last to be answered has led to another.
	placed, replaced bool
	cutAt            time.Time
	// refusedAt is when it was first refused since it was last placed, and reported is set once livesOn has heard of it.
	refusedAt time.Time
	reported  bool
	// metAt is when it first dialed, and placedAt when the last call began that led to it.
	metAt, placedAt time.Time
	// called ends with the newest call back, or after callBackWait. It is nil while no call is due.
	called context.Context
	// again asks for one more call.
	again bool
}

func (p *process) hasLinks() bool {
	p.conns = slices.DeleteFunc(p.conns, (*transport.Conn).Ended)
	return len(p.conns) > 0
}

// admit reports whether a dialer may be the node that it says it is. With wait, it gives the call back a moment to tell.
func (all *processes) admit(node uint32, name string, wait bool) (_ *process, ok bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	known := all.byNode[node]
	if known == nil {
		known = map[string]*process{}
		all.byNode[node] = known
	}
	if known[name] == nil {
		maps.DeleteFunc(known, func(_ string, p *process) bool { return len(known) >= maxProcesses && !p.hasLinks() })
		known[name] = &process{metAt: time.Now()}
	}
	dialer := known[name]
	all.callBack(node, dialer)
	if called := dialer.called; wait && called != nil {
		all.mu.Unlock()
		<-called.Done()
		all.mu.Lock()
	}
	switch {
	case !dialer.replaced:
		dialer.refusedAt, dialer.reported = time.Time{}, false
	case dialer.refusedAt.IsZero():
		dialer.refusedAt = time.Now()
	case !dialer.reported && time.Since(dialer.refusedAt) >= drainTime:
		dialer.reported = true
		all.livesOn(node)
	}
	return dialer, !dialer.replaced
}

// standing tells whether a process has ever been found at its node's address, and whether another has been since.
func (all *processes) standing(node uint32, name string) (found, succeeded bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byNode[node][name]
	if p == nil {
		return false, false
	}
	for _, other := range all.byNode[node] {
		succeeded = succeeded || other.placedAt.After(p.metAt) && other.placedAt.After(p.placedAt)
	}
	return !p.placedAt.IsZero(), succeeded
}

// meet calls a process back, unless it is the last that was found at its address.
func (all *processes) meet(node uint32, name string) {
	if found, succeeded := all.standing(node, name); !found || succeeded {
		all.admit(node, name, false)
	}
}

// callBack needs mu. The calls go on for as long as a process has links and is not known to be at its address.
func (all *processes) callBack(node uint32, p *process) {
	if p.called != nil || all.life.Err() != nil {
		return
	}
	called, done := context.WithTimeout(all.life, callBackWait)
	p.called, p.again, p.placed = called, false, p.placed && p.hasLinks() // One that has lost its links may have been frozen.
	all.calling.Go(func() {
		ctx, cancel := context.WithTimeout(all.life, reachTime)
		began := time.Now()
		name, err := all.whoIsAt(ctx, node)
		cancel()
		all.judge(node, p, began, name, err == nil)
		done()
		sleep(all.life, callBackEvery)
		all.mu.Lock()
		defer all.mu.Unlock()
		if p.called = nil; (p.again || !p.placed) && p.hasLinks() {
			all.callBack(node, p)
		}
	})
}

func (all *processes) judge(node uint32, p *process, asked time.Time, atAddress string, answered bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.placed = answered && all.byNode[node][atAddress] == p; answered {
		p.replaced = !p.placed
	}
	if p.placed {
		p.placedAt = asked
	}
	if p.replaced && p.hasLinks() {
		p.cut()
	}
	for _, other := range all.byNode[node] { // This answer may be older than theirs, so each gets its own call.
		if p.placed && other != p && other.hasLinks() {
			other.again = true
			all.callBack(node, other)
		}
	}
}

func (p *process) cut() {
	for _, conn := range p.conns {
		go conn.Close()
	}
	p.conns, p.cutAt = nil, time.Now()
}

// own has a connection closed if its process turns out to have been replaced.
func (all *processes) own(node uint32, p *process, conn *transport.Conn) {
	all.mu.Lock()
	defer all.mu.Unlock()
	switch p.conns = append(p.conns, conn); {
	case p.replaced:
		p.cut()
	case !p.placed:
		all.callBack(node, p)
	}
}

// mayBeReplaced is replica.Config.MayBeReplaced.
func (all *processes) mayBeReplaced(node uint32) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.byNode[node] {
		if !p.placed && (p.hasLinks() || time.Since(p.cutAt) < drainTime) {
			return true
		}
	}
	return false
}

// wait follows the end of life.
func (all *processes) wait() {
	all.mu.Lock()
	clear(all.byNode) // From here on, callBack sees that life has ended.
	all.mu.Unlock()
	all.calling.Wait()
}

package part

import (
	"context"
	"runtime"
	"sync"
)

const (
	// Each unanswered request holds a goroutine, whose stack every collection must scan. So the partitions share
	// maxUnanswered of a kind evenly, within bounds. The upper one is a little more than a client lets through.
	maxUnanswered                    = 40_000
	minPerPartition, maxPerPartition = 256, 8192
	// keepSenders is how many goroutines stay for a partition's next requests, with the stack that they have grown.
	keepSenders = 512
	// Requests that wait on one context all take its lock, so senders share this many. One for each would be made and
	// canceled under the parent's mutex, and a long line at a mutex makes Go's collector quadratic.
	senderContexts = 1024
)

// senderPool has the goroutines that send one kind of request. Its methods are for one goroutine.
type senderPool struct {
	send         func(ctx context.Context, i int)
	perPartition int
	lanes        map[uint32]*lane
	contexts     [senderContexts]context.Context
	cancels      [senderContexts]context.CancelFunc
	unanswered   sync.WaitGroup
}

// lane has the senders of one partition, so that a partition that does not answer holds up no other.
type lane struct {
	mu      sync.Mutex
	senders int
	idle    []chan int // a stack: the sender that ran last is still in the processor's cache
	backlog []int
}

func newSenderPool(ctx context.Context, partitions int, send func(ctx context.Context, i int)) *senderPool {
	p := &senderPool{send: send, perPartition: min(max(maxUnanswered/partitions, minPerPartition), maxPerPartition), lanes: map[uint32]*lane{}}
	for i := range p.contexts {
		p.contexts[i], p.cancels[i] = context.WithCancel(ctx)
	}
	return p
}

// submit never waits. A request for which its partition has no sender left joins the backlog, which shows
// as generator lag, and in its latency all the same.
func (p *senderPool) submit(partition uint32, request int) {
	l := p.lanes[partition]
	if l == nil {
		l = new(lane)
		p.lanes[partition] = l
	}
	p.unanswered.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch top := len(l.idle) - 1; {
	case top >= 0:
		l.idle[top] <- request
		l.idle = l.idle[:top]
	case l.senders < p.perPartition:
		l.senders++
		go p.runSender(p.contexts[request%senderContexts], l, request)
	default:
		l.backlog = append(l.backlog, request)
	}
}

func (p *senderPool) runSender(ctx context.Context, l *lane, request int) {
	growStack(false)
	inbox := make(chan int, 1)
	for more := true; more; request, more = l.next(inbox, p.unanswered.Done) {
		if ctx.Err() == nil {
			p.send(ctx, request)
		}
	}
}

// growStack gives a sender the 8 KiB that a request needs, while there are few frames to copy. It is always passed false.
//
//go:noinline
func growStack(use bool) {
	if use { // The frame counts even if it is never touched.
		var frame [4 << 10]byte
		runtime.KeepAlive(&frame)
	}
}

// next waits for a sender's next request, if it is to have one. It calls settled once close would find the sender.
func (l *lane) next(inbox chan int, settled func()) (request int, more bool) {
	l.mu.Lock()
	switch {
	case len(l.backlog) > 0:
		inbox <- l.backlog[0]
		l.backlog = l.backlog[1:]
	case len(l.idle) < keepSenders:
		l.idle = append(l.idle, inbox)
	default:
		l.senders--
		close(inbox)
	}
	l.mu.Unlock()
	settled()
	request, more = <-inbox
	return request, more
}

// close waits for every request to return, and ends the senders.
func (p *senderPool) close() {
	p.unanswered.Wait()
	for _, l := range p.lanes {
		for _, inbox := range l.idle {
			close(inbox)
		}
	}
	for _, cancel := range p.cancels {
		cancel()
	}
}

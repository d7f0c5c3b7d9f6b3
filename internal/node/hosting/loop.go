package hosting

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/partition"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/transport"
)

// inboxEvents bounds what waits for the loop. An event is all that one read of a connection gave,
// and a connection is not read while the inbox is full.
const inboxEvents = 128

// loop is one life of a replica, from Open to Close, and its partition.Host. One goroutine owns the
// partition. All others reach it by posting a function to the inbox.
type loop struct {
	*Hosted
	partition *partition.Partition
	began     time.Time

	// ctx ends with this life, and takes all of its connections along.
	ctx     context.Context
	cancel  context.CancelFunc
	inbox   chan func()
	working sync.WaitGroup

	peers map[uint32]*peer
	// relays holds the callbacks of the batches that the gateway has not answered.
	relays    map[uint64]func(*api.Error)
	lastRelay uint64

	// These are written by the loop under Hosted.mu.
	leading, serving bool
	// turns counts the loop's turns, and stuck is set, under Hosted.mu, while it makes none.
	turns atomic.Uint64
	stuck bool
	// links says of each link from a gateway whether it needs a leader. It is under Hosted.mu.
	links map[*transport.Conn]bool
}

func newLoop(ctx context.Context, h *Hosted) *loop {
	l := &loop{
		Hosted: h, began: time.Now(), inbox: make(chan func(), inboxEvents),
		peers: map[uint32]*peer{}, relays: map[uint64]func(*api.Error){}, links: map[*transport.Conn]bool{},
	}
	l.ctx, l.cancel = context.WithCancel(ctx)
	return l
}

func (l *loop) run() (err error) {
	layout := l.layout.Load()
	if l.partition, err = partition.Open(l.cfg.Replica, l, layout); err == nil {
		l.change(func() { l.loop = l })
		l.working.Go(l.watchTurns)
		err = l.turn(layout)
	}
	l.cancel()
	l.change(func() { l.loop, l.problem = nil, err })
	l.working.Wait()
	if l.partition != nil {
		err = errors.Join(err, l.partition.Close())
	}
	return err
}

// turn runs until the replica stops.
func (l *loop) turn(layout *api.Layout) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var tickAt, wakeAt time.Duration
	for {
		select {
		case event := <-l.inbox:
			event()
		case <-timer.C:
			if wakeAt = 0; l.ctx.Err() != nil {
				return errors.New("the node is stopping")
			}
		}
		for range len(l.inbox) {
			(<-l.inbox)()
		}
		// Ticks that were missed are not made up for: a process that was paused should not blame its peers.
		if now := l.Mono(); now >= tickAt {
			tickAt = now + replica.TickInterval
			l.partition.Tick()
		}
		if newest := l.layout.Load(); newest != layout {
			layout = newest
			l.partition.SetLayout(layout)
		}
		wait, err := l.partition.Advance()
		if err == nil {
			err = l.ctx.Err()
		}
		if err != nil {
			return err
		}
		l.turns.Add(1)
		if serving := l.partition.Serving(); serving != l.serving {
			l.change(func() { l.serving = serving })
		}
		now := l.Mono()
		if at := min(now+wait, tickAt); at != wakeAt {
			wakeAt = at
			timer.Reset(at - now)
		}
	}
}

// post hands an event to the loop, and reports false if this life is over.
func (l *loop) post(event func()) bool {
	select {
	case l.inbox <- event:
		return true
	default:
	}
	select {
	case l.inbox <- event:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *loop) Wall() time.Time { return l.cfg.Now() }

func (l *loop) Mono() time.Duration { return time.Since(l.began) }

func (l *loop) Go(work, done func()) {
	l.working.Go(func() {
		work()
		l.post(done)
	})
}

func (l *loop) Leading(leading bool) {
	l.change(func() {
		l.leading = leading
		l.closeUnfitLinks()
	})
}

func (l *loop) Relay(slot uint32, batch []byte, done func(*api.Error)) {
	l.lastRelay++
	l.relays[l.lastRelay] = done
	l.cfg.Gateway.Forward((*relayAnswers)(l), []*api.Call{{Tag: l.lastRelay, Slot: slot, Relay: batch}})
}

// relayAnswers is the loop as a gateway.Sender.
type relayAnswers loop

func (r *relayAnswers) Answer(answers []*api.Answer) {
	tags, errs := make([]uint64, len(answers)), make([]*api.Error, len(answers))
	for i, answer := range answers {
		var reply api.Reply
		if err := reply.UnmarshalVT(answer.Reply); err != nil {
			reply.Error = api.Errorf(api.Code_CODE_INTERNAL, "the reply cannot be decoded: %v", err)
		}
		tags[i], errs[i] = answer.Tag, reply.Error
	}
	l := (*loop)(r)
	event := func() {
		for i, tag := range tags {
			l.relays[tag](errs[i])
			delete(l.relays, tag)
		}
	}
	// The gateway must not be blocked, and may be refusing from within the loop itself.
	select {
	case l.inbox <- event:
	default:
		go l.post(event)
	}
}

package driver

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// The leader gives turns on a busy key one round trip apart, which alone would cap the key at about
// a thousand swaps a second. So a Driver asks for one turn for all of its readers of the key. Each
// sends its command, and hands the next the value that the command will leave. The last one's
// command ends the turn.

const (
	// shareTime is for how long one turn is handed on.
	shareTime = api.TurnTime / 2
	// linePatience is how long a reader waits behind others of this Driver before it asks for itself.
	linePatience = 2 * time.Second
)

// turnLines are the readers that wait behind the one who is asking for a turn, or has it.
type turnLines struct {
	mu      sync.Mutex
	waiting map[keyName][]chan handover
}

type keyName struct{ namespace, key string }

// handover is what a reader gets from the one before. Without a key, it is to ask the leader itself.
type handover struct {
	key    *api.KeyValue
	number uint64
	since  time.Time
	// sharers is how many more of those who were waiting when the turn came may have it.
	sharers int
}

// Turn is one reader's, and is for one goroutine. It must be given to DoInTurn, or passed.
type Turn struct {
	handover
	driver *Driver
	name   keyName
	// inLine is false for a reader who has left its line, and has nobody to pass to.
	inLine bool
	passed bool
}

// Swap is a key that is about to be read and then written.
type Swap struct {
	Namespace, Key string
	AfterConflict  bool
	// InStep has the read sent ahead. That is cheap for a worker, whose runs come in batches.
	InStep bool
}

// TakeTurn reads a key for a swap, as a hint. The Turn is nil unless the key is busy.
func (d *Driver) TakeTurn(ctx context.Context, swap Swap) (*api.KeyValue, *Turn, error) {
	name := keyName{swap.Namespace, swap.Key}
	h, inLine := d.turnLines.wait(ctx, name)
	if h.key == nil {
		q := name.hintQuery()
		q.Turn = api.Turn_TURN_IF_BUSY
		if swap.AfterConflict {
			q.Turn = api.Turn_TURN_AFTER_CONFLICT
		}
		reply, err := d.ask(ctx, q, swap.InStep)
		if reply.GetTurn() == 0 {
			if inLine {
				d.turnLines.dissolve(name)
			}
			return reply.GetKey(), nil, err
		}
		h = (handover{key: reply.GetKey(), number: reply.Turn, since: time.Now()})
		if inLine {
			h.sharers = d.turnLines.length(name)
		}
	}
	return h.key, &Turn{handover: h, driver: d, name: name, inLine: inLine}, nil
}

func (n keyName) hintQuery() *api.Query {
	get := &api.Query_Get{Get: &api.Get{Key: n.key}}
	return &api.Query{Namespace: n.namespace, Consistency: api.Consistency_CONSISTENCY_HINT, Kind: get}
}

// shared tells whether the next in line may have this turn too.
func (t *Turn) shared() bool { return t.sharers > 0 && time.Since(t.since) < shareTime }

// numberToEnd gives the number that the turn's command must carry: 0 if others will share the turn.
func (t *Turn) numberToEnd() uint64 {
	if t == nil || t.passed || t.shared() {
		return 0
	}
	return t.number
}

// passAfter passes the turn once its command has a place on the connection.
func (t *Turn) passAfter(cmd *api.Command) {
	if !t.passed {
		t.key = cmd.Leaves(t.key)
		if cmd.EndsTurn != 0 {
			t.handover = handover{}
		}
		t.Pass()
	}
}

// Pass lets the next reader go on. It does nothing the second time, or to a nil Turn.
func (t *Turn) Pass() {
	if t == nil || t.passed {
		return
	}
	t.passed = true
	var next handover
	if t.shared() {
		next = t.handover
		next.sharers--
	}
	taken := t.inLine && t.driver.turnLines.pass(t.name, next)
	goesOn := taken && next.number != 0
	if t.number != 0 && !goesOn {
		go t.driver.endTurn(t.name, t.number)
	}
}

func (d *Driver) endTurn(name keyName, number uint64) {
	ctx, cancel := context.WithTimeout(d.life, api.TurnTime)
	defer cancel()
	q := name.hintQuery()
	q.EndsTurn = number
	_, _ = d.Ask(ctx, q) // it runs out in any case
}

// wait returns at once for the first in line. It reports false for one who has left the line.
func (l *turnLines) wait(ctx context.Context, name keyName) (h handover, inLine bool) {
	l.mu.Lock()
	before, taken := l.waiting[name]
	if !taken {
		if l.waiting == nil {
			l.waiting = map[keyName][]chan handover{}
		}
		l.waiting[name] = nil
		l.mu.Unlock()
		return handover{}, true
	}
	own := make(chan handover, 1)
	l.waiting[name] = append(before, own)
	l.mu.Unlock()

	patience := time.NewTimer(linePatience)
	defer patience.Stop()
	select {
	case h, inLine = <-own:
		return h, inLine
	case <-patience.C:
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting[name], own); i >= 0 {
		l.waiting[name] = slices.Delete(l.waiting[name], i, i+1)
		return handover{}, false
	}
	h, inLine = <-own
	return h, inLine
}

func (l *turnLines) length(name keyName) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting[name])
}

// pass reports whether anyone was waiting.
func (l *turnLines) pass(name keyName, h handover) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := l.waiting[name]
	if len(waiting) == 0 {
		delete(l.waiting, name)
		return false
	}
	waiting[0] <- h
	l.waiting[name] = waiting[1:]
	return true
}

// dissolve sends everyone in a line to ask for themselves, as nobody needs to wait for a key that is not busy.
func (l *turnLines) dissolve(name keyName) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, own := range l.waiting[name] {
		close(own)
	}
	delete(l.waiting, name)
}

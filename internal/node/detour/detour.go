// Package detour finds a way through a third node to a node that cannot be reached directly.
//
// It only decides which way to take. The third node passes bytes on and understands none of them, so
// TLS, tokens, pings and the order of messages work from end to end, exactly as on a direct connection.
// It always dials the target directly, so a detour has one stop and cannot loop. journal/design/gray-failures.md has the reasons.
package detour

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

const (
	// suspectAfter is how long an attempt may take before the way to its node is checked. It is also the least
	// time that a ping is given. A needless check costs one ping.
	suspectAfter = 100 * time.Millisecond
	// pingTime bounds a ping through a third node.
	pingTime = 1500 * time.Millisecond
	// checkEvery separates the checks of one node.
	checkEvery = 250 * time.Millisecond
	// A search that finds no way, as for a dead node, doubles the time until the next, up to this.
	longestBackoff = 16 * time.Second
	// A detour ends once the direct way has passed this many checks in a row, so a link that comes and goes is left alone.
	healedAfter = 8
)

// Config is what a Table needs from its node.
type Config struct {
	// Ping returns nil if the node answers on a new connection that takes this way.
	Ping func(ctx context.Context, node uint32, way Way) error
	// Helpers names a few third nodes that may reach a node. It may name others each time.
	Helpers func(node uint32) []uint32
	Logger  *slog.Logger
}

// Way is how to connect to a node.
type Way struct {
	// Via is the third node, or 0 for the direct way.
	Via uint32
	// InUse ends when another way has been chosen. A connection through a third node must be closed then.
	InUse context.Context
}

// Table has the way to each node. It is safe for concurrent use, and sends nothing while all attempts succeed promptly.
type Table struct {
	cfg     Config
	life    context.Context
	running sync.WaitGroup

	mu      sync.Mutex
	targets map[uint32]*target
}

// target is what is known of one node.
type target struct {
	node uint32

	// These are under Table.mu.
	way      Way
	endWay   context.CancelFunc
	checking bool
	searchAt time.Time
	backoff  time.Duration

	// usual is how long the last direct ping took. It belongs to the check that is running.
	usual time.Duration
}

// New makes a table in which every way is direct. It works until life ends.
func New(life context.Context, cfg Config) *Table {
	return &Table{cfg: cfg, life: life, targets: map[uint32]*target{}}
}

// Wait returns when the table's goroutines have ended. Its life must be over.
func (t *Table) Wait() {
	t.mu.Lock()
	t.targets = map[uint32]*target{} // Whoever takes the lock next sees that life is over, and starts nothing.
	t.mu.Unlock()
	t.running.Wait()
}

// Detours gives the third node for each node that is reached through one.
func (t *Table) Detours() map[uint32]uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	detours := map[uint32]uint32{}
	for node, to := range t.targets {
		if to.way.Via != 0 {
			detours[node] = to.way.Via
		}
	}
	return detours
}

// Try makes an attempt on a node by the present way. If that is slow or fails, the way is checked. If another is
// chosen meanwhile, the attempt is canceled and made again, so it must be safe to repeat.
func (t *Table) Try(ctx context.Context, node uint32, attempt func(context.Context, Way) error) error {
	for {
		t.mu.Lock()
		to := t.target(node)
		way := to.way
		t.mu.Unlock()

		trying, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(way.InUse, cancel)
		suspicion := time.AfterFunc(suspectAfter, func() { t.Check(node) })
		err := attempt(trying, way)
		suspicion.Stop()
		stop()
		cancel()

		var refusal *transport.Refusal
		switch {
		case err == nil || errors.As(err, &refusal):
			t.mu.Lock()
			to.searchAt, to.backoff = time.Time{}, 0
			t.mu.Unlock()
			return err
		case ctx.Err() != nil || t.life.Err() != nil:
			return err
		case way.InUse.Err() == nil:
			t.Check(node)
			return err
		}
	}
}

// target is for a caller who holds mu.
func (t *Table) target(node uint32) *target {
	to := t.targets[node]
	if to == nil {
		to = &target{node: node}
		to.way.InUse, to.endWay = context.WithCancel(t.life)
		t.targets[node] = to
	}
	return to
}

func (t *Table) choose(to *target, via uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	to.endWay()
	to.way.Via = via
	to.way.InUse, to.endWay = context.WithCancel(t.life)
}

// Check has the way to a node looked at in the background, unless that is being done already.
func (t *Table) Check(node uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	to := t.target(node)
	if to.checking || t.life.Err() != nil {
		return
	}
	to.checking = true
	t.running.Go(func() {
		t.check(to)
		t.pause()
		t.mu.Lock()
		defer t.mu.Unlock()
		to.checking = false
	})
}

// check returns when the way is direct, which it also is to a node that no way reaches.
func (t *Table) check(to *target) {
	for !t.answersDirectly(to, to.usual) {
		via, took := t.search(to)
		// The node may only have been paused or cut off until a moment ago, so the direct way gets another chance.
		if via == 0 || t.answersDirectly(to, took) {
			return
		}
		t.cfg.Logger.Warn("a node cannot be reached directly, so calls to it go through another", "peer", to.node, "via", via)
		t.choose(to, via)
		healed := t.follow(to, via)
		t.choose(to, 0)
		if healed {
			t.cfg.Logger.Info("a node is reached directly again", "peer", to.node)
			return
		}
	}
}

// answersDirectly gives a direct ping twice as long as another has taken.
func (t *Table) answersDirectly(to *target, other time.Duration) bool {
	took, ok := t.ping(t.life, to.node, 0, max(2*other, suspectAfter))
	if ok {
		to.usual = took
	}
	return ok
}

// search gives the first helper through which the node answers, or 0.
func (t *Table) search(to *target) (via uint32, took time.Duration) {
	t.mu.Lock()
	due := !time.Now().Before(to.searchAt)
	t.mu.Unlock()
	if !due || t.life.Err() != nil {
		return 0, 0
	}
	ctx, found := context.WithCancel(t.life)
	defer found()
	var (
		pings sync.WaitGroup
		first sync.Once
	)
	for _, helper := range t.cfg.Helpers(to.node) {
		pings.Go(func() {
			if after, ok := t.ping(ctx, to.node, helper, pingTime); ok {
				first.Do(func() { via, took = helper, after })
				found()
			}
		})
	}
	pings.Wait()
	if via == 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		to.backoff = min(max(2*to.backoff, checkEvery), longestBackoff)
		to.searchAt = time.Now().Add(to.backoff)
	}
	return via, took
}

// follow watches a detour until it fails, or the direct way has healed.
func (t *Table) follow(to *target, via uint32) (healed bool) {
	for passed := 0; passed < healedAfter; {
		t.pause()
		took, ok := t.ping(t.life, to.node, via, pingTime)
		if !ok {
			return false
		}
		if passed++; !t.answersDirectly(to, took) {
			passed = 0
		}
	}
	return true
}

func (t *Table) ping(ctx context.Context, node, via uint32, limit time.Duration) (took time.Duration, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	err := t.cfg.Ping(ctx, node, Way{Via: via, InUse: ctx})
	return time.Since(began), err == nil
}

func (t *Table) pause() {
	select {
	case <-time.After(checkEvery):
	case <-t.life.Done():
	}
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// healTimeout is how long the cluster may take to recover by itself.
	healTimeout = 90 * time.Second
	// aims is how often a fault is tried before it counts as missed. Another fault may have left its
	// target with nothing to do.
	aims = 8
)

// A scope is what a fault needs for itself.
type scope int

const (
	noNode scope = iota // but no fault of all nodes is under way
	oneNode
	oneClock // and the only wrong clock
	oneDisk  // and the only lost disk
	allNodes // and a cluster that is whole
)

// A card is a fault, or a change of the cluster's shape.
type card struct {
	name   string
	scope  scope
	strike func(*strike) error
}

// nemesis deals out faults, several at a time, and changes the cluster's shape meanwhile.
//
// It stays within what the promises cover. Any number of nodes may be down or cut off, but only one
// clock is wrong, and disks are lost only once the last have been rebuilt, or their groups have left
// them. A flipped bit can lie unnoticed for ever, so until that node's disk is wiped no other is lost.
type nemesis struct {
	cluster *cluster.Cluster
	load    *Load
	report  func(history.Op)

	whole       sync.RWMutex
	clock, disk sync.Mutex
	claims      map[*cluster.Node]*sync.Mutex
	// Guarded by disk, or by whole.
	corrupted *cluster.Node
	backups   map[uint32]string // by the node's id, since an address that joins again is another node
}

func newNemesis(c *cluster.Cluster, l *Load, report func(history.Op)) *nemesis {
	n := &nemesis{cluster: c, load: l, report: report, claims: map[*cluster.Node]*sync.Mutex{}, backups: map[uint32]string{}}
	for _, node := range c.All() {
		n.claims[node] = new(sync.Mutex)
	}
	return n
}

// deck is shuffled, so that every card comes before any comes again.
type deck struct {
	cards []card
	rest  time.Duration // the longest before a card

	mu     sync.Mutex
	random *rand.Rand
	order  []int
}

func (d *deck) draw() (card, *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.order) == 0 {
		d.order = d.random.Perm(len(d.cards))
	}
	next := d.cards[d.order[0]]
	d.order = d.order[1:]
	return next, rand.New(rand.NewPCG(d.random.Uint64(), 0))
}

// deal has some lanes of faults, one of changes of shape, and one of faults that are aimed at such changes.
func (n *nemesis) deal(ctx context.Context, random *rand.Rand, until time.Time, aimed bool) error {
	shuffled := func(cards []card, rest time.Duration) []*deck {
		return []*deck{{cards: cards, rest: rest, random: rand.New(rand.NewPCG(random.Uint64(), 0))}}
	}
	lanes := slices.Concat(
		slices.Repeat(shuffled(faults, 3*time.Second), 1+len(n.cluster.Nodes)/2),
		shuffled(changes, 2*time.Second),
		shuffled(campaigns, 15*time.Second))
	if aimed {
		lanes = slices.Concat(shuffled(changes, time.Second), shuffled(campaigns, time.Second))
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	_ = parallel.Each(lanes, func(d *deck) error {
		for ctx.Err() == nil && time.Now().Before(until) {
			next, random := d.draw()
			s := &strike{nemesis: n, Rand: random, run: ctx, until: until}
			wait.For(ctx, min(s.upTo(d.rest), time.Until(until)))
			if time.Now().Before(until) {
				if err := s.play(ctx, next); err != nil {
					stop(fmt.Errorf("%s: %w", next.name, err))
				}
			}
		}
		return nil
	})
	return context.Cause(ctx)
}

// strike is one card being played.
type strike struct {
	*nemesis
	*rand.Rand
	run      context.Context // of all strikes
	ctx      context.Context // of this one's present stage
	until    time.Time
	node     *cluster.Node
	canaries []string // planted beforehand, for a fault that must not wait
	alone    bool     // groups may have a single replica, which serves even while it is cut off
	detail   string   // for the report
}

func (s *strike) play(ctx context.Context, c card) (err error) {
	for range aims {
		release := s.claim(ctx, c.scope)
		done := s.allowTime()
		err = s.do(c, underWay(s.cluster.NewestLayout(ctx)))
		done()
		release()
		if !errors.Is(err, cluster.ErrMissed) {
			break
		}
	}
	return err
}

// allowTime begins a stage, within which the cluster must recover.
func (s *strike) allowTime() (done func()) {
	outer := s.ctx
	ctx, cancel := context.WithTimeout(s.run, healTimeout)
	s.ctx = ctx
	return func() {
		cancel()
		s.ctx = outer
	}
}

// do reports the card, with what it races.
func (s *strike) do(c card, race string) error {
	op := history.Op{Kind: history.Fault, Name: c.name, Values: []string{s.node.Name}, Expect: race, Call: history.Now()}
	if c.scope == noNode {
		op.Values[0], op.Expect = "", ""
	}
	err := c.strike(s)
	op.Value = s.detail
	op = shown(op)
	if errors.Is(err, cluster.ErrMissed) {
		op.Outcome = history.NotApplied
	}
	s.report(op)
	return err
}

func underWay(layout *api.Layout) string {
	for _, p := range layout.Partitions {
		switch {
		case p.Splitting || p.OtherHalf != 0:
			return "during a split"
		case len(p.Arriving)+len(p.Leaving) > 0:
			return "during a move"
		}
	}
	return ""
}

// claim chooses the strike's node, which more often than not leads a group, and takes what the scope needs.
func (s *strike) claim(ctx context.Context, sc scope) (release func()) {
	locks := []sync.Locker{s.whole.RLocker()}
	switch sc {
	case oneClock:
		locks = append(locks, &s.clock)
	case oneDisk:
		locks = append(locks, &s.disk)
	case allNodes:
		locks[0] = &s.whole
	}
	for _, lock := range locks {
		lock.Lock()
	}
	s.node = pick(s.Rand, s.inside())
	if s.IntN(2) == 0 {
		for node, replica := range s.cluster.Replicas(ctx, pick(s.Rand, s.cluster.NewestLayout(ctx).Partitions).Id) {
			if replica.Role == "leader" {
				s.node = node
			}
		}
	}
	if sc >= oneDisk && s.corrupted != nil {
		s.node = s.corrupted
		if s.node.Outside() {
			s.node, s.corrupted = pick(s.Rand, s.inside()), nil
		}
	}
	if sc != noNode {
		s.claims[s.node].Lock()
		locks = append(locks, s.claims[s.node])
	}
	return func() {
		for _, lock := range locks {
			lock.Unlock()
		}
	}
}

// inside are the nodes that are part of the cluster, or are trying to be, or have yet to hear that they are not.
func (n *nemesis) inside() []*cluster.Node {
	return slices.DeleteFunc(n.cluster.All(), (*cluster.Node).Outside)
}

func (s *strike) layout() *api.Layout { return s.cluster.NewestLayout(s.ctx) }

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// Package nemesis draws faults and changes of shape at random, and inflicts them on a cluster under load.
package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// aims is how often a fault is tried before it counts as missed. Another fault may have left its
// target with nothing to do.
const aims = 8

// A scope is what a fault needs for itself.
type scope int

const (
	noNode   scope = iota // only that no fault of all nodes is under way
	oneNode               // a node that no other fault has
	oneClock              // such a node, while no other clock is wrong
	oneDisk               // such a node, while no other disk is lost
	allNodes              // a cluster with no other fault
)

// A card is a fault, or a change of the cluster's shape.
type card struct {
	name   string
	scope  scope
	strike func(*strike) error
}

// Nemesis deals out faults, several at a time, and changes the cluster's shape meanwhile.
//
// It stays within what the promises cover. Any number of nodes may be down or cut off, but only one
// clock is wrong, and disks are lost only once the last have been rebuilt, or their groups have left
// them. A flipped bit can lie unnoticed for ever, so until that node's disk is wiped no other is lost.
type Nemesis struct {
	cluster *cluster.Cluster
	load    *clients.Load
	report  func(history.Op)

	// Each scope has its locks: see strike.claim.
	whole       sync.RWMutex
	clock, disk sync.Mutex
	claims      map[*cluster.Node]*sync.Mutex
	// Guarded by disk, or by whole.
	corrupted *cluster.Node
	backups   map[uint32]string // by the node's id, since an address that joins again is another node
}

// New makes a Nemesis that tells report of each card, once that has been played.
func New(c *cluster.Cluster, l *clients.Load, report func(history.Op)) *Nemesis {
	n := &Nemesis{cluster: c, load: l, report: report, claims: map[*cluster.Node]*sync.Mutex{}, backups: map[uint32]string{}}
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

// Deal plays cards until a time, in several lanes at once: some of faults, one of changes of shape, and one
// of faults that are aimed at such changes. With aimed it has only the last two.
func (n *Nemesis) Deal(ctx context.Context, random *rand.Rand, until time.Time, aimed bool) error {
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
			s := &strike{Nemesis: n, Rand: random, run: ctx, until: until}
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

// inside are the nodes that are part of the cluster, or are trying to be, or have yet to hear that they are not.
func (n *Nemesis) inside() []*cluster.Node {
	return slices.DeleteFunc(n.cluster.All(), (*cluster.Node).Outside)
}

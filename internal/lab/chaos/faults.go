package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/fault"
	"keelson.dev/keelson/internal/lab/process"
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
	oneNode  scope = iota
	oneClock       // and the only wrong clock
	oneDisk        // and the only lost disk
	allNodes       // and a cluster that is whole
)

// faults are all that can happen to nodes. Each begins, lasts a while, and is undone.
var faults = []struct {
	name   string
	scope  scope
	strike func(*strike) error
}{
	{"kill", oneNode, func(s *strike) error { return s.outage(s.only(), (*cluster.Node).Kill) }},
	{"pause", oneNode, (*strike).pause},
	{"power loss", oneNode, func(s *strike) error { return s.outage(s.only(), s.powerOff) }},
	{"kill all", allNodes, func(s *strike) error { return s.outage(s.cluster.Nodes, (*cluster.Node).Kill) }},
	{"power loss everywhere", allNodes, func(s *strike) error { return s.outage(s.cluster.Nodes, s.powerOff) }},
	{"power loss on a slow disk", oneNode, func(s *strike) error { return s.blackout(s.only()) }},
	{"power loss on slow disks everywhere", allNodes, func(s *strike) error { return s.blackout(s.cluster.Nodes) }},
	{"kill all, with a wrong clock", allNodes, (*strike).outageWithWrongClock},
	{"isolate", oneNode, (*strike).isolate},
	{"split", oneNode, (*strike).split},
	{"mute", oneNode, func(s *strike) error { return s.during(s.cluster.Cut(s.ctx, s.only(), s.cluster.Nodes)) }},
	{"deafen", oneNode, func(s *strike) error { return s.during(s.cluster.Cut(s.ctx, s.cluster.Nodes, s.only())) }},
	{"cut one link", oneNode, func(s *strike) error { return s.during(s.cluster.Partition(s.ctx, s.only(), s.others()[:1])) }},
	{"flap", oneNode, (*strike).flap},
	{"drop replies", oneNode, imposing(fault.Conditions{DropReplies: true})},
	{"slow disk", oneNode, imposing(fault.Conditions{SyncDelay: 200 * time.Millisecond})},
	{"stalled disk", oneNode, imposing(fault.Conditions{SyncDelay: 6 * time.Second})},
	{"full disk", oneNode, imposing(fault.Conditions{DiskFull: true})},
	{"failed fsync", oneNode, imposing(fault.Conditions{FailSync: true})},
	{"clock ahead", oneClock, imposing(fault.Conditions{Skew: time.Hour})},
	{"clock behind", oneClock, imposing(fault.Conditions{Skew: -time.Hour})},
	{"wipe", oneDisk, func(s *strike) error { return s.loseDisk(s.wipe) }},
	{"rewind", oneDisk, (*strike).rewind},
	{"corrupt", oneDisk, func(s *strike) error { return s.loseDisk(s.corrupt) }},
	{"spoil one file", oneDisk, func(s *strike) error { return s.loseDisk(s.spoil) }},
	{"lose a disk while its witness is down", allNodes, (*strike).trap},
	{"power loss everywhere, and a minority of disks lost", allNodes, (*strike).disaster},
}

// nemesis deals out faults, several at a time.
//
// It stays within what the promises cover. Any number of nodes may be down or cut off, but only one
// clock is wrong, and disks are lost only once the last have been rebuilt. A flipped bit can lie
// unnoticed for ever, so until that node's disk is wiped no other is lost.
type nemesis struct {
	cluster *cluster.Cluster
	load    *Load
	report  func(history.Op)

	whole       sync.RWMutex
	clock, disk sync.Mutex
	claims      map[*cluster.Node]*sync.Mutex
	// Guarded by disk, or by whole.
	corrupted *cluster.Node
	backups   map[*cluster.Node]string
}

func newNemesis(c *cluster.Cluster, l *Load, report func(history.Op)) *nemesis {
	n := &nemesis{cluster: c, load: l, report: report, claims: map[*cluster.Node]*sync.Mutex{}, backups: map[*cluster.Node]string{}}
	for _, node := range c.Nodes {
		n.claims[node] = new(sync.Mutex)
	}
	return n
}

// run deals the faults from a shuffled deck to some lanes, so that every kind comes before any comes again.
func (n *nemesis) run(ctx context.Context, random *rand.Rand, lanes int, until time.Time) error {
	var mu sync.Mutex
	var deck []int
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	_ = process.Each(make([]struct{}, lanes), func(struct{}) error {
		for ctx.Err() == nil && time.Now().Before(until) {
			mu.Lock()
			if len(deck) == 0 {
				deck = random.Perm(len(faults))
			}
			s := &strike{nemesis: n, Rand: rand.New(rand.NewPCG(random.Uint64(), 0))}
			card := deck[0]
			deck = deck[1:]
			mu.Unlock()
			if sleep(ctx, s.upTo(3*time.Second)); time.Now().Before(until) {
				if err := s.play(ctx, card); err != nil {
					stop(fmt.Errorf("%s: %w", faults[card].name, err))
				}
			}
		}
		return nil
	})
	return context.Cause(ctx)
}

// strike is one fault.
type strike struct {
	*nemesis
	*rand.Rand
	ctx    context.Context
	node   *cluster.Node
	detail string // for the report
}

func (s *strike) play(ctx context.Context, card int) (err error) {
	f := faults[card]
	for range aims {
		release := s.claim(ctx, f.scope)
		var cancel context.CancelFunc
		s.ctx, cancel = context.WithTimeout(ctx, healTimeout)
		op := history.Op{Kind: history.Fault, Name: f.name, Values: []string{s.node.Name}, Call: history.Now()}
		err = f.strike(s)
		cancel()
		release()
		op.Value = s.detail
		if op = shown(op); errors.Is(err, cluster.ErrMissed) {
			op.Outcome = history.NotApplied
		}
		if s.report(op); op.Outcome == history.Done {
			break
		}
	}
	return err
}

// claim chooses the strike's node, which more often than not leads a partition, and takes what the scope needs.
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
	s.node = s.cluster.Nodes[s.IntN(len(s.cluster.Nodes))]
	if s.IntN(2) == 0 {
		for node, replica := range s.cluster.Replicas(ctx, s.anyPartition()) {
			if replica.Role == "leader" {
				s.node = node
			}
		}
	}
	if sc >= oneDisk && s.corrupted != nil {
		s.node = s.corrupted
	}
	s.claims[s.node].Lock()
	return func() {
		for _, lock := range append(locks, s.claims[s.node]) {
			lock.Unlock()
		}
	}
}

func (s *strike) anyPartition() uint32 {
	return 1 + s.Uint32N(uint32(len(s.cluster.Layout.Partitions)-1))
}

func (s *strike) upTo(d time.Duration) time.Duration { return time.Duration(s.Int64N(int64(d))) }

// last lets the fault go on: too briefly for an election, or for long enough that leases run out.
func (s *strike) last() {
	sleep(s.ctx, 50*time.Millisecond+s.upTo([]time.Duration{time.Second, 3 * time.Second, 7 * time.Second}[s.IntN(3)]))
}

func (s *strike) only() []*cluster.Node { return []*cluster.Node{s.node} }

// others are in random order.
func (s *strike) others() []*cluster.Node {
	others := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(n *cluster.Node) bool { return n == s.node })
	s.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

func (s *strike) outage(nodes []*cluster.Node, down func(*cluster.Node) error) error {
	if err := process.Each(nodes, down); err != nil {
		return err
	}
	s.last()
	return s.start(nodes...)
}

func (s *strike) start(nodes ...*cluster.Node) error {
	return process.Each(nodes, func(n *cluster.Node) error { return n.Start(s.ctx) })
}

func (s *strike) powerOff(n *cluster.Node) error {
	_, err := n.PowerOff(s.ctx)
	return err
}

// blackout cuts the power while syncs are slow, so that much is lost that was written.
func (s *strike) blackout(nodes []*cluster.Node) error {
	var heals []cluster.Heal
	for _, n := range nodes {
		heal, err := n.Impose(s.ctx, fault.Conditions{SyncDelay: 20*time.Millisecond + s.upTo(300*time.Millisecond)})
		if err != nil {
			return err
		}
		heals = append(heals, heal)
	}
	sleep(s.ctx, time.Second)
	if err := process.Each(nodes, s.powerOff); err != nil {
		return err
	}
	return errors.Join(process.Each(heals, s.healQuietly), s.start(nodes...))
}

// healQuietly ends a condition that only prepares for the fault proper, and so need not have hit.
func (s *strike) healQuietly(heal cluster.Heal) error {
	if err := heal(s.ctx); !errors.Is(err, cluster.ErrMissed) {
		return err
	}
	return nil
}

// outageWithWrongClock brings the nodes back one by one, so that a bare majority has to guess the time.
func (s *strike) outageWithWrongClock() error {
	heal, err := s.node.Impose(s.ctx, fault.Conditions{Skew: time.Hour - 2*time.Hour*time.Duration(s.IntN(2))})
	if err = errors.Join(err, process.Each(s.cluster.Nodes, (*cluster.Node).Kill)); err != nil {
		return err
	}
	s.last()
	for _, n := range append(s.only(), s.others()...) {
		if err := s.start(n); err != nil {
			return err
		}
		sleep(s.ctx, s.upTo(2*time.Second))
	}
	return heal(s.ctx)
}

func (s *strike) pause() error {
	if err := s.node.Pause(); err != nil {
		return err
	}
	s.last()
	return s.node.Resume()
}

func imposing(conditions fault.Conditions) func(*strike) error {
	return func(s *strike) error { return s.during(s.node.Impose(s.ctx, conditions)) }
}

func (s *strike) during(heal cluster.Heal, err error) error {
	if err != nil {
		return err
	}
	s.last()
	return heal(s.ctx)
}

func (s *strike) isolate() error {
	heal, err := s.cluster.Partition(s.ctx, s.only(), s.others())
	if err != nil {
		return err
	}
	s.load.ProbeIsolated(s.ctx, s.node, 500*time.Millisecond+s.upTo(3*time.Second))
	return heal(s.ctx)
}

func (s *strike) split() error {
	nodes := append(s.only(), s.others()...)
	return s.during(s.cluster.Partition(s.ctx, nodes[:len(nodes)/2], nodes[len(nodes)/2:]))
}

func (s *strike) flap() error {
	result := cluster.ErrMissed
	for range 3 + s.IntN(6) {
		heal, err := s.cluster.Partition(s.ctx, s.only(), s.others())
		if err != nil {
			return err
		}
		sleep(s.ctx, s.upTo(time.Second))
		if err := heal(s.ctx); err == nil {
			result = nil
		} else if !errors.Is(err, cluster.ErrMissed) {
			return err
		}
		sleep(s.ctx, s.upTo(300*time.Millisecond))
	}
	return result
}

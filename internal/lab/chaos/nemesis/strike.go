package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// strike is one card being played.
type strike struct {
	*Nemesis
	*rand.Rand
	run      context.Context // of all strikes
	ctx      context.Context // of this one's present stage
	until    time.Time
	node     *cluster.Node // the victim
	canaries []string      // planted beforehand, for a fault that must not wait
	alone    bool          // groups may have a single replica, which serves even while it is cut off
	detail   string        // for the report
}

// play aims the card again for as long as it misses.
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
	ctx, cancel := context.WithTimeout(s.run, cluster.HealTimeout)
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
	op = history.DoneNow(op)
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

func (s *strike) layout() *api.Layout { return s.cluster.NewestLayout(s.ctx) }

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (s *strike) upTo(d time.Duration) time.Duration { return time.Duration(s.Int64N(int64(d))) }

// linger lets the fault go on: too briefly for an election, or for long enough that leases run out.
func (s *strike) linger() {
	wait.For(s.ctx, 50*time.Millisecond+s.upTo(pick(s.Rand, []time.Duration{time.Second, 3 * time.Second, 7 * time.Second})))
}

// only is the victim, as a list.
func (s *strike) only() []*cluster.Node { return []*cluster.Node{s.node} }

// others are in random order.
func (s *strike) others() []*cluster.Node {
	others := slices.DeleteFunc(s.inside(), func(n *cluster.Node) bool { return n == s.node })
	s.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// sibling is a strike that can go on beside this one.
func (s *strike) sibling(node *cluster.Node) *strike {
	other := *s
	other.Rand, other.node, other.detail = rand.New(rand.NewPCG(s.Uint64(), 0)), node, ""
	return &other
}

package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// mostPartitions ends the splits of a long run, since partitions are never merged.
	mostPartitions = 24
	// Of those that a cluster was founded with, at most foundedPartitions count toward that.
	foundedPartitions = 3
	// replaceAfter is so short that many outages outlast it.
	replaceAfter = 3 * time.Second
	// wishTimeout is how long one node gets to put a wish into the layout.
	wishTimeout = 2 * time.Second
)

// changes are an operator's. None waits for its end, so they race the faults and one another.
var changes = []card{
	{"split", noNode, (*strike).split},
	{"split whatever is busy", noNode, (*strike).splitByLoad},
	{"join", noNode, (*strike).join},
	{"join", noNode, (*strike).join},
	{"drain", noNode, func(s *strike) error { return s.setDuty(api.Duty_DUTY_HOST, api.Duty_DUTY_DRAIN) }},
	{"undrain", noNode, func(s *strike) error { return s.setDuty(api.Duty_DUTY_DRAIN, api.Duty_DUTY_HOST) }},
	{"drain, and take it back", noNode, (*strike).drainAndUndrain},
	{"remove", noNode, func(s *strike) error { return s.setDuty(api.Duty_DUTY_HOST, api.Duty_DUTY_REMOVE) }},
	{"change the number of replicas", noNode, (*strike).resize},
	{"set the balancer's pace", noNode, (*strike).setPace},
	{"prefer some zones for leaders", noNode, (*strike).preferZones},
}

// wish asks one node after another, until the directory has answered. It may have refused.
func (s *strike) wish(send func(context.Context, apiconnect.ClusterClient) error) error {
	err := wait.Until(s.ctx, func() error {
		node := pick(s.Rand, s.inside())
		if !node.Up() {
			return fmt.Errorf("%s is down", node.Name)
		}
		ctx, cancel := context.WithTimeout(s.ctx, wishTimeout)
		defer cancel()
		switch err := send(ctx, node.Admin); {
		case err == nil:
			_, err = node.Status(ctx) // which brings the layout here
			return err
		case slices.Contains(refusals, connect.CodeOf(err)):
			s.detail += " (refused)"
			return nil
		default:
			return err
		}
	})
	if err != nil {
		return errors.Join(fmt.Errorf("the directory does not answer: %w", err), s.cluster.Crash())
	}
	return nil
}

var refusals = []connect.Code{connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAborted}

func (s *strike) configure(settings *api.Configure) error {
	return s.wish(func(ctx context.Context, admin apiconnect.ClusterClient) error {
		_, err := admin.Configure(ctx, settings)
		return err
	})
}

func (s *strike) setPace() error {
	pace := pick(s.Rand, []time.Duration{500 * time.Millisecond, 2 * time.Second, time.Minute})
	s.detail = pace.String()
	return s.configure(&api.Configure{BalanceAfterMs: new(pace.Milliseconds()), ReplaceAfterMs: new(replaceAfter.Milliseconds())})
}

// preferZones names any of the cluster's zones, or none. It also hurries the balancer, or few leads would move before the next change.
func (s *strike) preferZones() error {
	zones := slices.DeleteFunc(s.layout().Zones(), func(string) bool { return s.IntN(2) == 0 })
	s.detail = fmt.Sprint(zones)
	return s.configure(&api.Configure{LeaderZones: &api.Zones{Names: zones}, BalanceAfterMs: new(int64(500))})
}

// split divides the partition of some slot, so that wide ones come first, at that slot or at its own middle.
func (s *strike) split() error {
	layout, slot := s.layout(), s.Uint32N(api.DirectorySlot)
	if s.counted(layout) >= mostPartitions {
		return nil
	}
	wish := &api.Split{Partition: layout.Owner(slot).Id, At: slot * s.Uint32N(2)}
	s.detail = fmt.Sprint("partition ", wish.Partition)
	return s.wish(func(ctx context.Context, admin apiconnect.ClusterClient) error {
		_, err := admin.Split(ctx, wish)
		return err
	})
}

// SplitInCalm splits a partition before any fault, and tells how long the slowest request took meanwhile.
func (n *Nemesis) SplitInCalm(ctx context.Context, random *rand.Rand) (longest time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, cluster.HealTimeout)
	defer cancel()
	s, began := &strike{Nemesis: n, Rand: random, ctx: ctx}, history.Now()
	if err := errors.Join(s.split(), n.cluster.AwaitTidy(ctx), n.load.AwaitProgress(ctx, 500)); err != nil {
		return 0, err
	}
	if len(s.layout().Partitions) == len(n.cluster.Layout.Partitions) {
		return 0, errors.New("it was refused")
	}
	longest = n.load.RecordCalm(began)
	return longest, s.setPace()
}

// splitByLoad lets the controller find every partition too busy, for a moment, so that several split at once.
func (s *strike) splitByLoad() error {
	if s.counted(s.layout()) > mostPartitions/4 {
		return nil
	}
	if err := s.configure(&api.Configure{SplitAfterMs: new(int64(1)), SplitCommandsPerS: new(int64(1))}); err != nil {
		return err
	}
	wait.For(s.ctx, time.Second)
	return s.configure(&api.Configure{SplitAfterMs: new(int64(0))})
}

// join brings in a spare, or the address of a node that was removed. Often it is killed on its way in.
func (s *strike) join() error {
	outside := slices.DeleteFunc(s.cluster.All(), func(n *cluster.Node) bool { return !n.Outside() })
	if len(outside) == 0 {
		return nil
	}
	joiner := pick(s.Rand, outside)
	if !s.claims[joiner].TryLock() {
		return nil // a fault that was aimed at it has yet to end
	}
	defer s.claims[joiner].Unlock()
	s.detail = joiner.Name
	if err := joiner.Join(s.ctx); err != nil || s.IntN(2) == 0 {
		return err
	}
	s.detail += ", which loses power"
	return errors.Join(s.powerOff(joiner), s.start(joiner))
}

// setDuty gives some node that has one duty another.
func (s *strike) setDuty(from, to api.Duty) error {
	nodes := slices.DeleteFunc(slices.Clone(s.layout().Nodes), func(n *api.Node) bool { return n.Duty != from })
	if len(nodes) == 0 {
		return nil
	}
	return s.setDutyOf(pick(s.Rand, nodes).Id, to)
}

func (s *strike) setDutyOf(node uint32, duty api.Duty) error {
	s.detail += fmt.Sprintf(" %v for node %d", duty, node)
	return s.wish(func(ctx context.Context, admin apiconnect.ClusterClient) error {
		_, err := admin.SetDuty(ctx, &api.SetDuty{Node: node, Duty: duty, Force: true})
		return err
	})
}

func (s *strike) drainAndUndrain() error {
	node := pick(s.Rand, s.layout().Nodes).Id
	if err := s.setDutyOf(node, api.Duty_DUTY_DRAIN); err != nil {
		return err
	}
	wait.For(s.ctx, s.upTo(1500*time.Millisecond))
	return s.setDutyOf(node, api.Duty_DUTY_HOST)
}

// resize goes from three replicas to five, or back.
func (s *strike) resize() error { return s.setReplicas(3 + 5 - s.layout().Replicas) }

func (s *strike) setReplicas(replicas uint32) error {
	s.detail += fmt.Sprint(" to ", replicas)
	return s.wish(func(ctx context.Context, admin apiconnect.ClusterClient) error {
		_, err := admin.SetReplicas(ctx, &api.SetReplicas{Replicas: replicas})
		return err
	})
}

// makeRoom sees to it that a node can be spared, or that there can be fewer replicas.
func (s *strike) makeRoom() error {
	if err := errors.Join(s.setDuty(api.Duty_DUTY_DRAIN, api.Duty_DUTY_HOST), s.join()); err != nil {
		return err
	}
	return wait.Until(s.ctx, func() error { return s.cluster.CheckMembers(s.ctx) })
}

// anyMove has replicas leave a node, or changes their number.
func (s *strike) anyMove() error {
	layout := s.layout()
	if hosts := len(s.inside()); hosts <= int(layout.Replicas) || hosts >= 5 && s.IntN(3) == 0 {
		return s.resize()
	}
	return s.setDutyOf(pick(s.Rand, pick(s.Rand, layout.Partitions).Nodes), pick(s.Rand, []api.Duty{api.Duty_DUTY_DRAIN, api.Duty_DUTY_REMOVE}))
}

// counted is how many of a layout's partitions count toward mostPartitions.
func (s *strike) counted(layout *api.Layout) int {
	return len(layout.DataPartitions()) - max(len(s.cluster.Layout.DataPartitions())-foundedPartitions, 0)
}

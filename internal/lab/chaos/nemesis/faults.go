package nemesis

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// faults are all that can happen to nodes. Each begins, lasts a while, and is undone.
var faults = []card{
	{"kill", oneNode, func(s *strike) error { return s.outage(s.only(), (*cluster.Node).Kill) }},
	{"terminate", oneNode, func(s *strike) error { return s.outage(s.only(), (*cluster.Node).Terminate) }},
	{"die until replaced", oneNode, (*strike).killUntilReplaced},
	{"pause", oneNode, (*strike).pause},
	{"power loss", oneNode, func(s *strike) error { return s.outage(s.only(), s.powerOff) }},
	{"kill all", allNodes, func(s *strike) error { return s.outage(s.inside(), (*cluster.Node).Kill) }},
	{"power loss everywhere", allNodes, func(s *strike) error { return s.outage(s.inside(), s.powerOff) }},
	{"power loss on a slow disk", oneNode, func(s *strike) error { return s.powerOffWhileSlow(s.only()) }},
	{"power loss on slow disks everywhere", allNodes, func(s *strike) error { return s.powerOffWhileSlow(s.inside()) }},
	{"kill all, with a wrong clock", allNodes, (*strike).outageWithWrongClock},
	{"isolate", oneNode, (*strike).isolate},
	{"cut in two", oneNode, (*strike).cutInTwo},
	{"mute", oneNode, func(s *strike) error { return s.during(s.cluster.Cut(s.ctx, s.only(), s.cluster.All())) }},
	{"deafen", oneNode, func(s *strike) error { return s.during(s.cluster.Cut(s.ctx, s.cluster.All(), s.only())) }},
	{"cut one link", oneNode, func(s *strike) error { return s.during(s.cluster.Partition(s.ctx, s.only(), s.others()[:1])) }},
	{"cut all links but one", oneNode, func(s *strike) error { return s.during(s.cluster.Partition(s.ctx, s.only(), s.others()[1:])) }},
	{"slow links", oneNode, imposing(fault.Conditions{SendDelay: 50 * time.Millisecond})},
	{"lossy links", oneNode, imposing(fault.Conditions{Loss: 0.05})},
	{"flap", oneNode, (*strike).flap},
	{"drop replies", oneNode, imposing(fault.Conditions{DropReplies: true})},
	{"cut off from SDKs", oneNode, imposing(fault.Conditions{DropSDKs: true})},
	{"slow disk", oneNode, imposing(fault.Conditions{SyncDelay: 200 * time.Millisecond})},
	{"stalled disk", oneNode, imposing(fault.Conditions{SyncDelay: 6 * time.Second})},
	{"full disk", oneNode, imposing(fault.Conditions{DiskFull: true})},
	{"failed fsync", oneNode, imposing(fault.Conditions{FailSync: true})},
	{"clock ahead", oneClock, imposing(fault.Conditions{Skew: time.Hour})},
	{"clock behind", oneClock, imposing(fault.Conditions{Skew: -time.Hour})},
	{"wipe", oneDisk, func(s *strike) error { return s.loseDisk(s.wipe) }},
	{"rewind", oneDisk, (*strike).rewind},
	{"corrupt", oneDisk, func(s *strike) error { return s.loseDisk(s.corrupt) }},
	{"spoil one file", oneDisk, func(s *strike) error { return s.loseDisk(s.spoilOneFile) }},
	{"lose a disk while its witness is down", allNodes, (*strike).loseDiskWithoutWitness},
	{"power loss everywhere, and a minority of disks lost", allNodes, (*strike).powerOffAndLoseMinority},
}

func (s *strike) outage(nodes []*cluster.Node, down func(*cluster.Node) error) error {
	if err := parallel.Each(nodes, down); err != nil {
		return err
	}
	s.linger()
	return s.start(nodes...)
}

func (s *strike) start(nodes ...*cluster.Node) error {
	return parallel.Each(nodes, func(n *cluster.Node) error { return n.Start(s.ctx) })
}

func (s *strike) powerOff(n *cluster.Node) error {
	_, err := n.PowerOff(s.ctx)
	return err
}

// powerOffWhileSlow cuts the power while syncs are slow, so that much is lost that was written.
func (s *strike) powerOffWhileSlow(nodes []*cluster.Node) error {
	var heals []cluster.Heal
	for _, n := range nodes {
		heal, err := n.Impose(s.ctx, fault.Conditions{SyncDelay: 20*time.Millisecond + s.upTo(300*time.Millisecond)})
		if err != nil {
			return err
		}
		heals = append(heals, heal)
	}
	wait.For(s.ctx, time.Second)
	if err := parallel.Each(nodes, s.powerOff); err != nil {
		return err
	}
	return errors.Join(parallel.Each(heals, s.healQuietly), s.start(nodes...))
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
	// Only a replica reads the clock, and aiming again would not help if the victim is the corrupted node.
	layout := s.layout()
	hosts := slices.DeleteFunc(s.inside(), func(n *cluster.Node) bool { return len(layout.PartitionsOn(n.ID())) == 0 })
	if len(hosts) > 0 && !slices.Contains(hosts, s.node) {
		s.node = pick(s.Rand, hosts)
		s.detail = "it has no replica, so " + s.node.Name
	}
	heal, err := s.node.Impose(s.ctx, fault.Conditions{Skew: pick(s.Rand, []time.Duration{time.Hour, -time.Hour})})
	if err = errors.Join(err, parallel.Each(s.inside(), (*cluster.Node).Kill)); err != nil {
		return err
	}
	s.linger()
	for _, n := range append(s.only(), s.others()...) {
		if err := s.start(n); err != nil {
			return err
		}
		wait.For(s.ctx, s.upTo(2*time.Second))
	}
	return heal(s.ctx)
}

func (s *strike) pause() error {
	if err := s.node.Pause(); err != nil {
		return err
	}
	s.linger()
	return s.node.Resume()
}

func imposing(conditions fault.Conditions) func(*strike) error {
	return func(s *strike) error { return s.during(s.node.Impose(s.ctx, conditions)) }
}

// during lets a fault that has just been imposed last, and heals it.
func (s *strike) during(heal cluster.Heal, err error) error {
	if err != nil {
		return err
	}
	s.linger()
	return heal(s.ctx)
}

func (s *strike) isolate() error {
	heal, err := s.cluster.Partition(s.ctx, s.only(), s.cluster.All())
	if err != nil || s.alone {
		return s.during(heal, err)
	}
	s.load.ProbeIsolated(s.ctx, s.node, 500*time.Millisecond+s.upTo(3*time.Second))
	return heal(s.ctx)
}

func (s *strike) cutInTwo() error {
	nodes := append(s.only(), s.others()...)
	return s.during(s.cluster.Partition(s.ctx, nodes[:len(nodes)/2], nodes[len(nodes)/2:]))
}

func (s *strike) flap() error {
	result := cluster.ErrMissed
	for range 3 + s.IntN(6) {
		heal, err := s.cluster.Partition(s.ctx, s.only(), s.cluster.All())
		if err != nil {
			return err
		}
		wait.For(s.ctx, s.upTo(time.Second))
		if err := heal(s.ctx); err == nil {
			result = nil
		} else if !errors.Is(err, cluster.ErrMissed) {
			return err
		}
		wait.For(s.ctx, s.upTo(300*time.Millisecond))
	}
	return result
}

// killUntilReplaced keeps a node down until its replicas are elsewhere, and may have it removed before it comes back. The
// wait has a bound, since there may be no spare node, and a peer that has rebooted waits for this one.
func (s *strike) killUntilReplaced() error {
	id := s.node.ID()
	if err := s.node.Kill(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, 4*replaceAfter)
	defer cancel()
	stillHosts := wait.Until(ctx, func() error {
		if slices.ContainsFunc(s.layout().Partitions, func(p *api.Partition) bool { return slices.Contains(p.Hosts(), id) }) {
			return cluster.ErrMissed
		}
		return nil
	})
	if stillHosts == nil {
		s.detail = "replaced"
		if s.IntN(2) == 0 {
			if err := s.setDutyOf(id, api.Duty_DUTY_REMOVE); err != nil {
				return err
			}
			wait.For(s.ctx, s.upTo(time.Second))
		}
	}
	return s.start(s.node)
}

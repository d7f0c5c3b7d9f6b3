package nemesis

import (
	"errors"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// oversleepTime is longer than a leader keeps its log for a follower that is silent.
const oversleepTime = 14 * time.Second

// campaigns have the cluster to themselves, since no split or move begins while a replica is unwell.
var campaigns = []card{
	{"ambushes", allNodes, (*strike).ambushes},
	{"ambushes", allNodes, (*strike).ambushes},
	{"ambushes", allNodes, (*strike).ambushes},
	{"sleep through a split", allNodes, (*strike).sleepThroughSplit},
	{"read from a node that missed a split", allNodes, (*strike).missSplit},
	{"down to one replica, and back", allNodes, (*strike).toOneAndBack},
}

func (s *strike) ambushes() error {
	for n := 0; n < 3 && (n == 0 || time.Now().Before(s.until)); n++ {
		if err := s.sibling(s.node).anyAmbush(); err != nil {
			return err
		}
	}
	return nil
}

// sleepThroughSplit freezes a node too late for the controller to notice, until a short log has been cut
// behind the fork. It then has to found the child without its state, often when another disk has just been lost.
func (s *strike) sleepThroughSplit() error {
	patience := func(d time.Duration) error { return s.configure(&api.Configure{ReplaceAfterMs: new(d.Milliseconds())}) }
	if err := errors.Join(s.wipeCorrupted(), patience(0), s.cluster.AwaitAtRest(s.ctx)); err != nil {
		return err
	}
	defer s.allowTime()()
	if _, err := s.lieInWait(splitMoments[0], s.split); err != nil {
		return err
	}
	partitions := s.layout().Partitions
	if i := slices.IndexFunc(partitions, (*api.Partition).GetSplitting); i >= 0 {
		hosts := s.cluster.Hosts(partitions[i].Id)
		s.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		wait.For(s.ctx, 1500*time.Millisecond)
		if err := s.oversleep(hosts[0], hosts[1]); err != nil {
			return err
		}
	}
	return patience(replaceAfter)
}

func (s *strike) oversleep(sleeper, other *cluster.Node) error {
	if err := sleeper.Pause(); err != nil {
		return err
	}
	wait.For(s.ctx, oversleepTime)
	wake := sleeper.Resume
	if s.IntN(3) > 0 { // or the fork may be waiting in its sockets
		wake = func() error { return errors.Join(sleeper.Kill(), s.start(sleeper)) }
	}
	s.node = other
	if s.IntN(3) == 0 {
		return wake()
	}
	s.detail += ", and " + other.Name + " is wiped"
	return s.loseDisk(func() error { return errors.Join(s.wipe(), wake()) })
}

// toOneAndBack loses no disk and has no wrong clock, which a group of one cannot survive. But it
// leaves backups from that time, for later.
func (s *strike) toOneAndBack() error {
	if err := errors.Join(s.wipeCorrupted(), s.makeRoom(), s.cluster.AwaitAtRest(s.ctx)); err != nil {
		return err
	}
	s.alone = true
	step := func(replicas uint32) error {
		err := s.ambush(pick(s.Rand, moveMoments), func() error { return s.setReplicas(replicas) }, pick(s.Rand, suddenFaults))
		defer s.allowTime()()
		return errors.Join(err, s.cluster.AwaitTidy(s.ctx)) // at a run's end, every node may host every group
	}
	if err := step(1); err != nil {
		return err
	}
	defer s.allowTime()()
	backups, err := s.backUpAll()
	if err != nil {
		return err
	}
	if err := errors.Join(s.keepOrDrop(backups), s.ambush(pick(s.Rand, splitMoments), s.split, pick(s.Rand, suddenFaults))); err != nil {
		return err
	}
	defer s.allowTime()()
	// The wish is refused while nodes count as lost.
	if err := wait.Until(s.ctx, func() error { return s.cluster.CheckMembers(s.ctx) }); err != nil {
		return err
	}
	if err := step(3); err != nil || s.cluster.NewestLayout(s.run).Replicas == 3 {
		return err
	}
	return errors.New("three replicas were refused")
}

// missSplit cuts a follower off too late for the controller to notice. A session writes a key that is about to change
// halves, hears of the split, and then asks that follower, whose state of the old half is from before the write.
// Busy sessions never come to this: an answer from the new half gives them an index that no such follower has.
func (s *strike) missSplit() error {
	if err := s.cluster.AwaitAtRest(s.ctx); err != nil {
		return err
	}
	defer s.allowTime()()
	controller, err := s.lieInWait(splitMoments[0], s.split)
	if err != nil {
		return err
	}
	partitions := s.layout().Partitions
	i := slices.IndexFunc(partitions, (*api.Partition).GetSplitting)
	if i < 0 {
		return nil
	}
	var leader, follower *cluster.Node
	for node, replica := range s.cluster.Replicas(s.ctx, partitions[i].Id) {
		if replica.Role == "leader" {
			leader = node
		} else if node != controller {
			follower = node
		}
	}
	if leader == nil || follower == nil {
		return nil
	}
	w, err := s.load.NewWanderer(s.ctx, leader.Addr)
	if err != nil {
		return err
	}
	defer w.Close()
	wait.For(s.ctx, 2200*time.Millisecond) // the commit point comes about half a second later
	heal, err := s.cluster.Partition(s.ctx, []*cluster.Node{follower}, s.cluster.All())
	if err != nil {
		return err
	}
	s.detail += w.ReadAcrossSplit(s.ctx, partitions[i], follower)
	return s.healQuietly(heal)
}

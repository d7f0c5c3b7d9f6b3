package nemesis

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

func (s *strike) wipe() error {
	s.corrupted = nil
	return s.node.Wipe()
}

func (s *strike) corrupt() error {
	flipped, err := s.node.Corrupt(s.Rand)
	if len(flipped) > 0 { // or every further aim would be at the same empty node
		s.corrupted = s.node
	}
	return err
}

// spoilOneFile removes any one file, cuts its tail off, or flips one of its bits.
func (s *strike) spoilOneFile() error {
	s.corrupted = s.node
	byKind := map[string][]string{} // or it would nearly always be a table
	err := filepath.WalkDir(s.node.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			kind := strings.Trim(entry.Name(), "0123456789")
			byKind[kind] = append(byKind[kind], path)
		}
		return err
	})
	if err != nil || len(byKind) == 0 {
		return errors.Join(err, cluster.ErrMissed)
	}
	kind := pick(s.Rand, slices.Sorted(maps.Keys(byKind)))
	path := pick(s.Rand, byKind[kind])
	data, err := os.ReadFile(path)
	used := len(bytes.TrimRight(data, "\x00"))
	switch way := s.IntN(3); {
	case err != nil:
		return err
	case way == 0 || used == 0:
		s.detail = "removed " + path
		return os.Remove(path)
	case way == 1:
		s.detail, data = "cut "+path, data[:s.IntN(used)]
	default:
		s.detail = "flipped a bit of " + path
		data[s.IntN(used)] ^= 1 << s.IntN(8)
	}
	return os.WriteFile(path, data, 0)
}

// setbacks can befall a node while it rebuilds its replicas.
var setbacks = []func(*strike) error{
	func(s *strike) error { return errors.Join(s.node.Kill(), s.start(s.node)) },
	func(s *strike) error { return errors.Join(s.powerOff(s.node), s.start(s.node)) },
	(*strike).pause,
	(*strike).isolate,
	imposing(fault.Conditions{DiskFull: true}),
	imposing(fault.Conditions{FailSync: true}),
}

// rewind goes back a second or two, or to the node's last rewind, which may be from before a wipe.
func (s *strike) rewind() error {
	id := s.node.ID()
	backup, kept := s.backups[id]
	fresh, err := s.node.Backup()
	if err != nil {
		return err
	}
	delete(s.backups, id)
	switch {
	case !kept:
		backup = fresh
	case s.corrupted == nil && id != 0: // or the copy would bring the damage back after a wipe
		s.backups[id] = fresh
	}
	s.linger()
	return s.loseDisk(func() error { return s.node.Rewind(backup) })
}

// damage does something to the disk of a node that is down, and reboots its machine or not.
func (s *strike) damage(harm func() error) error {
	if err := errors.Join(s.node.Kill(), harm()); err != nil || s.IntN(2) == 0 {
		return err
	}
	return s.node.Reboot()
}

// loseDisk lasts until the node has rebuilt its replicas, and often sets it back while it does.
func (s *strike) loseDisk(harm func() error) error {
	canaries := s.canaries
	if canaries == nil {
		canaries = s.load.PlantCanaries(s.ctx, s.layout(), time.Second)
	}
	if err := errors.Join(s.damage(harm), s.start(s.node)); err != nil {
		return err
	}
	for s.IntN(2) == 0 {
		wait.For(s.ctx, s.upTo(700*time.Millisecond))
		if err := pick(s.Rand, setbacks)(s); err != nil && !errors.Is(err, cluster.ErrMissed) {
			return err
		}
	}
	s.load.ProbeComeback(s.ctx, s.node, canaries, time.Second)
	return s.awaitRebuilt()
}

// awaitRebuilt waits until the node votes in each group that has not left it. Only the directory
// can say which those are.
func (s *strike) awaitRebuilt() error {
	if err := s.configure(&api.Configure{}); err != nil {
		return err
	}
	err := wait.Until(s.ctx, func() error {
		if s.cluster.Crash() != nil || s.node.Outside() {
			return nil
		}
		status, err := s.node.Status(s.ctx)
		if err != nil {
			return err
		}
		for _, p := range s.layout().Partitions {
			votes := func(r *api.ReplicaStatus) bool {
				return r.Partition == p.Id && r.Problem == "" && (r.Role == "follower" || r.Role == "leader")
			}
			if id := s.node.ID(); id == 0 || slices.Contains(p.Hosts(), id) && !slices.ContainsFunc(status.Replicas, votes) {
				return fmt.Errorf("%s has not recovered partition %v: %v", s.node.Name, p, status)
			}
		}
		return nil
	})
	return errors.Join(err, s.cluster.Crash())
}

// loseDiskWithoutWitness makes the newest writes while as many nodes as can be spared are cut off, and then brings
// together those nodes and one that has lost the writes. They are a majority, and must not act as one.
func (s *strike) loseDiskWithoutWitness() error {
	if err := s.cluster.AwaitHealthy(s.ctx); err != nil {
		return err
	}
	others, spare := s.others(), s.largestMinority()
	behind, witnesses := others[:spare], others[spare:]
	harm := s.wipe
	if s.IntN(3) > 0 {
		backup, err := s.node.Backup()
		if err != nil {
			return err
		}
		harm = func() error { return s.node.Rewind(backup) }
	}
	heal, err := s.cluster.Partition(s.ctx, behind, append(s.only(), witnesses...))
	if err != nil {
		return err
	}
	canaries := s.load.PlantCanaries(s.ctx, s.layout(), 10*time.Second)
	if err := errors.Join(parallel.Each(witnesses, (*cluster.Node).Kill), s.damage(harm), s.healQuietly(heal), s.start(s.node)); err != nil {
		return err
	}
	s.load.ProbeComeback(s.ctx, s.node, canaries, 3*time.Second)
	if err := s.start(witnesses...); err != nil {
		return err
	}
	s.load.ProbeComeback(s.ctx, s.node, canaries, 5*time.Second)
	return s.cluster.AwaitHealthy(s.ctx)
}

// powerOffAndLoseMinority cuts the power everywhere, and as many nodes as a group can spare
// come back with an old or empty disk.
func (s *strike) powerOffAndLoseMinority() error {
	if err := s.cluster.AwaitHealthy(s.ctx); err != nil {
		return err
	}
	var losses []func() error
	for _, n := range append(s.only(), s.others()...)[:s.largestMinority()] {
		backup, err := n.Backup()
		if err != nil {
			return err
		}
		rewind := func() error { return n.Rewind(backup) }
		losses = append(losses, pick(s.Rand, []func() error{n.Wipe, rewind}))
	}
	s.linger()
	canaries := s.load.PlantCanaries(s.ctx, s.layout(), time.Second)
	if err := parallel.Each(s.inside(), s.powerOff); err != nil {
		return err
	}
	if err := errors.Join(parallel.All(losses...), s.start(s.inside()...)); err != nil {
		return err
	}
	s.load.ProbeComeback(s.ctx, s.node, canaries, 5*time.Second)
	return s.cluster.AwaitHealthy(s.ctx)
}

// largestMinority is that of the smallest group, as it is and as it is to be.
func (s *strike) largestMinority() int {
	layout := s.layout()
	size := int(layout.Replicas)
	for _, p := range layout.Partitions {
		size = min(size, len(p.Nodes)-len(p.Arriving))
	}
	return max(size/2, 1)
}

// wipeCorrupted leaves no damage on any disk.
func (s *strike) wipeCorrupted() error {
	if s.corrupted == nil {
		return nil
	}
	s.node = s.corrupted
	return s.loseDisk(s.wipe)
}

func (s *strike) powerOffAllAnd(harm func() error) error {
	if err := parallel.Each(s.inside(), s.powerOff); err != nil {
		return err
	}
	if err := errors.Join(harm(), s.start(s.inside()...)); err != nil {
		return err
	}
	s.load.ProbeComeback(s.ctx, s.node, s.canaries, time.Second)
	return s.awaitRebuilt()
}

// backUpAll gives the copies by their nodes' ids.
func (s *strike) backUpAll() (backups map[uint32]string, err error) {
	backups = map[uint32]string{}
	for _, node := range s.cluster.Members() {
		if backups[node.ID()], err = node.Backup(); err != nil {
			return nil, err
		}
	}
	return backups, nil
}

// keepOrDrop keeps a backup for a later rewind, unless its node has an older one, or it has been used.
func (s *strike) keepOrDrop(backups map[uint32]string) (err error) {
	for id, backup := range backups {
		if _, gone := os.Stat(backup); gone == nil && id != 0 && s.backups[id] == "" {
			s.backups[id] = backup
		} else {
			err = errors.Join(err, os.RemoveAll(backup))
		}
	}
	return err
}

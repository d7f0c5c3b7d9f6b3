package replicas

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/peers"
)

// settleAgain separates attempts to delete a replica, to read the data folder, or to start a new half.
const settleAgain = time.Second

// Start starts the replicas that can be started now. Keep tries the others again, and logs what stands in their way.
func (s *Set) Start(ctx context.Context) { _, _, _ = s.settle(ctx) }

// Keep follows the layout until ctx ends.
func (s *Set) Keep(ctx context.Context) {
	for ctx.Err() == nil {
		_, outdated := s.cfg.Layouts.WatchLayout()
		strays, unborn, err := s.settle(ctx)
		if len(strays) > 0 {
			err = errors.Join(err, s.deleteStrays(ctx, strays))
		}
		kept, unlisted := s.cfg.Folder.FirstSetAside()
		s.setAside.Store(&kept)
		err = errors.Join(err, unlisted, s.cfg.Folder.EmptyTrash())
		if err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn("cannot yet bring the data folder in line with the layout", "error", err)
		}
		var again <-chan time.Time
		if err != nil || unborn || kept != "" {
			again = time.After(settleAgain)
		}
		select {
		case <-outdated:
		case <-again:
		case <-s.sideKept:
		case <-ctx.Done():
		}
	}
}

// keepSide is replica.Config.KeepSide.
func (s *Set) keepSide(partition uint32, dir string) error {
	err := s.cfg.Folder.KeepSide(partition, dir)
	select {
	case s.sideKept <- struct{}{}:
	default:
	}
	return err
}

// SetAside names a folder in the data folder that has writes of another history, or is empty.
func (s *Set) SetAside() string {
	if name := s.setAside.Load(); name != nil {
		return *name
	}
	return ""
}

// settle starts and stops replicas as the layout says. unborn says that some are yet to come from a fork.
func (s *Set) settle(ctx context.Context) (strays []uint32, unborn bool, err error) {
	err = s.inTurn(ctx, func() error {
		layout, halted := s.cfg.Layouts.Layout(), s.cfg.Layouts.Halted() != ""
		maps.DeleteFunc(s.recalled, func(id uint32, _ bool) bool { return !s.unwanted(layout, id) })
		for id := range s.running {
			if halted || s.unwanted(layout, id) && !s.recalled[id] {
				s.stop(id)
			}
		}
		if halted {
			return nil
		}
		folders, err := s.cfg.Folder.Replicas()
		if err == nil {
			s.forgetDeleted(layout, folders)
		}
		for _, id := range folders {
			if s.unwanted(layout, id) {
				strays = append(strays, id)
			} else {
				s.start(id)
			}
		}
		for _, p := range layout.PartitionsOn(s.cfg.Node) {
			if s.awaitsFork(ctx, p) {
				unborn = true
				continue
			}
			// If the group grows onto this node, a restart must not forget it: an old copy of a lone voter will ask.
			if s.running[p.Id] == nil && len(p.Arriving) > 0 {
				if err := s.cfg.Layouts.SaveLayout(); err != nil {
					return fmt.Errorf("save the layout before starting a replica of partition %d: %w", p.Id, err)
				}
			}
			s.start(p.Id)
		}
		return err
	})
	return strays, unborn, err
}

// unwanted is false of a partition that the layout does not know, since that may be newer than the layout.
func (s *Set) unwanted(layout *api.Layout, partition uint32) bool {
	p := layout.Partition(partition)
	return p != nil && !p.IsOn(s.cfg.Node)
}

// awaitsFork spares a new half the snapshot that it would ask for if it were started empty. It needs a turn.
// A parent that does not answer is waited for only until the split is over.
func (s *Set) awaitsFork(ctx context.Context, p *api.Partition) bool {
	parent := s.running[p.Parent]
	if p.Parent == 0 || parent == nil || s.running[p.Id] != nil {
		return false
	}
	will, err := parent.WillFork(ctx, p.Slot)
	return will || err != nil && p.OtherHalf == p.Parent
}

// deliver starts a new half from its parent's fork.
func (s *Set) deliver(ctx context.Context, child *replica.Offspring) error {
	return s.inTurn(ctx, func() error {
		layout := s.cfg.Layouts.Layout()
		if s.unwanted(layout, child.Group) { // It has been here, and has moved on.
			return nil
		}
		if p := layout.Partition(child.Group); p != nil && p.Recoveries < child.Recoveries() {
			return nil
		}
		// A parent that restarts may repeat its fork. To stop the new half for that would cost an election, and any backup under way.
		if running := s.running[child.Group]; running != nil && running.HasMember(ctx) {
			return nil
		}
		s.stop(child.Group)
		born, err := child.Settle(s.configure(child.Group))
		s.startWith(child.Group, born)
		return err
	})
}

// deleteStrays asks the directory about folders that were strays before it was asked.
func (s *Set) deleteStrays(ctx context.Context, strays []uint32) error {
	asking, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	if _, err := s.cfg.Layouts.FetchLayout(asking); err != nil {
		return fmt.Errorf("ask the directory whether the replicas of partitions %v may go: %w", strays, err)
	}
	groups := peers.Survey(strays, func(id uint32) leftGroup { return s.askGroup(ctx, id) })
	for i, id := range strays {
		// Clients and newcomers call only the layout's hosts, so one of those must lead.
		if hosted, g := s.Get(id), groups[i]; hosted != nil && g.needsStray && g.term == 0 {
			_ = hosted.HandOverTo(ctx, g.furthest) // Mostly it does not lead. Otherwise this is tried again.
		}
	}
	return s.inTurn(ctx, func() (err error) {
		// With an older layout and no folder, a restarted node would hide that the group has moved on (journal/design/old-disks.md).
		if err := s.cfg.Layouts.SaveLayoutToMakeRoom(); err != nil {
			return fmt.Errorf("save the layout before deleting replicas: %w", err)
		}
		for i, id := range strays {
			// A node that was removed keeps what it has, which may be the last copy of something.
			if ctx.Err() == nil && s.cfg.Layouts.Halted() == "" && s.unwanted(s.cfg.Layouts.Layout(), id) {
				err = errors.Join(err, s.dismissOrRecall(id, groups[i]))
			}
		}
		return err
	})
}

// leftGroup is what a partition's hosts say about a stray.
type leftGroup struct {
	// term is that of its leader, or 0, and applied is how far that has come.
	term, applied uint64
	eraStart      uint64
	// needsStray says that the history which the vouch began has yet to leave this node.
	needsStray bool
	// furthest is the host with that history's newest table of members.
	furthest uint32
	// allAnswered says that no host can have a newer table of members than those that were seen.
	allAnswered bool
}

// askGroup leaves a history that the vouch gave up alone if that has a leader, since it may have acknowledged writes too.
func (s *Set) askGroup(ctx context.Context, id uint32) (g leftGroup) {
	p, folder := s.cfg.Layouts.Layout().Partition(id), s.cfg.Folder
	if p == nil {
		return g
	}
	missesVouch := func(term uint64) bool { return replica.VouchedSince(folder.FS, folder.ReplicaDir(id), term) }
	reports := s.cfg.AskHosts(ctx, p)
	g.allAnswered = len(reports) == len(p.Hosts())
	var newest *api.ReplicaStatus
	for _, r := range reports {
		if r.Leads() && r.Term > g.term {
			g.term, g.applied, g.eraStart = r.Term, r.AppliedIndex, r.Holding.GetEraStart()
		}
		if r.Holding != nil && (newest == nil || placement.CompareTables(r.Holding, newest.Holding) > 0) {
			newest = r
		}
	}
	if !s.recalled[id] && !missesVouch(0) {
		return g
	}
	table := newest.GetHolding()
	if table == nil || table.TableRecoveries != p.Recoveries || missesVouch(table.TableEra<<format.EraBits) || g.term != 0 && missesVouch(g.term) {
		return g
	}
	isHere := func(member uint64) bool { return replica.NodeID(member) == s.cfg.Node }
	g.furthest = replica.NodeID(newest.MemberId)
	g.needsStray = slices.ContainsFunc(slices.Concat(table.Voters, table.OldVoters), isHere) || s.recalled[id] && newest.Placed < p.Placed
	return g
}

// dismissOrRecall needs a turn.
func (s *Set) dismissOrRecall(id uint32, g leftGroup) error {
	if !g.needsStray && (g.term != 0 || !s.recalled[id]) {
		delete(s.recalled, id)
		s.stop(id)
		return s.dismiss(id, replica.Served{Term: g.term, Index: g.applied, EraStart: g.eraStart})
	}
	if g.allAnswered {
		s.recalled[id] = true
		s.start(id)
	}
	return fmt.Errorf("a vouch has given up a move of partition %d, whose replica is kept until the group has moved again", id)
}

// dismiss takes a stray's folder away. group is zero if no leader is known.
func (s *Set) dismiss(id uint32, group replica.Served) error {
	closed := s.closed(id)
	switch holds, err := replica.HasMembers(closed); {
	case err != nil:
		return err
	case holds && group.Term == 0:
		return fmt.Errorf("the replica of partition %d is kept until its group has a leader", id)
	case !holds || !replica.VouchedSince(closed.FS, closed.Dir, group.Term):
		return errors.Join(s.removeWitness(id), s.trash(id, group))
	}
	s.cfg.Logger.Error("the cluster has two histories: this replica was vouched for after its group had moved away, and is set aside", "partition", id)
	return errors.Join(s.removeWitness(id), s.setAsideStray(id))
}

// trash deletes what a group is shown to hold of a replica that does not run, and keeps the rest. It needs a turn.
func (s *Set) trash(id uint32, group replica.Served) error {
	if err := replica.KeepUncovered(s.closed(id), group); err != nil {
		return err
	}
	return s.cfg.Folder.Trash(id)
}

// closed is enough of a replica's configuration to work on its folder.
func (s *Set) closed(id uint32) replica.Config {
	return replica.Config{Group: id, FS: s.cfg.Folder.FS, Dir: s.cfg.Folder.ReplicaDir(id), SharedLog: s.log.Shared, Logger: s.cfg.Logger}
}

// FoundAlone puts an empty replica, which is all of its group, in the place of whatever the node has of a partition.
func (s *Set) FoundAlone(ctx context.Context, partition uint32) error {
	return s.inTurn(ctx, func() error {
		s.stop(partition)
		defer s.start(partition)
		folder := s.cfg.Folder
		if err := s.trash(partition, replica.Served{}); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return replica.Found(folder.FS, folder.ReplicaDir(partition), s.cfg.Node, []uint32{s.cfg.Node}, s.cfg.Layouts.Layout().Format)
	})
}

package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
)

const vouchRisk = `
Every acknowledged write was synced by a majority of its group, and so by at least one replica that is up.
  - If the nodes that are up have the very disks that they had before, and those kept what they synced, nothing is lost.
  - If one of those disks is an old copy (a restored snapshot or image), or has dropped or damaged its last writes, then what
    only it and the silent nodes had acknowledged is lost for good, in the groups above and in any that were split from
    them since the copy and have stayed on their nodes. The cluster cannot tell: only the silent nodes could.

The silent nodes stay in the cluster. If they come back, their replicas of those groups are rebuilt.
Otherwise they are replaced as usual, which takes a spare node.

`

// oldDiskRisk is what neither the other partitions nor the clocks can rule out.
const oldDiskRisk = `If a disk is old, a vouch can bring back a write that was refused. If that is a workflow's step, and its run's
partition has lost the refusal too, the step can have the effects of two attempts.

` + clockRisk

const salvageRisk = `With --salvage, a partition keeps an unconfirmed step without asking the partition of its run, which alone knows whether
the step was refused and done elsewhere. That is only for a cluster that has no copy left of some partition.

`

// afterVouch is true even of a vouch that has lost nothing, since no replica can tell.
const afterVouch = `After a vouch, run "keelson workflow release" in each namespace, even if no run is paused yet. If a disk was old,
read its help first. Nothing shows whether a vouch has lost writes, so until then runs that were under way are paused
before a call whose idempotency key is in doubt. A read of a stream from an offset may need the epoch that goes with it.`

// describeStandstill says in one sentence what is awaited.
func describeStandstill(w *api.Standstill) string {
	return fmt.Sprintf("%s cannot go on after a reboot without hearing from %s %s, which may hold newer writes: "+
		"start what is down, or see `keelson cluster vouch --all`.",
		counted(len(w.Groups), "group"), choose(len(w.Silent) == 1, "node", "nodes"), joinIDs(w.Silent, ", "))
}

func joinIDs(ids []uint32, separator string) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", separator)
}

func (s *session) vouch(wish *api.Vouch) error {
	s.cmd.PrintErrln(choose(wish.Salvage, salvageRisk, "") + oldDiskRisk)
	done, err := administerSlowly(s, func(c apiconnect.ClusterClient, ctx context.Context, wish *api.Vouch) (*api.Empty, error) {
		wish.OperatorTimeMs = time.Now().UnixMilli()
		return c.Vouch(ctx, wish)
	}, wish)
	if err != nil {
		return err
	}
	return s.print(done, "%s", afterVouch)
}

func (s *session) sendVouchAll(wish *api.VouchAll) (*api.Standstill, error) {
	return administerSlowly(s, func(c apiconnect.ClusterClient, ctx context.Context, wish *api.VouchAll) (*api.Standstill, error) {
		wish.OperatorTimeMs = time.Now().UnixMilli()
		return c.VouchAll(ctx, wish)
	}, wish)
}

func isLeftOut(g *api.WaitingGroup) bool { return len(g.SilentHomes) > 0 }

// describeLeftOut has a line for each group that a vouch leaves out.
func describeLeftOut(w *api.Standstill) string {
	var text strings.Builder
	for _, g := range w.Groups {
		if isLeftOut(g) {
			fmt.Fprint(&text, "\n  ", placement.AwaitsHomes(g.Partition, g.SilentHomes))
		}
	}
	return text.String()
}

// describeUnled has a line for the groups that may need a vouch and are not listed, if there are any.
func describeUnled(status *api.ClusterStatus, listed *api.Standstill) string {
	ids := slices.DeleteFunc(placement.MayNeedVouch(status), func(id uint32) bool { return hasGroup(listed, id) })
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("\n  partitions %v have no leader: if their replicas are still applying their logs, vouch again when they have; "+
		"`keelson cluster status` says what they wait for", ids)
}

func (s *session) vouchAll(without []uint, force bool) error {
	if !force {
		return s.explainVouchAll()
	}
	var wish api.VouchAll
	for _, id := range without {
		wish.Without = append(wish.Without, uint32(id))
	}
	status, err := s.fetchStatus()
	if err != nil {
		return err
	}
	// A node that the status has heard from is not cut off from the one that is asked. If it is awaited, its replica is closed.
	closed := func(id uint32) bool {
		heard := func(n *api.NodeStatus) bool { return n.Node.GetId() == id && n.Error == "" }
		return slices.Contains(status.Standstill.GetSilent(), id) && slices.ContainsFunc(status.Nodes, heard)
	}
	if err := s.requireSilence(slices.DeleteFunc(slices.Clone(wish.Without), closed)); err != nil {
		return err
	}
	s.cmd.PrintErrln(oldDiskRisk)
	vouched, err := s.sendVouchAll(&wish)
	if err != nil {
		return err
	}
	leftOut := describeLeftOut(vouched)
	explained := proto.CloneOf(vouched)
	vouched.Groups = slices.DeleteFunc(vouched.Groups, isLeftOut)
	// A half that has yet to be forked is in doubt like its parent, and can be vouched for only once that has gone on.
	// Only a directory that has gone on may show it, so each status is searched anew.
	halfWaits := false
	settled := func(now *api.ClusterStatus) bool {
		status = now
		var halves []uint32
		for _, p := range status.Layout.GetPartitions() {
			if p.Parent != 0 && p.OtherHalf == p.Parent && hasGroup(vouched, p.Parent) && !hasGroup(vouched, p.Id) {
				halves = append(halves, p.Id)
			}
		}
		unled := func(id uint32) bool { return leaderOf(status, id) == nil }
		waiting := slices.DeleteFunc(slices.Clone(status.Standstill.GetGroups()), isLeftOut)
		halfWaits = len(waiting) > 0 && !slices.ContainsFunc(waiting, func(g *api.WaitingGroup) bool { return !slices.Contains(halves, g.Partition) })
		return !slices.ContainsFunc(vouched.Groups, func(g *api.WaitingGroup) bool { return unled(g.Partition) }) &&
			(halfWaits || !slices.ContainsFunc(halves, unled))
	}
	for {
		if err := s.awaitStatus("not every group has a leader yet", settled); err != nil {
			return err
		}
		if !halfWaits {
			break
		}
		more, err := s.sendVouchAll(&wish)
		if err != nil {
			return err
		}
		vouched.Groups = append(vouched.Groups, slices.DeleteFunc(more.Groups, isLeftOut)...)
	}
	leftOut += describeUnled(status, explained)
	if err := s.print(vouched, "%s went on, each with a leader.\n\n%s", counted(len(vouched.Groups), "group"), afterVouch); err != nil || leftOut == "" {
		return err
	}
	return api.Errorf(api.Code_CODE_CONFLICT, "some groups were left out:%s", leftOut)
}

func hasGroup(w *api.Standstill, partition uint32) bool {
	return slices.ContainsFunc(w.GetGroups(), func(g *api.WaitingGroup) bool { return g.Partition == partition })
}

func (s *session) explainVouchAll() error {
	status, err := s.fetchStatus()
	if err != nil {
		return err
	}
	w := status.Standstill
	if w == nil {
		return api.Errorf(api.Code_CODE_CONFLICT, "no group waits only for silent nodes; for one that has lost its majority, see `keelson cluster recover`%s",
			describeUnled(status, w))
	}
	var text strings.Builder
	t := newTable(&text)
	t.row("WAITING", "WOULD TRUST THE DISKS OF", "WITHOUT")
	for _, g := range w.Groups {
		t.row(choose(g.Partition == directory.ID, "directory", fmt.Sprint("partition ", g.Partition)), joinIDs(g.Waiting, ", "), joinIDs(g.Silent, ", "))
	}
	_ = t.Flush() // into memory
	if leftOut := describeLeftOut(w) + describeUnled(status, w); leftOut != "" {
		fmt.Fprintf(&text, "\nSome groups would be left out:%s\n", leftOut)
	}
	return s.print(w, "%s%s\nNothing has been changed. To go on, run:\n  keelson cluster vouch --all --without %s --force",
		text.String(), vouchRisk+oldDiskRisk+"\n\n"+afterVouch+"\n", joinIDs(w.Silent, ","))
}

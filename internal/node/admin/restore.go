package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
)

// A restore is a founding whose replicas begin with a backup's copies.
//
//  1. Each empty node is sent the copies that the plan gives it. It checks their sums, and keeps them staged.
//  2. Once all have theirs, they are founded. Nothing before that commits a node to anything.
//  3. Whenever a node becomes a member, and however, it first makes replicas of what is staged for that cluster.
//
// So once one node has the new identity, the others finish as soon as they hear from it.

func (s backupService) checkEmpty() error {
	if m, err := s.Member(); err == nil {
		return api.Errorf(api.Code_CODE_CONFLICT, "the node belongs to cluster %s, and a backup is restored only to empty nodes", m.Layout().ClusterId)
	}
	return nil
}

// stagingLocks let one call at a time work on a partition's copy. A restore sends them one by one, but
// the last call of an interrupted restore may still be at work when it is repeated, and would rename
// or delete files under the new one. Partitions share the locks, so that their number is bounded.
type stagingLocks []chan struct{}

func newStagingLocks() stagingLocks {
	locks := make(stagingLocks, 64)
	for i := range locks {
		locks[i] = make(chan struct{}, 1)
	}
	return locks
}

// lock fails if the caller has given up, since a later restore may have made progress by now.
func (l stagingLocks) lock(ctx context.Context, partition uint32) (unlock func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	held := l[partition%uint32(len(l))]
	select {
	case held <- struct{}{}:
		return func() { <-held }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s backupService) StageCopy(ctx context.Context, c *api.Copy) (*api.Copy, error) {
	unlock, err := s.staging.lock(ctx, c.Partition)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if err := errors.Join(s.checkEmpty(), archive.CheckNames(c)); err != nil {
		return nil, err
	}
	if c.Backup == 0 {
		return nil, api.Errorf(api.Code_CODE_INVALID, "the copy names no backup")
	}
	lacking, err := s.Folder.Stage(c)
	return &api.Copy{Files: lacking}, err
}

func (s backupService) WriteCopy(ctx context.Context, chunk *api.Chunk) (*api.Empty, error) {
	unlock, err := s.staging.lock(ctx, chunk.Partition)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if err := s.checkEmpty(); err != nil {
		return nil, err
	}
	if refusal := api.CheckFileName(chunk.Name); refusal != nil {
		return nil, refusal
	}
	return &api.Empty{}, s.Folder.WriteStaged(chunk)
}

func (s backupService) Restore(ctx context.Context, wish *api.Restore) (*api.Restoration, error) {
	operator, err := member.NewOperatorClock(wish.OperatorTimeMs)
	if err != nil {
		return nil, err
	}
	if len(wish.Addrs) == 0 {
		wish.Addrs = []string{s.Addr}
	}
	plan, refusal := directory.PlanRestore(wish)
	if refusal != nil {
		return nil, refusal
	}
	founded := s.findRestored(ctx, plan)
	if founded == nil {
		restoration, err := s.restoreAnew(ctx, wish, plan, operator)
		if err == nil {
			return restoration, nil
		}
		// An earlier restore may have been founding the nodes meanwhile.
		if founded = s.findRestored(ctx, plan); founded == nil || founded.ClusterId == plan.ClusterId {
			return nil, err
		}
	}
	if _, err := s.reserve(ctx, founded); err != nil {
		return nil, brokeOff("an earlier restore of this backup has founded cluster %s, but not all of its nodes are ready: run the restore again: %v", founded.ClusterId, err)
	}
	return &api.Restoration{Layout: founded.Public(), Founded: true, Repeated: true}, s.found(ctx, founded)
}

// restoreAnew founds the plan's cluster if all copies are staged.
func (s backupService) restoreAnew(ctx context.Context, wish *api.Restore, plan *api.Layout, operator member.OperatorClock) (*api.Restoration, error) {
	var reserved []*nodepb.Reservation
	var err error
	clock, refusal := placement.ReadClock(func() (placement.ClockReading, *api.Error) {
		clock := placement.ClockReading{Name: "the median of the nodes' clocks", AskedMs: operator.NowMs()}
		if reserved, err = s.reserveAndSpread(ctx, plan); err != nil {
			return clock, driver.Refusal(err)
		}
		clock.ShownMs, clock.AnsweredMs = medianTime(reserved), operator.NowMs()
		return clock, nil
	})
	if refusal != nil {
		return nil, refusal
	}
	wait, refusal := clock.WaitToLeap(wish.OperatorTimeMs, lastLeapMs(wish.Manifest.Layout))
	if refusal != nil {
		return nil, refusal
	}
	if err := s.settleKeys(ctx, plan, wish.Manifest.Layout); err != nil {
		return nil, err
	}
	for _, p := range plan.Partitions {
		if slices.ContainsFunc(p.Nodes, func(id uint32) bool { return !slices.Contains(reserved[id-1].Staged, p.Id) }) {
			return &api.Restoration{Layout: plan.Public()}, nil
		}
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	plan.RestoredMs = clock.ShownMs + wait.Milliseconds()
	return &api.Restoration{Layout: plan.Public(), Founded: true}, s.found(ctx, plan)
}

// lastLeapMs is the latest time to which a backup's numbers are known to have leapt. Until a cluster's first restore they stay decades behind the time.
func lastLeapMs(old *api.Layout) int64 {
	ms := old.RestoredMs
	for _, p := range old.Partitions {
		if old.RestoredMs != 0 {
			ms = max(ms, p.LeaptMs)
		}
	}
	return ms
}

// settleKeys revokes the keys of the backup's nodes that no new one uses, since those may have been removed or lost afterwards.
// A node without TLS shows no key, and may get its certificate back. So it keeps the keys that the backup has for its address, until it shows one.
// It refuses a node whose key the backup has revoked. The others would cease to call it once they had been founded.
func (n *Node) settleKeys(ctx context.Context, plan, old *api.Layout) error {
	var oldKeys []string
	for _, node := range old.Nodes {
		oldKeys = append(oldKeys, node.Keys...)
	}
	if len(plan.RevokedKeys)+len(oldKeys) == 0 {
		return nil
	}
	statuses, err := tellAll(ctx, plan, func(ctx context.Context, node *api.Node) (*api.NodeStatus, error) {
		ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
		defer cancel()
		return n.Peers.Cluster(node.Addr).LocalStatus(ctx, &api.Empty{})
	})
	if err != nil {
		return api.Errorf(api.Code_CODE_UNAVAILABLE, "nothing was founded, since a node did not answer: %v", err)
	}
	for i, status := range statuses {
		if slices.Contains(plan.RevokedKeys, status.Key) {
			return api.Errorf(api.Code_CODE_INVALID, "the certificate of %s was revoked with the removal of its node, before the backup: "+
				"make one with a new key, with `keelson certs add`, or leave that node out", plan.Nodes[i].Addr)
		}
		if status.Key != "" {
			plan.Nodes[i].Keys = []string{status.Key}
		} else if j := slices.IndexFunc(old.Nodes, func(was *api.Node) bool { return was.Addr == plan.Nodes[i].Addr }); j >= 0 {
			plan.Nodes[i].Keys, plan.Nodes[i].KeysPresumed = old.Nodes[j].Keys, true
		}
	}
	placement.RevokeKeys(plan, oldKeys)
	return nil
}

// medianTime is right as long as fewer than half of the nodes' clocks are wrong.
func medianTime(reserved []*nodepb.Reservation) int64 {
	var times []int64
	for _, r := range reserved {
		times = append(times, r.TimeMs)
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// findRestored notices a restore that is being repeated. It gives the layout that one of the plan's nodes
// has already, if that is from the same backup and has all of those nodes.
func (n *Node) findRestored(ctx context.Context, plan *api.Layout) *api.Layout {
	// An empty node fails, and leaves a nil.
	layouts, _ := tellAll(ctx, plan, func(ctx context.Context, node *api.Node) (*api.Layout, error) {
		ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
		defer cancel()
		return n.Peers.Cluster(node.Addr).GetLayout(ctx, &api.Empty{})
	})
	for _, layout := range layouts {
		stranger := func(node *api.Node) bool { return layout.NodeAt(node.Addr) == nil }
		if layout.GetRestoredFrom() == plan.RestoredFrom && !slices.ContainsFunc(plan.Nodes, stranger) {
			return layout
		}
	}
	return nil
}

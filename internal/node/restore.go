package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/replica"
)

// A restore is a founding whose replicas begin with a backup's copies.
//
//  1. Each empty node is sent the copies that the plan gives it. It checks their sums, and keeps them staged.
//  2. Once all have theirs, they are founded. Nothing before that commits a node to anything.
//  3. Whenever a node becomes a member, and however, it first makes replicas of what is staged for that cluster.
//
// So once one node has the new identity, the others finish as soon as they hear from it.

const (
	// stagingPrefix is followed by a backup's id. That folder has one for each copy, named as a replica's when it is whole.
	stagingPrefix = "restoring-"
	partialSuffix = ".partial"
)

func (n *Node) stagingDir(backup uint64) string {
	return n.cfg.FS.PathJoin(n.cfg.Dir, fmt.Sprintf("%s%016x", stagingPrefix, backup))
}

func (n *Node) stagedDir(backup uint64, partition uint32) string {
	return replicaDir(n.cfg.FS, n.stagingDir(backup), partition)
}

// staged lists the partitions whose copies are whole.
func (n *Node) staged(backup uint64) ([]uint32, error) {
	partitions, err := listReplicas(n.cfg.FS, n.stagingDir(backup))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return partitions, err
}

// dropStaged deletes the copies of all backups but one.
func (n *Node) dropStaged(except uint64) error {
	names, err := n.cfg.FS.List(n.cfg.Dir)
	for _, name := range names {
		if dir := n.cfg.FS.PathJoin(n.cfg.Dir, name); strings.HasPrefix(name, stagingPrefix) && dir != n.stagingDir(except) {
			err = errors.Join(err, n.cfg.FS.RemoveAll(dir))
		}
	}
	return err
}

// foundStaged leaves a group that has moved since the restore to admit this node as a new member.
func (n *Node) foundStaged(identity *nodepb.Identity) error {
	disk, backup := n.cfg.FS, identity.Layout.RestoredFrom
	partitions, err := n.staged(backup)
	if err != nil {
		return err
	}
	for _, id := range partitions {
		if p := identity.Layout.Partition(id); slices.Contains(p.GetNodes(), identity.Node) && p.Placed == 0 {
			err := replica.Restore(disk, replicaDir(disk, n.cfg.Dir, id), identity.Node, p.Nodes, n.stagedDir(backup, id))
			if err != nil && !errors.Is(err, replica.ErrFounded) {
				return fmt.Errorf("restore partition %d: %w", id, err)
			}
		}
	}
	return n.dropStaged(0)
}

func (s backupService) checkEmpty() error {
	if layout := s.Layout(); layout != nil {
		return api.Errorf(api.Code_CODE_CONFLICT, "the node belongs to cluster %s, and a backup is restored only to empty nodes", layout.ClusterId)
	}
	return nil
}

func (s backupService) StageCopy(_ context.Context, c *api.Copy) (*api.Copy, error) {
	if err := errors.Join(s.checkEmpty(), archive.CheckNames(c)); err != nil {
		return nil, err
	}
	if c.Backup == 0 {
		return nil, api.Errorf(api.Code_CODE_INVALID, "the copy names no backup")
	}
	disk, whole := s.cfg.FS, s.stagedDir(c.Backup, c.Partition)
	if _, err := disk.Stat(whole); err == nil {
		return &api.Copy{}, nil
	}
	dir := whole + partialSuffix
	if err := errors.Join(s.dropStaged(c.Backup), disk.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	lacking, err := archive.Tidy(disk, dir, c)
	if err != nil || len(lacking) > 0 {
		return &api.Copy{Files: lacking}, err
	}
	if err := disk.Rename(dir, whole); err != nil {
		return nil, err
	}
	return &api.Copy{}, syncUpward(disk, whole)
}

func (s backupService) WriteCopy(_ context.Context, chunk *api.Chunk) (*api.Empty, error) {
	if err := s.checkEmpty(); err != nil {
		return nil, err
	}
	if refusal := api.CheckFileName(chunk.Name); refusal != nil {
		return nil, refusal
	}
	disk := s.cfg.FS
	file, err := disk.OpenReadWrite(disk.PathJoin(s.stagedDir(chunk.Backup, chunk.Partition)+partialSuffix, chunk.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(chunk.Data, chunk.Offset)
	return &api.Empty{}, errors.Join(err, file.Close())
}

func (s backupService) Restore(ctx context.Context, wish *api.Restore) (*api.Restoration, error) {
	if len(wish.Addrs) == 0 {
		wish.Addrs = []string{s.Addr()}
	}
	plan, refusal := directory.PlanRestore(wish)
	if refusal != nil {
		return nil, refusal
	}
	if founded := s.findRestored(ctx, plan); founded != nil {
		_, err := s.reserve(ctx, founded)
		if err == nil {
			err = s.found(ctx, founded)
		}
		return &api.Restoration{Layout: founded.Public(), Founded: true, Repeated: true}, err
	}
	reserved, err := s.reserveAndSpread(ctx, plan)
	if err != nil {
		return nil, err
	}
	for _, p := range plan.Partitions {
		if slices.ContainsFunc(p.Nodes, func(id uint32) bool { return !slices.Contains(reserved[id-1].Staged, p.Id) }) {
			return &api.Restoration{Layout: plan.Public()}, nil
		}
	}
	return &api.Restoration{Layout: plan.Public(), Founded: true}, s.found(ctx, plan)
}

// findRestored gives the layout of a cluster that is from the plan's backup and has all of its nodes, if one of those knows such.
func (n *Node) findRestored(ctx context.Context, plan *api.Layout) *api.Layout {
	layouts, _ := tellAll(ctx, plan, func(ctx context.Context, node *api.Node) (*api.Layout, error) { // empty nodes fail
		ctx, cancel := context.WithTimeout(ctx, askTime)
		defer cancel()
		return n.clusterClient(node.Addr).GetLayout(ctx, &api.Empty{})
	})
	for _, layout := range layouts {
		stranger := func(node *api.Node) bool { return layout.NodeAt(node.Addr) == nil }
		if layout.GetRestoredFrom() == plan.RestoredFrom && !slices.ContainsFunc(plan.Nodes, stranger) {
			return layout
		}
	}
	return nil
}

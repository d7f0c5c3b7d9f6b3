package admin

import (
	"context"
	"errors"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
)

// These three are all that the nodes do for an archive.

func (s backupService) Mark(ctx context.Context, wish *api.MarkRequest) (*api.Mark, error) {
	m, err := s.Member()
	if err != nil {
		return nil, err
	}
	c := cutter{node: s.Node, member: m, marks: true, copies: wish.Copies}
	if wish.Copies {
		return c.cut(ctx)
	}
	pause := time.Duration(wish.PauseMs) * time.Millisecond
	if pause == 0 || pause > partition.MaxPause {
		return nil, api.Errorf(api.Code_CODE_INVALID, "the pause is %v, and must be from 1ms to %v", pause, partition.MaxPause)
	}
	mark, err := c.attempt(ctx, pause)
	if err != nil {
		return nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return mark, nil
}

// KeepLogs keeps the whole log of a partition that the archive does not know yet.
func (s backupService) KeepLogs(ctx context.Context, keep *api.KeepLogs) (*api.Empty, error) {
	if err := s.requireCurrentCaller(ctx, api.Code_CODE_UNAVAILABLE); err != nil {
		return nil, err
	}
	m, err := s.Member()
	if err != nil {
		return nil, err
	}
	m.Replicas.NoteArchive(keep.Archive)
	shipped := map[uint32]uint64{}
	for _, e := range keep.Entries {
		shipped[e.Partition] = e.Index
	}
	for _, p := range m.Layout().Partitions {
		if hosted, err := s.replica(p.Id); err == nil {
			_ = hosted.KeepUnshipped(ctx, keep.Archive, shipped[p.Id]) // One that has stopped drops nothing.
		}
	}
	return &api.Empty{}, nil
}

func (s backupService) ReadLog(ctx context.Context, wanted *api.LogRange) (*api.LogEntries, error) {
	if wanted.ToIndex <= wanted.AfterIndex {
		return nil, api.Errorf(api.Code_CODE_INVALID, "there is no entry after %d and up to %d", wanted.AfterIndex, wanted.ToIndex)
	}
	if err := s.requireCurrentCaller(ctx, api.Code_CODE_UNAVAILABLE); err != nil {
		return nil, err
	}
	hosted, err := s.replica(wanted.Partition)
	if err != nil {
		return nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "%v", err)
	}
	entries, err := hosted.ReadLog(ctx, wanted.AfterTerm, wanted.AfterIndex, wanted.ToIndex)
	switch {
	case errors.Is(err, replica.ErrLogGone):
		return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "%v", err)
	case errors.Is(err, replica.ErrLogDiffers):
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "%v", err)
	case err != nil:
		return nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "%v", err)
	}
	read := &api.LogEntries{Entries: make([]*api.LogEntry, len(entries))}
	for i, e := range entries {
		read.Entries[i] = &api.LogEntry{Term: e.Term, Index: e.Index, Data: e.Data}
	}
	return read, nil
}

package replicas

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/storage/raftlog"
)

// sharedLog is the node's log, with the goroutines that write and scrub it, and that watch its disk.
type sharedLog struct {
	*raftlog.Shared
	writer  *hosting.LogWriter
	stop    context.CancelFunc
	working *sync.WaitGroup
}

func (s *Set) startSharedLog() {
	ctx, stop := context.WithCancel(context.Background())
	bytes := int64(min(s.cfg.Memory.Scale(raftlog.DefaultSharedBytes), raftlog.DefaultSharedBytes))
	if headroom := s.room.Space().Headroom(); headroom > 0 {
		bytes = min(bytes, headroom/4)
	}
	s.log = sharedLog{
		Shared: replica.NewSharedLog(s.cfg.Folder.FS, s.cfg.Folder.LogDir(), bytes, s.cfg.Logger),
		writer: hosting.NewLogWriter(&s.cfg.Gateway.Clock.Rounds), stop: stop, working: new(sync.WaitGroup),
	}
	s.log.working.Go(func() { s.keepScrubbingLog(ctx) })
	s.room.Look()
	s.log.working.Go(func() { s.room.Watch(ctx) })
}

// keepScrubbingLog begins with a pause, since all of the log is read when it is opened.
func (s *Set) keepScrubbingLog(ctx context.Context) {
	for {
		select {
		case <-time.After(cmp.Or(s.cfg.ScrubEvery, hosting.DefaultScrubEvery)):
		case <-ctx.Done():
			return
		}
		switch damage, err := s.log.Scrub(s.scrubPace.FS(ctx, s.cfg.Folder.FS)); {
		case damage != nil:
			s.cfg.Logger.Error("a scrub has found damage in the node's log, which is written anew from memory", "error", damage, "failure", err)
		case err != nil && ctx.Err() == nil:
			s.cfg.Logger.Warn("a scrub of the node's log broke off", "error", err)
		}
	}
}

func (l sharedLog) close() {
	l.stop()
	l.working.Wait()
	l.writer.Close()
	_ = l.Close() // All that counts has been synced.
}

// SharedSyncs counts the writes of the node's log.
func (s *Set) SharedSyncs() uint64 { return s.log.Syncs() }

// forgetDeleted frees what the node's log has of replicas that were deleted after a crash. It needs a turn.
func (s *Set) forgetDeleted(layout *api.Layout, folders []uint32) {
	s.log.Forget(func(name raftlog.Name) bool {
		return s.unwanted(layout, name.Group) && !slices.Contains(folders, name.Group)
	})
}

// setAsideStray leaves a replica that is not running to an operator, with all that it has written. It needs a turn.
func (s *Set) setAsideStray(id uint32) error {
	if err := replica.Detach(s.closed(id)); err != nil {
		return err
	}
	return s.cfg.Folder.SetAside(id, s.cfg.Layouts.Layout().Version)
}

// DiskSpare is the free room besides the headroom, or nil if the file system does not tell.
func (s *Set) DiskSpare() *int64 {
	if space := s.room.Space(); space.Total > 0 {
		return new(space.Spare())
	}
	return nil
}

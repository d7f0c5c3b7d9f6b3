package replicas

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/core/replica"
)

// archiveSlack is added to the time that is saved, and so is how often that is written.
const archiveSlack = time.Hour

// archives has until when log is kept for each archive, so that a replica which starts while the shipper is down knows of it.
type archives struct {
	// until is replaced whole, so that a stalled disk holds up no reader.
	until atomic.Pointer[map[uint64]time.Time]

	saving  sync.Mutex
	isSaved bool
}

func (a *archives) all() map[uint64]time.Time { return *a.until.Load() }

func (s *Set) loadArchives() {
	until, err := s.cfg.Folder.Archives()
	if err != nil {
		s.cfg.Logger.Warn("no log is kept for an archive until its shipper is heard again", "error", err)
	}
	s.archives.until.Store(&until)
}

// NoteArchive says that an archive's shipper lives. What it cannot save, the next call does.
func (s *Set) NoteArchive(archive uint64) {
	a := &s.archives
	if !a.saving.TryLock() {
		return
	}
	defer a.saving.Unlock()
	now := s.cfg.Now().Round(0)
	if spare := a.all()[archive].Sub(now.Add(replica.UnshippedLife)); a.isSaved && 0 <= spare && spare <= archiveSlack {
		return
	}
	until := map[uint64]time.Time{}
	maps.Copy(until, a.all())
	maps.DeleteFunc(until, func(other uint64, end time.Time) bool { return other == archive || end.Before(now) })
	if len(until) >= replica.MaxArchives {
		return
	}
	until[archive] = now.Add(replica.UnshippedLife + archiveSlack)
	a.until.Store(&until)
	err := s.cfg.Folder.SaveArchives(until)
	if a.isSaved = err == nil; err != nil {
		s.cfg.Logger.Warn("a restart would forget that log is kept for an archive", "error", err)
	}
}

package hosting

import (
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scrubTimeFile is in the replica's folder. It says when the last scrub that passed began, or else when the replica was
// first opened, so that restarts do not hide that none passes. It is not synced, since its loss only delays an alert.
const scrubTimeFile = "scrubbed"

func (l *loop) scrubTimePath() string {
	return l.cfg.Replica.FS.PathJoin(l.cfg.Replica.Dir, scrubTimeFile)
}

// loadScrubTime gives the zero time if the file is of no use.
func (l *loop) loadScrubTime() (_ time.Time, found bool) {
	file, err := l.cfg.Replica.FS.Open(l.scrubTimePath())
	if err != nil {
		return time.Time{}, false
	}
	defer file.Close()
	var saved time.Time
	if text, err := io.ReadAll(file); err != nil || saved.UnmarshalText(text) != nil || saved.After(l.cfg.Now()) {
		return time.Time{}, false
	}
	return time.Now().Add(saved.Sub(l.cfg.Now())), true
}

func (l *loop) saveScrubTime(at time.Time) (saved bool) {
	file, err := l.cfg.Replica.FS.Create(l.scrubTimePath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.Write(l.cfg.Now().Add(-time.Since(at)).UTC().AppendFormat(nil, time.RFC3339Nano))
	return errors.Join(err, file.Close()) == nil
}

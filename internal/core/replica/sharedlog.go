package replica

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/raftlog"
)

// quietTicks is how long a replica goes without a write before it leaves its node's log.
const quietTicks = 10 * second

// NewSharedLog makes a Config.SharedLog, which grows to about so many bytes.
func NewSharedLog(fs vfs.FS, dir string, bytes int64, logger *slog.Logger) *raftlog.Shared {
	return raftlog.NewShared(fs, dir, raftlog.SharedOptions{Bytes: bytes, IsDamage: IsDamage, Logger: logger})
}

func (cfg *Config) logName(h home) raftlog.Name { return raftlog.Name{Group: cfg.Group, Disk: h.disk} }

func (cfg *Config) openLog(h home) (*raftlog.Log, error) {
	return cfg.SharedLog.Open(cfg.FS, folder{cfg.FS, cfg.Dir}.logDir(h), cfg.logName(h), cfg.Log)
}

// mayShareLog waits for a flush after the raise, since that is what makes the last release refuse the folder.
func (r *Replica) mayShareLog() bool {
	return r.flusher.format >= raftlog.SharedFormat && r.ticks-r.writer.started < quietTicks
}

// Detach makes the folder of a replica that is not open whole by itself, so that it can be taken from its node. A damaged one is left as it is.
func Detach(cfg Config) error {
	homes, _, err := folder{cfg.FS, cfg.Dir}.prepare()
	if err != nil || len(homes) == 0 {
		return err
	}
	log, err := cfg.openLog(homes[len(homes)-1])
	switch {
	case IsDamage(err):
		return nil
	case err != nil:
		return err
	}
	return log.Close()
}

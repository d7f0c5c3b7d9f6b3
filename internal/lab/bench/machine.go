package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// probeEvery spaces the looks at the machine. One that takes slowProbe longer than it should is an Event.
	probeEvery = 50 * time.Millisecond
	slowProbe  = 50 * time.Millisecond
)

// watchMachine notes when the machine's cores or its disk keep this process waiting too, so that a stall of the machine is not put
// down to the nodes. It overwrites one block, which needs nothing of the file system's journal.
func (r *run) watchMachine(ctx context.Context) error {
	if r.cluster == nil {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(r.folder, "probe"), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	note := func(what string, due time.Duration) {
		if r.now()-due >= slowProbe {
			r.machineEvents = append(r.machineEvents, figures.Event{At: r.now(), What: what})
		}
	}
	for block := make([]byte, 4096); err == nil && ctx.Err() == nil && r.now() < r.Workload.Length(); {
		due := r.now() + probeEvery
		wait.For(ctx, probeEvery)
		note("machine's cores", due)
		due = r.now()
		_, err = file.WriteAt(block, 0)
		note("machine's disk", due)
	}
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}

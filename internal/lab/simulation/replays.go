package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/store"
)

const (
	// replayTries is how many times in a row the replicas may fail to give entries or a copy, with replayPause after each.
	replayTries = 10
	replayPause = 30 * time.Millisecond
)

// replays are what an archive would restore. Each begins with a cut's copy or at a fork, takes entries from any replica,
// and must have the digest that each later cut or mark tells.
type replays struct {
	of     map[uint32]*replay
	hasGap bool
	disk   vfs.FS
	dirs   int
}

type replay struct {
	*replica.Replay
	views partition.Replayed
}

// archive makes a mark, or a base if a partition has no replay, and brings the replays up to it.
func (t *task) archive() {
	r := &t.c.replays
	if r.of == nil {
		r.of, r.disk = map[uint32]*replay{}, vfs.NewMem()
	}
	var backup uint64
	if len(r.of) == 0 || r.hasGap {
		backup = t.c.next()
	}
	cut := t.cut(backup, 100, pick(t.c, []time.Duration{1, 1, 100})*time.Millisecond)
	if cut != nil && backup == 0 {
		t.c.counts["marks"]++
	}
	defer func() {
		r.hasGap = r.hasGap && cut == nil || slices.ContainsFunc(cut, func(a *api.Answer) bool { return r.of[a.Partition] == nil })
	}()
	for _, answer := range cut {
		if p := r.of[answer.Partition]; p != nil && !t.follow(p, answer) {
			t.c.counts["gaps in replays"]++
			r.drop(answer.Partition)
		}
		if r.of[answer.Partition] == nil && backup != 0 {
			t.beginReplay(backup, answer)
		}
	}
}

func (t *task) beginReplay(backup uint64, at *api.Answer) {
	c, r := t.c, &t.c.replays
	for range replayTries {
		for _, id := range c.serverIDs() {
			if h := c.replica(id, at.Partition); h != nil {
				if dir, err := h.partition.KeepCopy(backup, at.Index, time.Second); err == nil {
					to := r.newDir()
					if _, err := vfs.Clone(c.Node(id).Disk(), r.disk, dir, to); err == nil && replica.VerifyCopy(r.disk, to, at.Index) == nil {
						c.openReplay(at.Partition, to)
					}
					return
				}
			}
		}
		t.sleep(replayPause)
	}
}

func (r *replays) newDir() string {
	r.dirs++
	return fmt.Sprint("replay-", r.dirs)
}

func (c *cluster) openReplay(id uint32, dir string) {
	p, r := new(replay), &c.replays
	var err error
	options := store.Options{RowCache: store.NewRowCache(64 << 10), Strict: true, Repeatable: true, Logger: slog.New(slog.DiscardHandler)}
	p.Replay, err = replica.OpenReplay(r.disk, dir, options, &p.views)
	c.require(err == nil, replaysAgree, "a copy of partition %d does not open: %v", id, err)
	r.drop(id)
	r.of[id] = p
}

// follow reports false at a gap.
func (t *task) follow(p *replay, to *api.Answer) bool {
	c := t.c
	p.views.Refuse(c.layout.Partition(to.Partition))
	for tries := 0; tries < replayTries; tries++ {
		term, index, digest := p.Position()
		if index >= to.Index {
			if index == to.Index && term == to.Term {
				c.counts["replays checked"]++
				c.require(digest == to.GetDigest(), replaysAgree, "a replay of partition %d has another digest at index %d", to.Partition, index)
			}
			return true
		}
		entries, err := t.readLog(to.Partition, term, index, to.Index, tries+int(index))
		if errors.Is(err, replica.ErrLogDiffers) {
			return false
		}
		for _, e := range entries {
			err := p.Apply(e)
			if err == nil && e.Child() != 0 {
				dir := c.replays.newDir()
				if err = p.Checkpoint(dir); err == nil {
					c.counts["forks replayed"]++
					c.openReplay(e.Child(), dir)
				}
			}
			err = errors.Join(err, p.FlushOver(4*c.flushBytes))
			c.require(err == nil, replaysAgree, "entry %d of partition %d is not replayed: %v", e.Index, to.Partition, err)
			tries = 0
		}
	}
	return false
}

// readLog asks one replica, which turn chooses.
func (t *task) readLog(id uint32, term, index, last uint64, turn int) (entries []replica.Logged, err error) {
	hosts := slices.DeleteFunc(t.c.serverIDs(), func(node uint32) bool { return t.c.replica(node, id) == nil })
	answered := false
	if len(hosts) > 0 {
		t.c.replica(hosts[turn%len(hosts)], id).partition.ReadLog(term, index, last, func(read []replica.Logged, failure error) {
			entries, err, answered = read, failure, true
		})
	}
	if !answered || err != nil {
		t.sleep(replayPause)
	}
	return entries, err
}

func (r *replays) drop(id uint32) {
	if p := r.of[id]; p != nil {
		_ = p.Close() // Its disk never fails.
		delete(r.of, id)
	}
}

func (r *replays) close() {
	for id := range r.of {
		r.drop(id)
	}
}

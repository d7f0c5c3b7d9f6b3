package hosting

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/witness"
)

// A committed entry is applied again at every start. If a bug makes it end the process, it would take the node's other
// partitions down for good. So a replica whose process has died twice in a row on one entry is quarantined: it
// stays closed until the partition's count of reopenings is raised. journal/design/quarantine.md has the reasons.

const (
	// deathsBeforeQuarantine is more than one, since a busy replica is often within an entry when its process is killed.
	deathsBeforeQuarantine = 2
	// deathsOnAppliedEntry is for an entry that this node may have applied before. If so, that can kill it only if it now has less
	// memory. More likely it is being killed from outside at the same moment of each start, and so in the same entry of its replay.
	// It is also for kills that are known to come from outside. Those still count, since a supervisor may kill for what an entry takes.
	deathsOnAppliedEntry = 6
	// askPeersEvery separates the questions whether a peer has applied the entry.
	askPeersEvery = 2 * time.Second
	// reopenAfter is when a quarantine ends unasked. By then a series of kills from outside is likely to be over.
	reopenAfter = 5 * time.Minute
	// After kills, that wait doubles with each further try, up to most of a day.
	mostDoublings = 8
	// A group's only replica has no peer to show that the entry is sound. It is tried so many times, each after twice the wait.
	loneReopenings, firstReopening = 6, 5 * time.Second
	// quarantineFile is in the replica's folder. It carries the quarantine across a reboot, which erases witness.Progress.
	quarantineFile = "quarantine.json"
)

// quarantined is the reason why a quarantined replica is closed.
type quarantined struct {
	*api.Quarantine
	partition uint32
}

func (q quarantined) Error() string {
	advice := fmt.Sprintf("see `keelson cluster refuse %d %d`", q.partition, q.Item.Index)
	if q.partition == directory.ID {
		advice = "it is tried again by itself"
	}
	return fmt.Sprintf("quarantined: entry %d has killed this node twice, in %s; %s", q.Item.Index, q.Description, advice)
}

// quarantine is nil unless the replica is quarantined.
func (h *Hosted) quarantine() *api.Quarantine {
	_, problem := h.current()
	q, _ := errors.AsType[quarantined](problem)
	return q.Quarantine
}

// sitOutQuarantine returns nil once the replica may be opened, which as a rule is at once.
func (h *Hosted) sitOutQuarantine(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			h.change(func() { h.problem = err })
		}
	}()
	q, err := h.findQuarantine()
	if q == nil {
		return err
	}
	if !h.awaitRelease(ctx, q) {
		return ctx.Err()
	}
	h.change(func() { h.problem = errStarting })
	// The file says how far the replica has ever applied, so it must be gone for good before the replica applies more.
	disk := h.cfg.Replica.FS
	if err := disk.Remove(h.quarantinePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(disk, h.cfg.Replica.Dir)
}

// awaitRelease is false if ctx ends first.
func (h *Hosted) awaitRelease(ctx context.Context, q *api.Quarantine) bool {
	for first := true; !h.earnsRetry(ctx, q); first = false {
		if first {
			reason := quarantined{q, h.cfg.Replica.Group}
			h.logger.Error("the replica stays closed", "error", reason)
			h.change(func() { h.problem = reason })
		}
		waiting, cancel := context.WithTimeout(ctx, askPeersEvery)
		reopened := h.reopenIfDue(waiting, q) || h.await(waiting, func(*loop) bool { return h.reopenings() > q.Reopenings })
		cancel()
		if reopened {
			h.logger.Warn("the replica's quarantine has ended")
			// Failing that, the entry is tried once more.
			_ = durable.WriteFile(h.cfg.Replica.FS, h.reopenedPath(q), bytes.Repeat([]byte("\n"), h.timesReopened(q)))
			return true
		} else if ctx.Err() != nil {
			return false
		}
	}
	h.logger.Warn("the node has died twice within an entry that a peer has applied, so the replica is tried once more", "index", q.Item.Index)
	return true
}

// reopenIfDue goes through the directory as an operator does, so that no refusal of the entry can cross it. It is true if there is no need:
// an entry is refused only while its group has no majority, and the directory then cannot take the order for one of its own.
func (h *Hosted) reopenIfDue(ctx context.Context, q *api.Quarantine) (atOnce bool) {
	group := h.cfg.Replica.Group
	wait, again := waitToReopen(len(h.layout.Load().Partition(group).Hosts()), h.timesReopened(q), h.beganWithAKill(q))
	file, err := h.cfg.Replica.FS.Stat(h.quarantinePath())
	if !again || h.cfg.Reopen == nil || err != nil || time.Since(file.ModTime()).Abs() < wait {
		return false
	}
	if group != directory.ID {
		h.cfg.Reopen(ctx, group, q)
	}
	return group == directory.ID
}

// waitToReopen is patient with a group of several, since an entry that does kill would take all of their nodes down each time.
// It has one early try, unless the process has crashed. No more, since the kernel also kills from outside when an entry takes all memory.
// But kills prove nothing against an entry, so after those the tries never end.
func waitToReopen(hosts, timesReopened int, wasKilled bool) (wait time.Duration, again bool) {
	early := 0
	if hosts == 1 {
		early = loneReopenings
	} else if wasKilled {
		early = 1
	}
	if timesReopened < early {
		return firstReopening << timesReopened, true
	}
	return reopenAfter << min(timesReopened-early, mostDoublings), wasKilled || timesReopened == 0
}

// timesReopened is kept in a file that the first time makes, and that each later one makes a byte longer.
func (h *Hosted) timesReopened(q *api.Quarantine) int {
	switch file, err := h.cfg.Replica.FS.Stat(h.reopenedPath(q)); {
	case err == nil:
		return 1 + int(file.Size())
	case errors.Is(err, fs.ErrNotExist):
		return 0
	}
	return loneReopenings
}

// beganWithAKill is kept in a file, since how later processes end says nothing of the entry.
func (h *Hosted) beganWithAKill(q *api.Quarantine) bool {
	_, err := h.cfg.Replica.FS.Stat(h.killedPath(q))
	return err == nil
}

func (h *Hosted) killedPath(q *api.Quarantine) string {
	return fmt.Sprint(h.quarantinePath(), ".killed-", q.Item.Index)
}

func (h *Hosted) reopenedPath(q *api.Quarantine) string {
	return fmt.Sprint(h.quarantinePath(), ".reopened-", q.Item.Index)
}

// earnsRetry is true, once for each entry, if a peer has applied it. The node was then most likely killed from outside.
func (h *Hosted) earnsRetry(ctx context.Context, q *api.Quarantine) bool {
	disk, index, p := h.cfg.Replica.FS, q.Item.Index, h.layout.Load().Partition(h.cfg.Replica.Group)
	tried := fmt.Sprint(h.quarantinePath(), ".retried-", index)
	if _, err := disk.Stat(tried); !errors.Is(err, fs.ErrNotExist) || h.cfg.AskHosts == nil || p == nil {
		return false
	}
	return !slices.ContainsFunc(p.Refused, func(item *api.EntryItem) bool { return item.Index == index }) && // That reopens it in its own time.
		slices.ContainsFunc(h.cfg.AskHosts(ctx, p), func(r *api.ReplicaStatus) bool { return r.AppliedIndex >= index }) &&
		durable.WriteFile(disk, tried, nil) == nil
}

// findQuarantine begins a quarantine if the last process's death calls for one, or else looks for an earlier one.
func (h *Hosted) findQuarantine() (*api.Quarantine, error) {
	progress := h.cfg.Progress
	at, description, deaths := progress.CountDeath()
	if deaths > 0 && h.cfg.Replica.Witness != nil && !replica.LastRanHere(h.cfg.Replica) {
		progress.ForgetBoot() // The deaths are kept, or an entry that kills a replica in doubt would do so for ever.
	}
	_, mayHaveApplied := progress.EverApplied() // A reboot erases the lower bound.
	if deaths < deathsBeforeQuarantine || (at.Index <= mayHaveApplied || h.cfg.KilledFromOutside) && deaths < deathsOnAppliedEntry {
		return h.loadQuarantine()
	}
	q := &api.Quarantine{
		Item:        &api.EntryItem{Term: at.Term, Index: at.Index, Kind: api.EntryItem_Kind(at.Kind), Number: at.Number},
		Description: strings.ToValidUTF8(description, ""), Reopenings: h.reopenings(), Applied: appliedBounds(progress),
	}
	progress.Acquit()
	if h.cfg.WasKilled {
		_ = durable.WriteFile(h.cfg.Replica.FS, h.killedPath(q), nil) // Failing that, the wait is the long one.
	}
	text, _ := protojson.Marshal(q) // only a string that is not UTF-8 could fail
	if err := durable.WriteFile(h.cfg.Replica.FS, h.quarantinePath(), text); err != nil {
		h.logger.Warn("cannot save the quarantine, which will end when the node restarts", "error", err)
	}
	return q, nil
}

func (h *Hosted) loadQuarantine() (*api.Quarantine, error) {
	file, err := h.cfg.Replica.FS.Open(h.quarantinePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil && !replica.IsDamage(err) {
		return nil, err
	}
	q := new(api.Quarantine)
	if err != nil || protojson.Unmarshal(text, q) != nil || q.Item == nil {
		return nil, h.cfg.Replica.FS.Remove(h.quarantinePath()) // If the entry still kills, the quarantine begins again.
	}
	return q, nil
}

func (h *Hosted) quarantinePath() string {
	return h.cfg.Replica.FS.PathJoin(h.cfg.Replica.Dir, quarantineFile)
}

func (h *Hosted) reopenings() uint32 {
	return h.layout.Load().Partition(h.cfg.Replica.Group).GetReopenings()
}

func appliedBounds(progress *witness.Progress) *api.AppliedBounds {
	atLeast, atMost := progress.EverApplied()
	return &api.AppliedBounds{AtLeast: atLeast, AtMost: atMost, Lives: progress.Lives()}
}

package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/node/hosting"
)

// hosted keeps one replica running, and is its partition.Host.
type hosted struct {
	virtual.Host
	s    *server
	disk *hosting.BadSectors
	// partition is nil while the replica is closed.
	partition *partition.Partition
	stopped   bool // for good

	touched bool // it needs an Advance
	wakeAt  time.Duration
	working int // Go's works that have not finished
	leading bool
	// lingering is set while the end of a flush is put off.
	lingering bool
	// answered is set by its first reply since it was opened.
	answered bool
	// wasCramped is true until it has been told that it has room again.
	wasCramped bool
	decoder    partition.Decoder
	// rowsAt is when it next draws its wish for rows, and counted is what the run's counts have of them.
	rowsAt  time.Duration
	counted replica.RowsCounts
	given   givenStretch
	waits   waitCheck
}

func newHosted(s *server, partition uint32) *hosted {
	h := &hosted{Host: virtual.Host{Process: s.Process, Group: partition}, s: s, disk: &hosting.BadSectors{FS: s.FS, Dir: folderOf(partition)}}
	h.open()
	h.After(s.c.Draw(virtual.Span{Max: replica.TickInterval}), h.tick)
	return h
}

// tick leaves a resting replica alone, as a node does, so that only its own waits can wake it.
func (h *hosted) tick() {
	h.tendRows()
	h.limitDisk()
	if h.partition != nil && h.partition.Rest() > 0 {
		h.s.c.counts["ticks at rest"]++
	} else {
		h.touch((*partition.Partition).Tick)
	}
	h.checkWaits()
	if !h.stopped {
		h.After(replica.TickInterval, h.tick)
	}
}

func (h *hosted) open() {
	if h.stopped {
		return
	}
	cfg := h.s.configure(h.Group)
	cfg.Logger, cfg.FS = slog.New(tracer{h}), h.disk
	h.disk.Reopen()
	p, err := partition.Open(cfg, h, h.s.link.layout)
	h.partition, h.answered = p, false
	h.rowsAt, h.counted = 0, replica.RowsCounts{}
	if err != nil {
		h.note("cannot open: %v", err)
		h.After(reopenDelay, h.open)
		return
	}
	h.limitDisk()
	if window := h.s.c.window; window != nil {
		p.SetWindow(*window)
	}
	if pacing := h.s.c.pacing; pacing != nil {
		p.SetPacing(*pacing)
	}
}

// limitDisk leaves a replica on the cramped server room for half of its leader's state, unless it has none of its own.
func (h *hosted) limitDisk() {
	c := h.s.c
	if h.partition == nil || c.cramped != h.s.id && !h.wasCramped {
		return
	}
	limits := replica.DiskLimits{KeepLog: math.MaxInt64, ExtraLog: math.MaxInt64, Snapshot: math.MaxInt64}
	names, _ := c.Node(h.s.id).Disk().List(folderOf(h.Group)) // A folder that is missing has none.
	if h.wasCramped = c.cramped == h.s.id; h.wasCramped && strings.Contains(strings.Join(names, " "), "member-") {
		limits.Snapshot = 0
		if leader := c.leader(h.Group); leader != nil && leader.partition != nil {
			limits.Snapshot = int64(leader.partition.Load().Bytes / 2)
		}
	}
	h.partition.LimitDisk(limits)
}

func (h *hosted) close() {
	if h.partition != nil {
		_ = h.partition.Close() // a failed disk may fail again
		h.partition = nil
	}
}

// touch calls the partition, if there is one.
func (h *hosted) touch(call func(*partition.Partition)) {
	if h != nil && h.partition != nil {
		h.touched = true
		call(h.partition)
	}
}

func (h *hosted) advance() {
	if !h.touched || h.partition == nil {
		return
	}
	h.touched = false
	wait, err := h.partition.Advance()
	if err != nil && h.working == 0 {
		h.close()
		h.After(reopenDelay, h.open)
		return
	}
	h.checkWindow()
	h.countPaced()
	if c, strike := h.s.c, h.s.c.onFork; strike != nil && h.partition.Forking() {
		c.onFork = nil
		c.After(c.upTo(5*time.Millisecond), func() { strike(h.s.id) })
	}
	now, wait := h.s.c.Now(), max(wait, turnTime)
	if err == nil && wait < max(replica.TickInterval, h.partition.Rest()) && (h.wakeAt <= now || now+wait < h.wakeAt) {
		h.wakeAt = now + wait
		h.After(wait, func() { h.touched = true })
	}
}

func (h *hosted) Go(work, done func()) {
	h.working++
	h.Host.Go(func() {
		if !h.stopped {
			work()
		}
	}, h.linger(func() {
		h.working--
		h.s.events++
		h.touched = true
		done()
	}))
}

// linger puts off the end of the first work that follows a flush's beginning, which is nearly always the flush.
// A fork then finds frozen rows, as it does where flushes are large. The laggard's flush does not end, so it soon applies nothing.
func (h *hosted) linger(done func()) func() {
	c := h.s.c
	lingers := c.laggard == h.s.id || c.lingeringFlushes && c.layout.Partition(h.Group).GetSplitting()
	if !lingers || h.lingering || h.partition == nil || !h.partition.Flushing() {
		return done
	}
	h.lingering = true
	var later func()
	later = func() {
		h.After(c.upTo(500*time.Millisecond), func() {
			if c.laggard == h.s.id {
				later()
				return
			}
			h.lingering = false
			done()
		})
	}
	return later
}

func (h *hosted) Send(to uint32, m *replicapb.Message) {
	if m.Digest != nil {
		h.checkDigest(m.Digest)
	}
	if m.Stretch != nil {
		h.checkStretch(to, m.Stretch)
	}
	h.Host.Send(to, m)
}

func (h *hosted) Leading(leading bool) {
	h.leading = leading
	if leading {
		h.checkNewLeader()
	}
}

// Relay says nothing of a batch that is lost, which leaves it to the courier's own time-out.
func (h *hosted) Relay(slot uint32, batch []byte, done func(*api.Error)) {
	h.s.c.counts["relay batches"]++
	life := h.partition
	h.s.link.attempt(&api.Call{Slot: slot, Relay: batch}, 0, func(answer *api.Answer) {
		if h.partition != life || answer == nil && h.s.c.Chance(0.1) {
			return
		}
		err := api.Errorf(api.Code_CODE_UNAVAILABLE, "no answer")
		if answer != nil {
			err = replyOf(answer).Error
		}
		h.touched = true
		done(err)
	})
}

func (h *hosted) note(format string, args ...any) {
	h.s.c.note("  node %d, partition %d: %s", h.s.id, h.Group, fmt.Sprintf(format, args...))
}

// caller is one node's connection to a replica.
type caller struct {
	h    *hosted
	node uint32
}

func (to caller) Answer(answers []*api.Answer) {
	for _, answer := range answers {
		to.h.checkAnswer(answer)
		to.h.Process.Send(to.node, proto.CloneOf(answer))
	}
}

// tracer writes a replica's log to the run's.
type tracer struct{ h *hosted }

func (tracer) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (t tracer) WithAttrs([]slog.Attr) slog.Handler { return t }

func (t tracer) WithGroup(string) slog.Handler { return t }

func (t tracer) Handle(_ context.Context, r slog.Record) error {
	line := r.Message
	for attr := range r.Attrs {
		line += " " + attr.String()
	}
	t.h.note("%s", line)
	t.h.checkAlarm(r.Message, line)
	return nil
}

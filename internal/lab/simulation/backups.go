package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// backups holds each cut to its promise: there was an instant before which all that is in the cut
// was sent, and after which all that is not was first told of. Nothing in it can then have been
// caused by anything outside it, whether through the relay, a worker or a user.
type backups struct {
	// cuts have the index of each partition that there was.
	cuts  []map[uint32]uint64
	calls []answered
}

// answered is a call of any process that was answered from a partition's state.
type answered struct {
	partition   uint32
	index       uint64
	logged      bool // it is in the log at that index or before
	sent, heard time.Duration
}

func (c *cluster) noteAnswer(call *api.Call, sent time.Duration, answer *api.Answer) {
	if answer.GetIndex() != 0 && len(call.Cut) == 0 {
		index := cmp.Or(c.groups[answer.Partition].logIndexes[answer.Index], answer.Index)
		c.backups.calls = append(c.backups.calls, answered{answer.Partition, index, len(call.Query) == 0, sent, c.Now()})
	}
}

// backUp makes one attempt at a cut, as package node does. But it is in no hurry between the rounds,
// and its orders do not leave together, so that pauses run out.
func (t *task) backUp() {
	t.cut(t.c.next(), pick(t.c, []uint32{1, 20, 200}), 100*time.Millisecond)
}

// cut makes a mark if backup is 0. Its orders leave within spread of each other. It gives nil if it fails.
func (t *task) cut(backup uint64, pauseMs uint32, spread time.Duration) []*api.Answer {
	c, layout := t.c, t.c.layout
	paused := t.order(layout, spread, func(int) *api.CutOrder { return &api.CutOrder{PauseMs: pauseMs} })
	if paused == nil {
		return nil
	}
	t.sleep(c.upTo(spread / 5))
	cut := t.order(layout, spread, func(i int) *api.CutOrder {
		return &api.CutOrder{Backup: backup, Mark: backup == 0, Term: paused[i].Term, Index: paused[i].Index}
	})
	if cut == nil || len(c.layout.Partitions) != len(layout.Partitions) {
		c.counts["cuts refused"]++
		return nil
	}
	indexes := map[uint32]uint64{}
	for _, answer := range cut {
		indexes[answer.Partition] = answer.Index
	}
	c.note("a backup is cut at %v", indexes)
	c.backups.cuts = append(c.backups.cuts, indexes)
	return cut
}

// order sends each partition its CutOrder, and gives nil unless every leader has obeyed.
func (t *task) order(layout *api.Layout, spread time.Duration, of func(i int) *api.CutOrder) []*api.Answer {
	partitions := layout.DataPartitions()
	answers, left := make([]*api.Answer, len(partitions)), len(partitions)
	for i, p := range partitions {
		t.After(t.c.upTo(spread), func() {
			t.link.attempt(&api.Call{Slot: p.Slot, Cut: api.Encode(of(i))}, 0, func(answer *api.Answer) {
				if answer.GetPartition() == p.Id && replyOf(answer).Error == nil {
					answers[i] = answer
				}
				left--
				if left == 0 {
					t.wake()
				}
			})
		})
	}
	t.block()
	if slices.Contains(answers, nil) {
		return nil
	}
	return answers
}

func (c *cluster) auditBackups() {
	for _, cut := range c.backups.cuts {
		inside, outside := answered{}, answered{heard: math.MaxInt64}
		for _, call := range c.backups.calls {
			if call.index > cut[call.partition] && call.heard < outside.heard && cut[call.partition] != 0 {
				outside = call
			} else if call.index <= cut[call.partition] && call.logged && call.sent > inside.sent {
				inside = call
			}
		}
		c.counts["cuts"]++
		c.require(inside.sent < outside.heard, oneInstant, "the cut %v holds %+v, and not %+v", cut, inside, outside)
	}
}

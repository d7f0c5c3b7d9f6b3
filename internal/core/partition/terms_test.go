package partition_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/witness"
)

// crashLoop is a desk whose partition is opened again and again. Each time it leads in a new term.
type crashLoop struct {
	*desk
	fs     vfs.FS
	layout *api.Layout
	mark   witness.Mark
}

// These four make it the replica's witness, without which each restart would take two seconds.
func (c *crashLoop) Load() witness.Mark   { return c.mark }
func (c *crashLoop) Store(m witness.Mark) { c.mark = m }
func (c *crashLoop) Founded() uint64      { return 0 }
func (c *crashLoop) NoteFounded(uint64)   {}

func newCrashLoop(t *testing.T) *crashLoop {
	c := &crashLoop{
		desk: &desk{t: t, answers: map[uint64]*api.Answer{}}, fs: vfs.NewMem(),
		layout: &api.Layout{Version: 1, Settings: api.DefaultSettings(), Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}},
	}
	if err := replica.Found(c.fs, "p", 1, []uint32{1}, format.Newest); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.stop)
	c.restart()
	c.put()
	return c
}

func (c *crashLoop) stop() {
	if c.p != nil {
		c.commit()
		c.p.Close()
	}
	c.p, c.leading = nil, false
}

func (c *crashLoop) restart() {
	c.stop()
	p, err := partition.Open(replica.Config{Group: 1, Node: 1, FS: c.fs, Dir: "p", Witness: c}, c.desk, c.layout)
	if err != nil {
		c.t.Fatal(err)
	}
	c.p = p
	for c.commit(); !c.leading; {
		c.pass(replica.TickInterval)
	}
}

// restore takes the counter to the time of a clock that is ahead by so much.
func (c *crashLoop) restore(ahead time.Duration) {
	c.layout = &api.Layout{
		Version: 2, Configured: 2, Settings: c.layout.Settings, Partitions: c.layout.Partitions,
		ClusterId: "restored", RestoredMs: c.Wall().Add(ahead).UnixMilli(),
	}
	c.p.SetLayout(c.layout)
	c.put()
}

func (c *crashLoop) put() (version uint64, took time.Duration) {
	began := c.now
	tag := c.send(only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}}))
	for c.commit(); c.reply(tag) == nil; c.pass(replica.TickInterval) {
		if c.now-began > time.Minute {
			c.t.Fatal("the put has no answer")
		}
	}
	return c.reply(tag).Results[0].GetPut().Version, c.now - began
}

// A restore begins at the time in microseconds, so it would give out lower versions than one that is ahead of that.
func TestQuickTermsTakeNoVersionPastTheTime(t *testing.T) {
	for _, terms := range []int{1, 4} {
		t.Run(fmt.Sprint(terms, " terms for each put"), func(t *testing.T) {
			c := newCrashLoop(t)
			c.restore(0)
			for range 5 {
				for range terms {
					c.restart()
				}
				version, _ := c.put()
				if ahead := int64(version) - c.Wall().UnixMicro(); ahead > 1000 {
					t.Fatalf("version %d is %d ms ahead of the time", version, ahead/1000)
				}
			}
		})
	}
}

func TestATermWithRoomBelowTheMarkBeginsAtOnce(t *testing.T) {
	c := newCrashLoop(t)
	for range 5 {
		c.restart()
		if _, took := c.put(); took >= replica.TickInterval {
			t.Fatalf("the put took %v", took)
		}
	}
}

func TestATermDoesNotWaitForTheTimeOfAFastClock(t *testing.T) {
	c := newCrashLoop(t)
	c.restore(time.Hour)
	for range 3 {
		c.restart()
		if _, took := c.put(); took > 600*time.Millisecond {
			t.Fatalf("the put took %v", took)
		}
	}
}

// Pops, messages and timers take numbers too, which no count of effects shows. So where a later term may add only its least step, few entries are in flight.
func TestNearTheMarkFewEntriesAreInFlight(t *testing.T) {
	c := newCrashLoop(t)
	inFlight := func() uint64 {
		before := c.p.Status().LastIndex
		for range partition.SmallEntriesInFlight {
			c.send(push())
			c.now += replica.TickInterval
			c.advance()
		}
		entries := c.p.Status().LastIndex - before
		c.put()
		return entries
	}
	c.restore(0)
	if entries := inFlight(); entries != partition.EntriesInFlight {
		t.Errorf("just after a restore, %d entries are in flight", entries)
	}
	for range 11 * time.Second / replica.TickInterval {
		c.pass(replica.TickInterval)
	}
	c.put()
	if entries := inFlight(); entries <= partition.EntriesInFlight {
		t.Errorf("with room below the mark, %d entries are in flight", entries)
	}
}

// The counter takes no step at a partition's first entry, so two leaders that each logged one would give out the same numbers.
func TestAPartitionsFirstEntryGivesOutNoNumber(t *testing.T) {
	d := openUnledDesk(t, replica.Config{Group: 1}, &api.Partition{Id: 1, SlotEnd: api.Slots})
	for !d.leading {
		d.runWork()
		d.p.Tick()
		_, err := d.p.Advance()
		want(t, "error", err, nil)
	}
	first := d.p.Status().LastIndex + 1
	tag := d.send(push())
	d.pass(time.Second)
	want(t, "the entry of the first command", d.answers[tag].GetIndex(), first+1)
}

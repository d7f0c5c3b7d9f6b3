package view_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"keelson.dev/keelson/api"
)

// consumer is a member of a group that does as it is told, when it hears.
type consumer struct {
	name     string
	reading  map[string]uint64
	stopped  []*api.Position // and not yet known to be released
	leaseEnd int64
}

const groupLeaseMs = 1000

func (c *consumer) sync(p *partition, add []string, heard bool) {
	if p.at.Steady >= c.leaseEnd {
		clear(c.reading)
	}
	sync := &api.SyncGroup{Group: "g", Member: c.name, AddStreams: add, Releasing: c.stopped, LeaseMs: groupLeaseMs}
	for stream := range c.reading {
		c.reading[stream]++
		sync.Holding = append(sync.Holding, &api.Position{Stream: stream, Offset: c.reading[stream]})
	}
	assigned := p.do(effect(sync)).GetSyncGroup().Assigned
	if !heard {
		return
	}
	before := c.reading
	c.reading, c.stopped, c.leaseEnd = make(map[string]uint64), nil, p.at.Steady+groupLeaseMs
	for _, position := range assigned {
		if position.Offset < before[position.Stream] {
			p.t.Fatalf("%s had come to %d, and is given %v", c.name, before[position.Stream], position)
		}
		c.reading[position.Stream] = position.Offset
		delete(before, position.Stream)
	}
	for stream, offset := range before {
		c.stopped = append(c.stopped, &api.Position{Stream: stream, Offset: offset})
	}
}

func TestAGroupNeverSharesAStreamAndEndsUpEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, streams := newPartition(t), 0
		var consumers []*consumer
		for i := range rapid.IntRange(1, 5).Draw(t, "consumers") {
			consumers = append(consumers, &consumer{name: fmt.Sprint("c", i)})
		}
		for range rapid.IntRange(0, 60).Draw(t, "syncs") {
			p.pass(rapid.SampledFrom([]int64{0, 10, 400}).Draw(t, "ms"))
			var add []string
			for range rapid.SampledFrom([]int{0, 0, 1, 4}).Draw(t, "new streams") {
				add, streams = append(add, fmt.Sprint("s", streams)), streams+1
			}
			rapid.SampledFrom(consumers).Draw(t, "consumer").sync(p, add, rapid.IntRange(0, 3).Draw(t, "fate") < 3)
			readers(p, consumers)
		}

		// Join, learn what to release, release it, and pick it up.
		for range 4 {
			for _, c := range consumers {
				c.sync(p, nil, true)
			}
		}
		if read := readers(p, consumers); len(read) != streams {
			t.Fatalf("of %d streams, only these are read: %v", streams, read)
		}
		for _, c := range consumers {
			if extra := len(c.reading) - streams/len(consumers); extra != 0 && extra != 1 {
				t.Fatalf("%s reads %d of %d streams", c.name, len(c.reading), streams)
			}
		}
	})
}

// readers says who reads each stream, and fails if two do.
func readers(p *partition, consumers []*consumer) map[string]string {
	readers := make(map[string]string)
	for _, c := range consumers {
		for stream := range c.reading {
			if p.at.Steady >= c.leaseEnd {
				break
			}
			if other := readers[stream]; other != "" {
				p.t.Fatalf("%s and %s both read %s", other, c.name, stream)
			}
			readers[stream] = c.name
		}
	}
	return readers
}

func TestAStoppingMemberKeepsOnlyWhatItHoldsAndHasNoShare(t *testing.T) {
	p := newPartition(t)
	sync := func(s *api.SyncGroup) (streams []string) {
		s.Group = "g"
		for _, position := range p.do(effect(s)).GetSyncGroup().Assigned {
			streams = append(streams, position.Stream)
		}
		return streams
	}
	sync(&api.SyncGroup{Member: "old", AddStreams: []string{"a", "b", "c", "d"}})
	stopping := sync(&api.SyncGroup{Member: "old", Stopping: true, Holding: []*api.Position{{Stream: "a"}}, Releasing: []*api.Position{{Stream: "b"}}})
	if late := sync(&api.SyncGroup{Member: "old"}); len(stopping)+len(late) > 0 {
		t.Errorf("the member that is stopping is given %v, and by a late sync %v", stopping, late)
	}
	if got := sync(&api.SyncGroup{Member: "new"}); fmt.Sprint(got) != "[b c d]" {
		t.Errorf("the other member is given %v", got)
	}
}

func TestAMemberThatTakesTheNameOfAStoppingOneGetsStreamsWhenThatLeaseHasEnded(t *testing.T) {
	const lease = 60_000
	p := newPartition(t)
	p.do(effect(&api.SyncGroup{Group: "g", Member: "m", AddStreams: []string{"s"}, LeaseMs: lease, Stopping: true}))
	for i, want := range []int{0, 0, 1} {
		p.pass(lease * 2 / 5)
		if got := p.do(effect(&api.SyncGroup{Group: "g", Member: "m", LeaseMs: lease})).GetSyncGroup().Assigned; len(got) != want {
			t.Errorf("sync %d is given %v", i+1, got)
		}
	}
}

// Queries go by the time of the last entry, so the leader must be asked for one.
func TestTheEndOfAMembersLeaseIsADeadline(t *testing.T) {
	const lease = 60_000
	p := newPartition(t)
	for range 2 {
		p.do(effect(&api.SyncGroup{Group: "g", Member: "m", AddStreams: []string{"s"}, LeaseMs: lease}))
		p.pass(lease / 2)
	}
	ends := p.at.Now + lease/2 + 1
	for len(p.answer(&api.DescribeGroup{Group: "g"}).GetGroup().Members) > 0 {
		deadline, _ := p.NextDue()
		if deadline > ends {
			t.Fatalf("the lease ends at %d, and no entry is needed before %d", ends, deadline)
		}
		p.pass(max(deadline-p.at.Now, 0))
		p.settle()
	}
}

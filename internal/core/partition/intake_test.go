package partition_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

// slowEntry lets one entry take far longer than the desk's quickest.
func (d *desk) slowEntry() {
	d.now += 30 * time.Millisecond
	d.runWork()
	d.advance()
}

func popMany(limit uint32) *api.Command {
	cmd := pop(time.Minute / 2)
	cmd.Effects[0].GetPop().Limit, cmd.Effects[0].GetPop().LeaseMs = limit, 3_600_000
	return cmd
}

// offer pushes until the backlog is deep and for as long again, and tells how many of the later rounds' pushes were taken or refused.
func (d *desk) offer(beside, endRound func()) (taken, refused int) {
	const rounds, perRound = 40, 200
	d.glance = time.Microsecond // The quickest entry must take some time.
	d.do(push().Effects[0])
	var tags []uint64
	for round := range rounds {
		for range perRound {
			if tag := d.send(push()); round >= rounds/2 {
				tags = append(tags, tag)
			}
		}
		beside()
		endRound()
	}
	for _, tag := range tags {
		if d.overloaded(tag) {
			want(d.t, "the leader says that it commits", d.refusal(tag).LeaderCommits, true)
			refused++
		} else if d.reply(tag) != nil {
			taken++
		}
	}
	d.commit()
	want(d.t, "a push is left unanswered", slices.ContainsFunc(tags, func(tag uint64) bool { return d.answers[tag] == nil }), false)
	return taken, refused
}

func TestASaturatedPartitionTakesNewWorkOnlyAsFastAsTheOldGoes(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	var others []uint64
	taken, refused := d.offer(func() {
		elsewhere := only(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "other"}}})
		signal := only(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "r", Name: "s", BeforeStart: true}}})
		others = append(others, d.send(popMany(40)), d.send(elsewhere), d.send(signal), d.send(d.from(2, push())))
	}, d.slowEntry)
	if taken < 200 || taken > 1500 || refused == 0 {
		t.Errorf("of 4,000 pushes, beside pops of 800 jobs, %d were taken and %d refused", taken, refused)
	}
	want(t, "a pop, a signal, another queue or a modest client is refused", slices.ContainsFunc(others, d.overloaded), false)
}

func TestABacklogGrowsFreelyUnlessItsTakersWaitForThePartition(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	taken, _ := d.offer(func() { d.send(popMany(1)) }, d.commit)
	want(t, "pushes taken by a partition that keeps up", taken, 4000)

	d = newDesk(t)
	_, refused := d.offer(func() {}, d.slowEntry)
	want(t, "pushes refused while nobody pops", refused, 0)
}

func TestALeaderThatCommitsNothingDoesNotSayThatItDoes(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.jam()
	d.now += 2 * time.Second
	want(t, "the leader says that it commits", d.refusal(d.send(push())).LeaderCommits, false)
}

// pushesFor100Pops fills a queue, saturates the leader, and tells how many pushes it then lets in.
func pushesFor100Pops(t *testing.T, depth int) int {
	const rounds, popped = 40, 40
	d := newDesk(t)
	d.p.SetPacing(partition.Pacing{Delay: 10 * time.Millisecond, Backlog: 16, Least: 1})
	d.glance = time.Microsecond
	for range depth / 100 {
		many := push()
		many.Effects = slices.Repeat(many.Effects, 100)
		d.send(many)
		d.commit()
	}
	var tags []uint64
	run := func() (taken int) {
		for range rounds {
			for range 2 * popped {
				tags = append(tags, d.send(push()))
			}
			d.send(popMany(popped))
			d.slowEntry()
		}
		return len(slices.DeleteFunc(slices.Clone(tags), func(tag uint64) bool { return d.answers[tag] == nil || d.overloaded(tag) }))
	}
	before := run()
	return 100 * (run() - before) / (rounds * popped)
}

func TestASaturatedPartitionDrainsOnlyABacklogThatWouldSoonBeGone(t *testing.T) {
	t.Parallel()
	if taken := pushesFor100Pops(t, 4000); taken < 10 || taken > 25 {
		t.Errorf("a backlog of seconds: %d pushes for 100 pops", taken)
	}
	if taken := pushesFor100Pops(t, 25_000); taken < 70 || taken > 80 {
		t.Errorf("a deep queue: %d pushes for 100 pops", taken)
	}
}

func TestAStallDoesNotLetInAllThatClientsHave(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.offer(func() { d.send(popMany(1)) }, d.commit)
	for range 20 {
		d.send(popMany(1))
		d.slowEntry()
	}
	elsewhere := only(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "other"}}})
	d.commit()
	d.send(elsewhere)
	d.advance()
	d.now += 2 * time.Second
	d.commit()
	for range 1000 {
		d.send(push())
	}
	if held, _ := d.p.Paced(); held < 900 {
		t.Errorf("%d of 1,000 pushes are paced", held)
	}
	// A backlog that nobody takes from any more is forgotten.
	for range 20 {
		d.send(elsewhere)
		d.slowEntry()
	}
	d.commit()
	d.send(push())
	held, _ := d.p.Paced()
	want(t, "pushes that are paced in the end", held, 0)
}

func TestALeaderWhoseEntriesOnlyQueueHasFewInFlight(t *testing.T) {
	t.Parallel()
	for timeToSpare, entries := range map[bool]int{false: 2, true: 4} {
		d := newDesk(t)
		d.glance = time.Microsecond
		d.do(push().Effects[0])
		d.p.SetTimeToSpare(timeToSpare)
		for range 60 {
			d.send(push())
			d.advance()
			d.now += 100 * time.Millisecond
			d.commit()
		}
		made, bytes := 0, 0
		for range 4 {
			d.send(push())
			d.now += 50 * time.Millisecond
			if d.advance(); d.p.ProposedBytes() > bytes {
				made, bytes = made+1, d.p.ProposedBytes()
			}
		}
		want(t, "entries in flight", made, entries)
	}
}

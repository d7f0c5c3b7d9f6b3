package partition_test

import (
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/view"
)

func TestTheBacklogSaysWhatWaitsAndForHowLong(t *testing.T) {
	p := newTrip(t)
	d := p.home
	d.send(p.add("", 0, 9))
	d.commit()
	d.pass(10 * time.Second)
	b := d.p.Backlog()
	want(t, "messages that nobody has taken", b.Relay, 1)
	want(t, "the seconds for which they have waited", b.RelayFor/time.Second, 10)

	d = newDesk(t)
	for range 200 {
		delayed := push()
		delayed.Effects[0].GetPush().DelayMs = 1000
		d.send(delayed)
	}
	d.now += time.Second
	want(t, "the wait for an entry", d.p.Backlog().QueuedFor, time.Second)
	want(t, "requests that wait for one", d.p.Backlog().Queued > 100, true)
	d.commit()
	want(t, "commands", d.p.Work().Commands, 200)
	want(t, "the slow commit is counted", d.p.Work().Commits.Sum >= time.Second, true)

	d.now += time.Minute
	d.advance()
	for ; len(d.work) > 0 && d.p.Backlog().Deadlines == 0; d.advance() {
		d.runNextWork()
	}
	want(t, "the delays that one entry has left are overdue", d.p.Backlog().Deadlines > 50*time.Second, true)
	d.pass(time.Second)
	want(t, "the backlog at the end", *d.p.Backlog(), partition.Backlog{})
}

func TestACensusIsTakenInSlices(t *testing.T) {
	d := newDesk(t)
	for i := range 100 {
		d.do(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: fmt.Sprint(i)}}})
	}
	d.glance = 50 * time.Microsecond
	var census view.Census
	want(t, "more after one slice", d.p.TakeCensus(&census) && len(census.Queues) < 10, true)
	for d.p.TakeCensus(&census) {
		d.do(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "0"}}})
	}
	want(t, "queues", len(census.Queues), 100)
}

package partition

import (
	"time"

	"keelson.dev/keelson/internal/base/latency"
	"keelson.dev/keelson/internal/base/slow"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
)

// Work is what a replica has done as the leader since Open. Followers count nothing, so that
// what a cluster has done is the sum over its replicas.
type Work struct {
	Commands, Steps, Started uint64
	// ClaimsHeld counts the entries from which the window has held a claim back.
	ClaimsHeld uint64
	// Ended counts runs by their api.RunStatus.
	Ended [len(state.Tally{}.Ended)]uint64
	// Undelivered counts messages by their api.Undelivered_Reason.
	Undelivered [len(state.Tally{}.Undelivered)]uint64
	// TurnsRunOut counts the turns on keys that their readers did not end in time.
	TurnsRunOut uint64
	// Commits has each entry's time from proposed to applied.
	Commits latency.Histogram
	Slow    slow.Totals
}

func (w *Work) add(applied *view.Applied) {
	w.Commands += uint64(len(applied.Commands))
	w.Steps += uint64(applied.Tally.Steps)
	w.Started += uint64(applied.Tally.Started)
	for status, runs := range applied.Tally.Ended {
		w.Ended[status] += uint64(runs)
	}
	for reason, messages := range applied.Tally.Undelivered {
		w.Undelivered[reason] += uint64(messages)
	}
}

// Work is as of the last entry.
func (p *Partition) Work() Work {
	p.work.Slow = p.Timeline().Totals()
	return p.work
}

// Backlog is what waits for a leader.
type Backlog struct {
	// Queued requests wait for an entry, the first of them for QueuedFor now.
	Queued    int
	QueuedFor time.Duration
	// Parked requests wait for work or for news, as they have asked to.
	Parked int
	// ClaimsHeldFor is the Partition's.
	ClaimsHeldFor time.Duration
	// How long the first of each agenda was overdue at the last entry.
	Deadlines, Chores time.Duration
	// Relay counts the messages on their way to other partitions, as far as they are in memory.
	// The channel that has been silent the longest has delivered none for RelayFor.
	Relay    int
	RelayFor time.Duration
}

// Backlog is nil on a follower.
func (p *Partition) Backlog() *Backlog {
	l, now := p.leader, p.host.Mono()
	if l == nil {
		return nil
	}
	defer p.failOnBadRead()
	b := &Backlog{Queued: l.queue.len + l.intake.held(), Parked: l.polls.len() + p.reads.parked.len()}
	b.ClaimsHeldFor = p.ClaimsHeldFor()
	b.Deadlines, b.Chores = p.views.Overdue()
	for _, line := range l.queue.order {
		b.QueuedFor = max(b.QueuedFor, now-line.requests[0].since)
	}
	for _, ch := range l.courier.channels {
		b.Relay += len(ch.queue)
		if len(ch.queue) > 0 {
			b.RelayFor = max(b.RelayFor, now-ch.movedAt)
		}
	}
	return b
}

// TakeCensus goes on with a census for as long as a query for many rows may, and tells whether there
// is more to do. Only a leader takes one.
func (p *Partition) TakeCensus(c *view.Census) (more bool) {
	if p.leader == nil || p.Stopped() {
		return false
	}
	defer p.failOnBadRead()
	for end := p.host.Mono() + browseSlice; p.views.TakeCensus(c, ViewTime(p.Now(), p.Format())); {
		if p.host.Mono() >= end {
			return true
		}
	}
	return false
}

// NextTimer is the log time at which the first delay of a job in a queue ends, and 0 if there is none.
func (p *Partition) NextTimer(namespace, queue string) int64 {
	defer p.failOnBadRead()
	return p.views.NextTimer(namespace, queue)
}

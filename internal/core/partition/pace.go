package partition

import "time"

// pacer decides how long requests gather before a leader makes an entry of them.
//
// An entry costs about the same CPU whether it holds one request or a hundred, since each means messages, three
// synced writes and answers, and each of those wakes a thread. So a busy leader has a budget of one in EntryInterval.
// It makes an entry sooner only if that is ripe, which means that to wait would gain little or hold somebody up.
// Even ripe entries are apart by the longest of three times:
//
//   - gatherTotal, divided by the requests that entries lately had. Many requests share an entry's cost after a
//     short while, and a few only after a long one.
//   - A share of the time that the quickest entries take, from proposed to applied. That is set by the network and
//     the disks, and a wait that is short beside it gains little.
//   - The queueing delay, which is how much longer than those the average entry takes. It grows when the loop, the
//     machine's cores or the disks fill up. More entries would then only lengthen the queues that they wait in.
//
// journal/design/entry-interval.md has the measurements.
type pacer struct {
	// requests and queueing are moving averages over the entries that have been applied.
	requests float64
	queueing time.Duration
	// quickest falls at once, and rises slowly.
	quickest time.Duration

	// lastAt is when the last entry was made, and lastSize is its number of requests.
	lastAt   time.Duration
	lastSize int

	// crowd is the most requests that were unanswered at an entry of this run of crowdMemory, and lastCrowd of the run before.
	entries, crowd, lastCrowd int

	// steady follows steadiness, and is set while the load suits a beat. beats counts those since the last entry.
	steady            bool
	steadiness, beats int
	nodeCrowded       bool
	// slowerBeat is by how much beats are further apart than EntryInterval.
	slowerBeat time.Duration
}

func (p *pacer) interval() time.Duration {
	shared := time.Duration(float64(gatherTotal) / max(p.requests, 1))
	return min(max(shared, p.quickest/entriesPerCommit, p.queueing, minGatherTime), EntryInterval)
}

// congested is true when entries wait in queues for longer than any interval.
func (p *pacer) congested() bool { return p.queueing >= EntryInterval }

// demand is what waits at a leader.
type demand struct {
	// queued counts the requests for the next entry, and unanswered those and the ones in flight.
	queued, unanswered int
	bytes              int // of the queued
	entriesInFlight    int
	// contended is set if a reader has lately had to wait for its turn on a busy key.
	contended bool
	// onBeat is set while the host's clock says when entries are made.
	onBeat bool
}

// isRipe is true of an entry that has enough requests to pay for it, or for which no company is coming.
func (p *pacer) isRipe(d demand) bool {
	return d.queued >= payingRequests || d.bytes >= payingBytes || p.hasAllCallers(d)
}

// hasAllCallers is true once as many requests are unanswered as have lately ever been. Callers who each wait
// for an answer before they go on are then all here.
func (p *pacer) hasAllCallers(d demand) bool { return d.unanswered >= max(p.crowd, p.lastCrowd) }

// nextAt is when the next entry may be made, unless it is full. When none is in flight, a few requests need
// not wait for others: a lone client's next one is logged as soon as it arrives.
func (p *pacer) nextAt(d demand) time.Duration {
	if d.onBeat {
		if p.beats > 0 {
			return p.lastAt
		}
		return p.lastAt + beatPatience + idleBeats*p.slowerBeat
	}
	wait := EntryInterval
	if p.isRipe(d) || d.contended {
		wait = p.interval()
	}
	if d.entriesInFlight == 0 {
		wait = min(wait, time.Duration(p.lastSize)*gatherPerRequest)
	}
	return p.lastAt + wait
}

// proposed takes the demand that an entry has met.
func (p *pacer) proposed(now time.Duration, d demand) {
	if !d.contended {
		p.noteSteadiness(p.suitsBeat(d, now-p.lastAt))
	}
	p.lastAt, p.lastSize, p.beats = now, d.queued, 0
	if p.entries++; p.entries%crowdMemory == 0 {
		p.lastCrowd, p.crowd = p.crowd, 0
	}
	p.crowd = max(p.crowd, d.unanswered)
}

// applied notes how long an entry took. The delay of one that met a stall is capped, so that it is soon forgotten.
func (p *pacer) applied(took time.Duration, requests int) {
	if took < p.quickest || p.quickest == 0 {
		p.quickest = took
	}
	delay := min(took-p.quickest, 2*EntryInterval)
	p.quickest += delay / quickestMemory
	p.queueing += (delay - p.queueing) / pacerMemory
	p.requests += (float64(requests) - p.requests) / pacerMemory
}

// noteContention comes after the turns that are free have been granted.
func (l *leader) noteContention(now time.Duration) {
	if len(l.turns.wanted) > 0 {
		l.contendedUntil = now + contentionMemory
	}
	l.contended = now < l.contendedUntil
}

// demand is for a next entry of so many requests and bytes.
func (l *leader) demand(queued, bytes int) demand {
	d := demand{queued: queued, unanswered: queued, bytes: bytes, entriesInFlight: len(l.inFlight), contended: l.contended, onBeat: l.isOnBeat()}
	for _, b := range l.inFlight {
		d.unanswered += b.requests()
	}
	return d
}

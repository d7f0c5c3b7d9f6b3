package partition

import "time"

// pacer decides how long requests gather before a leader makes an entry of them.
//
// An entry costs about the same CPU whether it holds one request or a hundred, since each means messages, three
// synced writes and answers, and each of those wakes a thread. So the interval between entries trades CPU for time.
// It is the longest of three:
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
}

func (p *pacer) interval() time.Duration {
	shared := time.Duration(float64(gatherTotal) / max(p.requests, 1))
	return min(max(shared, p.quickest/entriesPerCommit, p.queueing, minGatherTime), maxGatherTime)
}

// congested is true when entries wait in queues for longer than any interval.
func (p *pacer) congested() bool { return p.queueing >= maxGatherTime }

// nextAt is when the next entry may be made, unless it is full. When none is in flight, a few requests need
// not wait for company that is not coming: a lone client's next one is logged as soon as it arrives.
func (p *pacer) nextAt(inFlight int) time.Duration {
	if inFlight > 0 {
		return p.lastAt + p.interval()
	}
	return p.lastAt + min(p.interval(), time.Duration(p.lastSize)*gatherPerRequest)
}

func (p *pacer) proposed(now time.Duration, requests int) { p.lastAt, p.lastSize = now, requests }

// applied notes how long an entry took. The delay of one that met a stall is capped, so that it is soon forgotten.
func (p *pacer) applied(took time.Duration, requests int) {
	if took < p.quickest || p.quickest == 0 {
		p.quickest = took
	}
	delay := min(took-p.quickest, 2*maxGatherTime)
	p.quickest += delay / quickestMemory
	p.queueing += (delay - p.queueing) / pacerMemory
	p.requests += (float64(requests) - p.requests) / pacerMemory
}

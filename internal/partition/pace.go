package partition

import "time"

// pacer decides how long requests gather before a leader makes an entry of them.
//
// An entry costs about the same CPU whether it holds one request or a hundred, since each means messages, three
// synced writes and answers, and each of those wakes a thread. So the interval between entries trades CPU for time.
// It is the longer of two:
//
//   - gatherTotal, divided by the requests that entries lately had. Many requests share an entry's cost after a
//     short while, and a few only after a long one.
//   - A share of what entries lately took, from proposed to applied. A wait that is short beside that gains little.
//     This is also what lengthens the interval when the loop or the machine's cores fill up, or the disks are slow.
//
// journal/entry-interval.md has the measurements.
type pacer struct {
	// requests and took are moving averages over the entries that have been applied.
	requests float64
	took     time.Duration

	// lastAt is when the last entry was made, and lastSize is its number of requests.
	lastAt   time.Duration
	lastSize int
}

func (p *pacer) interval() time.Duration {
	shared := time.Duration(float64(gatherTotal) / max(p.requests, 1))
	return min(max(shared, p.took/entriesPerCommit, minGatherTime), maxGatherTime)
}

// nextAt is when the next entry may be made, unless it is full. When none is in flight, a few requests need
// not wait for company that is not coming: a lone client's next one is logged as soon as it arrives.
func (p *pacer) nextAt(inFlight int) time.Duration {
	if inFlight > 0 {
		return p.lastAt + p.interval()
	}
	return p.lastAt + min(p.interval(), time.Duration(p.lastSize)*gatherPerRequest)
}

func (p *pacer) proposed(now time.Duration, requests int) { p.lastAt, p.lastSize = now, requests }

// applied notes how long an entry took. One that met a stall counts for no more than would give the longest interval.
func (p *pacer) applied(took time.Duration, requests int) {
	p.took += (min(took, entriesPerCommit*maxGatherTime) - p.took) / pacerMemory
	p.requests += (float64(requests) - p.requests) / pacerMemory
}

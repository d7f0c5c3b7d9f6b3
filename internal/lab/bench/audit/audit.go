// Package audit checks every answer of a benchmark run against its schedule: what the cluster holds
// at the end, what the gateway was asked, and what clients observed on the way.
package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// A promise is one thing that the audit checks.
type promise string

const (
	oneBooking    promise = "each job became exactly one booking"
	capacityAdds  promise = "each truck's capacity is its start less what paid and sleeping bookings hold"
	fullWasFull   promise = "no booking ended full on a truck that had room"
	eventsOnce    promise = "each stream has each booking's events once, in order, without gaps"
	readersAgree  promise = "every reader saw the same"
	stepsOnce     promise = "no step was started after its result was acknowledged, or committed twice"
	timersKeep    promise = "no timer fired early, and no signal was lost or invented"
	chargedOnce   promise = "each paid booking was charged once, no other was, and each had one key"
	leasesKeep    promise = "each leased job came back no earlier than its expiry, and was acked once"
	clientsAgree  promise = "every request succeeded, repeats changed nothing, and no follower read went backward"
	allWasSeen    promise = "workers reported every step, but for those that a killed one took with it"
	manifestsKeep promise = "each booking's code was given the manifest that was sent"
	replicasAgree promise = "the replicas of each partition ended with the same state"
	sleepersStay  promise = "each sleeping booking that got no signal still waits"
	endedStay     promise = "the cluster has as many runs as there are bookings and ended runs"
	namesStay     promise = "each clone that was tried still has its id and its idempotency key"
	memoryKept    promise = "no node took more than node_memory_mb"
	clocksAgree   promise = "the machines' clocks were measured throughout, and were close"
)

var promises = []promise{
	oneBooking, capacityAdds, fullWasFull, eventsOnce, readersAgree, stepsOnce, timersKeep, chargedOnce, leasesKeep, clientsAgree,
	allWasSeen, manifestsKeep, replicasAgree, sleepersStay, endedStay, namesStay, memoryKept,
}

// maxExamples is how many breaches of each promise are spelled out, besides the first of each further kind and the worst.
const maxExamples = 3

// Audit gathers evidence, and then judges it.
//
// Evidence about a booking is kept as a few bytes, and each booking belongs to one run and one
// stream. So runs and streams can be read in parallel without a lock.
type Audit struct {
	schedule *workload.Schedule
	promises []promise
	bookings []evidence
	streams  []stream
	free     []int64 // by truck
	// settledMs is a time such that every run created until then has been seen to end.
	settledMs int64
	// skew is how far two times may be out of order if they come from different clocks.
	skew time.Duration

	mu       sync.Mutex
	breaches map[promise]*breaches
}

type breaches struct {
	count    int
	examples []string
	kinds    map[string]bool
	worst    string
	worstBy  time.Duration
}

// New begins with no evidence.
func New(s *workload.Schedule) *Audit {
	a := &Audit{
		schedule: s, bookings: make([]evidence, s.Len()), streams: make([]stream, s.Shippers), free: make([]int64, s.Trucks),
		promises: promises, breaches: map[promise]*breaches{},
	}
	for i := range a.streams {
		a.streams[i].Shipper = i
	}
	return a
}

// NoteSkew takes in how far the clocks were measured to be apart, or why that is not known. Without it, they count as one.
func (a *Audit) NoteSkew(skew time.Duration, err error) {
	if a.promises = append(slices.Clip(a.promises), clocksAgree); err != nil {
		a.breach(clocksAgree, "%v", err)
	} else {
		a.skew = skew
	}
}

func (a *Audit) breach(p promise, format string, args ...any) { a.breachBy(0, p, format, args...) }

// breachBy is told by how much a time was missed, which shows whether the machines' clocks could explain it.
func (a *Audit) breachBy(by time.Duration, p promise, format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.breaches[p] == nil {
		a.breaches[p] = &breaches{kinds: map[string]bool{}}
	}
	b := a.breaches[p]
	b.count++
	if len(b.examples) < maxExamples || !b.kinds[format] {
		b.examples = append(b.examples, fmt.Sprintf(format, args...))
	}
	b.kinds[format] = true
	if by > b.worstBy {
		b.worstBy, b.worst = by, fmt.Sprintf("; the worst, by %s: %s", by, fmt.Sprintf(format, args...))
	}
}

// Verdict is "ok", or else a line for each promise that was broken.
func (a *Audit) Verdict() string {
	broken := slices.DeleteFunc(a.Checklist(), func(line string) bool { return strings.HasPrefix(line, "ok") })
	if len(broken) == 0 {
		return "ok"
	}
	return strings.Join(broken, "\n")
}

// Checklist has a line for each promise that the workload puts to the test.
func (a *Audit) Checklist() (lines []string) {
	untested := map[promise]bool{
		leasesKeep: a.schedule.LeasedJobs.Count == 0, readersAgree: a.schedule.StreamReaders == 0,
		sleepersStay: a.schedule.Sleeping.Count == 0, endedStay: a.schedule.Ended == 0, namesStay: !a.schedule.Filled(),
		memoryKept: a.schedule.NodeMemoryMB == 0,
	}
	listed := slices.Clone(a.promises)
	for _, p := range slices.Sorted(maps.Keys(a.breaches)) {
		if !slices.Contains(listed, p) { // No breach may go unsaid.
			listed = append(listed, p)
		}
	}
	for _, p := range listed {
		if b := a.breaches[p]; b != nil {
			lines = append(lines, fmt.Sprintf("FAILED  %s. %d against it: %s%s", p, b.count, strings.Join(b.examples, "; "), b.worst))
		} else if !untested[p] {
			lines = append(lines, "ok      "+string(p))
		}
	}
	return lines
}

// Outcome tells how a booking ended, and how long it spent inside the gateway.
func (a *Audit) Outcome(booking int) (tidewell.Receipt, time.Duration) {
	e := &a.bookings[booking]
	receipt := tidewell.Receipt{Status: e.status, Reserved: e.reserved}
	if e.carried {
		receipt.Carrier = part.Carrier
	}
	return receipt, time.Duration(e.inGatewayMicros) * time.Microsecond
}

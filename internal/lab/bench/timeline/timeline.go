// Package timeline holds when things happened to each booking, as clients saw them. The parts of a
// benchmark report Observations; the figures and the audit are worked out from the Timeline afterwards.
package timeline

import (
	"fmt"
	"hash/crc32"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// Step is a step that counts, in the order in which a booking takes them.
type Step uint8

const (
	Take Step = iota
	Reserve
	SecondLeg
	Announce
	Wait
	Charge
	GiveBack
	GiveBackSecond
	Steps
)

// StepNames are those in the results and, but for the wait, in the booking's code.
var StepNames = [Steps]string{"take", "reserve", "second_leg", "announce", "wait", "charge", "give_back_reserve", "give_back_second_leg"}

// Path is the steps that a booking must have taken to end with this receipt, or to be asleep still.
func Path(b *workload.Booking, receipt tidewell.Receipt, into []Step) []Step {
	path := append(into[:0], Take, Reserve)
	if len(b.Trucks()) == 2 && receipt.Reserved > 0 {
		path = append(path, SecondLeg)
	}
	if receipt.Status != tidewell.Full && b.SleepsOn() {
		return append(path, Announce)
	}
	if receipt.Status != tidewell.Full {
		path = append(path, Announce, Wait, Charge)
	}
	for leg := 0; leg < int(receipt.Reserved) && receipt.Status != tidewell.Paid; leg++ {
		path = append(path, GiveBack+Step(leg))
	}
	return path
}

// Kind is what was observed.
type Kind uint8

const (
	Started   Kind = iota // a worker passed its lease check for the step, no earlier than this
	Acked                 // a worker's commit of the step was acknowledged
	Found                 // a worker read the step's result in the run's history
	Waiting               // a worker learned that the wait was opened
	Inspected             // a worker began or resumed the booking, with a manifest that has this Checksum
	Sent                  // the generator began the push
	Pushed                // the push was acknowledged
	Signaled              // the signal was acknowledged

	// These are about a leased job, not a booking.
	JobPopped // by a consumer
	JobAcked
)

// Observation is one thing that one process saw.
type Observation struct {
	Kind   Kind
	Step   Step
	Failed bool   // the step's result is a failure
	Number uint32 // of the booking or the job
	Micros int64  // Unix time
	// Checksum is ManifestChecksum, for Inspected.
	Checksum uint32
	// Worker is the number of the worker that reported it. The benchmark fills that in.
	Worker uint16
}

// ManifestChecksum stands for a manifest's bytes. It is CRC-32, which costs a worker next to nothing, and
// misses only one change in four billion.
func ManifestChecksum(manifest []byte) uint32 { return crc32.ChecksumIEEE(manifest) }

// Time counts from the start of the first phase, in units that keep a long run's Timeline small.
// 0 means that nothing was observed, and 1 stands for any time up to the start.
type Time uint32

const unit = 10 * time.Microsecond

// Duration is the time since the start, rounded up.
func (t Time) Duration() time.Duration { return time.Duration(t) * unit }

// Booking has the earliest of each kind of observation, except for Started, which has the latest.
type Booking struct {
	Started, Acked                  [Steps]Time
	Waiting, Sent, Pushed, Signaled Time
	// Commits counts the observations of the kind Acked. The time of that name includes Found.
	Commits [Steps]uint8
	// By is the worker that made each observation in Acked.
	By [Steps]uint16
	// Manifest is the checksum that workers reported, if Inspected. ManifestsDiffer if they reported more than one.
	Manifest                   uint32
	Inspected, ManifestsDiffer bool
}

// Job is one of the workload's leased jobs.
type Job struct {
	FirstPopped, LastPopped, Acked Time
	Acks                           uint32
}

// Timeline has no pointers inside its slices, so it costs the garbage collector nothing.
type Timeline struct {
	Start    time.Time
	Bookings []Booking
	Jobs     []Job
}

// New makes room for everything in a schedule.
func New(s *workload.Schedule) *Timeline {
	return &Timeline{Bookings: make([]Booking, s.Len()), Jobs: make([]Job, s.LeasedJobs.Count)}
}

// Add takes in an Observation, and tells whether it is the first of its kind.
func (t *Timeline) Add(o Observation) (first bool, err error) {
	at := Time(1)
	if !t.Start.IsZero() {
		at = Time(max(1, (time.UnixMicro(o.Micros).Sub(t.Start)+unit-1)/unit))
	}
	switch ofJob := o.Kind >= JobPopped; {
	case ofJob && int(o.Number) < len(t.Jobs):
		return t.Jobs[o.Number].add(o.Kind, at), nil
	case !ofJob && int(o.Number) < len(t.Bookings) && o.Step < Steps:
		return t.Bookings[o.Number].add(o, at), nil
	}
	return false, fmt.Errorf("the observation %+v is about nothing in the schedule", o)
}

func (j *Job) add(kind Kind, at Time) (first bool) {
	if kind == JobPopped {
		j.LastPopped = max(j.LastPopped, at)
		return j.FirstPopped.keepEarliest(at)
	}
	j.Acks++
	return j.Acked.keepEarliest(at)
}

func (b *Booking) add(o Observation, at Time) (first bool) {
	switch step := o.Step; o.Kind {
	case Started:
		b.Started[step] = max(b.Started[step], at)
	case Acked, Found:
		if o.Kind == Acked {
			b.Commits[step] = min(b.Commits[step]+1, 100)
		}
		if first = b.Acked[step].keepEarliest(at); b.Acked[step] == at {
			b.By[step] = o.Worker
		}
		return first
	case Inspected:
		first = !b.Inspected
		b.ManifestsDiffer = b.ManifestsDiffer || !first && b.Manifest != o.Checksum
		b.Inspected, b.Manifest = true, o.Checksum
		return first
	case Waiting:
		return b.Waiting.keepEarliest(at)
	case Sent:
		return b.Sent.keepEarliest(at)
	case Pushed:
		return b.Pushed.keepEarliest(at)
	case Signaled:
		return b.Signaled.keepEarliest(at)
	}
	return false
}

// keepEarliest tells whether t had no time yet.
func (t *Time) keepEarliest(at Time) (first bool) {
	first = *t == 0
	if first || at < *t {
		*t = at
	}
	return first
}

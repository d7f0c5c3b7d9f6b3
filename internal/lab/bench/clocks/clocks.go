// Package clocks measures how far the clocks of other machines are from the benchmark's own.
//
// A clock is read between a question and its answer, so each reading gives a range for its offset. On one machine every
// range holds 0, and the skew is then exactly 0.
package clocks

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// AskEvery spaces the questions to one clock.
	AskEvery = 100 * time.Millisecond
	// MaxSkew is the most that an audit allows for.
	MaxSkew = 50 * time.Millisecond
	// batchSize readings are taken together, and the tightest count, since a busy machine answers many late.
	batchSize = 16
	// maxUnread is for how long a clock may go without a batch, as its machine's does while that is down.
	maxUnread = 2 * time.Minute
	// leastSilence without an answer counts as an outage.
	leastSilence = 2 * time.Second
)

// Reading is one question and its answer, in Unix microseconds. Asked and Answered are on the benchmark's clock, and
// Heard and Sent on the other.
type Reading struct{ Asked, Heard, Sent, Answered int64 }

// offset is a range for how far a clock is ahead, in microseconds.
type offset struct{ least, most int64 }

type clock struct {
	batch    offset
	readings int
	// ever holds the offset at all times, lowestMost is the lowest that it was proved to be, and rise the most that it was proved to gain.
	ever             offset
	lowestMost, rise int64
	differs          bool
	// batchAt is when the last batch was complete, or else 0, and unread the longest time between two.
	batchAt, unread int64
	answeredAt      int64
}

// Silence is a time in which some did not answer.
type Silence struct {
	Of       []string
	From, To time.Time
}

// Set has clocks by their names. Its zero value has none, and so no skew.
type Set struct {
	mu       sync.Mutex
	clocks   map[string]*clock
	silences []Silence
}

// Expect makes Skew fail until the clock has been read.
func (s *Set) Expect(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.named(name)
}

func (s *Set) named(name string) *clock {
	if s.clocks == nil {
		s.clocks = map[string]*clock{}
	}
	if s.clocks[name] == nil {
		s.clocks[name] = new(clock)
	}
	return s.clocks[name]
}

// Add takes in a reading.
func (s *Set) Add(name string, r Reading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, now := s.named(name), offset{r.Sent - r.Answered, r.Heard - r.Asked}
	if c.answeredAt == 0 {
		c.lowestMost = now.most
	} else if r.Answered-c.answeredAt >= leastSilence.Microseconds() {
		s.silences = append(s.silences, Silence{[]string{name}, time.UnixMicro(c.answeredAt), time.UnixMicro(r.Answered)})
	}
	c.answeredAt = r.Answered
	c.differs = c.differs || now.least > 0 || now.most < 0
	c.rise, c.lowestMost = max(c.rise, now.least-c.lowestMost), min(c.lowestMost, now.most)
	c.ever = offset{min(c.ever.least, now.most), max(c.ever.most, now.least)} // One reading can prove that much.

	if c.readings%batchSize == 0 {
		c.batch = now
	}
	c.batch = offset{max(c.batch.least, now.least), min(c.batch.most, now.most)}
	if c.readings++; c.readings%batchSize == 0 {
		c.ever = offset{min(c.ever.least, c.batch.least), max(c.ever.most, c.batch.most)}
		c.unread, c.batchAt = max(c.unread, r.Answered-cmp.Or(c.batchAt, r.Answered)), r.Answered
	}
}

// ErrUnread says that a clock has not been read often enough.
var ErrUnread = errors.New("the clocks' skew cannot be measured")

// Skew bounds how far any two of the clocks have been apart until now, the benchmark's own among them. It adds the most that
// one has gained, since a leader's log keeps what its clock gains after it has caught up with the others.
func (s *Set) Skew(now time.Time) (time.Duration, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var (
		all     offset
		rise    int64
		differs bool
		ranges  []string
	)
	for _, name := range slices.Sorted(maps.Keys(s.clocks)) {
		c := s.clocks[name]
		if c.batchAt == 0 {
			return 0, fmt.Errorf("%w: %s has told its time %d times, and must do so %d times", ErrUnread, name, c.readings, batchSize)
		}
		if unread := micros(max(c.unread, now.UnixMicro()-c.batchAt)); unread > maxUnread {
			return 0, fmt.Errorf("%w: %s did not tell its time for %s, and the limit is %s", ErrUnread, name, unread.Round(time.Second), maxUnread)
		}
		all, rise, differs = offset{min(all.least, c.ever.least), max(all.most, c.ever.most)}, max(rise, c.rise), differs || c.differs
		ranges = append(ranges, fmt.Sprintf("%s from %s to %s", name, micros(c.ever.least), micros(c.ever.most)))
	}
	if !differs {
		return 0, nil
	}
	skew := micros(all.most - all.least + rise)
	if skew > MaxSkew {
		return 0, fmt.Errorf("the clocks' skew is up to %s, and the limit is %s: keep them closer. They were ahead of the benchmark's by: %q", skew, MaxSkew, ranges)
	}
	return skew, nil
}

func micros(n int64) time.Duration { return time.Duration(n) * time.Microsecond }

// Silences are those that have ended, in order. Those that overlap are one.
func (s *Set) Silences() (merged []Silence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, next := range slices.SortedFunc(slices.Values(s.silences), func(a, b Silence) int { return a.From.Compare(b.From) }) {
		if len(merged) == 0 || next.From.After(merged[len(merged)-1].To) {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		last.Of = slices.Compact(slices.Sorted(slices.Values(slices.Concat(last.Of, next.Of))))
		if next.To.After(last.To) {
			last.To = next.To
		}
	}
	return merged
}

package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// tally is what the workers have seen.
type tally struct {
	burstDone chan struct{}

	mu           sync.Mutex
	seen         map[int]bool
	burstLeft    int
	all, bursts  flow
	othersWaited []time.Duration
}

// flow is the work of one shipper, or of all.
type flow struct {
	active, most int
	began        []time.Time
}

func newTally(burst int) *tally {
	return &tally{burstDone: make(chan struct{}), seen: map[int]bool{}, burstLeft: burst}
}

func (t *tally) work(o order) {
	t.begin(o)
	time.Sleep(*workTime)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all.active--
	if o.Shipper == burster {
		t.bursts.active--
	}
}

func (t *tally) begin(o order) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all.begin()
	if o.Shipper == burster {
		t.bursts.begin()
	}
	if t.seen[o.Number] {
		return
	}
	t.seen[o.Number] = true
	if o.Shipper != burster {
		t.othersWaited = append(t.othersWaited, time.Since(o.Due))
		return
	}
	t.burstLeft--
	if t.burstLeft == 0 {
		close(t.burstDone)
	}
}

func (f *flow) begin() {
	f.active++
	f.most, f.began = max(f.most, f.active), append(f.began, time.Now())
}

// await returns when this many orders have been seen.
func (t *tally) await(ctx context.Context, orders int) error {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		t.mu.Lock()
		done := len(t.seen) == orders
		t.mu.Unlock()
		if done {
			break
		}
	}
	return ctx.Err()
}

func (t *tally) report(cpu time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	waits := slices.Sorted(slices.Values(t.othersWaited))
	at := func(percent int) time.Duration {
		return waits[(len(waits)-1)*percent/100].Round(100 * time.Microsecond)
	}
	if len(waits) > 0 {
		fmt.Printf("the others' %d jobs waited: p50 %v, p99 %v, worst %v\n", len(waits), at(50), at(99), at(100))
	}
	fmt.Printf("the burst: %v\nall jobs:  %v\n", &t.bursts, &t.all)
	fmt.Printf("%d were worked on twice, and the nodes took %v of CPU for each\n", len(t.all.began)-len(t.seen), cpu/time.Duration(len(t.seen)))
}

func (f *flow) String() string {
	var first, most int
	for last, at := range f.began {
		for at.Sub(f.began[first]) >= time.Second {
			first++
		}
		most = max(most, last-first+1)
	}
	took := f.began[len(f.began)-1].Sub(f.began[0]).Seconds()
	return fmt.Sprintf("%d in %.1fs, or %.0f/s; at most %d at once, and %d in one second", len(f.began), took, float64(len(f.began))/took, f.most, most)
}

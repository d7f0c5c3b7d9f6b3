package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// times are the latencies and failures of one kind of operation.
type times struct {
	mu       sync.Mutex
	all      []time.Duration
	failed   int
	firstErr error
}

func (t *times) add(d time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.all = append(t.all, d)
	} else if t.failed++; t.firstErr == nil {
		t.firstErr = err
	}
}

func (t *times) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.all)
}

func (t *times) err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failed == 0 {
		return nil
	}
	return fmt.Errorf("%d failed, the first with: %w", t.failed, t.firstErr)
}

// await returns once there are so many, or one has failed.
func (t *times) await(ctx context.Context, count int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for t.count() < count && t.err() == nil && ctx.Err() == nil {
		wait.For(ctx, 5*time.Millisecond)
	}
	if got := t.count(); got != count {
		return errors.Join(fmt.Errorf("%d came of %d", got, count), t.err())
	}
	return t.err()
}

func (t *times) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	all, text := slices.Sorted(slices.Values(t.all)), fmt.Sprintf("n=%d failed=%d", len(t.all), t.failed)
	if len(all) == 0 {
		return text
	}
	ms := func(percent int) float64 { return all[(len(all)-1)*percent/100].Seconds() * 1000 }
	return text + fmt.Sprintf(" p50=%.1f p99=%.1f max=%.0f ms", ms(50), ms(99), ms(100))
}

// drive starts operations on a schedule, however slowly they are answered, and times each from when it was due.
func drive(ctx context.Context, t *times, rate int, length time.Duration, do func(ctx context.Context, i int) error) {
	ctx, cancel := context.WithTimeout(ctx, length+patience)
	defer cancel()
	var all sync.WaitGroup
	defer all.Wait()
	began := time.Now()
	for i := 0; i < operations(rate, length) && ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		all.Go(func() {
			err := do(ctx, i)
			t.add(time.Since(due), err)
		})
	}
}

// operations is how many drive starts.
func operations(rate int, length time.Duration) int { return int(float64(rate) * length.Seconds()) }

// reading is what has been used so far.
type reading struct {
	at                  time.Time
	nodes, own          process.Usage
	stolen              time.Duration
	commands, loopReads float64
}

func (r *rig) read(ctx context.Context) (reading, error) {
	now := reading{at: time.Now(), nodes: r.cluster.Usage(), own: process.ReadUsage(os.Getpid()), stolen: process.Stolen()}
	for _, addr := range r.cluster.Addrs() {
		sums, err := scrape(ctx, addr)
		if err != nil {
			return now, err
		}
		now.commands += sums["keelson_commands_total"]
		now.loopReads += sums["keelson_loop_disk_reads_total"]
	}
	return now, nil
}

// scrape sums each of a node's counters over its labels.
func scrape(ctx context.Context, addr string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	sums := map[string]float64{}
	for name, family := range families {
		for _, m := range family.Metric {
			sums[name] += m.GetCounter().GetValue()
		}
	}
	return sums, err
}

// measure prints what a phase has cost, for each of its units of work, or for each second if it has none.
func (r *rig) measure(ctx context.Context, label string, units int, phase func(*times) error) error {
	before, err := r.read(ctx)
	if err != nil {
		return err
	}
	t := new(times)
	failure := errors.Join(phase(t), t.err())
	after, err := r.read(ctx)
	took := after.at.Sub(before.at).Seconds()
	nodes, own := (after.nodes.CPU - before.nodes.CPU).Seconds(), (after.own.CPU - before.own.CPU).Seconds()
	commands := after.commands - before.commands
	text := fmt.Sprintf("commands/s=%.0f", commands/took)
	if n := float64(units); n > 0 {
		text = fmt.Sprintf("%v | each: commands=%.2f loop-reads=%.2f nodes=%.0f clients=%.0f µs",
			t, commands/n, (after.loopReads-before.loopReads)/n, nodes/n*1e6, own/n*1e6)
	}
	r.say("%s: %.1f s %s | cores: nodes=%.2f clients=%.2f | node=%d MB stolen=%.1f%%",
		label, took, text, nodes/took, own/took, after.nodes.RSSBytes>>20, (after.stolen-before.stolen).Seconds()/took*100)
	if err = errors.Join(failure, err); err != nil {
		return fmt.Errorf("%s: %w", label, err)
	}
	return nil
}

// measureIdle lets the clients settle first.
func (r *rig) measureIdle(ctx context.Context) error {
	wait.For(ctx, r.settle)
	return r.measure(ctx, "idle", 0, func(*times) error {
		wait.For(ctx, r.settle)
		return ctx.Err()
	})
}

// measureRate is a phase that only drives.
func (r *rig) measureRate(ctx context.Context, label string, rate int, do func(ctx context.Context, i int) error) error {
	return r.measure(ctx, label, operations(rate, r.length), func(t *times) error {
		drive(ctx, t, rate, r.length, do)
		return ctx.Err()
	})
}

// parcel is a payload that tells whether it was delivered rightly, and how late.
type parcel struct {
	Number int
	Sent   time.Time
}

package bench

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// scrapeEvery bounds the counts that a node takes with it when it is killed.
	scrapeEvery   = 5 * time.Second
	scrapeTimeout = 4 * time.Second
	// startMetric changes when a node's counters begin again.
	startMetric = "process_start_time_seconds"
)

// watchStores adds up, for each phase, what the nodes' metrics say of their stores.
func (r *run) watchStores(ctx context.Context) error {
	var mu sync.Mutex
	last := map[string]scrape{}
	r.stores = countPhases(r.Workload, func(at time.Duration, into *figures.StoreCounts) (whole bool) {
		_ = r.sleepUntil(ctx, at)
		var nodes sync.WaitGroup
		whole = true
		for _, n := range r.source.Driver.Layout().Nodes {
			nodes.Go(func() {
				now, err := r.scrape(ctx, n.Addr)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					into.Add(now.since(last[n.Addr]))
					last[n.Addr] = now.over(last[n.Addr])
				}
				whole = whole && !errors.Is(err, context.DeadlineExceeded)
			})
		}
		nodes.Wait()
		if !whole {
			r.say("A node has not answered at %s with the counts of its reads.", at)
		}
		return whole
	})
	return context.Cause(ctx)
}

// countPhases is given a way to take a reading, which tells whether all nodes that are up have answered.
func countPhases(w *workload.Workload, read func(at time.Duration, into *figures.StoreCounts) (whole bool)) []figures.StoreCounts {
	all := make([]figures.StoreCounts, len(w.Phases))
	began := read(0, new(figures.StoreCounts))
	for phase := range all {
		at, end := w.PhaseStart(phase), w.PhaseStart(phase+1)
		// None of these may hold up the reading at the edge.
		for at += scrapeEvery; at+scrapeTimeout <= end && len(w.Faults) > 0; at += scrapeEvery {
			read(at, &all[phase])
		}
		ended := read(end, &all[phase])
		if !began || !ended { // A silent node's counts would be missing from one phase, and swell the next.
			all[phase] = nil
		}
		began = ended
	}
	return all
}

// scrape is a node's counts since it started.
type scrape struct {
	started float64
	counts  figures.StoreCounts
}

// scrape fails for a node that is down or paused.
func (r *run) scrape(ctx context.Context, addr string) (scrape, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	text, err := r.download(ctx, trust.URL(addr)+"/metrics")
	if err != nil {
		return scrape{}, errors.Join(err, ctx.Err())
	}
	return parseScrape(addr, text)
}

func parseScrape(node string, text []byte) (scrape, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	s := scrape{counts: figures.StoreCounts{}}
	for name, family := range families {
		for _, m := range family.Metric {
			if name == startMetric {
				s.started = m.GetGauge().GetValue()
			} else if series, ok := figures.StoreSeriesOf(name, node, labelsOf(m)); ok {
				s.counts[series] += m.GetCounter().GetValue()
			}
		}
	}
	return s, err
}

func labelsOf(m *dto.Metric) map[string]string {
	labels := map[string]string{}
	for _, label := range m.Label {
		labels[label.GetName()] = label.GetValue()
	}
	return labels
}

// since takes a count that has fallen to have begun again, as that of a loop does when its replica is rebuilt.
func (s scrape) since(before scrape) figures.StoreCounts {
	grown := figures.StoreCounts{}
	for series, count := range s.counts {
		if was := before.counts[series]; s.started == before.started && was <= count {
			count -= was
		}
		grown[series] = count
	}
	return grown
}

// over keeps the series that this reading lacks. A loop that is too busy to answer has none, and has not begun again.
func (s scrape) over(before scrape) scrape {
	if s.started != before.started {
		return s
	}
	counts := figures.StoreCounts{}
	maps.Copy(counts, before.counts)
	maps.Copy(counts, s.counts)
	return scrape{s.started, counts}
}

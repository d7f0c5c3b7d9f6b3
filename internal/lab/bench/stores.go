package bench

import (
	"bytes"
	"context"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"keelson.dev/keelson/internal/lab/bench/figures"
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
	last, all := map[string]scrape{}, make([]figures.StoreCounts, len(r.Workload.Phases))
	read := func(at time.Duration, into *figures.StoreCounts) {
		_ = r.sleepUntil(ctx, at)
		var nodes sync.WaitGroup
		for _, n := range r.source.Driver.Layout().Nodes {
			nodes.Go(func() {
				now, ok := r.scrape(ctx, n.Addr)
				mu.Lock()
				defer mu.Unlock()
				if ok {
					into.Add(now.since(last[n.Addr]))
					last[n.Addr] = now
				}
			})
		}
		nodes.Wait()
	}
	read(0, new(figures.StoreCounts))
	for phase := range all {
		at, end := r.Workload.PhaseStart(phase), r.Workload.PhaseStart(phase+1)
		for at += scrapeEvery; at < end && len(r.Workload.Faults) > 0; at += scrapeEvery {
			read(at, &all[phase])
		}
		read(end, &all[phase])
	}
	r.stores = all
	return context.Cause(ctx)
}

// scrape is a node's counts since it started.
type scrape struct {
	started float64
	counts  figures.StoreCounts
}

// scrape fails for a node that is down or paused.
func (r *run) scrape(ctx context.Context, addr string) (_ scrape, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	text, err := r.download(ctx, trust.URL(addr)+"/metrics")
	if err != nil {
		return scrape{}, false
	}
	s, err := parseScrape(addr, text)
	return s, err == nil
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

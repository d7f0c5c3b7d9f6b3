// Package metrics turns a reading of a node into Prometheus's format. It keeps nothing between
// scrapes: each part of the node counts for itself, in plain numbers. docs/monitoring.md lists them all.
package metrics

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/latency"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/storage/store"
)

const (
	// readTime is how long a scrape waits for a replica, before it reports that one as stopped.
	readTime = 3 * time.Second
	// scrapesAtOnce leaves room for two Prometheus servers and a person. Any more wait for their turn.
	scrapesAtOnce = 4
)

// Node is a reading. What a node does not have is zero.
type Node struct {
	ID                uint32
	Layout            *api.Layout
	Ready, Diverged   bool
	Detours           map[uint32]uint32
	Replicas          []hosting.Vitals
	Clients           lobby.Usage
	Refusals          *gateway.Refusals
	Disk              *vfs.DiskUsage
	DiskFailed        bool
	SharedSyncs       uint64
	Stores            *store.Counters
	Catalogs          *store.CatalogBudget
	Filters           *store.FilterBudget
	DroppedLogLines   uint64
	CertificateExpiry time.Time
}

// Handler serves what measure gives, with the figures of the Go runtime and of the process.
func Handler(measure func(context.Context) *Node) http.Handler {
	gather := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		ctx, cancel := context.WithTimeout(context.Background(), readTime)
		defer cancel()
		runtime, err := prometheus.DefaultGatherer.Gather()
		families := append(measure(ctx).families(), runtime...)
		slices.SortFunc(families, func(a, b *dto.MetricFamily) int { return cmp.Compare(a.GetName(), b.GetName()) })
		return families, err
	})
	// To compress a scrape takes a megabyte of memory, and longer than to make it.
	encode := promhttp.HandlerFor(gather, promhttp.HandlerOpts{DisableCompression: true})
	turns := make(chan struct{}, scrapesAtOnce)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case turns <- struct{}{}:
		case <-r.Context().Done():
			http.Error(w, "the scrape has ended before its turn", http.StatusServiceUnavailable)
			return
		}
		kept := &page{ResponseWriter: w}
		func() {
			defer func() { <-turns }()
			encode.ServeHTTP(kept, r)
		}()
		_, _ = w.Write(kept.body.Bytes()) // It fails if the scraper has gone.
	})
}

// page keeps a response's body, so that a scraper which does not take it holds no turn. The lobby counts it while it is written.
type page struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (p *page) Write(data []byte) (int, error) { return p.body.Write(data) }

// families does without a registry. That tells series apart by a hash of their labels, and users, who choose some of
// those, could make two collide.
func (n *Node) families() (all []*dto.MetricFamily) {
	s := series{families: map[string]*family{}}
	s.node(n)
	for i := range n.Replicas {
		s.replica(&n.Replicas[i])
	}
	s.census(n.Replicas)
	if n.Stores != nil {
		s.stores(n.Stores)
	}
	if c := n.Catalogs; c != nil {
		s.gauge("store_catalog_bytes", float64(c.Used()), "The memory in which the node finds its sleeping runs.")
		s.gauge("store_catalog_limit_bytes", float64(c.Limit()), "The most that it may take for that.")
	}
	if f := n.Filters; f != nil {
		s.gauge("store_filter_bytes", float64(f.Bytes()), "The memory in which the node tells new ids and keys from those that it keeps.")
		s.gauge("store_filter_limit_bytes", float64(f.Limit()), "The most that it may take for that, beside its catalogs.")
	}
	for _, f := range s.families {
		slices.SortFunc(f.Metric, func(a, b *dto.Metric) int {
			return slices.CompareFunc(a.Label, b.Label, func(a, b *dto.LabelPair) int { return cmp.Compare(a.GetValue(), b.GetValue()) })
		})
		all = append(all, &f.MetricFamily)
	}
	return all
}

type family struct {
	dto.MetricFamily
	desc *prometheus.Desc
}

// series makes metrics that have some labels in common.
type series struct {
	families      map[string]*family
	names, values []string
}

func (s series) with(name string, value any) series {
	s.names, s.values = append(slices.Clip(s.names), name), append(slices.Clip(s.values), fmt.Sprint(value))
	return s
}

func (s series) family(name, help string, kind dto.MetricType) *family {
	if s.families[name] == nil {
		s.families[name] = &family{
			dto.MetricFamily{Name: new("keelson_" + name), Help: &help, Type: &kind}, prometheus.NewDesc("keelson_"+name, help, s.names, nil),
		}
	}
	return s.families[name]
}

func (f *family) add(metric prometheus.Metric) {
	written := new(dto.Metric)
	_ = metric.Write(written) // A constant one cannot fail.
	f.Metric = append(f.Metric, written)
}

func (s series) gauge(name string, value float64, help string) {
	f := s.family(name, help, dto.MetricType_GAUGE)
	f.add(prometheus.MustNewConstMetric(f.desc, prometheus.GaugeValue, value, s.values...))
}

func (s series) flag(name string, set bool, help string) {
	var value float64
	if set {
		value = 1
	}
	s.gauge(name, value, help)
}

func (s series) counter(name string, value uint64, help string) { s.total(name, float64(value), help) }

func (s series) total(name string, value float64, help string) {
	f := s.family(name, help, dto.MetricType_COUNTER)
	f.add(prometheus.MustNewConstMetric(f.desc, prometheus.CounterValue, value, s.values...))
}

func (s series) histogram(name string, h *latency.Histogram, help string) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for i, n := range h.Counts {
		count += n
		if i < len(latency.Bounds) {
			buckets[latency.Bounds[i].Seconds()] = count
		}
	}
	f := s.family(name, help, dto.MetricType_HISTOGRAM)
	f.add(prometheus.MustNewConstHistogram(f.desc, count, h.Sum.Seconds(), buckets, s.values...))
}

// Package metrics turns a reading of a node into Prometheus's format. It keeps nothing between
// scrapes: each part of the node counts for itself, in plain numbers. docs/monitoring.md lists them all.
package metrics

import (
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
	"keelson.dev/keelson/internal/latency"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/lobby"
)

const (
	// readTime is how long a scrape waits for a replica, before it reports that one as stopped.
	readTime = 3 * time.Second
	// scrapesAtOnce leaves room for two Prometheus servers and a person. Any more are refused.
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
	CertificateExpiry time.Time
}

// Handler serves what measure gives, with the figures of the Go runtime and of the process.
func Handler(measure func(context.Context) *Node) http.Handler {
	gather := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		ctx, cancel := context.WithTimeout(context.Background(), readTime)
		defer cancel()
		registry := prometheus.NewRegistry()
		registry.MustRegister(measure(ctx))
		return prometheus.Gatherers{registry, prometheus.DefaultGatherer}.Gather()
	})
	// To compress a scrape takes a megabyte of memory, and longer than to make it.
	return promhttp.HandlerFor(gather, promhttp.HandlerOpts{MaxRequestsInFlight: scrapesAtOnce, DisableCompression: true})
}

// Describe says nothing, since the series depend on the reading.
func (*Node) Describe(chan<- *prometheus.Desc) {}

// Collect makes the series.
func (n *Node) Collect(out chan<- prometheus.Metric) {
	s := series{out: out, descs: map[string]*prometheus.Desc{}}
	s.node(n)
	for i := range n.Replicas {
		s.replica(&n.Replicas[i])
	}
	s.census(n.Replicas)
}

// series makes metrics that have some labels in common.
type series struct {
	out           chan<- prometheus.Metric
	descs         map[string]*prometheus.Desc
	names, values []string
}

func (s series) with(name string, value any) series {
	s.names, s.values = append(slices.Clip(s.names), name), append(slices.Clip(s.values), fmt.Sprint(value))
	return s
}

func (s series) desc(name, help string) *prometheus.Desc {
	if s.descs[name] == nil {
		s.descs[name] = prometheus.NewDesc("keelson_"+name, help, s.names, nil)
	}
	return s.descs[name]
}

func (s series) gauge(name string, value float64, help string) {
	s.out <- prometheus.MustNewConstMetric(s.desc(name, help), prometheus.GaugeValue, value, s.values...)
}

func (s series) flag(name string, set bool, help string) {
	var value float64
	if set {
		value = 1
	}
	s.gauge(name, value, help)
}

func (s series) counter(name string, value uint64, help string) {
	s.out <- prometheus.MustNewConstMetric(s.desc(name, help), prometheus.CounterValue, float64(value), s.values...)
}

func (s series) histogram(name string, h *latency.Histogram, help string) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for i, n := range h.Counts {
		count += n
		if i < len(latency.Bounds) {
			buckets[latency.Bounds[i].Seconds()] = count
		}
	}
	s.out <- prometheus.MustNewConstHistogram(s.desc(name, help), count, h.Sum.Seconds(), buckets, s.values...)
}

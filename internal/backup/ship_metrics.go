package backup

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Metrics serves what it has Shipped in Prometheus's format.
func (s *Shipper) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	instant := func(name, help string, of func(Shipped) time.Time) {
		opts := prometheus.GaugeOpts{Name: "keelson_archive_" + name + "_timestamp_seconds", Help: help + " It is 0 if there is none."}
		registry.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return float64(max(of(s.Shipped()).UnixMilli(), 0)) / 1000 }))
	}
	count := func(name, help string, of func(Shipped) int64) {
		opts := prometheus.CounterOpts{Name: "keelson_archive_" + name + "_total", Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(opts, func() float64 { return float64(of(s.Shipped())) }))
	}
	instant("restorable", "The newest instant that can be restored.", func(s Shipped) time.Time { return s.Restorable })
	instant("last_mark", "The newest mark in the store.", func(s Shipped) time.Time { return s.Marked })
	instant("last_base", "The newest whole base.", func(s Shipped) time.Time { return s.Based })
	count("marks", "Marks that were stored.", func(s Shipped) int64 { return s.Marks })
	count("missed_marks", "Attempts at a mark that the cluster has failed.", func(s Shipped) int64 { return s.MissedMarks })
	count("gaps", "Marks that the log does not lead to.", func(s Shipped) int64 { return s.Gaps })
	count("bases", "Bases that have become whole.", func(s Shipped) int64 { return s.Bases })
	count("failed_bases", "Bases that have failed.", func(s Shipped) int64 { return s.FailedBases })
	count("store_failures", "Writes of marks and logs that the store has failed.", func(s Shipped) int64 { return s.StoreFailures })
	count("log_bytes", "Bytes of log that were shipped.", func(s Shipped) int64 { return s.LogBytes })
	count("stored_bytes", "What those and the marks take in the store.", func(s Shipped) int64 { return s.StoredBytes })
	count("checked_bytes", "Bytes that were read back from the store.", func(s Shipped) int64 { return s.CheckedBytes })
	count("damages", "Damage that was found in what the newest mark needs.", func(s Shipped) int64 { return s.Damages })
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

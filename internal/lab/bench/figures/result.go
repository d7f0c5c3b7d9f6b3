// Package figures turns a run's timeline into the results that workloads/README.md defines.
package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
)

// The limits of health, in milliseconds at p99.
const healthyReserve, healthyStep, healthyWake = 50, 25, 100

// Result is the JSON file. A run that fails its audit has no Figures, Phases or Seconds.
type Result struct {
	Audit string `json:"audit"`
	// Figures are over the measured phases.
	*Figures
	Partitions int         `json:"partitions"`
	Logs       Logs        `json:"logs"`
	Phases     []Phase     `json:"phases,omitempty"`
	Seconds    []Second    `json:"seconds,omitempty"`
	Footprints []Footprint `json:"footprints,omitempty"`
	Faults     []Fault     `json:"faults,omitempty"`
	Waves      []Wave      `json:"waves,omitempty"`
}

// Logs says how many replicas of data partitions truncated their log within the measured phases.
type Logs struct {
	Replicas  int `json:"replicas"`
	Truncated int `json:"truncated"`
}

// Load is what can be said of any stretch of time.
type Load struct {
	StepsPerS     float64            `json:"steps_per_s"`
	InFlightMax   int                `json:"in_flight_max"`
	TimeToReserve Latency            `json:"time_to_reserve_ms"`
	WakeLag       Latency            `json:"wake_lag_ms"`
	Step          map[string]Latency `json:"step_ms"`
	GeneratorLag  Latency            `json:"generator_lag_ms"`
	LeaseLag      Latency            `json:"lease_lag_ms"`
	LongestGap    float64            `json:"longest_gap_ms"`
	Healthy       bool               `json:"healthy"`
}

// Figures are those of one phase or several. What could not be measured is null: the cost of
// nodes that the benchmark did not start.
type Figures struct {
	Bookings map[string]int `json:"bookings"`
	Load
	// UnobservedSteps were committed, but the worker that knew when died before it told. They
	// are in no rate and no latency.
	UnobservedSteps int `json:"unobserved_steps"`
	CPU             struct {
		Nodes   *float64 `json:"nodes"`
		Workers float64  `json:"workers"`
		// Harness is the generator, the gateway and the benchmark itself.
		Harness float64 `json:"harness"`
	} `json:"cpu_s_per_1000_steps"`
	NodeRSSMax       *float64 `json:"node_rss_mb_max"`
	NodeFolderMax    *float64 `json:"node_folder_mb_max"`
	DiskBytesPerStep *float64 `json:"disk_bytes_per_step"`
	// DiskBytesPerPayloadByte is for each replica. Payloads are the random bytes of jobs and events.
	DiskBytesPerPayloadByte *float64 `json:"disk_bytes_per_payload_byte"`
}

// Phase is one of the workload's phases.
type Phase struct {
	Audit   string     `json:"audit"`
	Start   float64    `json:"start_s"`
	Seconds float64    `json:"seconds"`
	Measure bool       `json:"measure"`
	Health  *Aftermath `json:"health"`
	*Figures
}

// Second is one second of the run, its drain included.
type Second struct {
	Second int `json:"second"`
	Load
}

// Footprint is one look at the nodes.
type Footprint struct {
	Second int `json:"second"`
	// Cores is the CPU of all nodes together, since the look before.
	Cores  float64 `json:"node_cores"`
	RSS    int64   `json:"node_rss_mb_max"`
	Folder int64   `json:"node_folder_mb_max"`
}

// PrintPhases writes a table that shows whether a run got slower, dearer or larger as it went on.
func (r *Result) PrintPhases(w io.Writer) {
	known := func(value *float64) any {
		if value == nil {
			return "-"
		}
		return *value
	}
	const row = "%8v %9v %16v %16v %18v %17v %10v %10v\n"
	fmt.Fprintf(w, row, "from, s", "steps/s", "reserve p99, ms", "healthy after, s", "unhealthy seconds",
		"CPU s/1000 steps", "memory MB", "folder MB")
	for _, p := range r.Phases {
		fmt.Fprintf(w, row, p.Start, int(p.StepsPerS), p.TimeToReserve.P99, p.Health.HealthyAfter, p.Health.UnhealthySeconds,
			known(p.CPU.Nodes), known(p.NodeRSSMax), known(p.NodeFolderMax))
	}
	fmt.Fprintln(w)
}

// PrintHeadlines writes tables of the faults and waves, and then one figure on each line, with the one that matters most last.
func (r *Result) PrintHeadlines(w io.Writer) {
	f := r.Figures
	line := func(name string, value float64) { fmt.Fprintln(w, name, strconv.FormatFloat(value, 'f', -1, 64)) }
	optional := func(name string, value *float64) {
		if value != nil {
			line(name, *value)
		}
	}
	printFaults(w, r.Faults)
	printWaves(w, r.Waves)
	fmt.Fprintln(w, "audit", r.Audit)
	fmt.Fprintln(w, "replicas_truncated", r.Logs.Truncated, "of", r.Logs.Replicas)
	for _, status := range slices.Sorted(maps.Keys(f.Bookings)) {
		line("bookings_"+status, float64(f.Bookings[status]))
	}
	line("steps_per_s", f.StepsPerS)
	line("in_flight_max", float64(f.InFlightMax))
	line("unobserved_steps", float64(f.UnobservedSteps))
	optional("node_cpu_s_per_1000_steps", f.CPU.Nodes)
	line("worker_cpu_s_per_1000_steps", f.CPU.Workers)
	line("harness_cpu_s_per_1000_steps", f.CPU.Harness)
	optional("node_rss_mb_max", f.NodeRSSMax)
	optional("node_folder_mb_max", f.NodeFolderMax)
	optional("disk_bytes_per_step", f.DiskBytesPerStep)
	optional("disk_bytes_per_payload_byte", f.DiskBytesPerPayloadByte)
	line("longest_gap_ms", f.LongestGap)
	line("generator_lag_p99_ms", f.GeneratorLag.P99)
	if f.LeaseLag.Samples > 0 {
		line("lease_lag_max_ms", f.LeaseLag.Max)
	}
	for _, name := range stepKinds {
		if step := f.Step[name]; step.Samples > 0 {
			line("step_"+name+"_p99_ms", step.P99)
		}
	}
	line("wake_lag_p99_ms", f.WakeLag.P99)
	fmt.Fprintln(w, "healthy", f.Healthy)
	line("time_to_reserve_max_ms", f.TimeToReserve.Max)
	line("time_to_reserve_p999_ms", f.TimeToReserve.P999)
	line("time_to_reserve_p50_ms", f.TimeToReserve.P50)
	line("time_to_reserve_p99_ms", f.TimeToReserve.P99)
}

// Package figures turns a run's timeline into the results that workloads/README.md defines.
package figures

// The limits of health, in milliseconds at p99.
const healthyReserve, healthyStep, healthyWake = 50, 25, 100

// A generator is late if its lag is over lateShare of the time to reserve, and over lateMs, both at p99.
const lateShare, lateMs = 0.2, 2

// Result is the JSON file. A run that fails its audit has no Figures, Phases or Seconds.
type Result struct {
	Audit string `json:"audit"`
	// Skew is the milliseconds between the machines' clocks that the audit has allowed for.
	Skew float64 `json:"skew_ms,omitempty"`
	// Figures are over the measured phases.
	*Figures
	// Slowest is as a Phase's, but its ten seconds may span measured phases that follow each other.
	Slowest    float64     `json:"slowest_10_s_steps_per_s"`
	Partitions int         `json:"partitions"`
	Logs       Logs        `json:"logs"`
	Slow       SlowEntries `json:"slow_entries"`
	Fill       *Fill       `json:"fill,omitempty"`
	Phases     []Phase     `json:"phases,omitempty"`
	Seconds    []Second    `json:"seconds,omitempty"`
	Footprints []Footprint `json:"footprints,omitempty"`
	Faults     []Fault     `json:"faults,omitempty"`
	Stalls     []Stall     `json:"stalls,omitempty"`
	Waves      []Wave      `json:"waves,omitempty"`
}

// Passed tells whether the audit found nothing wrong.
func (r *Result) Passed() bool { return r.Audit == "ok" }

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
	// OfferedStepsPerS counts each step where its booking arrived. A cluster that keeps up with an even load does as many.
	OfferedStepsPerS float64 `json:"offered_steps_per_s"`
	// Burst is set if a single phase is measured, and has more bookings a second than the one before it.
	Burst *Burst `json:"burst,omitempty"`
	Load
	// GeneratorLate means that much of the time to reserve passed before the push was sent.
	GeneratorLate bool `json:"generator_late"`
	// UnobservedSteps were committed, but the worker that knew when was killed before it told. They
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
	// StoredBytesPerBooking is the growth of one copy of the state on disk, without the log, for each booking that ended.
	// It is null if nothing was flushed meanwhile.
	StoredBytesPerBooking *float64 `json:"stored_bytes_per_booking"`
	// TurnsRunOut is null if the nodes do not count them, or one did not answer at the edge of a phase.
	TurnsRunOut *float64 `json:"turns_run_out"`
	// CommandsPerStep counts all that the leaders applied, with lost swaps, claims and signals. It is null as TurnsRunOut is.
	CommandsPerStep *float64 `json:"commands_per_step"`
	// Disk is null if the nodes do not count their reads, or one did not answer at the edge of a phase.
	Disk *Disk `json:"disk"`
	// StolenShare is the part of the benchmark's machine that its host took.
	StolenShare float64 `json:"stolen_share"`
}

// Phase is one of the workload's phases.
type Phase struct {
	Audit   string     `json:"audit"`
	Start   float64    `json:"start_s"`
	Seconds float64    `json:"seconds"`
	Measure bool       `json:"measure"`
	Health  *Aftermath `json:"health"`
	// Slowest is the steps a second of its worst ten seconds in a row, or of all of it if it is shorter.
	Slowest float64 `json:"slowest_10_s_steps_per_s"`
	// SlowUntil counts from its start to the end of its last second whose p99 to reserve was over 100 ms.
	SlowUntil float64 `json:"over_100_ms_until_s"`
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

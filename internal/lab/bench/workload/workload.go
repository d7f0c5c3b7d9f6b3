// Package workload reads the files that workloads/README.md describes, and turns one into a schedule
// of bookings.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/workloads"
)

// Workload is one file, with its defaults filled in.
type Workload struct {
	Seed           uint64  `json:"seed"`
	Shippers       int     `json:"shippers"`
	ShipperSkew    float64 `json:"shipper_skew"`
	Trucks         int     `json:"trucks"`
	TruckSkew      float64 `json:"truck_skew"`
	TruckPallets   int64   `json:"truck_pallets"`
	Reserve        string  `json:"reserve"`
	SecondLegShare float64 `json:"second_leg_share"`
	JobBytes       Range   `json:"job_bytes"`
	Events         Range   `json:"events"`
	EventBytes     Range   `json:"event_bytes"`
	DuplicateShare float64 `json:"duplicate_share"`
	SignalShare    float64 `json:"signal_share"`
	SignalAfter    Range   `json:"signal_after_s"`
	Timeout        Range   `json:"timeout_s"`
	TimeoutAlign   Seconds `json:"timeout_align_s"`
	StreamReaders  int     `json:"stream_readers"`
	StaleReadsPerS float64 `json:"stale_reads_per_s"`
	LeasedJobs     struct {
		Count    int     `json:"count"`
		ExpireAt Seconds `json:"expire_at_s"`
	} `json:"leased_jobs"`
	Sleeping struct {
		Count     int     `json:"count"`
		WakesPerS float64 `json:"wakes_per_s"`
		Cloned    bool    `json:"cloned"`
	} `json:"sleeping"`
	Ended          int     `json:"ended"`
	NodeMemoryMB   int     `json:"node_memory_mb"`
	CachesSharedBy int     `json:"caches_shared_by"`
	Workers        int     `json:"workers"`
	Retention      Seconds `json:"retention_s"`
	Gateway        Gateway `json:"gateway"`
	Network        Network `json:"network"`
	Phases         []Phase `json:"phases"`
	Faults         []Fault `json:"faults"`
}

// Gateway is how the payment gateway behaves.
type Gateway struct {
	LatencyMs  Range   `json:"latency_ms"`
	FailBefore float64 `json:"fail_before"`
	FailAfter  float64 `json:"fail_after"`
	Decline    float64 `json:"decline"`
}

// Network is what is added to the machine's own times.
type Network struct {
	RoundTrip     Milliseconds `json:"round_trip_ms"`
	ZoneRoundTrip Milliseconds `json:"zone_round_trip_ms"`
	Sync          Milliseconds `json:"sync_ms"`
	Read          Milliseconds `json:"read_ms"`
}

// ParseNetwork reads what a file would have as its network.
func ParseNetwork(text string) (n Network, err error) {
	err = decode([]byte(text), &n)
	return n, err
}

// Phase is a stretch of the run. What it does not override, it has from the file.
type Phase struct {
	Seconds      Seconds `json:"seconds"`
	BookingsPerS float64 `json:"bookings_per_s"`
	Measure      bool    `json:"measure"`
	ShipperSkew  float64 `json:"shipper_skew"`
	TruckSkew    float64 `json:"truck_skew"`
	HotShift     int     `json:"hot_shift"`
	Gateway      Gateway `json:"gateway"`
}

// Fault is done at one time, and undone a while later.
type Fault struct {
	At  Seconds `json:"at_s"`
	Do  string  `json:"do"`
	Who string  `json:"who"`
	For Seconds `json:"for_s"`
	By  Seconds `json:"by_s"`
	// Share is that of the packets that lossy_link loses.
	Share float64 `json:"share"`
}

// Seconds is a time as the files write it.
type Seconds float64

func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Milliseconds is the time of a field that ends in _ms.
type Milliseconds float64

func (m Milliseconds) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// Range is drawn uniformly.
type Range [2]float64

func (r *Range) UnmarshalJSON(text []byte) error {
	var ends []float64
	if err := json.Unmarshal(text, &ends); err != nil || len(ends) != 2 || ends[0] < 0 || ends[0] > ends[1] {
		return fmt.Errorf("%s is not a range: write [a, b] with 0 <= a <= b", text)
	}
	*r = Range(ends)
	return nil
}

// Parse reads a workload file.
func Parse(text []byte) (*Workload, error) {
	// Lists are decoded last: their items start from the file's values, not from the items of peak.json.
	var file struct {
		Workload
		Phases []json.RawMessage `json:"phases"`
	}
	if err := errors.Join(decode(workloads.Peak, &file), decode(text, &file)); err != nil {
		return nil, err
	}
	w := &file.Workload
	for i, text := range file.Phases {
		phase := Phase{ShipperSkew: w.ShipperSkew, TruckSkew: w.TruckSkew, Gateway: w.Gateway}
		if err := decode(text, &phase); err != nil {
			return nil, fmt.Errorf("phase %d: %w", i+1, err)
		}
		w.Phases = append(w.Phases, phase)
	}
	return w, w.Check()
}

func decode(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if decoder.More() {
		return errors.New("text follows the workload's closing brace")
	}
	return nil
}

// PhaseStart is when a phase begins. Past the last phase, it is when that one ends.
func (w *Workload) PhaseStart(phase int) (start time.Duration) {
	for _, p := range w.Phases[:phase] {
		start += p.Seconds.Duration()
	}
	return start
}

// Length is that of all phases together.
func (w *Workload) Length() time.Duration { return w.PhaseStart(len(w.Phases)) }

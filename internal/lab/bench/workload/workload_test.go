package workload

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func parse(t *testing.T, text string) *Workload {
	t.Helper()
	w, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEveryFileParses(t *testing.T) {
	files, _ := filepath.Glob("../../../../workloads/*.json")
	if len(files) == 0 {
		t.Fatal("found no workload files")
	}
	for _, file := range files {
		text, _ := os.ReadFile(file)
		if _, err := Parse(text); err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestDefaultsAndOverrides(t *testing.T) {
	w := parse(t, `{"truck_skew": 0.5, "gateway": {"decline": 0.5}, "phases": [
		{"seconds": 1, "bookings_per_s": 1},
		{"seconds": 1, "truck_skew": 0, "gateway": {"fail_before": 1}}]}`)
	want := []Phase{
		{Seconds: 1, BookingsPerS: 1, ShipperSkew: 0.9, TruckSkew: 0.5, Gateway: Gateway{Range{20, 200}, 0.01, 0.005, 0.5}},
		{Seconds: 1, ShipperSkew: 0.9, Gateway: Gateway{Range{20, 200}, 1, 0.005, 0.5}},
	}
	if !reflect.DeepEqual(w.Phases, want) {
		t.Errorf("got %+v, want %+v", w.Phases, want)
	}
	if w := parse(t, `{}`); w.Length() != 320*time.Second {
		t.Errorf("a file without phases lasts %s, and not as long as peak.json", w.Length())
	}
}

func TestBadFilesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		`{"sleeping": {"count": 100, "wakes_per_s": 1}}`:           `sleeping.wakes_per_s`,
		`{"node_memory_mb": 100}`:                                  `node_memory_mb is 100`,
		`{"network": {"read_ms": -1}}`:                             `network.read_ms is -1`,
		`{"ended": 1, "retention_s": 60}`:                          `cannot be combined`,
		`{"caches_shared_by": -1}`:                                 `caches_shared_by is -1`,
		`{"truks": 1}`:                                             `unknown field "truks"`,
		`{"phases": [{"seconds": 1, "rate": 1}]}`:                  `unknown field "rate"`,
		`{"faults": [{"do": "kill", "who": "leader", "by": 1}]}`:   `unknown field "by"`,
		`{"faults": [{"do": "melt", "who": "leader"}]}`:            `do is "melt"`,
		`{"faults": [{"do": "wipe", "who": "worker"}]}`:            `for a worker`,
		`{"faults": [{"do": "skew_clock", "who": "leader"}]}`:      `needs a by_s`,
		`{"faults": [{"do": "stop_gateway", "who": "all_nodes"}]}`: `who is "all_nodes"`,
		`{"faults": [{"do": "kill", "who": "leader", "by_s": 1}]}`: `take a by_s`,
		`{"faults": [{"do": "kill", "who": "two_leaders"}]}`:       `who is "two_leaders"`,
		`{"faults": [{"do": "cut_link", "who": "leader"}]}`:        `who is "leader"`,
		`{"network": {"sync_ms": -1}}`:                             "network.sync_ms is -1",
		`{"events": [3, 1]}`:                                       "not a range",
		`{"events": [1, 2, 3]}`:                                    "not a range",
		`{"gateway": {"decline": 2}}`:                              "gateway.decline is 2",
		`{"phases": []}`:                                           "all phases",
		`{} {}`:                                                    "text follows",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", text, err, want)
		}
	}
}

func TestDrawsFollowTheFile(t *testing.T) {
	s := parse(t, `{"trucks": 1000, "truck_skew": 0.5, "shippers": 10, "shipper_skew": 0, "timeout_s": [1, 2], "timeout_align_s": 5,
		"phases": [{"seconds": 10, "bookings_per_s": 20000, "hot_shift": -1}]}`).Schedule()
	var hottest, shipper, second, signaled, pallets, longGaps float64
	count := func(sum *float64, yes bool) {
		if yes {
			*sum++
		}
	}
	for i := 1; i < s.Len(); i++ {
		b := s.Booking(i)
		count(&hottest, b.Trucks()[0] == 999)
		count(&shipper, b.Shipper == 3)
		count(&second, len(b.Trucks()) == 2)
		count(&signaled, b.Signaled)
		count(&longGaps, b.Arrival-s.Arrival(i-1) > time.Second/20000)
		pallets += float64(b.Pallets)
		if wait := b.Deadline - b.Arrival; b.Deadline%(5*time.Second) != 0 || wait < time.Second || wait > 7*time.Second {
			t.Fatalf("booking %d arrives at %s, and has the deadline %s", i, b.Arrival, b.Deadline)
		}
		if events := s.EventsOf(i); len(events) != b.Events {
			t.Fatalf("booking %d has %d events, not %d", i, len(events), b.Events)
		}
	}
	n := float64(s.Len())
	for name, share := range map[string][2]float64{
		"bookings": {n, 200000}, "hottest truck": {hottest / n, 1 / 61.8}, "one shipper": {shipper / n, 0.1}, "second legs": {second / n, 0.05},
		"signals": {signaled / n, 0.7}, "pallets": {pallets / n, 2.5}, "gaps above the mean": {longGaps / n, 1 / math.E},
	} {
		if got, want := share[0], share[1]; math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s: got %.4f, want about %.4f", name, got, want)
		}
	}
}

func TestTheSeedDecides(t *testing.T) {
	draw := func(seed string) []any {
		s := parse(t, `{"seed": `+seed+`, "phases": [{"seconds": 1, "bookings_per_s": 100}]}`).Schedule()
		return []any{s.Booking(7), s.Cargo(7), s.EventsOf(7)}
	}
	first, again, other := draw("1"), draw("1"), draw("2")
	for i := range first {
		if !reflect.DeepEqual(first[i], again[i]) || reflect.DeepEqual(first[i], other[i]) {
			t.Errorf("seed 1 gave %v, then %v, and seed 2 gave %v", first[i], again[i], other[i])
		}
	}
}

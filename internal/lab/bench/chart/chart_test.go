package chart

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"gonum.org/v1/plot/plotter"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

func TestRepeatedRunsGiveOneMedian(t *testing.T) {
	got := medians(plotter.XYs{{X: 80.1, Y: 90}, {X: 40, Y: 2}, {X: 80, Y: 10}, {X: 40.1, Y: 4}, {X: 80.2, Y: 20}})
	if want := (plotter.XYs{{X: 40, Y: 3}, {X: 80, Y: 20}}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSecondsShowOnlyTheirOwnFaults(t *testing.T) {
	r := &figures.Result{Faults: []figures.Fault{{Do: "kill", At: 2, Undone: 3}, {Do: "pause", At: 8, Undone: 9}}}
	for i := range 10 {
		// The first has no samples, which a logarithmic axis cannot show.
		r.Seconds = append(r.Seconds, figures.Second{Second: i, Load: figures.Load{StepsPerS: 1000, TimeToReserve: figures.Latency{P99: float64(i)}}})
	}
	var svg strings.Builder
	if err := Seconds(r, 0, 5).Write(&svg, "svg"); err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]bool{">kill<": true, ">pause<": false, "time to reserve p99": true, "wake lag": false} {
		if strings.Contains(svg.String(), text) != want {
			t.Errorf("that the chart has %q is not %v", text, want)
		}
	}
	if err := Seconds(r, 20, 30).Write(&svg, "svg"); !errors.Is(err, errEmpty) {
		t.Errorf("seconds after the run: got %v", err)
	}
}

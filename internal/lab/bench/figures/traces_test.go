package figures

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

func TestTracesHaveEachHopOfASampleWithoutSleepers(t *testing.T) {
	w, err := workload.Parse([]byte(`{"sleeping": {"count": 10}, "phases": [{"seconds": 3, "bookings_per_s": 100000, "measure": true}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := w.Schedule()
	seen := timeline.New(s)
	seen.Start = time.UnixMicro(0)
	for i, o := range []timeline.Observation{
		{Kind: timeline.Sent}, {Kind: timeline.Pushed}, {Kind: timeline.Acked, Step: timeline.Take}, {Kind: timeline.Acked, Step: timeline.Reserve, Worker: 1},
	} {
		o.Number, o.Micros = 10, int64(i+1)*1500
		if _, err := seen.Add(o); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	run := Run{Schedule: s, Timeline: seen, Home: func(int) uint32 { return 7 }, Workers: []string{"first", "second"}}
	if err := run.WriteTraces(&out); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(out.String(), "\n")
	b := s.Booking(10)
	if want := fmt.Sprintf("7,%d,second,%.2f,1.50,3.00,4.50,6.00,0.00", b.Trucks()[0], millis(b.Arrival)); lines[1] != want {
		t.Errorf("the first booking is %q, want %q", lines[1], want)
	}
	if len(lines) > maxTraces || len(lines) < maxTraces/2 {
		t.Errorf("%d bookings gave %d lines", s.Len(), len(lines))
	}
}

package figures

import (
	"bufio"
	"fmt"
	"io"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

// maxTraces keeps the file small, and still leaves thousands in the slowest 1%.
const maxTraces = 250_000

// WriteTraces writes a CSV line for every so many of the bookings that arrived in the phases, by which the time to reserve can be
// divided by hop, partition and worker. Times are milliseconds from the start, and 0 where nothing was observed.
func (r Run) WriteTraces(to io.Writer) error {
	out := bufio.NewWriter(to)
	fmt.Fprintln(out, "partition,truck,worker,due,sent,pushed,taken,reserved,announced")
	first := r.Schedule.Sleeping.Count
	every := (r.Schedule.Len()-first)/maxTraces + 1
	for i := first; i < r.Schedule.Len(); i += every {
		b, seen := r.Schedule.Booking(i), &r.Timeline.Bookings[i]
		truck := b.Trucks()[0]
		fmt.Fprintf(out, "%d,%d,%s,%.2f", r.Home(truck), truck, r.Workers[seen.By[timeline.Reserve]], millis(b.Arrival))
		for _, at := range []timeline.Time{seen.Sent, seen.Pushed, seen.Acked[timeline.Take], seen.Acked[timeline.Reserve], seen.Acked[timeline.Announce]} {
			fmt.Fprintf(out, ",%.2f", millis(at.Duration()))
		}
		fmt.Fprintln(out)
	}
	return out.Flush()
}

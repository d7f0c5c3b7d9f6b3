package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// These are the views' names for the tables of a booking's id and of its key.
const runsTable, keysTable = "runs", "idempotency-keys"

// printedTables is how many have a line: those that read and write the most.
const printedTables = 8

// StoreSeries is one of the metrics that docs/monitoring.md has under reads and writes.
type StoreSeries struct {
	// Name lacks what all of theirs have in common.
	Name                           string
	Table, Place, Outcome, Pattern string
	// Loop is a node and a data partition, and is set only for that loop's reads and its time at work.
	Loop string
}

// These are none of those, but are read with them.
var (
	turnsRunOut = StoreSeries{Name: "keelson_turns_run_out_total"}
	commands    = StoreSeries{Name: "keelson_commands_total"}
)

const loopBusy = "keelson_loop_busy_seconds_total"

// StoreSeriesOf is false for any other metric.
func StoreSeriesOf(metric, node string, labels map[string]string) (StoreSeries, bool) {
	if metric == "keelson_loop_disk_reads_total" {
		return StoreSeries{Loop: node + "/" + labels["partition"]}, labels["partition"] != "0"
	}
	if metric == loopBusy {
		return StoreSeries{Name: loopBusy, Loop: node + "/" + labels["partition"]}, labels["partition"] != "0"
	}
	if metric == turnsRunOut.Name || metric == commands.Name {
		return StoreSeries{Name: metric}, true
	}
	name, ok := strings.CutPrefix(strings.TrimSuffix(metric, "_total"), "keelson_store_")
	return StoreSeries{Name: name, Table: labels["table"], Place: labels["place"], Outcome: labels["outcome"], Pattern: labels["pattern"]}, ok
}

// StoreCounts are of all nodes together.
type StoreCounts map[StoreSeries]float64

// Add makes the map, if there is none.
func (c *StoreCounts) Add(more StoreCounts) {
	if *c == nil {
		*c = StoreCounts{}
	}
	for series, count := range more {
		(*c)[series] += count
	}
}

// Disk is what the stores have read and written. All but the loops' figures are for one copy of the state: the sum of all
// nodes, divided by the replicas that a partition has. workloads/README.md defines each.
type Disk struct {
	ReadsPerWakeUp        float64 `json:"reads_per_wake_up"`
	BytesPerWakeUp        float64 `json:"read_bytes_per_wake_up"`
	ReadsPerNewBooking    float64 `json:"reads_per_new_booking"`
	BytesPerNewBooking    float64 `json:"read_bytes_per_new_booking"`
	OtherReadsPerBooking  float64 `json:"other_reads_per_new_booking"`
	VainFetchesPerBooking float64 `json:"vain_fetches_per_new_booking"`
	LoopReadsPerS         float64 `json:"loop_reads_per_s"`
	LoopReadsPerSMax      float64 `json:"loop_reads_per_s_max"`
	LoopBusyShareMax      float64 `json:"loop_busy_share_max"`
	ReadsPerS             float64 `json:"reads_per_s"`
	ScatteredReadsPerS    float64 `json:"scattered_file_reads_per_s"`
	// Tables has each series for a second, by its table, and then by its name with its place and outcome.
	Tables map[string]map[string]float64 `json:"tables_per_s"`
}

func (w *window) disk() *Disk {
	if len(w.stores) == 0 || w.uncounted {
		return nil
	}
	var wakeUps, newBookings, others, scattered struct{ reads, bytes float64 }
	var vain, loops, onLoops float64
	seconds, copies := w.length.Seconds(), float64(w.replicas)
	d := &Disk{Tables: map[string]map[string]float64{}}
	for s, count := range w.stores {
		of := &others
		if s.Table == runsTable && s.Outcome == "found" {
			of = &wakeUps
		} else if (s.Table == runsTable || s.Table == keysTable) && s.Outcome == "absent" {
			of = &newBookings
		}
		switch {
		case s.Name == loopBusy:
			d.LoopBusyShareMax = max(d.LoopBusyShareMax, ratio(count, seconds))
		case s.Loop != "":
			loops, onLoops, d.LoopReadsPerSMax = loops+1, onLoops+count, max(d.LoopReadsPerSMax, ratio(count, seconds))
		case s.Name == "disk_reads":
			of.reads += count
		case s.Name == "disk_read_bytes":
			of.bytes += count
		case s.Name == "fetched_rows":
			vain += count
		case s.Name == "fetched_rows_used":
			vain -= count
		case s.Name == "file_reads" && s.Pattern == "scattered":
			scattered.reads += count
		}
		d.addToTable(s, ratio(count, seconds*copies))
	}
	woken, taken := float64(w.woken)*copies, float64(w.taken)*copies
	d.ReadsPerWakeUp, d.BytesPerWakeUp = ratio(wakeUps.reads, woken), ratio(wakeUps.bytes, woken)
	d.ReadsPerNewBooking, d.BytesPerNewBooking = ratio(newBookings.reads, taken), ratio(newBookings.bytes, taken)
	d.OtherReadsPerBooking, d.VainFetchesPerBooking = ratio(others.reads, taken), ratio(max(vain, 0), taken)
	d.LoopReadsPerS = ratio(onLoops, loops*seconds)
	d.ReadsPerS, d.ScatteredReadsPerS = ratio(wakeUps.reads+newBookings.reads+others.reads, seconds*copies), ratio(scattered.reads, seconds*copies)
	return d
}

func (d *Disk) addToTable(s StoreSeries, perSecond float64) {
	if s.Table == "" || perSecond == 0 {
		return
	}
	if d.Tables[s.Table] == nil {
		d.Tables[s.Table] = map[string]float64{}
	}
	d.Tables[s.Table][strings.TrimSpace(s.Name+" "+s.Place+" "+s.Outcome)] = perSecond
}

// sum adds up a table's figures whose names begin with these words.
func (d *Disk) sum(table, words string) (sum float64) {
	for name, perSecond := range d.Tables[table] {
		if strings.HasPrefix(name+" ", words+" ") {
			sum += perSecond
		}
	}
	return sum
}

// printDisk writes a table of the phases, and one of the busiest tables in the measured phases.
func (r *Result) printDisk(w io.Writer) {
	if !slices.ContainsFunc(r.Phases, func(p Phase) bool { return p.Disk != nil }) {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "from, s\treads/wake-up\tkB\treads/new booking\tkB\tits other reads\tits vain fetches\treads/s on a loop\tthe worst\treads/s\tof files\tbusiest loop\t")
	for _, p := range r.Phases {
		if d := p.Disk; d != nil {
			fmt.Fprintf(table, "%v\t%.2f\t%.1f\t%.3f\t%.1f\t%.2f\t%.2f\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f\t\n", p.Start, d.ReadsPerWakeUp, d.BytesPerWakeUp/1000,
				d.ReadsPerNewBooking, d.BytesPerNewBooking/1000, d.OtherReadsPerBooking, d.VainFetchesPerBooking,
				d.LoopReadsPerS, d.LoopReadsPerSMax, d.ReadsPerS, d.ScatteredReadsPerS, d.LoopBusyShareMax)
		}
	}
	if r.Disk != nil {
		fmt.Fprintln(table)
		r.Disk.printTables(table)
	}
	_ = table.Flush() // as with every line that is printed
	fmt.Fprintln(w)
}

func (d *Disk) printTables(table io.Writer) {
	traffic := func(name string) float64 {
		return d.sum(name, "disk_read_bytes") + d.sum(name, "flushed_bytes") + d.sum(name, "compacted_bytes")
	}
	names := slices.SortedFunc(maps.Keys(d.Tables), func(a, b string) int { return cmp.Or(cmp.Compare(traffic(b), traffic(a)), cmp.Compare(a, b)) })
	fmt.Fprintln(table, "in a second\treads on loops\tbeside\tkB read\tvain fetches\trows flushed\tdeleted\tkB flushed\tkB compacted\t")
	for _, name := range names[:min(len(names), printedTables)] {
		of := func(words string) float64 { return d.sum(name, words) }
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t\n", name, of("disk_reads loop"), of("disk_reads beside"), of("disk_read_bytes")/1000,
			max(of("fetched_rows")-of("fetched_rows_used"), 0), of("flushed_rows"), of("deleted_rows"), of("flushed_bytes")/1000, of("compacted_bytes")/1000)
	}
}

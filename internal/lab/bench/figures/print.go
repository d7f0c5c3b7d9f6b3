package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// PrintPhases writes a table that shows whether a run got slower, dearer or larger as it went on.
func (r *Result) PrintPhases(w io.Writer) {
	known := func(value *float64) any {
		if value == nil {
			return "-"
		}
		return *value
	}
	const row = "%8v %9v %13v %16v %19v %16v %18v %17v %10v %10v\n"
	fmt.Fprintf(w, row, "from, s", "steps/s", "slowest 10 s", "reserve p99, ms", "over 100 ms until", "healthy after, s", "unhealthy seconds",
		"CPU s/1000 steps", "memory MB", "folder MB")
	for _, p := range r.Phases {
		fmt.Fprintf(w, row, p.Start, int(p.StepsPerS), int(p.Slowest), p.TimeToReserve.P99, p.SlowUntil, p.Health.HealthyAfter, p.Health.UnhealthySeconds,
			known(p.CPU.Nodes), known(p.NodeRSSMax), known(p.NodeFolderMax))
	}
	fmt.Fprintln(w)
	r.printDisk(w)
}

// PrintHeadlines writes tables of the faults and waves, and then one figure on each line,
// with the one that matters most last.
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
	optional("stored_bytes_per_booking", f.StoredBytesPerBooking)
	if d := f.Disk; d != nil {
		line("reads_per_wake_up", d.ReadsPerWakeUp)
		line("reads_per_new_booking", d.ReadsPerNewBooking)
		line("loop_reads_per_s_max", d.LoopReadsPerSMax)
	}
	line("slowest_10_s_steps_per_s", r.Slowest)
	line("stolen_share", f.StolenShare)
	line("longest_gap_ms", f.LongestGap)
	optional("turns_run_out", f.TurnsRunOut)
	optional("commands_per_step", f.CommandsPerStep)
	line("generator_lag_p99_ms", f.GeneratorLag.P99)
	if f.GeneratorLate {
		fmt.Fprintln(w, "WARNING: the generator was late, and the latencies include that. It lacked CPU, or a partition was far behind.")
	}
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

// Summary is the whole run on one line, for comparisons that read only the end of the output.
// The latencies are in milliseconds, and the CPU is in seconds for 1,000 steps.
func (r *Result) Summary() string {
	if r.Figures == nil {
		return "summary audit=FAILED"
	}
	var line strings.Builder
	fmt.Fprintf(&line, "summary audit=%s steps_per_s=%.0f p50=%.2f p99=%.2f p999=%.2f",
		r.Audit, r.StepsPerS, r.TimeToReserve.P50, r.TimeToReserve.P99, r.TimeToReserve.P999)
	for _, name := range stepKinds {
		if step := r.Step[name]; step.Samples > 0 {
			fmt.Fprintf(&line, " %s=%.1f", name, step.P99)
		}
	}
	fmt.Fprintf(&line, " wake=%.1f generator_lag=%.1f gap=%.0f healthy=%t cpu_workers=%.4f",
		r.WakeLag.P99, r.GeneratorLag.P99, r.LongestGap, r.Healthy, r.CPU.Workers)
	if nodes := r.CPU.Nodes; nodes != nil {
		fmt.Fprintf(&line, " cpu_nodes=%.4f cpu_both=%.4f", *nodes, *nodes+r.CPU.Workers)
	}
	fmt.Fprintf(&line, " stolen=%.4f", r.StolenShare)
	if r.GeneratorLate {
		line.WriteString(" generator_late=true")
	}
	if b := r.Burst; b != nil {
		fmt.Fprintf(&line, " offered=%.0f episode_steps_per_s=%.0f backlog_gone_s=%.1f", r.OfferedStepsPerS, b.EpisodeStepsPerS, b.BacklogGoneAfter)
	}
	return line.String()
}

func printFaults(w io.Writer, faults []Fault) {
	if len(faults) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "second\tevent\tgap ms\thealthy after s\tsettled after s\tunhealthy seconds\ttime to reserve p99 ms\tworst\tslowest step p99 ms")
	row := func(at float64, event string, a *Aftermath) {
		fmt.Fprintf(table, "%.1f\t%s\t%.0f\t%.1f\t%.1f\t%d of %d\t%.0f\t%.0f\t%.0f\n",
			at, event, a.Gap, a.HealthyAfter, a.SettledAfter, a.UnhealthySeconds, a.Seconds, a.TimeToReserve.P99, a.TimeToReserve.Max, a.SlowestStep)
	}
	for _, f := range faults {
		row(f.At, f.Do+" "+strings.Join(f.On, ","), f.Outage)
		row(f.Undone, "  return", f.Return)
		if f.CatchUp != nil {
			row(f.Undone, fmt.Sprintf("  catch-up, of %.1f s", *f.CaughtUp-f.Undone), f.CatchUp)
		}
	}
	_ = table.Flush() // as with every line that is printed
	fmt.Fprintln(w)
}

func printWaves(w io.Writer, waves []Wave) {
	if len(waves) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "second\twave\tcounted from\tdrained after s\ttime to reserve meanwhile, p50 ms\tp99\tworst")
	for _, wave := range waves {
		reserve := wave.Meanwhile.TimeToReserve
		fmt.Fprintf(table, "%.1f\t%d %s\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\n",
			wave.Due, wave.Count, wave.Of, wave.From, wave.Drained, reserve.P50, reserve.P99, reserve.Max)
	}
	_ = table.Flush() // as with every line that is printed
	fmt.Fprintln(w)
}

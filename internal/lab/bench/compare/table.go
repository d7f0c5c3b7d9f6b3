package compare

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

type column struct {
	name         string
	decimals     int
	moreIsBetter bool
	value        func(*figures.Figures) float64
}

var columns = []column{
	{"steps a second", 0, true, func(f *figures.Figures) float64 { return f.StepsPerS }},
	{"to reserve: p50, ms", 1, false, func(f *figures.Figures) float64 { return f.TimeToReserve.P50 }},
	{"p99", 1, false, func(f *figures.Figures) float64 { return f.TimeToReserve.P99 }},
	{"p99.9", 1, false, func(f *figures.Figures) float64 { return f.TimeToReserve.P999 }},
	{"wake lag: p99", 1, false, func(f *figures.Figures) float64 { return f.WakeLag.P99 }},
	{"generator lag: p99", 1, false, func(f *figures.Figures) float64 { return f.GeneratorLag.P99 }},
	{"longest gap", 0, false, func(f *figures.Figures) float64 { return f.LongestGap }},
	{"backlog gone after, s", 1, false, func(f *figures.Figures) float64 { return cmp.Or(f.Burst, new(figures.Burst)).BacklogGoneAfter }},
	{"CPU a step: nodes, µs", 1, false, func(f *figures.Figures) float64 { return 1000 * orZero(f.CPU.Nodes) }},
	{"workers", 1, false, func(f *figures.Figures) float64 { return 1000 * f.CPU.Workers }},
	{"node memory, MB", 0, false, func(f *figures.Figures) float64 { return orZero(f.NodeRSSMax) }},
	{"stored a booking, B", 0, false, func(f *figures.Figures) float64 { return orZero(f.StoredBytesPerBooking) }},
	{"stolen, %", 1, false, func(f *figures.Figures) float64 { return 100 * f.StolenShare }},
}

func orZero(value *float64) float64 {
	if value == nil {
		return 0
	}
	return *value
}

func (c column) format(value float64) string { return strconv.FormatFloat(value, 'f', c.decimals, 64) }

// ranked has the values of some runs, with the worst last.
func (c column) ranked(runs []Run) (values []float64) {
	for _, run := range runs {
		values = append(values, c.value(run.Figures))
	}
	slices.Sort(values)
	if c.moreIsBetter {
		slices.Reverse(values)
	}
	return values
}

func (c column) median(runs []Run) float64 {
	values := c.ranked(runs)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// PrintTable writes Markdown: every run, each side's median and worst, and the ratio of the medians.
func PrintTable(w io.Writer, runs []Run) {
	row := func(name, note string, cell func(column) string) {
		cells := []string{name}
		for _, c := range columns {
			cells = append(cells, cell(c))
		}
		fmt.Fprintln(w, "|", strings.Join(append(cells, note), " | "), "|")
	}
	row("run", "notes", func(c column) string { return c.name })
	row("---", "---", func(column) string { return "---" })
	counted := map[Side][]Run{}
	for _, run := range runs {
		if run.Err != nil {
			row(run.Name(), "FAILED", func(column) string { return "" })
			continue
		}
		row(run.Name(), run.notes(), func(c column) string { return c.format(c.value(run.Figures)) })
		if !run.Repeated {
			counted[run.Side] = append(counted[run.Side], run)
		}
	}
	for _, side := range []Side{Old, New} {
		if own := counted[side]; len(own) > 0 {
			row("**"+string(side)+"**", fmt.Sprintf("median (worst) of %d", len(own)), func(c column) string {
				return fmt.Sprintf("%s (%s)", c.format(c.median(own)), c.format(c.ranked(own)[len(own)-1]))
			})
		}
	}
	if len(counted) == 2 {
		row("**new / old**", "of the medians", func(c column) string {
			if old := c.median(counted[Old]); old != 0 {
				return fmt.Sprintf("%.2f", c.median(counted[New])/old)
			}
			return ""
		})
	}
}

func (r Run) notes() string {
	notes := "healthy"
	if !r.Figures.Healthy {
		notes = "not healthy"
	}
	if r.Figures.GeneratorLate {
		notes += "; late generator"
	}
	if r.Figures.StolenShare > maxStolen {
		notes += "; much stolen"
	}
	if r.Repeated {
		notes += ", so repeated"
	}
	return notes
}

// Package chart draws the results of benchmarks.
package chart

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/plot/plotter"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

// Chart is panels, one above the other, that share their x axis.
type Chart struct {
	x           string
	logarithmic bool
	panels      []panel
	faults      []figures.Fault
}

type panel struct {
	y           string
	logarithmic bool
	series      []series
}

// series is a line, and the single runs behind it if there are any.
type series struct {
	name       string
	line, dots plotter.XYs
}

// Load shows latency and cost against the rate, from one result for each run.
func Load(results []*figures.Result) *Chart {
	rate := func(r *figures.Result) float64 { return r.StepsPerS / 1000 }
	return &Chart{x: "thousand steps a second", panels: []panel{
		{"time to reserve, ms", true, []series{
			runs("p50", results, rate, func(r *figures.Result) float64 { return r.TimeToReserve.P50 }),
			runs("p99", results, rate, p99),
			runs("p99.9", results, rate, func(r *figures.Result) float64 { return r.TimeToReserve.P999 }),
		}},
		{"CPU for 1,000 steps, s", true, []series{runs("workers", results, rate, workersCPU), runs("nodes", results, rate, nodesCPU)}},
	}}
}

// Partitions shows latency and cost against the size of the cluster, beside any results from before a change.
func Partitions(results, before []*figures.Result) *Chart {
	size := func(r *figures.Result) float64 { return float64(r.Partitions) }
	both := func(y func(*figures.Result) float64) []series {
		if len(before) == 0 {
			return []series{runs("", results, size, y)}
		}
		return []series{runs("after", results, size, y), runs("before", before, size, y)}
	}
	return &Chart{x: "partitions", logarithmic: true, panels: []panel{
		{"time to reserve p99, ms", true, both(p99)},
		{"nodes' CPU for a step, ms", true, both(nodesCPU)},
		{"workers' CPU for a step, ms", true, both(workersCPU)},
	}}
}

func p99(r *figures.Result) float64        { return r.TimeToReserve.P99 }
func workersCPU(r *figures.Result) float64 { return r.CPU.Workers }
func nodesCPU(r *figures.Result) float64   { return *cmp.Or(r.CPU.Nodes, new(float64)) }

func runs(name string, results []*figures.Result, x, y func(*figures.Result) float64) series {
	dots := points(results, x, y)
	return series{name, medians(dots), dots}
}

// medians gives one point for each group of repeated runs, which are those within 2% on the x axis.
func medians(dots plotter.XYs) (line plotter.XYs) {
	groups, first := map[float64][]float64{}, math.Inf(-1)
	for _, dot := range slices.SortedFunc(slices.Values(dots), func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) }) {
		if dot.X > first*1.02 {
			first = dot.X
		}
		groups[first] = append(groups[first], dot.Y)
	}
	for _, x := range slices.Sorted(maps.Keys(groups)) {
		ys := groups[x]
		slices.Sort(ys)
		line = append(line, plotter.XY{X: x, Y: (ys[(len(ys)-1)/2] + ys[len(ys)/2]) / 2})
	}
	return line
}

// Seconds shows the rate and the latencies of each second from one to another, and the faults among them.
func Seconds(r *figures.Result, from, to int) *Chart {
	seconds := slices.DeleteFunc(slices.Clone(r.Seconds), func(s figures.Second) bool { return s.Second < from || s.Second > to })
	each := func(name string, y func(figures.Second) float64) series {
		// A sample was due at some time within its second.
		return series{name: name, line: points(seconds, func(s figures.Second) float64 { return float64(s.Second) + 0.5 }, y)}
	}
	return &Chart{x: "second", faults: r.Faults, panels: []panel{
		{"thousand steps a second", false, []series{each("", func(s figures.Second) float64 { return s.StepsPerS / 1000 })}},
		{"latency, ms", true, []series{
			each("time to reserve p50", func(s figures.Second) float64 { return s.TimeToReserve.P50 }),
			each("time to reserve p99", func(s figures.Second) float64 { return s.TimeToReserve.P99 }),
			each("wake lag p99", func(s figures.Second) float64 { return s.WakeLag.P99 }),
		}},
	}}
}

// Footprint shows what the nodes have used as a run went on.
func Footprint(r *figures.Result) *Chart {
	each := func(y func(figures.Footprint) float64) []series {
		return []series{{line: points(r.Footprints, func(f figures.Footprint) float64 { return float64(f.Second) / 60 }, y)}}
	}
	return &Chart{x: "minute", panels: []panel{
		{"most memory of a node, MB", false, each(func(f figures.Footprint) float64 { return float64(f.RSS) })},
		{"largest data folder, MB", false, each(func(f figures.Footprint) float64 { return float64(f.Folder) })},
		{"cores of all nodes", false, each(func(f figures.Footprint) float64 { return f.Cores })},
	}}
}

func points[T any](items []T, x, y func(T) float64) (xys plotter.XYs) {
	for _, item := range items {
		xys = append(xys, plotter.XY{X: x(item), Y: y(item)})
	}
	return xys
}

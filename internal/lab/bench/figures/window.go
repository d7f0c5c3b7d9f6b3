package figures

import (
	"math"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// stepKinds name the steps in the results. Both legs are given back by the same kind.
var stepKinds = append(timeline.StepNames[:timeline.GiveBack:timeline.GiveBack], "give_back")

// A measure is one latency. The first are the kinds of step.
type measure int

const (
	timeToReserve = measure(timeline.GiveBack) + 1 + iota
	wakeLag
	generatorLag
	leaseLag
	measures
)

// window collects what falls into some stretch of time.
type window struct {
	length       time.Duration
	latencies    [measures]Histogram
	steps        int
	offered      int // steps, by when their bookings arrived
	unobserved   int
	payloadBytes float64 // on all replicas together
	ended        [tidewell.Declined + 1]int
	finished     int // by when they ended, where ended is by when they were due
	taken, woken int // new bookings and sleepers, by when that step was acknowledged
	inFlight     int
	gap          time.Duration

	nodeCPU, workerCPU, harnessCPU, stolen time.Duration
	nodeRSS, folderMB, written, stored     int64
	stores                                 StoreCounts
	replicas                               int
	uncounted                              bool // stores lacks a phase
}

func (w *window) addStep(b *workload.Booking, step timeline.Step) {
	w.steps++
	if step == timeline.Take {
		w.taken++
	} else if step == timeline.Wait && b.Sleeper {
		w.woken++
	}
}

func (w *window) load() Load {
	l := Load{
		StepsPerS:     ratio(float64(w.steps), w.length.Seconds()),
		InFlightMax:   w.inFlight,
		TimeToReserve: w.latencies[timeToReserve].Latency(),
		WakeLag:       w.latencies[wakeLag].Latency(),
		GeneratorLag:  w.latencies[generatorLag].Latency(),
		LeaseLag:      w.latencies[leaseLag].Latency(),
		LongestGap:    millis(w.gap),
		Step:          map[string]Latency{},
	}
	l.Healthy = l.TimeToReserve.P99 <= healthyReserve && l.WakeLag.P99 <= healthyWake
	for step, name := range stepKinds {
		l.Step[name] = w.latencies[step].Latency()
		l.Healthy = l.Healthy && l.Step[name].P99 <= healthyStep
	}
	return l
}

func (w *window) addCost(from, to Cost) {
	w.nodeCPU += to.Nodes.CPU - from.Nodes.CPU
	w.workerCPU += to.Workers - from.Workers
	w.harnessCPU += to.Harness - from.Harness
	w.stolen += to.Stolen - from.Stolen
	w.written += to.Nodes.WrittenBytes - from.Nodes.WrittenBytes
	w.nodeRSS = max(w.nodeRSS, to.Nodes.PeakRSSBytes)
}

func (w *window) figures() *Figures {
	f := &Figures{Load: w.load(), UnobservedSteps: w.unobserved, Bookings: map[string]int{}}
	for status := tidewell.Paid; status <= tidewell.Declined; status++ {
		f.Bookings[status.String()] = w.ended[status]
	}
	f.OfferedStepsPerS = ratio(float64(w.offered), w.length.Seconds())
	f.GeneratorLate = f.GeneratorLag.P99 > max(lateMs, lateShare*f.TimeToReserve.P99)
	f.StolenShare = ratio(w.stolen.Seconds(), w.length.Seconds())
	if w.stored != 0 {
		f.StoredBytesPerBooking = new(math.Round(ratio(float64(w.stored), float64(w.finished))))
	}
	thousands := float64(w.steps) / 1000
	f.CPU.Workers, f.CPU.Harness = ratio(w.workerCPU.Seconds(), thousands), ratio(w.harnessCPU.Seconds(), thousands)
	if w.nodeRSS > 0 {
		f.CPU.Nodes = new(ratio(w.nodeCPU.Seconds(), thousands))
		f.NodeRSSMax = new(math.Ceil(float64(w.nodeRSS) / (1 << 20)))
		f.DiskBytesPerStep = new(math.Round(ratio(float64(w.written), float64(w.steps))))
		f.DiskBytesPerPayloadByte = new(ratio(float64(w.written), w.payloadBytes))
	}
	f.Disk = w.disk()
	if count, ok := w.stores[turnsRunOut]; ok && !w.uncounted {
		f.TurnsRunOut = &count
	}
	if count, ok := w.stores[commands]; ok && !w.uncounted {
		f.CommandsPerStep = new(ratio(count, float64(w.steps)))
	}
	if w.folderMB > 0 {
		f.NodeFolderMax = new(float64(w.folderMB))
	}
	return f
}

// ratio is rounded, and 0 for an empty divisor.
func ratio(amount, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return round(amount / divisor)
}

// round keeps four decimals.
func round(x float64) float64 { return math.Round(x*1e4) / 1e4 }

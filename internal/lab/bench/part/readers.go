package part

import (
	"context"
	"math"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// catchUpTime is how long a reader may still need for its stream when all else is over.
const catchUpTime = 30 * time.Second

// reader follows one shipper's stream.
type reader struct {
	mu      sync.Mutex
	reading timeline.Reading
}

func (r *reader) soFar() timeline.Reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reading
}

func (g *generator) follow(ctx context.Context, r *reader) {
	shipper := r.soFar().Shipper
	for record, err := range tidewell.Events.Follow(ctx, g.readers, workload.ShipperName(shipper), keelson.ReadOptions{Offset: new(uint64)}) {
		if !g.answered(ctx, err, "following the stream", shipper) {
			return
		}
		r.mu.Lock()
		r.reading.Add(record.Offset, record.Value)
		r.mu.Unlock()
	}
}

// reportReading waits for the reader to reach its stream's end. The audit fails one that does not.
func (g *generator) reportReading(ctx context.Context, r *reader) error {
	end, err := tidewell.Events.End(ctx, g.readers, workload.ShipperName(r.soFar().Shipper))
	for began := time.Now(); r.soFar().Next < end && time.Since(began) < catchUpTime; {
		time.Sleep(reportEvery)
	}
	g.amendReport(func(report *Report) { report.Readings = append(report.Readings, r.soFar()) })
	return err
}

// readStale reads capacities from followers. A read must see at least the newest version that any
// read had seen before it began.
func (g *generator) readStale(ctx context.Context) {
	var mu sync.Mutex
	newest := make([]uint64, g.Trucks)
	due := func(read int) time.Duration { return workload.Seconds(float64(read) / g.StaleReadsPerS).Duration() }
	partition := func(read int) uint32 { return g.Homes[g.TruckToRead(read, due(read))] }
	send := func(ctx context.Context, read int) {
		truck := g.TruckToRead(read, due(read))
		mu.Lock()
		least := newest[truck]
		mu.Unlock()
		entry, err := tidewell.Capacity.Lookup(ctx, g.bystanders, tidewell.Truck(workload.TruckName(truck)), keelson.GetOptions{Stale: true})
		if !g.answered(ctx, err, "a follower read", truck) {
			return
		}
		if entry.Version < least {
			g.reportWrong("a follower read of truck %d went back from version %d to %d", truck, least, entry.Version)
		}
		if entry.Value < 0 || entry.Value > g.TruckPallets {
			g.reportWrong("a follower read found %d free pallets on truck %d", entry.Value, truck)
		}
		mu.Lock()
		newest[truck] = max(newest[truck], entry.Version)
		mu.Unlock()
	}
	count := int(math.Ceil(g.Length().Seconds() * g.StaleReadsPerS))
	pace(ctx, g.start, g.Partitions, traffic{count: count, tick: otherTick, due: due, partition: partition, send: send})
}

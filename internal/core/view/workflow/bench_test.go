package workflow_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// BenchmarkBooking applies all the commands of Tidewell's booking, in entries of 16 bookings, with
// 50,000 waiting for their signals. It counts only the time inside the machines: what every replica
// spends, and what the leader adds for activations and the awaited step. Flushes are not counted.
func BenchmarkBooking(b *testing.B) {
	const batch, waitingBatches = 16, 50_000 / 16
	bench := &bookings{cluster: newClusterOn(b, func() *store.Store { return diskStore(b) })}
	bench.w = bench.worker(home, longLease)
	round := func(i int) {
		bench.advance(5)
		bench.reserve(i*batch, batch)
		if i >= waitingBatches {
			bench.charge((i-waitingBatches)*batch, batch)
		}
		if i%1000 == 999 {
			for _, part := range bench.partitions {
				flush(b, part.store)
			}
		}
	}
	i := 0
	for ; i < waitingBatches; i++ {
		round(i)
	}
	bench.replica, bench.leader = 0, 0
	for ; b.Loop(); i++ {
		round(i)
	}
	b.ReportMetric(float64(bench.replica.Microseconds())/float64(b.N*batch), "replica-us/booking")
	b.ReportMetric(float64(bench.leader.Microseconds())/float64(b.N*batch), "leader-us/booking")
}

// BenchmarkTimerWave has 100,000 timers of flushed runs come due at one instant, and logs empty
// entries until all of the runs are ready.
func BenchmarkTimerWave(b *testing.B) {
	const batch, timers = 20, 100_000
	for b.Loop() {
		bench := &bookings{cluster: newClusterOn(b, func() *store.Store { return diskStore(b) })}
		bench.w = bench.worker(home, longLease)
		for first := 0; first < timers; first += batch {
			bench.reserve(first, batch)
		}
		flush(b, bench.partitions[home].store)
		bench.advance(3*minute + 1)
		var entries []time.Duration
		var total time.Duration
		for due := int64(0); due <= bench.at.Now; due, _ = bench.partitions[home].machine.NextDue() {
			bench.replica = 0
			bench.log(home, new(viewpb.Entry))
			entries, total = append(entries, bench.replica), total+bench.replica
		}
		want(b, "ready runs", bench.partitions[home].machine.EstimateWork(&api.Command{Namespace: namespace, Effects: bench.w.claimCommand(1).Effects}), timers)
		slices.Sort(entries)
		b.ReportMetric(float64(total.Microseconds())/timers, "us/timer")
		b.ReportMetric(float64(len(entries)), "entries")
		b.ReportMetric(float64(entries[len(entries)/2].Microseconds()), "median-us/entry")
		b.ReportMetric(float64(entries[len(entries)-1].Microseconds()), "max-us/entry")
	}
}

func diskStore(b *testing.B) *store.Store {
	s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { s.Close() })
	return s
}

type bookings struct {
	*cluster
	w               *worker
	replica, leader time.Duration
}

func timed(total *time.Duration, fn func()) {
	began := time.Now()
	fn()
	*total += time.Since(began)
}

func (b *bookings) log(p int, entry *viewpb.Entry) (replies [][]byte) {
	data := api.Encode(entry)
	timed(&b.replica, func() {
		applied, err := b.partitions[p].machine.Apply(b.at, b.term, data)
		if err != nil {
			b.t.Fatal(err)
		}
		replies = applied.Commands
	})
	return replies
}

// each logs one entry at home, with a command for each of n bookings.
func (b *bookings) each(n int, command func(i int) *api.Command) (replies [][]byte) {
	entry := new(viewpb.Entry)
	for i := range n {
		_, data := b.prepare(command(i))
		entry.Commands = append(entry.Commands, data)
	}
	replies = b.log(home, entry)
	b.ok(b.decode(replies[0]))
	return replies
}

func (b *bookings) steps(runs []*api.Activation, number uint32, step func(i int) *api.Command) {
	b.each(len(runs), func(i int) *api.Command {
		cmd := step(i)
		cmd.Step.Hold, cmd.Step.Place = runs[i].Hold, &api.Place{Number: number}
		return cmd
	})
}

func (b *bookings) claim(n int) []*api.Activation {
	cmd := b.w.claimCommand(uint32(n))
	reply := b.each(1, func(int) *api.Command { return cmd })[0]
	timed(&b.leader, func() { reply = b.partitions[home].machine.CompleteReply(cmd, reply) })
	runs := b.decode(reply).Results[0].GetClaim().Runs
	want(b.t, "runs claimed", len(runs), n)
	return runs
}

func (b *bookings) relay(from, to int) {
	var batch *viewpb.RelayBatch
	timed(&b.leader, func() { batch = b.unsent(from, to) })
	b.log(to, &viewpb.Entry{Config: b.partitions[to].config, Relayed: [][]byte{api.Encode(batch)}})
	acks := new(viewpb.Entry)
	for _, m := range batch.Messages {
		acks.Delivered = append(acks.Delivered, m.Number)
	}
	b.log(from, acks)
}

// scattered spreads names over the key space, as the trucks' routes do.
func scattered(p int, kind string, n, population int) string {
	return in(p, kind+strconv.Itoa(n*7919%population))
}

func bookingID(n int) string { return scattered(home, "truck-", n, 40_000) + "/b" + strconv.Itoa(n) }

func (b *bookings) reserve(first, n int) {
	payload := make([]byte, 200)
	b.each(n, func(i int) *api.Command {
		return &api.Command{Effects: effects(&api.Push{Queue: jobs, RunId: bookingID(first + i), Payload: payload})}
	})
	runs := b.claim(n)
	b.steps(runs, 0, func(i int) *api.Command {
		return commit("reserve", &api.Put{Key: scattered(home, "truck-", first+i, 40_000), Value: []byte("999998")})
	})
	b.steps(runs, 1, func(i int) *api.Command {
		return commit("announce", &api.Append{Stream: scattered(site, "shipper-", first+i, 6000), Records: [][]byte{payload[:100], payload[:100]}})
	})
	b.relay(home, site)
	b.relay(site, home)
	for _, run := range runs {
		q := wrap(&api.Query{Namespace: namespace}, &api.AwaitStep{Hold: run.Hold, Place: &api.Place{Number: 1}})
		q.Address()
		timed(&b.leader, func() { b.partitions[home].machine.Query(q) })
	}
	b.steps(runs, 2, func(int) *api.Command { return yielding(signalOr("accepted", 3*minute)) })
}

func (b *bookings) charge(first, n int) {
	b.each(n, func(i int) *api.Command {
		return &api.Command{Effects: effects(&api.Signal{RunId: bookingID(first + i), Name: "accepted", Key: "k", Payload: []byte("carrier")})}
	})
	runs := b.claim(n)
	b.steps(runs, 3, func(int) *api.Command { return call("charge", "receipt-123456") })
	b.each(n, func(i int) *api.Command {
		return &api.Command{Effects: effects((&held{Activation: runs[i]}).finishing("paid"))}
	})
}

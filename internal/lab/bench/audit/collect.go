package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const (
	// readWidth is how many streams are read, or runs awaited, at once.
	readWidth = 256
	// gentleWidth is that while bookings are being measured.
	gentleWidth = 16
	// retentionSlack is how long before its removal a run is read, at the latest.
	retentionSlack = 30 * time.Second
)

// Source is where the evidence lies.
type Source struct {
	Client *keelson.Client
	// Driver lists runs with their results, which the SDK would have to fetch one by one.
	Driver    *driver.Driver
	Namespace string
	Gateway   *gateway.Client
	Start     time.Time
	// CheckLogs fails if a node has logged that replicas disagree. It is nil if the logs are out of reach.
	CheckLogs func() error
}

// OutrunRetention reads runs and records before a short retention removes them, until the run has
// drained. That load is in the figures, so it is gentle: it reads from any replica, and a run
// only when it is old enough to have ended.
func (a *Audit) OutrunRetention(ctx context.Context, src Source, drained <-chan struct{}) error {
	keep := a.schedule.Retention.Duration()
	if keep == 0 {
		return nil
	}
	every := func(period time.Duration, read func() error) error {
		for tick := time.Tick(period + 1); ; { // a period of 0 would never tick
			select {
			case <-drained:
				return nil
			case <-tick:
				if err := read(); err != nil {
					return err
				}
			}
		}
	}
	period := keep / 10
	age := max(keep-2*period-retentionSlack, 0)
	runs := func() error {
		return a.readRuns(ctx, src, time.Now().Add(-age).UnixMilli(), api.Consistency_CONSISTENCY_STALE)
	}
	streams := func() error { return a.readStreamsGently(ctx, src, time.Now().Add(period)) }
	err := parallel.All(
		func() error { return every(period, runs) },
		func() error { return every(keep/3, streams) })
	return errors.Join(err, a.readRuns(ctx, src, 0, api.Consistency_CONSISTENCY_LINEARIZABLE), a.readStreams(ctx, src))
}

// AwaitEnds returns when every booking that should end has, and every leased job is gone, or at the deadline.
func (a *Audit) AwaitEnds(ctx context.Context, src Source, deadline time.Time) error {
	if err := a.readRuns(ctx, src, 0, api.Consistency_CONSISTENCY_LINEARIZABLE); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_ = parallel.Count(len(a.bookings), readWidth, func(booking int) error {
		b := a.schedule.Booking(booking)
		for ended := a.bookings[booking].status != 0 || b.SleepsOn() && a.bookings[booking].waiting; !ended && ctx.Err() == nil; {
			describe := &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: a.runID(booking)}}
			reply, _ := src.Driver.Ask(ctx, &api.Query{Namespace: src.Namespace, WaitMs: 1000, Kind: describe})
			ended = reply.GetRun().GetStatus().Ended()
			if ended {
				a.noteRun(reply.GetRun())
			}
		}
		return nil
	})
	for ctx.Err() == nil {
		if jobs, err := part.LeasedJobs.Describe(ctx, src.Client); err == nil && jobs == (keelson.QueueInfo{}) {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil // Judge names whatever is left
}

// Judge reads the rest of the evidence, after AwaitEnds, and checks it all. An error means that
// there can be no Verdict.
func (a *Audit) Judge(ctx context.Context, src Source, observed Observed) error {
	reads := []func(context.Context, Source) error{a.readStreams, a.readTrucks, a.readQueues, a.readLedger, a.readReplicas, a.countRuns}
	err := parallel.Each(reads, func(read func(context.Context, Source) error) error { return read(ctx, src) })
	if err == nil {
		err = a.probeClones(ctx, src)
	}
	if err == nil {
		a.judge(observed)
	}
	return err
}

// readRuns lists the runs that were created before a time, or with 0 all, but for the oldest, which
// an earlier call has seen to end.
func (a *Audit) readRuns(ctx context.Context, src Source, beforeMs int64, consistency api.Consistency) error {
	partitions := src.Driver.Layout().DataPartitions()
	settled := make([]int64, len(partitions))
	err := parallel.Count(len(partitions), readWidth, func(i int) error {
		p, list := partitions[i], &api.ListRuns{CreatedAfterMs: a.settledMs, CreatedBeforeMs: beforeMs, Limit: api.MaxPage}
		if a.schedule.Ended > 0 { // countRuns finds any stray run of another workflow.
			list.Workflow = workload.BookingWorkflow
		}
		for {
			query := &api.Query{Namespace: src.Namespace, Slot: p.Slot, SlotEnd: p.SlotEnd, Consistency: consistency, Kind: &api.Query_ListRuns{ListRuns: list}}
			reply, err := src.Driver.Ask(ctx, query)
			if err != nil {
				return fmt.Errorf("list the runs of partition %d: %w", p.Id, err)
			}
			// The newest comes first, and more may yet be created in its millisecond.
			for _, run := range reply.GetListRuns().GetRuns() {
				a.noteRun(run)
				if settled[i] == 0 || !run.Status.Ended() {
					settled[i] = run.CreatedAtMs - 1
				}
			}
			list.Page = reply.GetListRuns().GetNextPage()
			if len(list.Page) == 0 {
				return nil
			}
		}
	})
	if refusal, _ := errors.AsType[*api.Error](err); refusal.GetCode() == api.Code_CODE_MOVED && len(src.Driver.Layout().DataPartitions()) > len(partitions) {
		return a.readRuns(ctx, src, beforeMs, consistency) // One has been split.
	}
	if err == nil {
		a.settledMs = max(a.settledMs, slices.Min(settled))
	}
	return err
}

func (a *Audit) readStreams(ctx context.Context, src Source) error {
	return a.readStreamsGently(ctx, src, time.Time{})
}

// readStreamsGently reads from any replica, and only a few streams at once until it is time to hurry.
// With no such time it asks the leaders.
func (a *Audit) readStreamsGently(ctx context.Context, src Source, hurry time.Time) error {
	calm, cancel := context.WithDeadline(ctx, hurry)
	defer cancel()
	few := semaphore.NewWeighted(gentleWidth)
	return parallel.Count(len(a.streams), readWidth, func(shipper int) error {
		if few.Acquire(calm, 1) == nil {
			defer few.Release(1)
		}
		from := keelson.ReadOptions{Offset: new(a.streams[shipper].Next), Stale: !hurry.IsZero()}
		for record, err := range tidewell.Events.Read(ctx, src.Client, workload.ShipperName(shipper), from) {
			switch {
			case errors.Is(err, keelson.ErrTruncated):
				a.breach(eventsOnce, "stream %d has lost records that were not yet read: %v", shipper, err)
			case err != nil:
				return fmt.Errorf("read stream %d: %w", shipper, err)
			default:
				a.noteRecord(shipper, record.Offset, record.Value)
			}
		}
		return nil
	})
}

func (a *Audit) readTrucks(ctx context.Context, src Source) error {
	free := make(map[string]int64, len(a.free))
	for entry, err := range tidewell.Capacity.Scan(ctx, src.Client, keelson.ScanOptions{}) {
		if err != nil {
			return fmt.Errorf("read the trucks: %w", err)
		}
		free[entry.Key] = entry.Value
	}
	for truck := range a.free {
		var found bool
		a.free[truck], found = free[tidewell.Truck(workload.TruckName(truck))]
		if !found {
			a.breach(capacityAdds, "truck %d is gone", truck)
		}
	}
	return nil
}

func (a *Audit) readQueues(ctx context.Context, src Source) error {
	orders, err1 := tidewell.Orders.Describe(ctx, src.Client)
	leased, err2 := part.LeasedJobs.Describe(ctx, src.Client)
	if orders != (keelson.QueueInfo{}) {
		a.breach(oneBooking, "the queue still holds %+v", orders)
	}
	if leased != (keelson.QueueInfo{}) {
		a.breach(leasesKeep, "the queue still holds %+v", leased)
	}
	return errors.Join(err1, err2)
}

func (a *Audit) readLedger(ctx context.Context, src Source) error {
	return src.Gateway.Ledger(ctx, a.notePayment)
}

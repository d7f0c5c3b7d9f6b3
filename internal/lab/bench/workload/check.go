package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// MaxLength bounds the phases together, and apart from that each timer, signal and fault.
	MaxLength = 5 * time.Hour

	maxPopulation = 50_000_000
	maxBookings   = 1_000_000_000
	maxSkew       = 10
	maxEvents     = 255
	maxHelpers    = 10_000 // workers, or stream readers
	maxDelayMs    = 10_000
	maxSharers    = 1000
	maxLoss       = 0.9
	// These are the least that a node accepts, and more than a machine has.
	minMemoryMB, maxMemoryMB = 512, 1 << 24
	// maxJobBytes leaves room for the rest of the order.
	maxJobBytes = api.MaxValueBytes - 1024
)

var (
	nodeFaults = []string{
		"kill", "power_loss", "pause", "isolate", "isolate_one_way", "drop_replies", "slow_disk", "disk_full",
		"corrupt", "wipe", "rewind", "skew_clock", "rolling_restart", "slow_link", "lossy_link",
	}
	workerFaults  = []string{"kill", "power_loss", "pause"}
	nodeTargets   = []string{"leader", "follower", "all_leaders", "any_node", "all_nodes", "zone", "worker_node"}
	linkTargets   = []string{"two_leaders", "gateway_and_leader"}
	workerTargets = []string{"worker", "all_workers"}
)

// Check tells what is wrong with a workload.
func (w *Workload) Check() error {
	longest, bookings := MaxLength.Seconds(), 0.0
	errs := []error{
		within("shippers", w.Shippers, 1, maxPopulation),
		within("trucks", w.Trucks, 1, maxPopulation),
		within("truck_pallets", w.TruckPallets, 0, math.MaxInt64/2),
		oneOf("reserve", w.Reserve, []string{"cas", "add"}),
		within("second_leg_share", w.SecondLegShare, 0, 1),
		within("job_bytes", w.JobBytes[1], 0, maxJobBytes),
		within("events", w.Events[0], 1, maxEvents),
		within("events", w.Events[1], 1, maxEvents),
		within("event_bytes", w.EventBytes[0], eventHeaderBytes, api.MaxValueBytes),
		within("the bytes of a booking's events", w.Events[1]*w.EventBytes[1], 0, api.MaxValueBytes),
		within("duplicate_share", w.DuplicateShare, 0, 1),
		within("signal_share", w.SignalShare, 0, 1),
		within("signal_after_s", w.SignalAfter[1], 0, longest),
		within("timeout_s and timeout_align_s together", w.Timeout[1]+float64(w.TimeoutAlign), 0, longest),
		within("timeout_align_s", float64(w.TimeoutAlign), 0, longest),
		within("stream_readers", w.StreamReaders, 0, maxHelpers),
		within("stale_reads_per_s", w.StaleReadsPerS, 0, maxPopulation),
		within("leased_jobs.count", w.LeasedJobs.Count, 0, maxPopulation),
		within("leased_jobs.expire_at_s", float64(w.LeasedJobs.ExpireAt), 0, longest),
		within("workers", w.Workers, 1, maxHelpers),
		within("retention_s", float64(w.Retention), 0, api.MaxDuration.Seconds()),
		within("network.round_trip_ms", float64(w.Network.RoundTrip), 0, maxDelayMs),
		within("network.zone_round_trip_ms", float64(w.Network.ZoneRoundTrip), 0, maxDelayMs),
		within("network.sync_ms", float64(w.Network.Sync), 0, maxDelayMs),
		within("network.read_ms", float64(w.Network.Read), 0, maxDelayMs),
		within("sleeping.count", w.Sleeping.Count, 0, maxBookings),
		within("sleeping.wakes_per_s times the seconds of all phases", w.Sleeping.WakesPerS*w.Length().Seconds(), 0, float64(w.Sleeping.Count)),
		within("ended", w.Ended, 0, maxBookings),
		within("caches_shared_by", w.CachesSharedBy, 0, maxSharers),
		within("the seconds of all phases", w.Length().Seconds(), 0.001, longest),
	}
	if w.Filled() && w.Retention != 0 {
		errs = append(errs, errors.New("retention_s cannot be combined with ended or sleeping.cloned, whose runs would all expire at once"))
	}
	if w.NodeMemoryMB != 0 {
		errs = append(errs, within("node_memory_mb", w.NodeMemoryMB, minMemoryMB, maxMemoryMB))
	}
	for i, p := range w.Phases {
		bookings += float64(p.Seconds) * p.BookingsPerS
		if err := p.check(); err != nil {
			errs = append(errs, fmt.Errorf("phase %d: %w", i+1, err))
		}
	}
	for i, f := range w.Faults {
		if err := f.check(); err != nil {
			errs = append(errs, fmt.Errorf("fault %d: %w", i+1, err))
		}
	}
	return errors.Join(append(errs, within("the bookings of all phases", bookings, 0, maxBookings))...)
}

func (p Phase) check() error {
	return errors.Join(
		within("seconds", float64(p.Seconds), 0.001, MaxLength.Seconds()),
		within("bookings_per_s", p.BookingsPerS, 0, maxPopulation),
		within("shipper_skew", p.ShipperSkew, 0, maxSkew),
		within("truck_skew", p.TruckSkew, 0, maxSkew),
		within("gateway.fail_before", p.Gateway.FailBefore, 0, 1),
		within("gateway.fail_after", p.Gateway.FailAfter, 0, 1),
		within("gateway.decline", p.Gateway.Decline, 0, 1),
	)
}

func (f Fault) check() error {
	err := errors.Join(
		within("at_s", float64(f.At), 0, MaxLength.Seconds()),
		within("for_s", float64(f.For), 0, MaxLength.Seconds()),
	)
	switch {
	case f.Do == "skew_clock" && f.By == 0:
		return errors.New("skew_clock needs a by_s")
	case f.Do == "slow_disk" || f.Do == "slow_link":
		err = errors.Join(err, within("by_s", float64(f.By), 0, MaxLength.Seconds()))
	case f.Do != "skew_clock" && f.By != 0:
		return errors.New("only skew_clock, slow_disk and slow_link take a by_s")
	}
	if f.Do != "lossy_link" && f.Share != 0 {
		return errors.New("only lossy_link takes a share")
	}
	err = errors.Join(err, within("share", f.Share, 0, maxLoss))
	switch {
	case f.Do == "cut_link":
		return errors.Join(err, oneOf("who", f.Who, linkTargets))
	case f.Do == "stop_gateway":
		return errors.Join(err, oneOf("who", f.Who, []string{""}))
	case f.Do == "split" || f.Do == "isolate_from_outsiders":
		return errors.Join(err, oneOf("who", f.Who, []string{"leader"}))
	case f.OnWorkers():
		return errors.Join(err, oneOf("do, for a worker,", f.Do, workerFaults))
	default:
		return errors.Join(err, oneOf("do", f.Do, append(nodeFaults, "stop_gateway", "split", "cut_link", "isolate_from_outsiders")),
			oneOf("who", f.Who, slices.Concat(nodeTargets, workerTargets)))
	}
}

// OnWorkers tells whether the fault's targets are workers.
func (f Fault) OnWorkers() bool { return slices.Contains(workerTargets, f.Who) }

// OnNodes tells whether the fault's targets are nodes, or the link between two.
func (f Fault) OnNodes() bool {
	return slices.Contains(nodeTargets, f.Who) || slices.Contains(linkTargets, f.Who)
}

func within[T int | int64 | float64](field string, value, least, most T) error {
	if value < least || value > most {
		return fmt.Errorf("%s is %v, and must be from %v to %v", field, value, least, most)
	}
	return nil
}

func oneOf(field, value string, allowed []string) error {
	if !slices.Contains(allowed, value) {
		return fmt.Errorf("%s is %q, and must be one of %q", field, value, allowed)
	}
	return nil
}

package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A lease without runs may doze: it is kept past its end, so that an idle worker need not renew it. The
// worker counts on none of that time, and a claim that takes a run ends it. So dozing touches no fence.
//
// A lease with RouseMs dozes by itself whenever it holds no run, and the claim that rouses it is also its renewal. So runs
// that are held briefly cost no entry for their lease. While they are few they are counted, and the last to leave begins the
// doze. That only saves the entry in which the agenda would find the lease empty at its end.

const (
	// A lease without RouseMs whose doze is ended by a claim has this fraction of its length left. Its worker has begun
	// none of the runs, so an early end costs little, and a late one would keep them with a worker that has died.
	afterDozeFraction = 3
	// maxCounted spares a busy lease a change for each of its runs.
	maxCounted = 8
)

// dozeAfter is for how long a lease dozes after a renewal.
func dozeAfter(tx *state.Tx, req *api.Renew, number uint64, lease *pb.Lease) int64 {
	switch dozes := lease.DozeMs != 0; {
	case req.DozeMs != 0 && (dozes || !holdsRuns(tx, number)):
		return req.DozeMs
	case dozes:
		return lease.IdleMs
	}
	return 0
}

// rouse is for a lease that has just been given runs. It returns what the worker may count on, if that is news.
func rouse(tx *state.Tx, number uint64, runs int, wasIdle bool) *api.RenewResult {
	stored := leaseOf(tx, number)
	if !wasIdle && stored.Value.Held == 0 {
		return nil
	}
	lease := copyLease(tx, stored)
	if lease.RouseMs == 0 {
		prolong(tx, number, lease, lease.LengthMs/afterDozeFraction, 0)
		return nil
	}
	if lease.Held += uint32(runs); lease.Held > maxCounted {
		lease.Held = 0
	}
	if !wasIdle { // The claim may be a dead worker's, and must not keep the other runs from the living.
		stored.Replace(lease)
		return nil
	}
	prolong(tx, number, lease, lease.RouseMs, 0)
	renewal := newRenewResult(tx)
	renewal.Lease, renewal.EndsMs = number, lease.EndsMs
	return renewal
}

// isIdle is true of a lease that dozes, and of one that is on its way there, since its worker renews it no more.
func isIdle(tx *state.Tx, number uint64) bool {
	lease := &leaseOf(tx, number).Value
	return lease.DozeMs != 0 || lease.RouseMs != 0 && lease.EndsMs-tx.Steady < lease.LengthMs/2 && !holdsRuns(tx, number)
}

// InCrew tells whether a lease lives and is of a crew, and whether it dozes.
func InCrew(tx *state.Tx, number, crew uint64) (belongs, dozes bool) {
	lease := &leaseOf(tx, number).Value
	return leaseLives(tx, number) && lease.Crew == crew, lease.DozeMs != 0
}

// noteLeft is for a lease that a run has just left.
func noteLeft(tx *state.Tx, number uint64) {
	stored := leaseOf(tx, number)
	if !stored.Exists() || stored.Value.Held == 0 || number <= tx.LastVoidLease() {
		return
	}
	lease := copyLease(tx, stored)
	if lease.Held--; lease.Held == 0 {
		prolong(tx, number, lease, 0, lease.IdleMs)
	} else {
		stored.Replace(lease)
	}
}

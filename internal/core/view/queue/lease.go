package queue

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Judge says why a lease is not live, if it is not.
func Judge(tx *state.Tx, c *api.LeaseCondition) *api.Error {
	_, err := loadLeased(tx, c.Lease)
	return err
}

// Ack removes a leased job for good.
func Ack(tx *state.Tx, ack *api.Ack) *api.Error {
	j, err := loadLeased(tx, ack.Lease)
	if err != nil {
		return err
	}
	j.leave(tx)
	limit.Return(tx, j.Permits)
	tx.NoteFreed(j.size())
	j.finish(tx)
	return nil
}

// Extend lengthens a lease. The job's time on the agenda stays, and Due moves it when it comes.
func Extend(tx *state.Tx, extend *api.Extend) *api.Error {
	j, err := loadLeased(tx, extend.Lease)
	if err != nil {
		return err
	}
	j.LeaseEndMs = max(j.LeaseEndMs, leaseEnd(tx, extend.LeaseMs))
	j.Extended, j.Unseen = true, j.Unseen || extend.Unseen && tx.HasFormat(12)
	j.scheduleLeaseEnd(tx, j.key(tx, Jobs))
	j.save(tx)
	return nil
}

// scheduleLeaseEnd moves a leased job on the agenda to the log time at which its lease ends. Lists show that time.
// If they worked it out for each query, it would waver by a millisecond, since the two clocks are rounded apart.
func (j *job) scheduleLeaseEnd(tx *state.Tx, key state.Key) {
	due := tx.FromSteady(j.LeaseEndMs)
	tx.RescheduleIn(j.flow(tx), key, j.DueMs, due)
	j.DueMs = due
}

// Release gives a leased job back.
func Release(tx *state.Tx, release *api.Release) *api.Error {
	j, err := loadLeased(tx, release.Lease)
	if j == nil && release.Unseen {
		j = loadLapsed(tx, release.Lease)
	}
	if j == nil {
		return err
	}
	if release.Unseen {
		j.giveBack(tx)
		return nil
	}
	const enoughDoublings = 20
	delay := min(api.FirstJobBackOff<<min(j.Attempts-1, enoughDoublings), api.MaxJobBackOff).Milliseconds()
	if release.DelayMs != nil {
		delay = *release.DelayMs
	}
	j.LastError, j.Unseen = release.Error, false // Its holder has judged it.
	j.fail(tx, delay)
	return nil
}

// Abandon gives back the jobs of a pop whose answer nobody is waiting for. A job whose lease was extended
// stays where it is, since the answer to another copy of the pop must have reached somebody.
func Abandon(tx *state.Tx, popped *api.PopResult) {
	for _, job := range popped.GetJobs() {
		_, _, route, _ := api.ParseLease(job.Lease)
		if slot := api.RouteSlot(tx.Namespace, route); tx.Owns(slot) {
			abandonLease(tx, job.Lease)
		} else { // It has gone to the other half of a split.
			relay.Send(tx, viewpb.RelayMessage_VIEW_QUEUE, slot, tx.Encode(&api.LeaseCondition{Lease: job.Lease}))
		}
	}
}

// Deliver handles a message from Abandon.
func Deliver(tx *state.Tx, body []byte) {
	var abandoned api.LeaseCondition
	if err := abandoned.UnmarshalVTUnsafe(body); err != nil {
		panic(err)
	}
	abandonLease(tx, abandoned.Lease)
}

func abandonLease(tx *state.Tx, lease string) {
	j, _ := loadLeased(tx, lease)
	if j == nil {
		j = loadLapsed(tx, lease)
	}
	if j != nil && !j.Extended {
		j.giveBack(tx)
	}
}

// EndLease ends a lease before its time, on an admin's order. Its holder is fenced like one whose lease has run out.
func EndLease(tx *state.Tx, end *api.EndLease) *api.Error {
	number, route, _ := api.ParseJobID(end.JobId)
	j, _ := load(tx, number, api.RouteSlot(tx.Namespace, route))
	if j.State != stateLeased || j.Queue != end.Queue || j.Route != route || end.FencingToken != 0 && end.FencingToken != j.Token {
		return api.Errorf(api.Code_CODE_NOT_FOUND, "the queue %q has no such lease of the job %q: it may have just ended", end.Queue, end.JobId)
	}
	j.LastError = "an admin ended its lease"
	j.lapse(tx)
	return nil
}

// ListLeased lists some slots' leased jobs by number. It leaves out the leases themselves, with which any reader could ack.
func ListLeased(tx *state.Tx, slots state.Slots, q *api.ListLeased) *api.ListLeasedResult {
	after, _, _ := api.ParseJobID(q.After)
	result := new(api.ListLeasedResult)
	if countsOf(tx, q.Queue).Value.Leased == 0 || after >= tx.Last() {
		return result
	}
	last, page := q.After, tx.Page(q.Limit)
	for key, value := range tx.Browse(tx.Key(Jobs).Uint(after+1), tx.Key(Jobs).End()) {
		parts := key.Parts()
		j := &job{number: parts.Uint(), slot: key.Slot()}
		state.Decode(bytes.Clone(value), &j.JobRow)
		wanted := j.State == stateLeased && j.Queue == q.Queue && slots.Has(j.slot)
		if !page.Consider(wanted, j.size()) {
			break
		}
		last = api.JobID(j.number, j.Route)
		if wanted {
			listed := j.toAPI(tx)
			listed.FencingToken, listed.LeaseEndsAtMs = j.Token, j.DueMs
			result.Jobs = append(result.Jobs, listed)
		}
	}
	result.More, result.After = page.End(last)
	return result
}

// Due ends a job's delay or lease, or reports that its permits are idle.
func Due(tx *state.Tx, key state.Key, at int64) int {
	parts := key.Parts()
	j, ok := load(tx, parts.Uint(), key.Slot())
	if ok && j.IdleAtMs == at {
		j.IdleAtMs = 0
		limit.ReportIdle(tx, j.Permits, j.number, j.slot)
		j.save(tx)
		return 1
	}
	if !ok || j.DueMs != at {
		return 1
	}
	j.DueMs = 0 // It is already off the agenda.
	switch {
	case j.State == stateDelayed:
		j.leave(tx)
		j.advance(tx)
		j.save(tx)
	case tx.Steady < j.LeaseEndMs:
		j.scheduleLeaseEnd(tx, key)
		j.save(tx)
	default:
		j.lapse(tx)
	}
	return 1
}

func leaseEnd(tx *state.Tx, ms int64) int64 {
	return tx.LeaseEnd(cmp.Or(ms, api.DefaultJobLease.Milliseconds()))
}

// ranOut ends the refusal of a lease that its holder has not ended. The protocol fixes these words.
const ranOut = "it has run out"

// loadLeased loads the job of a live lease.
func loadLeased(tx *state.Tx, lease string) (*job, *api.Error) {
	shown, number, route, _ := api.ParseLease(lease)
	j, ok := load(tx, number, api.RouteSlot(tx.Namespace, route))
	var why string
	switch {
	case !ok || j.Route != route:
		why = "the job has been acknowledged, or never existed"
	case j.State != stateLeased || j.Secret != shown:
		why = "it has ended, or was never given"
	case tx.Steady >= j.LeaseEndMs:
		why = ranOut
	default:
		return j, nil
	}
	if j.hasLapsed(tx, shown) {
		why = ranOut
	}
	return nil, api.Errorf(api.Code_CODE_LEASE_LOST, "the lease %q is not live: %s", lease, why)
}

// loadLapsed loads the job of a lease that is over, if that was its last and has not been given back.
func loadLapsed(tx *state.Tx, lease string) *job {
	if !tx.HasFormat(12) {
		return nil
	}
	shown, number, route, _ := api.ParseLease(lease)
	j, ok := load(tx, number, api.RouteSlot(tx.Namespace, route))
	if !ok || j.Route != route || j.Secret != shown || shown == 0 || j.Attempts == 0 {
		return nil
	}
	if j.State == stateDead && j.OrderKey != "" { // Later jobs have gone ahead, so only an operator may bring it back.
		return nil
	}
	return j
}

// secret is the same on every replica, and as hard to guess as the random session id that every origin comes from.
func secret(origin []byte, token uint64) uint64 {
	origin, _ = state.CutNamed(origin)
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), token), origin...))
	return binary.BigEndian.Uint64(sum[:])
}

// ReportPermits has a job's permits counted again after a loss.
func ReportPermits(tx *state.Tx, row state.Key) {
	parts := row.Parts()
	if j, ok := load(tx, parts.Uint(), row.Slot()); ok && limit.Recount(tx, j.Permits) {
		j.save(tx)
	}
}

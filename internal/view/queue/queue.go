// Package queue is the view of work queues: one partition's share of each queue's jobs.
//
// A lease is counted on the steady clock. It is judged whenever it is used, so it ends on time
// however far behind the agenda is, and the job is handed out again only after that.
package queue

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/limit"
	"keelson.dev/keelson/internal/view/ready"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
)

// The view's tables. Rows of Jobs come due.
const (
	Jobs = state.QueueTables + iota
	payloads
	queueCounts
	orders
	deadLetters
	lines // and the rest of its ready.Tables
)

// line holds a queue's ready jobs. Those that a pop can ask for by route stand in a second line too.
func line(queue, route string) ready.Line { return ready.Line{Base: lines, Name: queue, Lane: route} }

// Topic is woken when a job of the queue becomes ready.
func Topic(namespace, queue string) state.Topic { return state.TopicOf(Jobs, namespace, queue) }

// Push adds a job.
func Push(tx *state.Tx, push *api.Push) *api.PushResult {
	j := newJob(tx, push)
	j.admit(tx)
	j.create(tx)
	return &api.PushResult{JobId: api.JobID(j.number, j.Route)}
}

// PushDead adds a job that is a dead letter from the start. It must have no order key.
func PushDead(tx *state.Tx, push *api.Push, why string) {
	j := newJob(tx, push)
	j.LastError = why
	j.enter(tx, stateDead)
	j.create(tx)
}

func newJob(tx *state.Tx, push *api.Push) *job {
	route := push.JobRoute()
	j := state.Borrow[job](tx)
	*j = job{number: tx.Next(), slot: api.RouteSlot(tx.Namespace, route), JobRow: viewpb.JobRow{
		Queue: push.Queue, Route: route, PayloadBytes: uint32(len(push.Payload)), PushedAtMs: tx.Now, Origin: tx.Origin,
		RunId: push.RunId, FairnessKey: push.FairnessKey, Priority: push.Priority, OrderKey: push.OrderKey,
		ByRoute: push.Route != "" || push.RunId == "", MaxAttempts: push.MaxAttempts, Trace: tx.Trace,
	}}
	j.delay(tx, push.DelayMs)
	if j.PayloadBytes <= inlineBytes {
		j.Payload = push.Payload
	} else {
		tx.Insert(j.key(tx, payloads), push.Payload)
	}
	return j
}

// Pop leases ready jobs.
func Pop(tx *state.Tx, pop *api.Pop) *api.PopResult {
	result := new(api.PopResult)
	for j := range takeReady(tx, pop.Queue, pop.Route, int(min(max(pop.Limit, 1), api.MaxPage))) {
		j.Attempts++
		j.Token = tx.Next()
		j.LeaseEndMs = leaseEnd(tx, pop.LeaseMs)
		j.Secret = secret(tx.Origin, j.Token)
		j.DueMs = tx.FromSteady(j.LeaseEndMs)
		j.enter(tx, stateLeased)
		j.save(tx)
		result.Jobs = append(result.Jobs, j.toAPI(tx))
	}
	return result
}

// secret is the same on every replica, and as hard to guess as the random session id that every origin comes from.
func secret(origin []byte, token uint64) uint64 {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), token), origin...))
	return binary.BigEndian.Uint64(sum[:])
}

// Taken is a job that has left its queue for good.
type Taken struct {
	Number uint64
	Route  string
	// RunID is empty if the push named none.
	RunID, FairnessKey string
	Payload            []byte
	// Origin is the Tx.Origin of the push, which all the pushes of one command share.
	Origin []byte
	Trace  *api.Trace
	// Permits are now the taker's to return.
	Permits []*viewpb.Permit
}

// Take pops and acks ready jobs in one go: up to n, and as many as fit in tx.Room.
func Take(tx *state.Tx, queue string, n int) []Taken {
	jobs := make([]Taken, 0, n)
	for j := range takeReady(tx, queue, "", n) {
		jobs = append(jobs, Taken{j.number, j.Route, j.RunId, j.FairnessKey, j.payload(tx), j.Origin, j.Trace, j.Permits})
		j.finish(tx)
	}
	return jobs
}

// Ready counts a queue's ready jobs: those that a pop by this route would find, or with "" all.
func Ready(tx *state.Tx, queue, route string) int { return line(queue, route).Len(tx) }

// takeReady takes up to n ready jobs, and uses their permits. A job that was ready before its limit was set
// is held back when it comes to the front, so a backlog needs no work at the moment of the change.
func takeReady(tx *state.Tx, queue, route string, n int) iter.Seq[*job] {
	fits := func(item ready.Item) bool {
		size := state.Parts(item.Subject[8:])
		return tx.Room.Fits(int(size.Uint()))
	}
	return func(yield func(*job) bool) {
		for n, heldBack := n, 0; n > 0 && heldBack < state.StepRows; heldBack += n {
			items := line(queue, route).TakeWhile(tx, n, fits)
			n = 0
			for _, item := range items {
				j := loadTaken(tx, item, route)
				if !j.permitted(tx) {
					n++
					j.enter(tx, stateHeld)
					j.save(tx)
					wake(tx, queue) // The poll may be parked again with jobs still ready.
				} else if limit.Use(tx, j.Permits); !yield(j) {
					return
				}
			}
		}
	}
}

func wake(tx *state.Tx, queue string) {
	tx.Wake(Topic(tx.Namespace, queue))
	tx.Wake(state.WorkTopic(tx.Namespace))
}

// Offer gives a held job the permit that it asked for, and tells whether it still wanted that.
func Offer(tx *state.Tx, grant *limit.Grant) bool {
	j, _ := load(tx, grant.Asker.Job, grant.Asker.Slot)
	if !limit.Accept(j.Permits, grant) {
		return false
	}
	j.leave(tx)
	j.advance(tx)
	j.save(tx)
	return true
}

// loadTaken loads a job that next has taken from one line, and takes it from the other.
func loadTaken(tx *state.Tx, item ready.Item, route string) *job {
	number := state.Parts(item.Subject)
	j := mustLoad(tx, number.Uint(), item.Slot)
	if route == "" {
		j.Ticket = nil
	} else {
		j.RouteTicket = nil
	}
	j.leave(tx)
	return j
}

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
	j.save(tx)
	return nil
}

// Release gives a leased job back.
func Release(tx *state.Tx, release *api.Release) *api.Error {
	j, err := loadLeased(tx, release.Lease)
	if err != nil {
		return err
	}
	const enoughDoublings = 20
	delay := min(api.FirstJobBackOff<<min(j.Attempts-1, enoughDoublings), api.MaxJobBackOff).Milliseconds()
	if release.DelayMs != nil {
		delay = *release.DelayMs
	}
	j.LastError = release.Error
	j.fail(tx, delay)
	return nil
}

// Due ends a job's delay or lease.
func Due(tx *state.Tx, key state.Key, at int64) int {
	parts := key.Parts()
	j, ok := load(tx, parts.Uint(), key.Slot())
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
		j.DueMs = tx.FromSteady(j.LeaseEndMs)
		tx.Reschedule(state.Deadlines, key, 0, j.DueMs)
		j.save(tx)
	default:
		j.fail(tx, 0)
	}
	return 1
}

func leaseEnd(tx *state.Tx, ms int64) int64 {
	return tx.LeaseEnd(cmp.Or(ms, api.DefaultJobLease.Milliseconds()))
}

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
		why = "it has run out"
	default:
		return j, nil
	}
	return nil, api.Errorf(api.Code_CODE_LEASE_LOST, "the lease %q is not live: %s", lease, why)
}

// Describe counts the partition's jobs of a queue. While none is ready, it gives the topic to wait on.
func Describe(tx *state.Tx, slots state.Slots, q *api.DescribeQueue) (info *api.QueueInfo, wait state.Topic) {
	var counts viewpb.QueueCounts
	tx.Load(countsKey(tx, q.Queue), &counts)
	info = &api.QueueInfo{
		Ready: uint64(Ready(tx, q.Queue, "")), Waiting: uint64(counts.Waiting), Leased: uint64(counts.Leased), Dead: uint64(counts.Dead),
		Held: uint64(counts.Held), Overcounted: tx.Overcounts(state.WorkflowTables-1, slots),
	}
	if info.Ready == 0 {
		wait = Topic(tx.Namespace, q.Queue)
	}
	return info, wait
}

// Uncount takes a row that a split has given away out of the queue's counts, if it is in them.
func Uncount(tx *state.Tx, row state.Key) {
	ready.Uncount(tx, lines, row)
	if row.Table() != Jobs {
		return
	}
	tx.Namespace = row.Namespace()
	parts := row.Parts()
	j := mustLoad(tx, parts.Uint(), row.Slot())
	tx.Count(Jobs, j.Queue, existsColumn, 0)
	if j.State != stateReady {
		j.count(tx, -1)
	}
}

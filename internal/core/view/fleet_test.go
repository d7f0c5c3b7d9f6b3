package view_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// fleet is partitions that split, and whose messages are as late as the test likes. The queue "q"
// is popped, and the jobs of "starts" become runs of "w".
type fleet struct {
	*testing.T
	rand   *rand.Rand
	parts  []*half
	now    int64
	serial int
	// worker is the lease of each partition's worker.
	worker map[*half]uint64
	// bounds are the newest limits, and version is their last change. handed is what has been handed out
	// while those of its time were in force everywhere. Both are by scope.
	bounds  map[string]*api.Limit
	version uint64
	handed  map[string][]handout
	// pending is the work that has not ended, by payload or run id.
	pending map[string]*task
}

type handout struct {
	*task
	attempt int
	at      int64
	version uint64
}

type task struct {
	name, queue, workflow, key string
	attempt                    int
	// A job is out while it has a lease, and a run once it has begun, held or not.
	lease    string
	leaseEnd int64
	begun    bool
	hold     *api.Hold
}

func (w *task) out(now int64) bool { return w.begun || w.lease != "" && now < w.leaseEnd }

func newFleet(t *testing.T, seed uint64) *fleet {
	f := &fleet{T: t, rand: rand.New(rand.NewPCG(seed, 0)), parts: []*half{wholePartition(t)}, worker: map[*half]uint64{}, pending: map[string]*task{}}
	f.bounds, f.handed = map[string]*api.Limit{}, map[string][]handout{}
	f.split(f.parts[0])
	return f
}

func oneOf[T any](f *fleet, among ...T) T { return among[f.rand.IntN(len(among))] }

func (f *fleet) owner(slot uint32) *half {
	return f.parts[slices.IndexFunc(f.parts, func(h *half) bool { return h.slots.Has(slot) })]
}

func (f *fleet) do(h *half, op proto.Message) *api.Reply {
	f.serial++
	h.number = uint64(f.serial)
	cmd := h.command(effect(op))
	if err := cmd.Check(); err != nil {
		f.Fatal(err)
	}
	return f.owner(cmd.Slot).send(cmd)
}

func (f *fleet) must(h *half, op proto.Message) *api.Result {
	f.Helper()
	reply := f.do(h, op)
	if reply.Error != nil {
		f.Fatalf("%v: %v", op, reply.Error)
	}
	return reply.Results[0]
}

func (f *fleet) ask(h *half, op proto.Message) *api.Reply {
	q := query(op)
	q.Namespace, q.Slot, q.SlotEnd = api.DefaultNamespace, h.slots.From, h.slots.End
	reply, _ := h.machine.Query(q)
	return reply
}

func (f *fleet) split(h *half) {
	split := &viewpb.Split{Partition: uint32(len(f.parts) + 1), Slot: (h.slots.From + h.slots.End) / 2, SlotEnd: h.slots.End}
	h.apply(&viewpb.Entry{Split: split})
	upper := newHalf(f.T, state.Slots{From: split.Slot, End: split.SlotEnd}, h)
	upper.apply(&viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: split.Partition}})
	h.slots.End, f.parts, f.worker[upper] = split.Slot, append(f.parts, upper), f.worker[h]
}

// carry delivers up to n of one partition's messages for another, and tells whether there were any.
func (f *fleet) carry(from, to *half, n int) bool {
	batch, done := &viewpb.RelayBatch{Slot: to.slots.From, SlotEnd: to.slots.End}, new(viewpb.Entry)
	from.machine.Unsent(0, func(m *viewpb.RelayMessage) bool {
		if to.slots.Has(m.Slot) {
			batch.Messages, done.Delivered = append(batch.Messages, m), append(done.Delivered, m.Number)
		}
		return len(batch.Messages) < n
	})
	if len(batch.Messages) > 0 {
		to.apply(&viewpb.Entry{Relayed: [][]byte{api.Encode(batch)}})
		from.apply(done)
	}
	return len(batch.Messages) > 0
}

// pass moves the clocks, and logs entries where something is due. It tells whether anything was.
func (f *fleet) pass(ms int64) (busy bool) {
	f.now += ms
	for _, h := range f.parts {
		h.at.Now, h.at.Steady = h.at.Now+ms, h.at.Steady+ms
		for min(h.machine.NextDue()) <= h.at.Now {
			h.apply(new(viewpb.Entry))
			busy = true
		}
	}
	return busy
}

func (f *fleet) settle() {
	for busy := true; busy; {
		busy = f.pass(0)
		for i := range len(f.parts) * len(f.parts) {
			busy = f.carry(f.parts[i/len(f.parts)], f.parts[i%len(f.parts)], api.MaxPage) || busy
		}
	}
}

func (f *fleet) add(queue, workflow, key string) *task {
	w := &task{name: fmt.Sprint("task-", f.serial), queue: queue, workflow: workflow, key: key}
	f.pending[w.name] = w
	switch {
	case queue == "":
		f.must(f.parts[0], &api.Start{RunId: w.name, Workflow: workflow, Input: []byte(w.name), FairnessKey: key})
	case workflow == "":
		f.must(f.parts[0], &api.Push{Queue: queue, Route: w.name, Payload: []byte(w.name), FairnessKey: key, MaxAttempts: 2})
	default:
		// No run id can carry a route with a brace, so such a run may begin in another partition.
		push := &api.Push{Queue: queue, Route: w.name + oneOf(f, "", "", "}"), Payload: []byte(w.name), FairnessKey: key}
		for range oneOf(f, 1, 1, 2) { // A second job for the same run starts nothing.
			if push.Route == w.name {
				push.RunId = w.name
			}
			f.must(f.parts[0], push)
			if push.RunId == "" {
				break
			}
		}
	}
	return w
}

// take pops and claims in one partition, and gives what it got.
func (f *fleet) take(h *half, n uint32) (got []*task) {
	leaseMs := oneOf[int64](f, 50, 3_600_000)
	for _, job := range f.must(h, &api.Pop{Queue: "q", Limit: n, LeaseMs: leaseMs}).GetPop().Jobs {
		w := f.pending[string(job.Payload)]
		w.lease, w.leaseEnd, got = job.Lease, f.now+leaseMs, append(got, w)
	}
	if f.worker[h] == 0 {
		f.worker[h] = f.must(h, &api.Renew{LeaseMs: api.MaxMemberLease.Milliseconds()}).GetRenew().Lease
	}
	claim := &api.Claim{Lease: f.worker[h], Limit: n, Sources: []*api.Claim_Source{{Workflow: "w", Queue: "starts"}}}
	for _, run := range f.must(h, claim).GetClaim().Runs {
		w := f.pending[string(run.Input)]
		w.hold = run.Hold
		if !w.begun {
			w.begun, got = true, append(got, w)
		}
	}
	for _, w := range got {
		w.attempt++
		// The limits of "starts" are not judged, since a job may leave it long before its run is seen.
		scope := &api.LimitScope{Queue: "q"}
		if w.workflow != "" {
			scope = &api.LimitScope{Workflow: w.workflow}
		}
		f.judge(scope, w)
		if w.key != "" {
			scope.Key = w.key
			f.judge(scope, w)
		}
	}
	return got
}

func (f *fleet) end(w *task) {
	if w.hold != nil {
		f.must(f.parts[0], &api.Finish{Hold: w.hold, Outcome: &api.Finish_Result{}})
	} else if w.lease == "" || f.do(f.parts[0], &api.Ack{Lease: w.lease}).Error != nil {
		return
	}
	f.ended(w)
}

func (f *fleet) ended(w *task) {
	w.hold, w.lease, w.begun = nil, "", false
	delete(f.pending, w.name)
}

// loseWorker ends the lease of a partition's worker.
func (f *fleet) loseWorker(h *half) {
	f.must(h, &api.Renew{Lease: f.worker[h], GiveUp: true})
	delete(f.worker, h)
	for _, w := range f.pending {
		if w.hold != nil && h.owns(w.hold.RunId) {
			w.hold = nil
		}
	}
}

// judge holds a task that has just been handed out to the bound of one of its scopes.
func (f *fleet) judge(scope *api.LimitScope, w *task) {
	b := f.bounds[nameOfScope(scope)]
	if b.Lifted() && scope.Key != "" {
		b = f.bounds[nameOfScope(&api.LimitScope{Queue: scope.Queue, Workflow: scope.Workflow, EachKey: true})]
	}
	if b.Lifted() || f.ask(f.owner(api.Slots-1), new(api.ListLimits)).GetListLimits().Version < f.version {
		return
	}
	handed := append(f.handed[nameOfScope(scope)], handout{w, w.attempt, f.now, f.version})
	f.handed[nameOfScope(scope)] = handed
	var out, since int
	for _, h := range slices.Backward(handed) {
		if h.attempt == h.task.attempt && h.out(f.now) {
			out++
		}
		since++
		if h.version == f.version && b.Rate != 0 && float64(since) > float64(b.Burst)+b.Rate*float64(f.now-h.at)/1000 {
			f.Fatalf("%d were handed out within %d ms, under %v", since, f.now-h.at, b)
		}
	}
	if b.Concurrency != 0 && out > int(b.Concurrency) {
		f.Fatalf("%d are out at once, under %v", out, b)
	}
}

func nameOfScope(scope *api.LimitScope) string { return string(scope.AppendKey(nil)) }

func (f *fleet) set(l *api.Limit) {
	f.version, f.bounds[nameOfScope(l.Scope)] = f.must(f.owner(0), l).GetSetLimit().Version, l
}

// setSome sets, changes or lifts a limit.
func (f *fleet) setSome(scope *api.LimitScope) {
	l := &api.Limit{Scope: scope, Concurrency: oneOf[uint32](f, 0, 0, 1, 1, 4, 50)}
	if oneOf(f, true, false) {
		l.Rate, l.Burst = oneOf(f, 2.0, 30), oneOf[uint32](f, 1, 3)
	}
	f.set(l)
}

// meddle ends, releases, continues, cancels, pauses or terminates a task, in whatever state it is.
func (f *fleet) meddle(w *task) {
	control := func(action api.Control_Action) { f.must(f.parts[0], &api.Control{RunId: w.name, Action: action}) }
	switch n := f.rand.IntN(8); {
	case n < 3 && w.lease != "": // The second time, it becomes a dead letter.
		f.do(f.parts[0], &api.Release{Lease: w.lease, DelayMs: new(oneOf[int64](f, 0, 20))})
		w.lease = ""
	case n == 0 && w.hold != nil:
		f.must(f.parts[0], &api.Finish{Hold: w.hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte(w.name)}})
		w.hold = nil
	case n > 3 && w.out(f.now):
		f.end(w)
	case w.queue != "":
	case n == 1:
		control(api.Control_ACTION_TERMINATE)
		f.ended(w)
	case n == 2:
		control(api.Control_ACTION_CANCEL)
	default:
		control(api.Control_ACTION_PAUSE)
		if w.hold != nil {
			f.must(f.parts[0], &api.Yield{Hold: w.hold, Reason: &api.Yield_Waiting{}})
			w.hold = nil
		}
		control(api.Control_ACTION_RESUME)
	}
}

func (f *fleet) usages() (all []*api.Usage) {
	for _, h := range f.parts {
		all = append(all, f.ask(h, &api.ListUsage{Limit: api.MaxPage}).GetListUsage().Usages...)
	}
	return all
}

// finish does all the work, and demands that nothing is ever held back without a cause, and nothing is left.
func (f *fleet) finish(tasks []*task) {
	for rounds := 0; len(f.pending) > 0 || len(f.usages()) > 0 || rounds < 3; rounds++ {
		f.settle()
		for _, u := range f.usages() {
			if u.Held > 0 && u.Cause == api.Usage_CAUSE_UNSPECIFIED || rounds > 4*len(tasks) {
				f.Fatalf("after %d rounds, there is %v", rounds, u)
			}
		}
		if rounds > 4*len(tasks) {
			f.Fatalf("%d tasks are lost", len(f.pending))
		}
		for _, h := range f.parts {
			f.must(h, &api.Redrive{Queue: "q"})
			f.take(h, 10)
		}
		for _, w := range tasks {
			if w.out(f.now) {
				f.end(w)
			}
		}
		f.pass(500)
	}
	f.settle()
	f.pass(10_000)
	for _, h := range f.parts {
		for key := range h.store.Scan([]byte{byte(limit.Gates)}, []byte{byte(limit.Retries + 1)}) { // The later tables count messages.
			f.Fatalf("the row %q is left", key)
		}
	}
}

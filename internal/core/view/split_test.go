package view_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

const middle = api.Slots / 2

// half is a partition's views, before or after a split.
type half struct {
	t       *testing.T
	store   *store.Store
	machine *view.Machine
	at      state.Time
	slots   state.Slots
	number  uint64
	// term is counted from 0 here.
	term uint64
	// leaderless leaves recounts to the test.
	leaderless bool
}

func newHalf(t *testing.T, slots state.Slots, from *half) *half {
	h := &half{t: t, store: store.NewMemory(), slots: slots, at: state.Time{Now: 1_799_020_800_000, Steady: 1}}
	t.Cleanup(func() { h.store.Close() })
	if from != nil {
		h.at, h.number = from.at, from.number
		for key, value := range from.store.Scan([]byte{1}, []byte{0xFF}) {
			h.store.Put(key, value)
		}
	}
	h.machine = view.New(h.store)
	return h
}

func wholePartition(t *testing.T) *half {
	h := newHalf(t, state.Slots{End: api.Slots}, nil)
	h.apply(&viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: 1, SlotEnd: api.Slots, Settings: api.DefaultSettings()}})
	return h
}

func (h *half) split() []*half {
	h.apply(&viewpb.Entry{Split: &viewpb.Split{Partition: 2, Slot: middle, SlotEnd: api.Slots}})
	upper := newHalf(h.t, state.Slots{From: middle, End: api.Slots}, h)
	upper.apply(&viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: 2}})
	h.slots.End = middle
	return []*half{h, upper}
}

// recount does all the work that a leader would do off its loop.
func (h *half) recount() *viewpb.Deductions {
	for {
		work, next := h.machine.Recount()
		if work == nil {
			return next
		}
		if err := work(); err != nil {
			h.t.Fatal(err)
		}
	}
}

func (h *half) apply(entry *viewpb.Entry) *view.Applied {
	if work, _ := h.machine.Scout(); work != nil {
		if err := work(); err != nil {
			h.t.Fatal(err)
		}
	}
	if _, entry.SweepTo = h.machine.Scout(); !h.leaderless {
		entry.Deductions = h.recount()
	}
	applied, err := h.machine.Apply(h.at, 1+h.term, api.Encode(entry))
	if err != nil {
		h.t.Fatal(err)
	}
	return applied
}

func (h *half) command(effect *api.Effect) *api.Command {
	h.number++
	cmd := &api.Command{Namespace: api.DefaultNamespace, Slot: h.slots.From, Effects: []*api.Effect{effect}}
	cmd.Id = &api.RequestId{Session: make([]byte, api.SessionBytes), Number: h.number, FirstSentMs: h.at.Now}
	if err := cmd.Address(nil); err != nil {
		h.t.Fatal(err)
	}
	return cmd
}

func (h *half) send(cmd *api.Command) *api.Reply {
	reply := new(api.Reply)
	if err := reply.UnmarshalVT(h.machine.CompleteReply(cmd, h.apply(&viewpb.Entry{Commands: [][]byte{api.Encode(cmd)}}).Commands[0])); err != nil {
		h.t.Fatal(err)
	}
	return reply
}

func (h *half) do(effect *api.Effect) *api.Result {
	h.t.Helper()
	reply := h.send(h.command(effect))
	if reply.Error != nil {
		h.t.Fatal(reply.Error)
	}
	return reply.Results[0]
}

func (h *half) pop(limit uint32) []*api.Job {
	return h.do(&api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q", Limit: limit, LeaseMs: 3_600_000}}}).GetPop().Jobs
}

func (h *half) count() *api.QueueInfo {
	reply, _ := h.machine.Query(&api.Query{
		Namespace: api.DefaultNamespace, Slot: h.slots.From, SlotEnd: h.slots.End,
		Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: "q"}},
	})
	return reply.GetQueue()
}

func (h *half) owns(name string) bool { return h.slots.Has(api.NameSlot(api.DefaultNamespace, name)) }

func (h *half) finishSweep() {
	for h.machine.Sweeping() {
		h.apply(new(viewpb.Entry))
	}
}

// manyNames is enough for a sweep to take many entries.
const manyNames = 3000

func nameOf(i int) string { return fmt.Sprint("name-", i) }

func pushOf(i int, priority uint32, delayMs int64) *api.Effect {
	push := &api.Push{Queue: "q", Route: nameOf(i), Payload: []byte(nameOf(i)), FairnessKey: fmt.Sprint(i % 5), Priority: priority, DelayMs: delayMs}
	return &api.Effect{Kind: &api.Effect_Push{Push: push}}
}

func TestEachJobGoesToOneHalfEvenWhileTheOtherStillHasItsRows(t *testing.T) {
	whole := wholePartition(t)
	for i := range manyNames {
		// The top priority has only jobs of the upper half, which must not hold up the lower.
		priority := uint32(i % 2)
		if api.NameSlot(api.DefaultNamespace, nameOf(i)) >= middle && i%3 == 0 {
			priority = 2
		}
		whole.do(pushOf(i, priority, int64(i%7/6*1000)))
	}
	taken := whole.pop(100)
	for _, h := range whole.split() {
		h.at.Now, h.at.Steady = h.at.Now+2000, h.at.Steady+2000
		first := h.pop(1)
		if len(first) == 0 || !h.count().Overcounted {
			t.Fatalf("during the sweep, a pop gave %v, and the counts are %v", first, h.count())
		}
		for jobs := first; len(jobs) > 0; jobs = h.pop(300) {
			for _, job := range jobs {
				if !h.owns(string(job.Payload)) {
					t.Fatalf("the half from %d gave out %s", h.slots.From, job.Payload)
				}
			}
			taken = append(taken, jobs...)
		}
		for h.count().Overcounted {
			h.apply(new(viewpb.Entry))
		}
		own := len(slices.DeleteFunc(slices.Clone(taken), func(job *api.Job) bool { return !h.owns(string(job.Payload)) }))
		if c := h.count(); c.Leased != uint64(own) || c.Ready+c.Waiting != 0 {
			t.Fatalf("the half from %d has %d leased jobs, and counts %v", h.slots.From, own, c)
		}
	}
	slices.SortFunc(taken, func(a, b *api.Job) int { return bytes.Compare(a.Payload, b.Payload) })
	if distinct := slices.CompactFunc(slices.Clone(taken), func(a, b *api.Job) bool { return a.Id == b.Id }); len(taken) != manyNames || len(distinct) != manyNames {
		t.Fatalf("%d jobs were leased, %d of them distinct", len(taken), len(distinct))
	}
}

func TestAHalfHasAReadyJobExactlyWhileAPopFindsOne(t *testing.T) {
	whole := wholePartition(t)
	whole.fill(manyNames, func(i int) proto.Message { return pushOf(i, uint32(i%2), 0).GetPush() })
	lower := whole.split()[0]
	poll := lower.command(effect(&api.Pop{Queue: "q"}))
	for found := true; found; {
		has := lower.machine.HasReadyJob(poll)
		if found = len(lower.pop(api.MaxPage)) > 0; found != has {
			t.Fatalf("a pop found jobs: %v, but HasReadyJob said %v", found, has)
		}
	}
	if lower.machine.EstimateWork(poll) == 0 {
		t.Fatal("the other half's jobs were swept before they could mislead")
	}
}

func TestEachRunWakesInOneHalfAndALeaseGoesOnInBoth(t *testing.T) {
	whole := wholePartition(t)
	for i := range manyNames {
		whole.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: nameOf(i), Workflow: "w", DelayMs: int64(i % 2 * 1000)}}})
	}
	open := &api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 3_600_000}}}
	claim := func(lease uint64) *api.Effect {
		return &api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: lease, Limit: 400, Sources: []*api.Claim_Source{{Workflow: "w"}}}}}
	}
	old := whole.do(open).GetRenew().Lease
	whole.do(claim(old))

	claimed := map[string]int{}
	for _, h := range whole.split() {
		if end := h.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{Lease: old, GiveUp: true}}}).GetRenew().SlotEnd; end != h.slots.End {
			t.Fatalf("the half that ends at %d says %d", h.slots.End, end)
		}
		h.at.Now, h.at.Steady = h.at.Now+2000, h.at.Steady+2000
		lease := h.do(open).GetRenew().Lease
		for range 30 {
			for _, run := range h.do(claim(lease)).GetClaim().Runs {
				claimed[run.Hold.RunId]++
			}
		}
	}
	for i := range manyNames {
		if n := claimed[nameOf(i)]; n != 1 {
			t.Fatalf("%s was claimed %d times", nameOf(i), n)
		}
	}
}

func TestASweepLeavesEachRowOfASlotInOneHalf(t *testing.T) {
	whole := wholePartition(t)
	var commands []*api.Command
	for i := range manyNames / 4 {
		for _, effect := range []*api.Effect{
			{Kind: &api.Effect_Put{Put: &api.Put{Key: nameOf(i), TtlMs: 60_000}}},
			{Kind: &api.Effect_Append{Append: &api.Append{Stream: nameOf(i), Records: [][]byte{{1}}}}},
			{Kind: &api.Effect_Start{Start: &api.Start{RunId: nameOf(i), Workflow: "w"}}},
			pushOf(i, 0, 0),
		} {
			cmd := whole.command(effect)
			cmd.IdempotencyKey, commands = fmt.Sprint(len(commands)), append(commands, cmd)
			whole.send(cmd)
		}
	}
	schemas := view.Schemas()
	// The other half's changes stay until they leave the watch window.
	rowsOf := func(h *half, slots state.Slots) (rows []string) {
		for key, value := range h.store.Scan([]byte{1}, []byte{0xFF}) {
			if slot := state.Key(key).Slot(); slots.Has(slot) && (h.slots.Has(slot) || schemas[state.Table(key[0])].Name != "changes") {
				rows = append(rows, string(key)+string(value))
			}
		}
		return rows
	}
	all := state.Slots{End: api.Slots}
	before := newHalf(t, all, whole)
	for _, h := range whole.split() {
		for _, cmd := range commands[:40] { // A retry applies nothing, wherever it lands.
			if code := h.send(cmd).Error.GetCode(); (code == api.Code_CODE_MOVED) == h.slots.Has(cmd.Slot) {
				t.Fatalf("the half from %d answered a retry for slot %d with %v", h.slots.From, cmd.Slot, code)
			}
		}
		h.finishSweep()
		got, want := rowsOf(h, all), rowsOf(before, h.slots)
		undoMovesUp(got, want)
		if !slices.Equal(got, want) {
			t.Fatalf("the half from %d has %d rows, and should have %d", h.slots.From, len(got), len(want))
		}
		for range 2 { // A job that has moved too far up would be behind the place of service, where no pop finds it.
			h.pop(api.MaxPage)
		}
		if c := h.count(); c.Ready != 0 || c.Leased == 0 {
			t.Fatalf("after its pops, the half from %d counts %v", h.slots.From, c)
		}
		for h.pass(2 * api.DefaultSettings().WatchWindowMs); min(h.machine.NextDue()) <= h.at.Now; {
			h.apply(new(viewpb.Entry))
		}
		for key := range h.store.Scan([]byte{1}, []byte{0xFF}) {
			if slot := state.Key(key).Slot(); all.Has(slot) && !h.slots.Has(slot) {
				t.Fatalf("after the watch window, the half from %d has the row %q", h.slots.From, key)
			}
		}
	}
}

// undoMovesUp gives the first item of each fairness key the turn that it had, if it now has an earlier one. The sweep moves it up over the other half's.
func undoMovesUp(got, want []string) {
	const turnBytes, arrivalAndSlotBytes = 8, 8 + 2
	schemas, seen := view.Schemas(), map[[2]string]bool{}
	for _, row := range want {
		if schemas[state.Table(row[0])].Name != "job-tickets" {
			continue
		}
		turn := len(row) - len(strings.SplitN(row, "\x00", 4)[3]) + 1 // after the namespace, the line's two names and the priority
		line, rest := row[:turn], row[turn+turnBytes:]
		key, _, _ := strings.Cut(rest[arrivalAndSlotBytes:], "\x00")
		if seen[[2]string{line, key}] {
			continue
		}
		seen[[2]string{line, key}] = true
		if i := slices.IndexFunc(got, func(r string) bool { return r < row && strings.HasPrefix(r, line) && r[turn+turnBytes:] == rest }); i >= 0 {
			got[i] = row
		}
	}
	slices.Sort(got)
}

// The other half keeps such runs for as long as the lease lives, and the worker would never hear of them.
func TestAClaimWhoseAnswerIsLostInASplitEndsItsLease(t *testing.T) {
	whole := wholePartition(t)
	const runs = 16
	for i := range runs {
		whole.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: nameOf(i), Workflow: "w"}}})
	}
	lease := whole.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 3_600_000}}}).GetRenew().Lease
	claim := whole.command(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: lease, Limit: runs, Sources: []*api.Claim_Source{{Workflow: "w"}}}}})
	whole.send(claim)
	whole.split()
	for _, when := range []string{"before", "after"} {
		if reply := whole.send(claim); reply.Error.GetCode() != api.Code_CODE_LEASE_LOST {
			t.Fatalf("%s the sweep, the retry got %.200v", when, reply)
		}
		whole.finishSweep()
	}
}

func TestRunsAreListedOnceInASplitAndCountsSayWhenTheyAreTooHigh(t *testing.T) {
	whole := wholePartition(t)
	for i := range manyNames {
		whole.at.Now++
		whole.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: nameOf(i), Workflow: "w"}}})
	}
	for _, h := range whole.split() {
		ask := func(q *api.Query) *api.Reply {
			q.Namespace, q.Slot, q.SlotEnd = api.DefaultNamespace, h.slots.From, h.slots.End
			reply, _ := h.machine.Query(q)
			return reply
		}
		var own int
		for i := range manyNames {
			if h.owns(nameOf(i)) {
				own++
			}
		}
		for sweeping := true; sweeping; h.apply(new(viewpb.Entry)) {
			sweeping = h.machine.Sweeping()
			counts := ask(&api.Query{Kind: &api.Query_CountRuns{CountRuns: &api.CountRuns{}}}).GetCountRuns().Workflows[0]
			if counts.Overcounted && !sweeping || !counts.Overcounted && int(counts.Ready) != own {
				t.Fatalf("the half from %d has %d runs, and counts %v", h.slots.From, own, counts)
			}
			var listed int
			for list, more := (&api.ListRuns{Status: api.RunStatus_RUN_STATUS_READY, Limit: api.MaxPage}), true; more; more = len(list.Page) > 0 {
				page := ask(&api.Query{Kind: &api.Query_ListRuns{ListRuns: list}}).GetListRuns()
				listed, list.Page = listed+len(page.Runs), page.NextPage
			}
			if listed != own {
				t.Fatalf("the half from %d has %d runs, and lists %d", h.slots.From, own, listed)
			}
		}
	}
}

func TestEachHalfEndsUpCountingOnlyItsOwn(t *testing.T) {
	whole := wholePartition(t)
	for i := range 100 {
		whole.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: nameOf(i), Workflow: "w"}}})
		whole.do(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: nameOf(i), Route: nameOf(i)}}})
	}
	undone := whole.command(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "{r}/undone", Workflow: "undone"}}})
	undone.Effects = append(undone.Effects, &api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "{r}/none", Name: "s"}}})
	if applied := whole.apply(&viewpb.Entry{Commands: [][]byte{api.Encode(undone)}}); applied.Tally != (state.Tally{}) {
		t.Errorf("a command that failed has left %+v", applied.Tally)
	}
	for _, h := range whole.split() {
		h.finishSweep()
		var census view.Census
		for h.machine.TakeCensus(&census, h.at) {
		}
		var own int
		for i := range 100 {
			if h.owns(nameOf(i)) {
				own++
			}
		}
		if len(census.Queues) != own || len(census.Workflows) != 1 || census.Workflows[0].Ready != int64(own) {
			t.Errorf("the half from %d has %d runs and queues, and counts %v and %d", h.slots.From, own, census.Workflows, len(census.Queues))
		}
	}
}

// routeIn gives a route of a half's slots.
func routeIn(slots state.Slots) string {
	for i := 0; ; i++ {
		if slots.Has(api.NameSlot(api.DefaultNamespace, nameOf(i))) {
			return nameOf(i)
		}
	}
}

var (
	lowerRoute = routeIn(state.Slots{End: middle})
	upperRoute = routeIn(state.Slots{From: middle, End: api.Slots})
)

func TestASweepOvertakesAWriterWhoAddsRowsInFrontOfIt(t *testing.T) {
	for name, records := range map[string][][]byte{
		"many rows":  make([][]byte, 1000),
		"large rows": slices.Repeat([][]byte{make([]byte, api.MaxValueBytes)}, 2),
	} {
		h := wholePartition(t).split()[0]
		const enough = 20
		for entries := 0; h.machine.Sweeping(); entries++ {
			if entries == enough {
				t.Fatalf("%s: the sweep has not ended", name)
			}
			h.do(effect(&api.Append{Stream: lowerRoute, Records: records}))
		}
	}
}

// crowd is enough rows with the longest names for a scan over them to take four times state.YieldWork.
const crowd = 4 * state.YieldWork / (api.MaxNameBytes + api.RowWorkBytes)

var longName = strings.Repeat("n", api.MaxNameBytes)

// fill applies so many effects, in commands as large as they may be.
func (h *half) fill(n int, one func(i int) proto.Message) {
	for i := 0; i < n; {
		cmd := h.command(effect(one(i)))
		for i++; i < n && len(cmd.Effects) < api.MaxOperations; i++ {
			cmd.Effects = append(cmd.Effects, effect(one(i)))
		}
		if err := h.send(cmd).Error; err != nil {
			h.t.Fatal(err)
		}
	}
}

// try logs a command once, and gives its one result unless the entry has left it unfinished.
func (h *half) try(cmd *api.Command) (_ *api.Result, answered bool) {
	if h.apply(&viewpb.Entry{Commands: [][]byte{api.Encode(cmd)}}).Unfinished {
		return nil, false
	}
	return h.send(cmd).Results[0], true
}

func (h *half) ask(op proto.Message) *api.Reply {
	q := query(op)
	q.Namespace, q.Slot, q.SlotEnd = api.DefaultNamespace, h.slots.From, h.slots.End
	reply, _ := h.machine.Query(q)
	return reply
}

func (h *half) pass(ms int64) {
	h.at.Now, h.at.Steady = h.at.Now+ms, h.at.Steady+ms
	h.apply(new(viewpb.Entry))
}

// keepLower splits the partition, and goes on as its lower half.
func (h *half) keepLower() {
	h.apply(&viewpb.Entry{Split: &viewpb.Split{Partition: 2, Slot: middle, SlotEnd: api.Slots}})
	h.slots.End = middle
}

// inSteps calls step until that is done, which must be long before the sweep could have helped. No call may do much work.
func (h *half) inSteps(what string, step func() (done bool)) {
	h.t.Helper()
	for range 12 {
		before := h.machine.Work()
		done := step()
		if work := h.machine.Work() - before; work > 2*state.YieldWork {
			h.t.Fatalf("%s did %d bytes of work at once", what, work)
		}
		if done {
			return
		}
	}
	h.t.Fatalf("%s gets nowhere", what)
}

func TestJobsAreFoundInStepsBehindManyOfTheOtherHalf(t *testing.T) {
	for _, dead := range []bool{false, true} {
		h := wholePartition(t)
		h.fill(crowd, func(int) proto.Message { return &api.Push{Queue: longName, Route: upperRoute, MaxAttempts: 1} })
		own := h.do(effect(&api.Push{Queue: longName, Route: lowerRoute, MaxAttempts: 1})).GetPush().JobId
		for dead && h.ask(&api.DescribeQueue{Queue: longName}).GetQueue().Dead <= crowd {
			h.do(effect(&api.Pop{Queue: longName, Limit: api.MaxPage, LeaseMs: 1}))
			h.pass(2)
		}
		h.keepLower()
		if !dead {
			h.inSteps("a list of queues", func() bool { return len(h.ask(new(api.ListQueues)).GetListQueues().Queues) == 1 })
			pop := h.command(effect(&api.Pop{Queue: longName}))
			h.inSteps("a pop", func() bool {
				reply, answered := h.try(pop)
				if answered && len(reply.GetPop().Jobs) != 1 {
					t.Fatalf("the pop got %v", reply)
				}
				return answered
			})
			continue
		}
		list := new(api.ListDeadResult)
		h.inSteps("a list of dead letters", func() bool {
			list = h.ask(&api.ListDead{Queue: longName, After: list.After}).GetListDead()
			return !list.More
		})
		if len(list.Jobs) != 1 || list.Jobs[0].Id != own {
			t.Fatalf("the list ends with %v", list)
		}
		redrive := h.command(effect(&api.Redrive{Queue: longName}))
		h.inSteps("a redrive", func() bool {
			reply, answered := h.try(redrive)
			if answered && reply.GetRedrive().Jobs != 1 {
				t.Fatalf("the redrive got %v", reply)
			}
			return answered
		})
	}
}

func TestRunsAreFoundInStepsBehindManyOfTheOtherHalf(t *testing.T) {
	for _, status := range []string{"ready", "blocked", "held"} {
		h := wholePartition(t)
		open := func() uint64 { return h.do(effect(&api.Renew{LeaseMs: 3_600_000})).GetRenew().Lease }
		claimOf := func(lease uint64) *api.Effect {
			return effect(&api.Claim{Lease: lease, Limit: api.MaxPage, Sources: []*api.Claim_Source{{Workflow: "w"}}})
		}
		h.fill(crowd, func(i int) proto.Message {
			return &api.Start{RunId: fmt.Sprintf("a{%s}%0480d", upperRoute, i), Workflow: "w"}
		})
		h.do(effect(&api.Start{RunId: "b{" + lowerRoute + "}", Workflow: "w"}))
		old, holds := open(), []*api.Hold(nil)
		for status != "ready" && len(holds) <= crowd {
			for _, run := range h.do(claimOf(old)).GetClaim().Runs {
				holds = append(holds, run.Hold)
			}
		}
		for i := 0; status == "blocked" && i < len(holds); i++ {
			h.do(effect(&api.Yield{Hold: holds[i], Reason: &api.Yield_Blocked{Blocked: new(api.Failure)}}))
		}
		h.keepLower()
		h.inSteps("a renewal", func() bool { return h.do(effect(&api.Renew{Lease: old, LeaseMs: 1000, DozeMs: 1000})) != nil })
		h.inSteps("giving a lease up", func() bool { return h.do(effect(&api.Renew{Lease: old, GiveUp: true})) != nil })
		lease := open()
		h.inSteps("a claim of a run that is "+status, func() bool {
			h.at.Now, h.at.Steady = h.at.Now+1, h.at.Steady+1
			claim := h.command(claimOf(lease))
			applied := h.apply(&viewpb.Entry{Polls: [][]byte{api.Encode(claim)}})
			if len(applied.Polls) == 0 {
				return false
			}
			if applied.Polls[0] == nil && status != "held" {
				t.Fatalf("the claim is parked, though a run is %s", status)
			}
			return applied.Polls[0] != nil
		})
	}
}

func TestChoresPassOverTheOtherHalfsRowsInSteps(t *testing.T) {
	h := wholePartition(t)
	h.fill(crowd, func(i int) proto.Message { return &api.Put{Key: fmt.Sprintf("{%s}%0480d", upperRoute, i)} })
	h.fill(crowd, func(i int) proto.Message {
		return &api.Append{Stream: fmt.Sprintf("{%s}%0480d", upperRoute, i), Records: [][]byte{nil}}
	})
	h.keepLower()
	settings := api.DefaultSettings()
	settings.StreamRetentionMs = 1000
	h.at.Now, h.at.Steady = h.at.Now+2*settings.WatchWindowMs, h.at.Steady+2*settings.WatchWindowMs
	entry := &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 2, Partition: 1, Settings: settings}}
	for ; h.machine.Sweeping(); entry = new(viewpb.Entry) {
		if work := h.apply(entry).ItemWork; work > 2*state.YieldWork {
			t.Fatalf("a chore did %d bytes of work", work)
		}
	}
}

// outbox takes the messages that a half has not yet sent.
func (h *half) outbox() (messages []*viewpb.RelayMessage) {
	entry := new(viewpb.Entry)
	h.machine.Unsent(0, func(m *viewpb.RelayMessage) bool {
		messages, entry.Delivered = append(messages, m), append(entry.Delivered, m.Number)
		return true
	})
	h.apply(entry)
	return messages
}

func TestLimitsReachTheirGatesAndAsksBehindManyOfTheOtherHalf(t *testing.T) {
	h := wholePartition(t)
	limit := &api.Limit{Scope: &api.LimitScope{Queue: longName, EachKey: true}, Concurrency: 1}
	h.do(effect(limit))
	var keys []string // The gates of all but the last are in the upper half.
	for i := 0; len(keys) <= crowd; i++ {
		if key := fmt.Sprintf("%06d", i); api.RouteSlot(api.DefaultNamespace, longName+key) < middle == (len(keys) == crowd) {
			keys = append(keys, key)
		}
	}
	h.fill(crowd, func(i int) proto.Message { return &api.Push{Queue: longName, Route: upperRoute, FairnessKey: keys[i]} })
	h.fill(2, func(int) proto.Message {
		return &api.Push{Queue: longName, Route: lowerRoute, FairnessKey: keys[crowd]}
	})
	asks := api.Encode(&viewpb.RelayBatch{SlotEnd: api.Slots, Messages: h.outbox()})
	for len(h.apply(&viewpb.Entry{Relayed: [][]byte{asks}}).Relayed[0]) > 0 { // It is refused until all of it is applied.
	}
	h.outbox() // The grants are lost, so every job still asks.
	h.keepLower()

	// leadsTo wants an entry to make the half send itself so many messages, long before the sweep could have helped.
	leadsTo := func(messages int, entry *viewpb.Entry) {
		if work := h.apply(entry).ItemWork; work > 2*state.YieldWork {
			t.Fatalf("an item did %d bytes of work", work)
		}
		for range 10 {
			messages -= len(slices.DeleteFunc(h.outbox(), func(m *viewpb.RelayMessage) bool { return !h.slots.Has(m.Slot) }))
		}
		if messages != 0 {
			t.Fatalf("after %.100v, %d messages are missing", entry, messages)
		}
	}
	limit.Concurrency = 2
	leadsTo(1, &viewpb.Entry{Commands: [][]byte{api.Encode(h.command(effect(limit)))}})
	leadsTo(2, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 2, Partition: 1, Settings: api.DefaultSettings(), Recovered: 1}})
}

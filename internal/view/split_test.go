package view_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/store"
	"keelson.dev/keelson/internal/view"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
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

func (h *half) apply(entry *viewpb.Entry) *view.Applied {
	applied, err := h.machine.Apply(h.at, 1, api.Encode(entry))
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
	rowsOf := func(h *half, slots state.Slots) (rows []string) {
		for key, value := range h.store.Scan([]byte{1}, []byte{0xFF}) {
			if slots.Has(state.Key(key).Slot()) {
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
		if got, want := rowsOf(h, all), rowsOf(before, h.slots); !slices.Equal(got, want) {
			t.Fatalf("the half from %d has %d rows, and should have %d", h.slots.From, len(got), len(want))
		}
	}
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

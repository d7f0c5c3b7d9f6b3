package view_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view5"
)

const week = 7 * 24 * 3_600_000

func (h *half) flush() {
	f := h.store.Freeze()
	if err := f.Write(); err != nil {
		h.t.Fatal(err)
	}
	h.store.Finish(f)
}

func (h *half) rowsOf(name string) (rows int) {
	for table, schema := range view.Schemas() {
		if schema.Name == name {
			for range h.store.Scan(state.Key{byte(table)}, state.Key{byte(table + 1)}) {
				rows++
			}
		}
	}
	return rows
}

// expectSleepers wants it to count exactly its own among the first names, and gives how many those are.
func (h *half) expectSleepers(names int) (own int) {
	h.t.Helper()
	for i := range names {
		if h.owns(nameOf(i)) {
			own++
		}
	}
	if counts := h.ask(new(api.CountRuns)).GetCountRuns().Workflows[0]; counts.Overcounted || int(counts.Waiting) != own {
		h.t.Errorf("the slots %v have %d runs, and count %v", h.slots, own, counts)
	}
	return own
}

func TestASplitCostsTheLoopNoMoreForMoreSleepersAndHistory(t *testing.T) {
	t.Parallel()
	cost := func(each int) (work int) {
		whole := wholePartition(t)
		whole.fill(2*each, func(i int) proto.Message {
			return &api.Start{RunId: "{" + upperRoute + "}" + nameOf(i), Workflow: "w", DelayMs: week}
		})
		whole.fill(each, func(i int) proto.Message {
			return &api.Append{Stream: "{" + upperRoute + "}" + nameOf(i), Records: [][]byte{{1}, {2}}}
		})
		for i := range each {
			whole.do(effect(&api.Control{RunId: "{" + upperRoute + "}" + nameOf(i), Action: api.Control_ACTION_TERMINATE}))
			whole.do(effect(&api.Put{Key: nameOf(i)}))
			whole.do(effect(&api.Start{RunId: nameOf(i), Workflow: "w", DelayMs: week}))
		}
		for whole.rowsOf("replies")+whole.rowsOf("changes") > 0 {
			whole.pass(api.RetryWindow.Milliseconds())
		}
		whole.flush()
		for whole.keepLower(); whole.machine.Sweeping(); {
			work += whole.apply(new(viewpb.Entry)).Work
		}
		if own := whole.expectSleepers(each); whole.rowsOf("runs") != own || whole.rowsOf("records") != 0 {
			t.Errorf("it has %d runs and %d records, and owns %d and none", whole.rowsOf("runs"), whole.rowsOf("records"), own)
		}
		return work
	}
	if small, large := cost(20), cost(600); large > small*11/10 {
		t.Errorf("the entries after a split did %d bytes of work, and %d with 30 times the rows", small, large)
	}
}

func TestARecountOutlastsRepeatsNewLeadersAndAnotherSplit(t *testing.T) {
	t.Parallel()
	const runs = 1200 // each in a cohort of its own, so that their deductions take several entries
	h := wholePartition(t)
	for i := range runs {
		h.at.Now += 1000
		h.do(effect(&api.Start{RunId: nameOf(i), Workflow: "w", DelayMs: week}))
		if i == runs/2 {
			h.flush()
		}
	}
	h.keepLower()
	h.leaderless = true
	h.apply(new(viewpb.Entry))
	first := &viewpb.Entry{Deductions: h.recount()}
	h.apply(first)
	h.apply(first)
	if !h.ask(new(api.CountRuns)).GetCountRuns().Workflows[0].Overcounted {
		t.Fatal("one entry has ended the recount")
	}

	h.apply(&viewpb.Entry{Split: &viewpb.Split{Partition: 3, Slot: middle / 2, SlotEnd: middle}})
	quarter := newHalf(t, state.Slots{From: middle / 2, End: middle}, h)
	quarter.apply(&viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: 3}})
	h.slots.End = middle / 2
	for _, h := range []*half{h, quarter} {
		for h.leaderless = true; h.machine.Sweeping(); h.apply(first) {
			h.apply(&viewpb.Entry{Deductions: h.recount()})
			h.machine = view.New(h.store)
		}
		if own := h.expectSleepers(runs); h.rowsOf("cohorts") != own || h.rowsOf("runs") != own {
			t.Errorf("%d runs have %d rows and %d cohorts", own, h.rowsOf("runs"), h.rowsOf("cohorts"))
		}
	}
}

func TestASweepTakesDeletedRowsAStretchAtATime(t *testing.T) {
	t.Parallel()
	h := wholePartition(t)
	const deleted = 10_000
	key := func(n uint64) state.Key { return state.Key{byte(state.QueueTables)}.Name("gone").Uint(n).In(0) }
	for n := range uint64(deleted) {
		h.store.Delete(key(n))
	}
	h.flush()
	h.keepLower()
	entries := 0
	for ; h.count().Overcounted; entries++ {
		h.apply(new(viewpb.Entry))
	}
	if entries != 3 {
		t.Errorf("%d entries stepped over %d deleted jobs", entries, deleted)
	}
}

func TestARaiseAtAnyPointOfASweepLeavesExactCounts(t *testing.T) {
	t.Parallel()
	const runs = 600
	applyOlder := func(h *half, entry *viewpb.Entry) (sweeping bool) {
		older, at := view5.New(h.store), h.at
		at.Format = 5
		if _, err := older.Apply(at, 1, api.Encode(entry)); err != nil {
			t.Fatal(err)
		}
		return older.Sweeping()
	}
	old, starts := newHalf(t, state.Slots{End: api.Slots}, nil), new(viewpb.Entry)
	applyOlder(old, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: 1, SlotEnd: api.Slots, Settings: api.DefaultSettings()}})
	for i := range runs {
		starts.Commands = append(starts.Commands, api.Encode(old.command(effect(&api.Start{RunId: nameOf(i), Workflow: "w", DelayMs: week}))))
	}
	applyOlder(old, starts)
	midway := false
	for entry := (&viewpb.Entry{Split: &viewpb.Split{Partition: 2, Slot: middle, SlotEnd: api.Slots}}); applyOlder(old, entry); entry.Reset() {
		h := newHalf(t, state.Slots{End: middle}, old)
		before := h.rowsOf("runs")
		h.finishSweep()
		own := h.expectSleepers(runs)
		if midway = midway || own < before && before < runs; h.rowsOf("runs") != own {
			t.Errorf("%d runs have %d rows", own, h.rowsOf("runs"))
		}
	}
	if !midway {
		t.Error("no raise came while the runs were being swept")
	}
}

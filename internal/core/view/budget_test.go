package view_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

const mib = 1 << 20

// putLarge writes so many keys of one route, each with a value of the largest size.
func (p *partition) putLarge(keys int, ttlMs int64) {
	for i := range keys {
		p.do(effect(&api.Put{Key: fmt.Sprintf("{r}%03d", i), Value: bytes.Repeat([]byte("0"), api.MaxValueBytes), TtlMs: ttlMs}))
	}
}

func TestATransactionThatReadsTooMuchIsRefused(t *testing.T) {
	p := newPartition(t)
	p.putLarge(1, 0)
	read := &api.Condition{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "{r}000", AtLeast: new(int64(0))}}}
	cmd := func(reads int) *api.Command {
		cmd := &api.Command{Effects: []*api.Effect{effect(&api.Add{Key: "{r}n", Delta: 1})}}
		for range reads {
			cmd.Conditions = append(cmd.Conditions, read)
		}
		return cmd
	}
	if refusal := p.send(cmd(api.MaxWorkBytes / mib)).Error; refusal.GetCode() != api.Code_CODE_TOO_LARGE {
		t.Errorf("got %v", refusal)
	}
	if reply := p.send(cmd(api.MaxWorkBytes/mib - 1)); reply.Error != nil || reply.Results[0].GetAdd().Number != 1 {
		t.Errorf("just within the limit, got %v", reply)
	}
}

func TestLargeRowsThatComeDueTakeManyEntries(t *testing.T) {
	const keys = 64
	p := newPartition(t)
	p.putLarge(keys, 1000)
	for _, ms := range []int64{2000, 2 * p.settings.WatchWindowMs} { // The keys expire, and then their changes are trimmed.
		p.pass(ms)
		p.log = nil
		p.settle()
		for _, entry := range p.log {
			if entry.work > state.PhaseWork+state.YieldWork+2*mib {
				t.Fatalf("an entry did %d bytes of work", entry.work)
			}
		}
	}
	if rows := len(p.rows()); rows > 10 {
		t.Errorf("%d rows are left", rows)
	}
}

func TestAPageEndsOnceItHasPassedOverManyBytes(t *testing.T) {
	p := newPartition(t)
	p.putLarge(40, 0)
	p.do(effect(&api.Put{Key: "{r}small"}))
	watch := new(api.ChangesResult)
	for len(watch.Changes) == 0 {
		before := p.Work()
		watch = p.answer(&api.Changes{Key: "{r}small", After: new(watch.Position)}).GetChanges()
		if work := p.Work() - before; work > state.PhaseWork+2*mib {
			t.Fatalf("a query did %d bytes of work", work)
		}
	}
}

func TestCostlyCommandsStarveNoDeadlines(t *testing.T) {
	p := newPartition(t)
	p.putLarge(1, 0)
	p.do(effect(&api.Push{Queue: "q", DelayMs: 10}))
	var commands [][]byte
	for range 100 {
		cmd := &api.Command{Effects: []*api.Effect{effect(&api.Delete{Key: "{r}000", IfVersion: new(uint64(0))})}}
		if err := p.prepare(cmd); err != nil {
			t.Fatal(err)
		}
		commands = append(commands, api.Encode(cmd))
	}
	p.pass(100)
	applied := len(p.apply(&viewpb.Entry{Commands: commands}).replies)
	if ready := p.answer(&api.DescribeQueue{Queue: "q"}).GetQueue().Ready; applied == len(commands) || ready != 1 {
		t.Errorf("the entry applied %d commands, and made %d jobs ready", applied, ready)
	}
}

func TestLargeRepliesAreForgottenAFewAtATime(t *testing.T) {
	const replies, gap = 40, 1000 // With such gaps between its numbers, a session's replies must be looked for.
	p := newPartition(t)
	p.putLarge(1, 0)
	send := func(number, doneBelow uint64) {
		p.send(&api.Command{
			Id:      &api.RequestId{Session: sessionID("sparse"), Number: number, DoneBelow: doneBelow, FirstSentMs: p.at.Now},
			Effects: []*api.Effect{effect(&api.Delete{Key: "{r}000", IfVersion: new(uint64(0))})}, // The refusal holds the value.
		})
	}
	for i := range uint64(replies) {
		send((i+1)*gap, 0)
	}
	send((replies+1)*gap, (replies+1)*gap)
	if work := p.log[len(p.log)-1].work; work > state.YieldWork+2*mib {
		t.Errorf("the entry did %d bytes of work", work)
	}
	for range replies {
		p.pass(api.RetryWindow.Milliseconds())
		p.settle()
	}
	if left := len(p.rows()) - len(p.rows(state.Replies)); left > 0 {
		t.Errorf("%d replies are left", left)
	}
}

// FuzzCommandsOnLargeRows is FuzzCommands for a state with rows of the largest size. An entry holds each command
// hundreds of times, under as many ids, so whatever one command can multiply is multiplied.
func FuzzCommandsOnLargeRows(f *testing.F) {
	_, seeds := lived(f)
	for _, seed := range seeds {
		f.Add(api.Encode(seed), uint8(1))
	}
	f.Add(api.Encode(&api.Command{Effects: []*api.Effect{effect(&api.Put{Key: "r", IfVersion: new(uint64(0))})}}), uint8(1))
	f.Add(api.Encode(&api.Command{Effects: []*api.Effect{effect(&api.Signal{RunId: "{r}large", Name: "s"})}}), uint8(255))
	f.Fuzz(func(t *testing.T, data []byte, copiesOfEffects uint8) {
		cmd := new(api.Command)
		if cmd.UnmarshalVTUnsafe(data) != nil {
			return
		}
		p, _ := lived(t)
		large := make([]byte, api.MaxValueBytes)
		p.do(effect(&api.Put{Key: "r", Value: large}), effect(&api.Append{Stream: "r", Records: [][]byte{large}}),
			effect(&api.Push{Queue: "q", Route: "r", Payload: large}))
		p.do(effect(&api.Start{RunId: "{r}large", Workflow: "w", Input: large}), effect(&api.Signal{RunId: "r", Name: "s", Payload: large}))

		cmd.Effects = slices.Repeat(cmd.Effects, int(copiesOfEffects))
		entry := new(viewpb.Entry)
		for size := 0; size < mib && len(entry.Commands) < 256; size += cmd.SizeVT() {
			if cmd.Id = nil; p.prepare(cmd) != nil {
				return
			}
			entry.Commands = append(entry.Commands, api.Encode(cmd))
		}
		if work := p.apply(entry).work; work > state.PhaseWork+api.MaxWorkBytes+2*state.YieldWork {
			t.Fatalf("an entry of %v did %d bytes of work", cmd, work)
		}
		p.pass(2 * p.settings.RunRetentionMs)
		p.apply(new(viewpb.Entry))
	})
}

func TestAListOfSchedulesPassesOverOtherSlotsInSteps(t *testing.T) {
	p := newPartition(t)
	for i := range 40 {
		p.do(effect(&api.Schedule{Name: fmt.Sprint("{a}", i), Cron: "@daily", Workflow: "w", Input: make([]byte, api.MaxValueBytes)}))
	}
	p.do(effect(&api.Schedule{Name: "{b}", Cron: "@daily", Workflow: "w"}))
	list, calls := &api.ListSchedulesResult{More: true}, 0
	for ; list.More; calls++ {
		q := query(&api.ListSchedules{After: list.After})
		q.Slot = api.NameSlot(api.DefaultNamespace, "b")
		q.SlotEnd = q.Slot + 1
		reply, _ := p.ask(q)
		list = reply.GetListSchedules()
	}
	if calls < 2 || len(list.Schedules) != 1 {
		t.Errorf("call %d gave %v", calls, list)
	}
}

// A command costs a few rows, whatever its number. If forgetting it cost a thousand, such commands would hold up all other chores.
func TestForgettingASessionCostsNoMoreThanItsRepliesDid(t *testing.T) {
	p := newPartition(t)
	p.send(&api.Command{
		Id:      &api.RequestId{Session: sessionID("sparse"), Number: 1000, FirstSentMs: p.at.Now},
		Effects: []*api.Effect{effect(&api.Delete{Key: "k"})},
	})
	sent := p.log[len(p.log)-1].work
	p.pass(2 * api.RetryWindow.Milliseconds())
	if work := p.apply(new(viewpb.Entry)).work; work > 2*sent || len(p.rows()) > len(p.rows(state.Replies, state.Sessions)) {
		t.Errorf("the command did %d bytes of work, forgetting it %d, and these rows are left: %q", sent, work, p.rows())
	}
}

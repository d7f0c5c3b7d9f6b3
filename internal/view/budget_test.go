package view_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
)

const mib = 1 << 20

// putLarge writes so many keys of one route, each with a value of the largest size.
func (p *partition) putLarge(keys int, ttlMs int64) {
	for i := range keys {
		p.do(effect(&api.Put{Key: fmt.Sprintf("{r}%03d", i), Value: make([]byte, api.MaxValueBytes), TtlMs: ttlMs}))
	}
}

func TestATransactionThatReadsTooMuchIsRefused(t *testing.T) {
	p := newPartition(t)
	p.putLarge(1, 0)
	read := &api.Condition{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "{r}000"}}}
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

package partition_test

import (
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// follow reads a stream from its start.
func (d *desk) follow(wait time.Duration) (tag uint64) {
	q := &api.Query{Namespace: "test", WaitMs: uint32(wait.Milliseconds()), Kind: &api.Query_Read{Read: &api.Read{Stream: "s"}}}
	return d.ask(q)
}

func TestAReadThatCanWaitIsConfirmedByTheNextEntryOfABusyLeader(t *testing.T) {
	d := newDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: [][]byte{{1}}}}})
	want(t, "answered by an idle leader", d.reply(d.follow(time.Minute)) != nil, true)
	d.pass(time.Second)

	earlier, later := d.send(push()), d.send(push())
	patient, hasty := d.follow(time.Minute), d.follow(0)
	want(t, "a read that cannot wait is answered", d.reply(hasty) != nil, true)
	for d.reply(earlier) == nil {
		d.runNextWork()
		d.advance()
	}
	want(t, "answered after an entry that was made before it came", d.reply(patient) != nil, false)
	d.commit()
	want(t, "its records", len(d.reply(patient).GetRead().GetRecords()), 1)
	want(t, "its index", d.answers[patient].Index, d.answers[later].Index)
}

func TestABusyLeaderHoldsBackReceiptsForAWhileButNotRefusals(t *testing.T) {
	p := newTrip(t)
	p.home.send(p.add("", 0, 9))
	p.home.commit()
	// busily has a desk apply a call while another waits for an entry.
	busily := func(d *desk, call *api.Call) (tag uint64) {
		d.pass(time.Second)
		applied := d.p.Applied()
		tag = d.submit(call)
		d.send(push())
		for ; d.p.Applied() == applied; d.advance() {
			d.runNextWork()
		}
		return tag
	}
	misdirected := busily(p.home, p.home.lastBatch())
	want(t, "the refusal has left", p.home.answers[misdirected] != nil, true)

	batch := busily(p.site, p.home.lastBatch())
	want(t, "the receipt has left at once", p.site.reply(batch) != nil, false)
	p.site.now += time.Second
	p.site.advance()
	want(t, "the receipt has left, though an entry is in flight", p.site.reply(batch) != nil, true)

	again := busily(p.site, p.home.lastBatch())
	began := p.site.now
	p.site.commit()
	want(t, "the receipt has left once the leader was idle", p.site.reply(again) != nil && p.site.now-began < 10*time.Millisecond, true)
}

// The leader has made no entry since the key's time came, as after a pause or an outage.
func TestALinearizableReadFindsNoKeyWhoseTimeCameAfterTheLastEntry(t *testing.T) {
	d := newDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "login", TtlMs: time.Minute.Milliseconds()}}})
	get := func() uint64 {
		tag := d.ask(&api.Query{Namespace: "test", Kind: &api.Query_Get{Get: &api.Get{Key: "login"}}})
		d.commit()
		return d.reply(tag).GetKey().Version
	}
	applied := d.p.Applied()
	want(t, "the key is found in its time", get() != 0, true)
	want(t, "entries that this read has cost", d.p.Applied()-applied, 0)
	d.now += time.Hour
	want(t, "its version an hour later", get(), 0)
}

func TestALinearizableReadWaitsForNoBacklogOfDeadlines(t *testing.T) {
	const keys = 20_000
	d := newDesk(t)
	for first := 0; first < keys; first += 100 {
		cmd := new(api.Command)
		for i := range 100 {
			cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint("{r}", first+i), TtlMs: 60_000}}})
		}
		tag := d.send(cmd)
		d.commit()
		want(t, "the puts are refused", d.refusal(tag) != nil, false)
	}
	d.now += time.Hour
	applied := d.p.Applied()
	tag := d.ask(&api.Query{Namespace: "test", Kind: &api.Query_Get{Get: &api.Get{Key: fmt.Sprint("{r}", keys-1)}}})
	for d.answers[tag] == nil && d.p.Applied() <= applied+2 {
		d.runWork()
		d.now += min(d.advance(), time.Millisecond)
	}
	want(t, "it is answered within two entries", d.answers[tag] != nil, true)
	want(t, "the version of the last key to expire", d.reply(tag).GetKey().Version, 0)
	d.commit()
	want(t, "the backlog has taken many more", d.p.Applied() > applied+4, true)
}

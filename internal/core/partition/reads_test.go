package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

// slowReaders has so many readers ask at once for a whole stream, whose every record takes long to read.
func slowReaders(t *testing.T, readers int) (d *desk, tags []uint64) {
	d = newDesk(t)
	d.send(only(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: make([][]byte, api.MaxPage)}}}))
	d.commit()
	d.glance = 20 * time.Microsecond
	q := &api.Query{Namespace: "test", Consistency: api.Consistency_CONSISTENCY_STALE}
	q.Kind = &api.Query_Read{Read: &api.Read{Stream: "s", From: &api.Read_Offset{}, Limit: api.MaxPage}}
	q.Address()
	for range readers {
		d.tags++
		tags = append(tags, d.tags)
		d.p.Submit(partition.Decode(d, &api.Call{Tag: d.tags, Query: api.Encode(q)}))
	}
	return d, tags
}

// turn is one Advance, and then the disk's work.
func (d *desk) turn() {
	if _, err := d.p.Advance(); err != nil {
		d.t.Fatal(err)
	}
	d.runWork()
}

func TestAWriteCommitsWhileAPageIsRead(t *testing.T) {
	d, readers := slowReaders(t, 1)
	d.turn()
	cmd := push()
	cmd.Namespace, cmd.Id = "test", &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 1, FirstSentMs: d.Wall().UnixMilli()}
	want(t, "error", cmd.Address(func() string { return "any" }), nil)
	const write = 1000
	d.p.Submit(partition.Decode(d, &api.Call{Tag: write, Command: api.Encode(cmd)}))
	for d.reply(write) == nil {
		d.turn()
	}
	want(t, "the page came first", d.reply(readers[0]) != nil, false)
	d.commit()
	want(t, "records", len(d.reply(readers[0]).GetRead().Records), api.MaxPage)
}

func TestOnlySomePagesAreKeptHalfRead(t *testing.T) {
	d, readers := slowReaders(t, 100)
	d.commit()
	whole := 0
	for _, tag := range readers {
		read := d.reply(tag).GetRead()
		want(t, "a page with records, and the way on", len(read.Records) > 0 && read.NextOffset == uint64(len(read.Records)), true)
		if len(read.Records) == api.MaxPage {
			whole++
		}
	}
	want(t, "whole pages", whole, 16)
}

func TestAPageIsNotFinishedForACallerThatHasGone(t *testing.T) {
	d, readers := slowReaders(t, 1)
	d.turn()
	d.p.Forget(d)
	d.commit()
	want(t, "answered", d.reply(readers[0]) != nil, false)
}

func TestAPauseEarnsReadersNoLongSlice(t *testing.T) {
	d, readers := slowReaders(t, 1)
	d.turn()
	d.now += time.Minute
	d.turn()
	want(t, "answered in two turns", d.reply(readers[0]) != nil, false)
}

// Its index counts in the log of the partition that it names, so here it would protect nothing.
func TestAStaleReadForTheOtherHalfOfASplitIsSentBack(t *testing.T) {
	d := newDesk(t)
	q := &api.Query{Namespace: "test", Partition: 2, Consistency: api.Consistency_CONSISTENCY_STALE, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
	want(t, "the code", d.refusal(d.ask(q)).GetCode(), api.Code_CODE_MOVED)
}

// Its client has only the position that it sent, and that must not leave the window.
func TestAWaitingWatchSoonTellsOfAPositionThatOtherKeysHaveMoved(t *testing.T) {
	d, settings := newDesk(t), api.DefaultSettings()
	settings.WatchWindowMs = 8000
	d.p.SetLayout(&api.Layout{Version: 2, Configured: 2, Settings: settings, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}})
	put := func() uint64 {
		return d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "other"}}}).GetPut().Version
	}
	changes := &api.Changes{Key: "quiet", After: new(put())}
	watch := d.ask(&api.Query{Namespace: "test", WaitMs: 30_000, Kind: &api.Query_Changes{Changes: changes}})
	d.pass(2 * time.Second)
	want(t, "answered with nothing to tell", d.reply(watch) != nil, false)
	version := put()
	d.pass(time.Second + 100*time.Millisecond)
	want(t, "the position after an eighth of the window", d.reply(watch).GetChanges().GetPosition(), version)
}

func TestOneNamespacesLargeReadsDoNotKeepOutAnothers(t *testing.T) {
	d := newDesk(t)
	for _, namespace := range []string{"crowd", "other"} {
		put := only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k", Value: make([]byte, api.MaxValueBytes)}}})
		put.Namespace = namespace
		d.send(put)
	}
	d.commit()
	get := func(namespace string) uint64 {
		q := &api.Query{Namespace: namespace, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
		q.Address()
		d.tags++
		d.p.Submit(partition.Decode(d, &api.Call{Tag: d.tags, Query: api.Encode(q)}))
		return d.tags
	}
	for range 20 {
		get("crowd")
	}
	last, first, second := get("crowd"), get("other"), get("other")
	d.commit()
	want(t, "the crowd's last is refused", d.overloaded(last), true)
	want(t, "the other's value", len(d.reply(first).GetKey().GetValue()), api.MaxValueBytes)
	want(t, "the other's second is refused", d.overloaded(second), true)
}

package partition_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/storage/store"
)

// newColdDesk flushes after each entry, and takes its disk for a slow one.
func newColdDesk(t *testing.T) *desk {
	return openDesk(t, replica.Config{Group: 1, FlushBytes: 1, Store: store.Options{Repeatable: true}}, &api.Partition{Id: 1, SlotEnd: api.Slots})
}

// uncached is too large for the row cache.
func uncached(text string) string { return strings.Repeat(text, 3000/len(text)) }

func (d *desk) readTime() time.Duration {
	_, reading := d.p.Busy()
	return reading
}

// stickWork keeps the disk from all that has been asked of it so far.
func (d *desk) stickWork() (release func()) {
	stuck := d.work
	d.work = nil
	return func() {
		d.work = append(d.work, stuck...)
		d.commit()
	}
}

func coldGet(key string) *api.Query {
	return &api.Query{Namespace: "test", Kind: &api.Query_Get{Get: &api.Get{Key: key}}}
}

func TestAQueryForRowsOnDiskCostsTheLoopNoRead(t *testing.T) {
	t.Parallel()
	value := uncached("value")
	inTurn, stale := coldGet("k"), coldGet("k")
	inTurn.Consistency, inTurn.Turn = api.Consistency_CONSISTENCY_HINT, api.Turn_TURN_AFTER_CONFLICT
	stale.Consistency = api.Consistency_CONSISTENCY_STALE
	read := &api.Query{Namespace: "test", Kind: &api.Query_Read{Read: &api.Read{Stream: "s", From: &api.Read_Offset{}}}}
	for name, q := range map[string]*api.Query{"linearizable": coldGet("k"), "stale": stale, "in turn": inTurn, "stream": read} {
		d := newColdDesk(t)
		d.putKey("k", []byte(value))
		d.do(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: [][]byte{[]byte(value)}}}})
		before, tag := d.readTime(), d.ask(q)
		want(t, name+": answered before the fetch", d.reply(tag) != nil, false)
		d.commit()
		want(t, name+": has the value", strings.Contains(string(api.Encode(d.reply(tag))), value), true)
		want(t, name+": the loop's time in files", d.readTime(), before)
	}
}

// Four full entries name more rows than a store keeps for them.
func TestABacklogOfWritesToRowsOnDiskCostsTheLoopNoRead(t *testing.T) {
	t.Parallel()
	const keys = 5000
	counters := new(store.Counters)
	stores := store.Options{Repeatable: true, RowCache: store.NewRowCache(1), Counters: counters}
	d := openDesk(t, replica.Config{Group: 1, Store: stores}, &api.Partition{Id: 1, SlotEnd: api.Slots})
	putAll := func(value []byte) {
		for i := range keys {
			d.send(only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprintf("%0500d", i), Value: value}}}))
		}
		d.commit()
	}
	putAll(make([]byte, 300))
	d.pass(25 * time.Second) // for a flush
	putAll(nil)
	reads := &counters.Tables[kv.Values].Reads
	onLoop, beside := reads[store.OnLoop][store.Found].Lookups.Load(), reads[store.Beside][store.Found].Lookups.Load()
	if onLoop > 0 || beside > keys || beside < keys/2 {
		t.Errorf("%d keys were read on the loop, and %d beside it", onLoop, beside)
	}
}

func TestAFetchIsNotAnsweredForACallerThatHasGone(t *testing.T) {
	t.Parallel()
	d := newColdDesk(t)
	d.putKey("k", []byte(uncached("value")))
	tag := d.ask(coldGet("k"))
	d.p.Forget(d)
	d.commit()
	want(t, "answered", d.reply(tag) != nil, false)
}

func TestAStuckFetchHoldsUpNobodyElseAndBringsNoOldValue(t *testing.T) {
	t.Parallel()
	d := newColdDesk(t)
	d.putKey("k", []byte(uncached("old")))
	d.putKey("other", []byte(uncached("other")))
	first := d.ask(coldGet("k"))
	d.runNextWork() // It has read the old value.
	release := d.stickWork()

	other := d.ask(coldGet("other"))
	d.commit()
	want(t, "another key", string(d.reply(other).GetKey().GetValue()), uncached("other"))
	d.putKey("other", nil)
	write := d.send(only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k", Value: []byte(uncached("new"))}}}))
	d.commit()
	want(t, "the read or the write of the stuck row is answered", d.reply(first) != nil || d.reply(write) != nil, false)

	release()
	got := string(d.reply(first).GetKey().GetValue())
	want(t, "both are answered", (got == uncached("old") || got == uncached("new")) && d.reply(write) != nil, true)
	later := d.ask(coldGet("k"))
	d.commit()
	want(t, "a read after the write", string(d.reply(later).GetKey().GetValue()), uncached("new"))
}

func TestAClaimLeavesOutAKeyOnDiskAndHasItFetched(t *testing.T) {
	t.Parallel()
	d := newColdDesk(t)
	d.putKey("k", make([]byte, 300))
	want(t, "keys with the claim", len(d.fetcher(false).take("k")), 0)
	before := d.readTime()
	want(t, "bytes that the step gets at once", len(d.reply(d.ask(coldGet("k"))).GetKey().GetValue()), 300)
	want(t, "the loop's time in files", d.readTime(), before)
}

// claimFromDisk returns once a claim has taken two runs whose inputs have yet to be fetched.
func (d *desk) claimFromDisk(worker *fetcher) (tag uint64) {
	for _, id := range []string{"a", "b"} {
		d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{Workflow: "w", RunId: id, Input: []byte(uncached(id))}}})
	}
	d.now += replica.TickInterval
	applied, claim := d.p.Applied(), worker.claim()
	for d.p.Applied() == applied {
		d.runNextWork()
		d.advance()
	}
	return claim
}

func TestAClaimWaitsForTheChunksOfItsRuns(t *testing.T) {
	t.Parallel()
	d := newColdDesk(t)
	claim := d.claimFromDisk(d.fetcher(false))
	want(t, "answered before the fetch", d.reply(claim) != nil, false)
	d.commit()
	runs := d.reply(claim).Results[0].GetClaim().Runs
	want(t, "runs", len(runs), 2)
	for _, run := range runs {
		want(t, "input", string(run.Input), uncached(run.Hold.RunId))
	}
}

func TestTheChunksOfABacklogAreFetchedForAFewClaimsAtATime(t *testing.T) {
	t.Parallel()
	const claims, limit = 8, partition.ClaimRowsFetched / 2
	d := newColdDesk(t)
	worker := d.fetcher(false)
	for i := range claims * limit {
		id := strconv.Itoa(i)
		d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{Workflow: "w", RunId: id, Input: []byte(uncached(id))}}}))
	}
	d.commit()
	var waiting []uint64
	for range claims {
		claim := only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: worker.lease, Limit: limit, Sources: []*api.Claim_Source{{Workflow: "w"}}}}})
		claim.WaitMs = uint32(api.MaxWait.Milliseconds())
		waiting = append(waiting, d.send(claim))
	}
	d.now += replica.TickInterval
	runs, most := 0, 0
	for d.advance(); len(d.work) > 0; {
		d.runNextWork()
		d.advance()
		before := runs
		waiting = slices.DeleteFunc(waiting, func(tag uint64) bool {
			if d.reply(tag) == nil {
				return false
			}
			for _, run := range d.reply(tag).Results[0].GetClaim().Runs {
				runs++
				want(t, "input", string(run.Input), uncached(run.Hold.RunId))
			}
			return true
		})
		most = max(most, runs-before)
	}
	want(t, "runs", runs, claims*limit)
	if most > partition.ClaimRowsFetched {
		t.Errorf("one fetch has brought the inputs of %d runs", most)
	}
}

// A claim that has been answered, or need not wait, is logged as a plain command.
func TestAPlainClaimCostsTheLoopNoReadOfAChunk(t *testing.T) {
	t.Parallel()
	d := newColdDesk(t)
	worker := d.fetcher(false)
	d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{Workflow: "w", RunId: "a", Input: []byte(uncached("a"))}}})
	d.now += replica.TickInterval
	applied := d.p.Applied()
	claim := d.send(only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: worker.lease, Limit: 1, Sources: []*api.Claim_Source{{Workflow: "w"}}}}}))
	for d.advance(); d.p.Applied() == applied; d.advance() {
		d.runNextWork()
	}
	want(t, "answered before the fetch", d.reply(claim) != nil, false)
	d.commit()
	want(t, "input", string(d.reply(claim).Results[0].GetClaim().Runs[0].Input), uncached("a"))
}

func TestAClaimThatLosesItsLeaseDuringAFetchBringsNoRun(t *testing.T) {
	t.Parallel()
	d := newColdDesk(t)
	worker := d.fetcher(false)
	claim := d.claimFromDisk(worker)
	release := d.stickWork()
	d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{Lease: worker.lease, LeaseMs: time.Hour.Milliseconds(), GiveUp: true}}})
	want(t, "answered before the fetch", d.reply(claim) != nil, false)
	release()
	want(t, "runs", len(d.reply(claim).Results[0].GetClaim().Runs), 0)
}

func TestAStreamIsReadWholeAmidFetchesAndFlushes(t *testing.T) {
	t.Parallel()
	d, random := newColdDesk(t), rand.New(rand.NewPCG(1, 1))
	end, from := 0, map[uint64]int{}
	for range 20 {
		records := make([][]byte, 1+random.IntN(40))
		for i := range records {
			records[i] = []byte(strconv.Itoa(end + i))
		}
		for range min(end, 3) {
			offset := end - 1 - random.IntN(min(end, 60))
			from[d.ask(&api.Query{Namespace: "test", Kind: &api.Query_Read{Read: &api.Read{Stream: "s", From: &api.Read_Offset{Offset: uint64(offset)}}}})] = offset
		}
		appended := d.send(only(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: records}}}))
		for wait := d.advance(); d.reply(appended) == nil; wait = d.advance() { // Its flush is left for the next readers to meet.
			if len(d.work) == 0 {
				d.now += wait
			} else {
				d.runNextWork()
			}
		}
		end += len(records)
	}
	d.commit()
	for tag, offset := range from {
		read := d.reply(tag).GetRead()
		want(t, "where the page ends", uint64(offset+len(read.GetRecords())), read.GetEnd())
		for i, record := range read.Records {
			want(t, "record", string(record.Data), strconv.Itoa(offset+i))
		}
	}
}

// The group is idle, and must not rest through the time that counts.
func TestAReadWhoseFetchHangsIsSentElsewhere(t *testing.T) {
	t.Parallel()
	d, stale := newColdDesk(t), coldGet("k")
	stale.Consistency = api.Consistency_CONSISTENCY_STALE
	d.putKey("k", []byte(uncached("value")))
	d.pass(time.Second)
	tag := d.ask(stale)
	release := d.stickWork()
	d.pass(3 * time.Second)
	want(t, "sent elsewhere", d.answers[tag].GetBehind(), true)

	release()
	d.pass(time.Second)
	tag = d.ask(stale)
	d.commit()
	want(t, "once the disk is back", string(d.reply(tag).GetKey().GetValue()), uncached("value"))
}

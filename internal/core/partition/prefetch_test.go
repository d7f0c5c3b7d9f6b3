package partition_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// fetcher is a worker on a connection of its own. Its claims ask for the key that is the run's route, as "k" is for "{k}/1".
type fetcher struct {
	d        *desk
	lease    uint64
	limit    uint32
	patterns []*api.Prefetch
}

func (d *desk) fetcher(swaps bool) *fetcher {
	opened := d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: time.Hour.Milliseconds()}}})
	return &fetcher{d, opened.GetRenew().Lease, 500, []*api.Prefetch{{Workflow: "w", First: true, Swaps: swaps}}}
}

func (f *fetcher) claimCall() *api.Call {
	cmd := only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{
		Lease: f.lease, Limit: f.limit, Sources: []*api.Claim_Source{{Workflow: "w"}}, Prefetch: f.patterns,
	}}})
	cmd.Namespace, cmd.WaitMs = "test", uint32(api.MaxWait.Milliseconds())
	cmd.Id = &api.RequestId{Session: bytes.Repeat([]byte{1}, api.SessionBytes), Number: f.d.tags + 1, FirstSentMs: f.d.Wall().UnixMilli()}
	return &api.Call{Command: api.Encode(cmd), Client: f.lease}
}

func (f *fetcher) claim() (tag uint64) { return f.d.submit(f.claimCall()) }

// start starts a run on each route, and commits.
func (d *desk) start(routes ...string) {
	for _, route := range routes {
		d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{Workflow: "w", RunId: fmt.Sprintf("{%s}/%d", route, d.tags)}}}))
	}
	d.commit()
}

func (d *desk) putKey(key string, value []byte) {
	d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: value}}})
}

// prefetched gives the keys that a claim has brought, for all of its runs.
func (d *desk) prefetched(claim uint64) (all []*api.Prefetched) {
	d.t.Helper()
	runs := d.reply(claim).GetResults()[0].GetClaim().GetRuns()
	want(d.t, "the claim has runs", len(runs) > 0, true)
	for _, run := range runs {
		all = append(all, run.Prefetched...)
	}
	return all
}

// take has the worker claim new runs on some routes.
func (f *fetcher) take(routes ...string) []*api.Prefetched {
	f.d.t.Helper()
	f.d.start(routes...)
	claim := f.claim()
	f.d.commit()
	return f.d.prefetched(claim)
}

func (d *desk) swap(read *api.KeyValue, value string, endsTurn uint64) (tag uint64) {
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: read.Key, Value: []byte(value)}}}
	return d.send(&api.Command{EndsTurn: endsTurn, Conditions: []*api.Condition{read.Unchanged()}, Effects: []*api.Effect{put}})
}

func TestAClaimBringsKeysThatItsStoredReplyDoesNotHave(t *testing.T) {
	d := newDesk(t)
	f := d.fetcher(false)
	d.putKey("k", []byte("stored"))
	d.start("k")
	call := f.claimCall()
	claim := d.submit(call)
	d.commit()
	got := d.prefetched(claim)
	want(t, "the value", string(got[0].Key.Value), "stored")
	want(t, "a turn for one who only reads", got[0].Turn, 0)
	want(t, "the index", d.reply(claim).Results[0].GetClaim().Index, d.answers[claim].Index)
	again := d.submit(call)
	d.commit()
	want(t, "keys in the stored reply", len(d.prefetched(again)), 0)
}

func TestAClaimBringsOnlyAFewSmallKeysOfItsRunsOwnRoutes(t *testing.T) {
	d := newDesk(t)
	f := d.fetcher(true)
	d.putKey("large", make([]byte, api.MaxPrefetchedBytes+1))
	want(t, "large values", len(f.take("large")), 0)

	f.patterns = []*api.Prefetch{{Workflow: "w", First: true, Before: "{other}/"}, {Workflow: "w"}, {Workflow: "v", First: true}}
	want(t, "keys of another route, of resumed runs and of another workflow", len(f.take("k")), 0)

	f.patterns = nil
	for i := range api.MaxPrefetches {
		f.patterns = append(f.patterns, &api.Prefetch{Workflow: "w", First: true, Before: "{", After: fmt.Sprint("}/", i), Swaps: true})
		d.putKey(fmt.Sprint("{many}/", i), make([]byte, api.MaxPrefetchedBytes))
	}
	got := f.take("many")
	want(t, "keys of one run", len(got), api.MaxPrefetchedKeys)
	want(t, "only the first has a turn", got[0].Turn != 0 && got[1].Turn == 0, true)

	routes := make([]string, 400)
	for i := range routes {
		routes[i] = "many"
	}
	size := 0
	for _, p := range f.take(routes...) {
		size += len(p.Key.Value)
	}
	want(t, "the bytes of 400 runs' keys are bounded", size > 0 && size < 1<<20, true)
}

func TestManyClaimsInOneEntryShareTheBoundOnKeys(t *testing.T) {
	d := newDesk(t)
	f := d.fetcher(false)
	f.limit = 1
	d.putKey("k", make([]byte, api.MaxPrefetchedBytes))
	var claims []uint64
	for range 600 {
		claims = append(claims, f.claim())
	}
	d.start(slices.Repeat([]string{"k"}, len(claims))...)
	bytesOfEntry := map[uint64]int{}
	for _, claim := range claims {
		bytesOfEntry[d.answers[claim].Index] += len(d.prefetched(claim)) * api.MaxPrefetchedBytes
	}
	for _, size := range bytesOfEntry {
		want(t, "the bytes of an entry's keys are bounded", size < 1<<20, true)
	}
}

func TestAWorkerKeepsATurnUntilAnotherReaderWaits(t *testing.T) {
	d := newDesk(t)
	a, b := d.fetcher(true), d.fetcher(true)
	got := a.take("k", "k")
	want(t, "the first run has a turn of its own", got[0].Turn != 0 && got[0].Follows == 0, true)
	want(t, "the second run follows it", got[1].Follows, got[0].Turn)
	want(t, "keys for another worker", len(b.take("k")), 0)
	third := a.take("k")[0]
	want(t, "the next claim follows too", third.Follows, got[1].Turn)

	reader := d.read(api.Turn_TURN_IF_BUSY)
	want(t, "keys while a reader waits", len(a.take("k")), 0)
	d.swap(got[0].Key, "1", got[1].Turn)
	want(t, "answered after the end of an earlier turn", d.reply(reader) != nil, false)
	d.swap(&api.KeyValue{Key: "k", Value: []byte("1"), Version: api.Uncommitted}, "2", third.Turn)
	want(t, "what the reader is told", string(d.reply(reader).GetKey().GetValue()), "2")
}

func TestAKeyThatNobodyElseWantsIsForgottenAfterItsSwap(t *testing.T) {
	d := newDesk(t)
	got := d.fetcher(true).take("k")[0]
	want(t, "busy while its turn is out", d.reply(d.read(api.Turn_TURN_NOT_YET)).Busy, true)
	d.swap(got.Key, "1", got.Turn)
	d.commit()
	want(t, "busy afterwards", d.reply(d.read(api.Turn_TURN_NOT_YET)).Busy, false)
}

func TestAReaderWhoDoesNotSwapIsSentNoBusyKey(t *testing.T) {
	d := newDesk(t)
	d.read(api.Turn_TURN_AFTER_CONFLICT)
	want(t, "keys", len(d.fetcher(false).take("k")), 0)
}

func TestAFavoriteThatHasRunOutOfClaimsIsFirstAgainWithItsNext(t *testing.T) {
	d := newDesk(t)
	favorite, standIn, third := d.fetcher(true), d.fetcher(true), d.fetcher(true)
	for range 20 {
		d.now += time.Millisecond
		favorite.take("k")
	}
	standIn.take("k")
	third.claim()
	standIn.claim()
	claim := favorite.claim()
	d.start("k")
	want(t, "it has the run", d.reply(claim) != nil, true)
}

func TestWhileRunsMeetOnAKeyEachWorkerGetsThemForAWhile(t *testing.T) {
	const entries = 120
	// changes counts how often an entry's run has gone to another worker than the last one's.
	changes := func(routeOf func(entry int) string) (n int) {
		d := newDesk(t)
		parked := map[uint64]*fetcher{}
		for _, f := range []*fetcher{d.fetcher(true), d.fetcher(true), d.fetcher(true)} {
			parked[f.claim()] = f
		}
		var last *fetcher
		for entry := range entries {
			d.now += 5 * time.Millisecond
			d.start(routeOf(entry))
			for claim, f := range parked {
				if d.reply(claim) != nil {
					delete(parked, claim)
					parked[f.claim()] = f
					if f != last {
						n, last = n+1, f
					}
					break
				}
			}
		}
		return n
	}
	want(t, "changes with a key for each run", changes(func(entry int) string { return fmt.Sprint("k", entry) }), entries)
	if n := changes(func(int) string { return "k" }); n < 25 || n > entries/3 {
		t.Errorf("with one key for all, the worker changed %d times in %d entries", n, entries)
	}
}

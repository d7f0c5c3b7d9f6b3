package partition_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// waitFor parks a read of an empty stream for a client. The padding is a namespace that the real one overrides.
func (d *desk) waitFor(client uint64, padding int) (tag uint64) {
	q := &api.Query{Namespace: "test", WaitMs: 30_000, Kind: &api.Query_Read{Read: &api.Read{Stream: "empty"}}}
	q.Address()
	tag = d.submit(&api.Call{Client: client, Query: append(api.Encode(&api.Query{Namespace: strings.Repeat("x", padding)}), api.Encode(q)...)})
	d.commit()
	return tag
}

func TestTheClientWithTheMostWaitingMakesRoomForOthers(t *testing.T) {
	const limit, greedy, modest = 1 << 20, 1, 2
	for _, padding := range []int{0, 16 << 10} {
		d := newDesk(t)
		d.p.LimitWaiting(limit)
		var tags []uint64
		for refused := false; !refused; refused = d.answers[d.tags] != nil {
			if tags = append(tags, d.waitFor(greedy, padding)); len(tags)*max(padding, 1<<10) > 2*limit {
				t.Fatalf("%d reads with %d bytes of padding are parked", len(tags), padding)
			}
		}
		for range 256 {
			want(t, "the modest client's read is parked", d.answers[d.waitFor(modest, 0)] == nil, true)
		}
		want(t, "the greedy client's newest read", api.CodeOf(d.answers[tags[len(tags)-2]].GetReply()), api.Code_CODE_OVERLOADED)
		want(t, "its oldest is still parked", d.answers[tags[0]] == nil, true)
		want(t, "within the limit", d.p.WaitingBytes() <= limit, true)
		d.p.Forget(d)
		want(t, "what is counted once all have gone", d.p.WaitingBytes(), 0)
	}
}

func TestTheSameClientsMakeRoomEveryTime(t *testing.T) {
	losers := func() (places []int) {
		d := newDesk(t)
		d.p.LimitWaiting(1 << 20)
		var tags []uint64
		for refused := false; !refused; refused = d.answers[d.tags] != nil {
			tags = append(tags, d.waitFor(uint64(len(tags)), 2<<10))
		}
		for client := range uint64(40) {
			want(t, "a newcomer's read is parked", d.answers[d.waitFor(1000+client, 0)] == nil, true)
		}
		for i, tag := range tags {
			if d.answers[tag] != nil {
				places = append(places, i)
			}
		}
		d.p.Forget(d)
		want(t, "what is counted once all have gone", d.p.WaitingBytes(), 0)
		return places
	}
	first := losers()
	want(t, "some have made room", len(first) > 2, true)
	want(t, "the losers", fmt.Sprint(losers()), fmt.Sprint(first))
}

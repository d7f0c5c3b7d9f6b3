package partition_test

import (
	"bytes"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

func (d *desk) read(turn api.Turn) (tag uint64) {
	q := &api.Query{Namespace: "test", Consistency: api.Consistency_CONSISTENCY_HINT, Turn: turn, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
	return d.ask(q)
}

// appendTo swaps the key as it was read for that with one more letter.
func (d *desk) appendTo(read uint64, letter byte) (tag uint64) {
	d.t.Helper()
	reply := d.reply(read)
	want(d.t, "the reader has its turn", reply != nil, true)
	put := &api.Put{Key: "k", Value: append(bytes.Clone(reply.GetKey().Value), letter)}
	return d.send(&api.Command{
		EndsTurn: reply.Turn, Conditions: []*api.Condition{reply.GetKey().Unchanged()}, Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}},
	})
}

func TestSwapsInTurnNeedNotWaitForEachOthersCommits(t *testing.T) {
	d := newDesk(t)
	want(t, "turn on a key that is not busy", d.reply(d.read(api.Turn_TURN_IF_BUSY)).Turn, 0)
	want(t, "busy", d.reply(d.read(api.Turn_TURN_NOT_YET)).Busy, false)
	a, b, c := d.read(api.Turn_TURN_AFTER_CONFLICT), d.read(api.Turn_TURN_IF_BUSY), d.read(api.Turn_TURN_IF_BUSY)
	asked := d.reply(d.read(api.Turn_TURN_NOT_YET))
	want(t, "busy, for one who only asks", asked.GetBusy() && asked.Turn == 0, true)
	want(t, "answered out of turn", d.reply(b) != nil, false)
	want(t, "busy at a look, while a turn is out", d.reply(d.read(api.Turn_TURN_ONLY_LOOK)).Busy, true)
	swaps := []uint64{d.appendTo(a, 'a'), d.appendTo(b, 'b'), d.appendTo(c, 'c')}
	want(t, "busy at a look, after the turns", d.reply(d.read(api.Turn_TURN_ONLY_LOOK)).Busy, false)
	want(t, "a plain read before the commit", string(d.reply(d.read(0)).GetKey().Value), "")
	d.commit()
	for _, swap := range swaps {
		want(t, "swapped", d.reply(swap) != nil, true)
	}
	want(t, "the key", string(d.reply(d.read(0)).GetKey().Value), "abc")
	d.pass(time.Minute)
	want(t, "turns that have run out", d.p.Work().TurnsRunOut, 0)
}

func TestAReaderWhoHasGoneGetsNoTurn(t *testing.T) {
	d := newDesk(t)
	first, gone, last := d.read(api.Turn_TURN_AFTER_CONFLICT), d.read(api.Turn_TURN_IF_BUSY), d.read(api.Turn_TURN_IF_BUSY)
	d.p.Submit(partition.Decode(d, &api.Call{Tag: gone}))
	d.advance()
	d.appendTo(first, 'a')
	want(t, "the last has its turn", d.reply(last).GetTurn() != 0, true)
}

func TestATurnThatIsNotUsedRunsOutAndAQuietKeyIsForgotten(t *testing.T) {
	d := newDesk(t)
	d.read(api.Turn_TURN_AFTER_CONFLICT)
	next := d.read(api.Turn_TURN_IF_BUSY)
	d.pass(time.Second)
	want(t, "the next has its turn", d.reply(next).GetTurn() != 0, true)
	d.pass(time.Minute)
	want(t, "turns that have run out", d.p.Work().TurnsRunOut, 2)
	want(t, "turn on a key that has calmed down", d.reply(d.read(api.Turn_TURN_IF_BUSY)).Turn, 0)
}

func TestAReaderOfSeveralKeysGetsEveryOtherTurnAndACommittedValue(t *testing.T) {
	d := newDesk(t)
	a, c := d.read(api.Turn_TURN_AFTER_CONFLICT), d.read(api.Turn_TURN_IF_BUSY)
	b, last := d.read(api.Turn_TURN_NEXT_OF_SEVERAL), d.read(api.Turn_TURN_NEXT_OF_SEVERAL)
	d.appendTo(a, 'a')
	want(t, "answered before the commit", d.reply(b) != nil || d.reply(c) != nil, false)
	d.commit()
	want(t, "a guess", d.reply(b).GetKey().GetVersion() == api.Uncommitted, false)
	d.appendTo(b, 'b')
	d.appendTo(c, 'c')
	d.commit()
	want(t, "the key", string(d.reply(last).GetKey().GetValue()), "abc")
}

func TestAReaderWhoHasWaitedInVainIsToldThatTheKeyIsBusy(t *testing.T) {
	d := newDesk(t)
	first, last := d.read(api.Turn_TURN_AFTER_CONFLICT), uint64(0)
	for range 8 { // None of them ends its turn.
		last = d.read(api.Turn_TURN_IF_BUSY)
	}
	want(t, "busy, with a turn", d.reply(first).Busy, false)
	for range 25 {
		d.pass(50 * time.Millisecond)
	}
	want(t, "the last one's turn", d.reply(last).Turn, 0)
	want(t, "busy, without one", d.reply(last).Busy, true)
}

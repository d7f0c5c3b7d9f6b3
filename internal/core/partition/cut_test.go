package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func (d *desk) pause() *api.Answer {
	return d.answers[d.submit(&api.Call{Cut: api.Encode(&api.CutOrder{PauseMs: 500})})]
}

// cut gives 0 if it is refused.
func (d *desk) cut(term, index uint64) uint64 {
	tag := d.submit(&api.Call{Cut: api.Encode(&api.CutOrder{Backup: d.tags, Term: term, Index: index})})
	d.commit()
	return d.answers[tag].Index
}

func TestAPausedLeaderLogsTheCutBeforeAllThatCameMeanwhile(t *testing.T) {
	d := newDesk(t)
	paused, write := d.pause(), d.send(push())
	d.pass(400 * time.Millisecond)
	if d.reply(write) != nil {
		t.Fatal("a write was answered during the pause")
	}
	cut := d.cut(paused.Term, paused.Index)
	if cut == 0 || d.answers[write].GetIndex() <= cut {
		t.Fatalf("the cut is at %d, and the write has the answer %v", cut, d.answers[write])
	}
	if d.cut(paused.Term, paused.Index) != 0 {
		t.Fatal("a copy of the order made a second cut")
	}
}

func TestAPauseEndsByItselfAndItsCutIsThenRefused(t *testing.T) {
	d := newDesk(t)
	paused, write := d.pause(), d.send(push())
	d.pass(time.Second)
	if d.reply(write) == nil {
		t.Fatal("the pause has not ended")
	}
	again := d.pause() // as a late copy of the first order would
	if d.cut(paused.Term, paused.Index) != 0 || d.cut(again.Term+1, again.Index) != 0 {
		t.Fatal("a cut was logged behind another entry than the one that it named")
	}
}

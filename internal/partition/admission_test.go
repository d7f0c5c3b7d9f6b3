package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func (d *desk) overloaded(tag uint64) bool {
	reply := new(api.Reply)
	return d.answers[tag] != nil && reply.UnmarshalVT(d.answers[tag].Reply) == nil && reply.Error.GetCode() == api.Code_CODE_OVERLOADED
}

func only(effect *api.Effect) *api.Command { return &api.Command{Effects: []*api.Effect{effect}} }

func signal() *api.Command {
	return only(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "run", Name: "go"}}})
}

func renewal() *api.Command {
	return only(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{Worker: "w", Workflows: []string{"f"}, LeaseMs: 3000}}})
}

// jam fills the entries that may be in flight while the disk stands still, and returns a push that has to wait.
func (d *desk) jam() (waiting uint64) {
	for last := uint64(0); last != d.p.Status().LastIndex; d.now += 10 * time.Millisecond {
		last, waiting = d.p.Status().LastIndex, d.send(push())
	}
	return waiting
}

func TestASlowQueueRefusesNewWorkFirstAndRenewalsNever(t *testing.T) {
	d := newDesk(t)
	waiting := d.jam()

	d.now += 500 * time.Millisecond
	if !d.overloaded(d.send(push())) || d.overloaded(d.send(signal())) {
		t.Fatal("after a short delay, new work and only that should be refused")
	}
	d.now += time.Second
	if d.overloaded(d.send(renewal())) || !d.overloaded(d.send(signal())) {
		t.Fatal("after a long delay, all but renewals should be refused")
	}
	d.commit()
	next := d.send(push())
	if d.commit(); d.reply(waiting) == nil || d.reply(next) == nil {
		t.Fatal("the partition did not recover")
	}
}

func TestARenewalOvertakesTheQueue(t *testing.T) {
	d := newDesk(t)
	var last uint64
	for range 10_000 {
		last = d.send(push())
	}
	renew := d.send(renewal())
	if d.commit(); d.reply(renew) == nil || d.answers[renew].Index >= d.answers[last].Index {
		t.Fatal("the renewal waited for all that came before it")
	}
}

func TestParkedReadsKeepOutNoOthers(t *testing.T) {
	d := newDesk(t)
	read := func(waitMs uint32) uint64 {
		q := &api.Query{Namespace: "test", WaitMs: waitMs, Consistency: api.Consistency_CONSISTENCY_HINT}
		q.Kind = &api.Query_Read{Read: &api.Read{Stream: "empty"}}
		q.Address()
		return d.submit(&api.Call{Query: api.Encode(q)})
	}
	for parked := 0; !d.overloaded(read(30_000)); parked++ {
		if parked > 1<<20 {
			t.Fatal("parked reads have no bound")
		}
	}
	if d.reply(read(0)) == nil {
		t.Fatal("a read that need not wait got no answer")
	}
}

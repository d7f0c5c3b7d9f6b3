package partition_test

import (
	"errors"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

func TestAMessageTellsOfALaterLeaderBeforeItIsApplied(t *testing.T) {
	for name, batch := range map[string]*viewpb.RelayBatch{
		"a message": {Messages: []*viewpb.RelayMessage{{From: 9, Term: 5, Number: 100, Namespace: "test"}}},
		"a split":   {Splits: []*viewpb.SplitPoint{{Partition: 9, Term: 5, Number: 100}}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			batch.SlotEnd = api.Slots
			d.now += replica.TickInterval
			d.submit(&api.Call{Relay: api.Encode(batch)})
			want(t, "unconfirmed entries", d.p.Holding().Unconfirmed, 1)
			for _, when := range []string{"in the log", "applied"} {
				for at, wanted := range map[view.Standpoint]bool{
					{Partition: 9, Term: 4, Counter: 99}:  true,
					{Partition: 9, Term: 3, Counter: 99}:  true,
					{Partition: 9, Term: 5, Counter: 99}:  false,
					{Partition: 9, Term: 4, Counter: 100}: false,
					{Partition: 8, Term: 4, Counter: 99}:  false,
				} {
					if got, told := d.p.HeardAfter(view.Standpoints{at.Partition: {at}}); got[at] != wanted || told != partition.ToldAll {
						t.Errorf("%s, the answer for %+v is %v, and not %v", when, at, got, wanted)
					}
				}
				d.commit()
			}
		})
	}
}

// unreadable views fail as a store does that meets a damaged block.
type unreadable struct{ view.StateMachine }

func (unreadable) HeardAfter(view.Standpoints, view.Overtaken) {
	panic(store.Failure{Err: store.ErrDamaged})
}
func (unreadable) NextTimer(_, _ string) int64 { panic(store.Failure{Err: store.ErrDamaged}) }

func TestABadReadForAQuestionOfTheNodeStopsOnlyItsReplica(t *testing.T) {
	for name, ask := range map[string]func(*testing.T, *partition.Partition){
		"later leaders": func(t *testing.T, p *partition.Partition) {
			_, told := p.HeardAfter(view.Standpoints{})
			want(t, "the answer", told, partition.CannotTell)
		},
		"the next timer": func(t *testing.T, p *partition.Partition) { want(t, "the timer", p.NextTimer("test", "jobs"), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.p.WrapViews(func(views view.StateMachine) view.StateMachine { return unreadable{views} })
			ask(t, d.p)
			if _, err := d.p.Advance(); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("the replica has ended with %v", err)
			}
			d.leading = false
		})
	}
}

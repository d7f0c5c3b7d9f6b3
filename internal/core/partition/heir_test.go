package partition_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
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

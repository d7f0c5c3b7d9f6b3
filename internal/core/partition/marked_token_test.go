package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
)

// Workers mark their tokens once the layout has been raised, which is before any partition has.
func TestACheckpointWithAMarkedTokenWaitsForItsPartitionsRaise(t *testing.T) {
	all := &api.Partition{Id: 1, SlotEnd: api.Slots}
	d := foundDesk(t, api.MarkedTokensSince-1, replica.Config{Group: 1}, all)
	for !d.leading {
		d.pass(replica.TickInterval)
	}
	refusalOf := func(token api.AttemptToken) *api.Error {
		tag := d.send(&api.Command{Conditions: []*api.Condition{api.AttemptIs(token.String())}})
		d.commit()
		return d.refusal(tag)
	}
	plain := api.AttemptToken{RunID: "r", Epoch: 1}
	marked := plain.Marked("test")
	want(t, "a plain token's verdict", refusalOf(plain).GetCode(), api.Code_CODE_LEASE_LOST)
	want(t, "the format that a marked one needs", refusalOf(marked).GetNeedsFormat(), api.MarkedTokensSince)
	d.p.SetLayout(&api.Layout{Version: 2, Format: api.MarkedTokensSince, Settings: api.DefaultSettings(), Partitions: []*api.Partition{all}})
	want(t, "its answer just before the raise", refusalOf(marked).GetCode(), api.Code_CODE_UNAVAILABLE)
	d.pass(time.Second)
	want(t, "its verdict after it", refusalOf(marked).GetCode(), api.Code_CODE_LEASE_LOST)
}

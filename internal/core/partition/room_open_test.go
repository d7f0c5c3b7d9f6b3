//go:build open

package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestADeleteReachesANearlyFullDiskBehindData(t *testing.T) {
	p := newTrip(t)
	p.site.fillDisk(0)
	old := "{" + p.key + "}/old"
	for i, effect := range []*api.Effect{putLarge(p.key), {Kind: &api.Effect_Delete{Delete: &api.Delete{Key: old}}}} {
		p.home.send(&api.Command{Step: &api.Step{
			Hold: p.hold, Place: &api.Place{Number: uint32(i)}, Name: "send", Kind: api.StepKind_STEP_KIND_COMMIT, Sent: []*api.Effect{effect},
		}})
		p.home.commit()
	}
	taken := false
	for _, batch := range p.home.relayed {
		tag := p.site.submit(&api.Call{Relay: batch})
		p.site.pass(time.Second)
		taken = taken || p.site.refusal(tag) == nil
	}
	want(t, "batches were sent", len(p.home.relayed) > 0, true)
	want(t, "the delete is taken", taken, true)
}

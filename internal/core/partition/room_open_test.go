//go:build open

package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestADeleteReachesADiskWithOnlyItsReserveBehindData(t *testing.T) {
	p := newTrip(t)
	old := "{" + p.key + "}/old"
	p.site.do(putSmall(old))
	p.site.fillDisk(api.TotalShortage)
	p.sendEffect(0, putLarge(p.key))
	p.sendEffect(1, &api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: old}}})
	p.pass(4 * time.Second)
	want(t, "the key is there", p.site.has(old), false)
}

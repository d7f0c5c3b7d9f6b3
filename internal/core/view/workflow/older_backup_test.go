package workflow_test

import (
	"testing"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A restore raises the format, but the lost history took its keys from the requests' ids.
func TestAKeyedStartThatIsSentAgainAfterARestoreOfAnOlderFormatIsPaused(t *testing.T) {
	for name, request := range keyedStarts {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			newest, part := c.at.Format, c.partitions[site]
			c.at.Format = 13
			c.retain(day)
			backup := c.copyOf(site)
			c.startKeyed(request)

			c.at.Format, part.store, part.machine = newest, backup, view.New(backup)
			c.term++
			c.apply(site, &viewpb.Entry{Config: &viewpb.Config{ClusterId: "restored", RestoredMs: c.at.Now, Partition: part.config.Partition}})
			runs, _ := c.startKeyed(request)
			for _, h := range runs {
				h.step("0", opening("charge"))
				c.wantNewKey(h.id(), true)
			}
		})
	}
}

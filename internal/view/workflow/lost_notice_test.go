//go:build open

package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// Its ask is not sent again, since the next grant might meet the same bug, and so on without end.
func TestARunWhoseGrantWasRefusedStillBegins(t *testing.T) {
	c := limited(t, &api.Limit{Concurrency: 1}, "first")
	c.refuseNext(site, api.EntryItem_KIND_MESSAGE)
	c.settle()
	for range 60 {
		c.pass(minute)
		c.settle()
	}
	c.wantStatus(in(site, "first"), ready)
}

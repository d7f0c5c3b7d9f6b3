//go:build open

package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestAKeyThatMayHaveExpiredHoldsUpNoWriteToAnother(t *testing.T) {
	c, h, key := afterHiddenOutage(t, site)
	h.step("0", sending(commit("count"), &api.Add{Key: key, Delta: 5}, add(in(site, "other"))))
	c.apply(site, &viewpb.Entry{Relayed: [][]byte{api.Encode(c.unsent(home, site))}})
	want(t, "the other key", c.value(in(site, "other")), "1")
}

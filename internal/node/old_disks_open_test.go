//go:build open

package node_test

import (
	"context"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestOldDisksWaitForASilentPartitionThatKnowsOfALaterLeader(t *testing.T) {
	s := newSilentHome(t, false, true)
	s.putBack(s.followers[1])
	s.reboot(s.followers...)
	s.restart(s.deposed)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	get := &api.Query{Namespace: api.DefaultNamespace, Consistency: linearizable, Kind: &api.Query_Get{Get: &api.Get{Key: s.key}}}
	if reply, err := connect(t, s.Addrs[s.deposed]).Ask(ctx, get); err == nil && string(reply.GetKey().GetValue()) != "no number" {
		t.Errorf("an acknowledged put is lost, and the key reads %q", reply.GetKey().GetValue())
	}
}

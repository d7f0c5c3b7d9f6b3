package driver_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestTheSDKsProtocolSavesNoPositionBeyondTheEndOfAStream(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 3}).Addrs...)
	sync := func(s *api.SyncGroup) *api.Command {
		s.Group, s.Member, s.LeaseMs = "g", "m", 120_000
		return command(&api.Effect{Kind: &api.Effect_SyncGroup{SyncGroup: s}})
	}
	for _, name := range strings.Fields("a b c d e f g h") { // Some of these are not in the group's partition.
		c.do(sync(&api.SyncGroup{AddStreams: []string{name}}))
		for end := uint64(0); end < 2; end++ {
			next := []*api.Position{{Stream: name, Offset: end + 1}}
			for _, s := range []*api.SyncGroup{{Holding: next}, {Releasing: next}} {
				if _, err := c.Do(c.ctx, sync(s)); driver.Refusal(err).GetCode() != api.Code_CODE_INVALID {
					t.Fatalf("with %d records, %v got %v", end, s, err)
				}
			}
			// A follower may not have this record yet, and the position must pass all the same.
			c.do(command(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: name, Records: [][]byte{nil}}}}))
			c.do(sync(&api.SyncGroup{Holding: next}))
		}
	}
	describe := &api.Query{Kind: &api.Query_DescribeGroup{DescribeGroup: &api.DescribeGroup{Group: "g"}}}
	for _, s := range must(c.Ask(c.ctx, describe))(t).GetGroup().GetStreams() {
		if s.Offset != 2 {
			t.Errorf("the group has saved %v", s)
		}
	}
}

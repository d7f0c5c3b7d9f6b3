//go:build !baseline

package cluster

import (
	"context"

	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/kit/samerows"
)

// CompareRows fails unless all replicas of each partition have the same rows. The cluster must be at rest.
func (c *Cluster) CompareRows(ctx context.Context) error {
	admins := map[string]apiconnect.ClusterClient{}
	for _, n := range c.All() {
		admins[n.Addr] = n.Admin
	}
	return samerows.Check(ctx, c.NewestLayout(ctx), func(addr string) apiconnect.ClusterClient { return admins[addr] })
}

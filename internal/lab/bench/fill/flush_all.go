//go:build !baseline

package fill

import (
	"context"
	"errors"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/kit/samerows"
	"keelson.dev/keelson/internal/wire/trust"
)

// flushAll has the replicas compare their rows, since each flushes for that. A backup would spare the leaders.
func flushAll(ctx context.Context, reach trust.Client, addr string) error {
	at := func(addr string) apiconnect.ClusterClient { return apiconnect.NewClusterClient(reach.At(addr)) }
	layout, err := at(addr).GetLayout(ctx, &api.Empty{})
	if err != nil {
		return err
	}
	if len(layout.DataPartitions()[0].Nodes) < 2 {
		return errors.New("the partitions have one replica each: fill a lone node with coldfill")
	}
	return samerows.Check(ctx, layout, at)
}

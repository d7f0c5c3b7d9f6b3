//go:build !baseline

package audit

import (
	"context"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/kit/samerows"
)

// compareRows is needed besides the digests, since a follower that takes its leader's rows takes the digest too.
func (a *Audit) compareRows(ctx context.Context, src Source, layout *api.Layout) {
	if a.breaches[replicasAgree] != nil { // Some replica may never come to the entry at which rows are compared.
		return
	}
	at := func(addr string) apiconnect.ClusterClient {
		return apiconnect.NewClusterClient(src.Driver.AtNode(addr))
	}
	if err := samerows.Check(ctx, layout, at); err != nil {
		a.breach(replicasAgree, "%v", err)
	}
}

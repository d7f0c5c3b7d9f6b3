package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/peers"
)

// These are the four rounds of a revocation, and the deadline is the command line's for one of three addresses.
func TestAskingsOfAFrozenNodeLeaveTimeForTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		frozen := func(ctx context.Context, _ string) (*api.Empty, error) { <-ctx.Done(); return nil, ctx.Err() }
		for round, limit := range []time.Duration{peers.AskTime, peers.AskTime, slowConfirmTime, peers.AskTime} {
			if failed := callEach(ctx, []*api.Node{{}}, limit, frozen); len(failed) != 1 || ctx.Err() != nil {
				t.Fatalf("after round %d, %d nodes have failed, and the caller's context has %v", round+1, len(failed), ctx.Err())
			}
		}
	})
}

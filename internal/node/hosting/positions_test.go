package hosting

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

// Each read of a stream's end takes 70 ms, so all of them take over four seconds. The client sends the sync again, as it does until its lease ends.
func TestTheCheckOfALargeGroupsPositionsGoesOnWhereItRanOutOfTime(t *testing.T) {
	for last, want := range map[uint64]api.Code{1: 0, 2: api.Code_CODE_INVALID} {
		synctest.Test(t, func(t *testing.T) {
			l := &loop{ctx: t.Context(), Hosted: &Hosted{cfg: Config{Ask: func(ctx context.Context, _ *api.Query) (*api.Reply, error) {
				select {
				case <-time.After(70 * time.Millisecond):
					return &api.Reply{Kind: &api.Reply_Stream{Stream: &api.StreamInfo{End: 1}}}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}}}}
			sync := &api.SyncGroup{Group: "g"}
			for i := range api.MaxGroupStreams {
				sync.Holding = append(sync.Holding, &api.Position{Stream: fmt.Sprint(i), Offset: 1})
			}
			sync.Holding[api.MaxGroupStreams-1].Offset = last
			cmd := &api.Command{Namespace: "test", Effects: []*api.Effect{{Kind: &api.Effect_SyncGroup{SyncGroup: sync}}}}
			refusal := l.checkCommand(cmd)
			for leaseEnd := time.Now().Add(api.DefaultGroupLease / 2); refusal.GetCode() == api.Code_CODE_UNAVAILABLE && time.Now().Before(leaseEnd); {
				refusal = l.checkCommand(cmd)
			}
			if refusal.GetCode() != want {
				t.Errorf("with %d as the last position, where the stream ends at 1, the answer is %v", last, refusal)
			}
		})
	}
}

package rpc

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
)

type streams struct{}

func (streams) Append(ctx context.Context, a *api.Append) (*api.AppendResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Append{Append: a}})
	return result.GetAppend(), err
}

func (streams) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResult, error) {
	reply, err := ask(ctx, &api.Query{WaitMs: uint32(waitFor(ctx, r.WaitMs).Milliseconds()), Kind: &api.Query_Read{Read: readOf(r)}})
	return reply.GetRead(), err
}

func (streams) Follow(ctx context.Context, r *api.ReadRequest, out *connect.ServerStream[api.ReadResult]) error {
	c := callerOf(ctx)
	if err := out.Send(nil); err != nil { // only the headers: some clients wait for them
		return err
	}
	for page, err := range c.Records(ctx, c.namespace, api.Consistency_CONSISTENCY_LINEARIZABLE, readOf(r), true) {
		if err == nil {
			err = out.Send(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readOf(r *api.ReadRequest) *api.Read {
	read := &api.Read{Stream: r.Stream, Limit: r.Limit}
	switch from := r.From.(type) {
	case *api.ReadRequest_Offset:
		read.From = &api.Read_Offset{Offset: from.Offset}
	case *api.ReadRequest_TimeMs:
		read.From = &api.Read_TimeMs{TimeMs: from.TimeMs}
	}
	return read
}

func (streams) Describe(ctx context.Context, describe *api.DescribeStream) (*api.StreamInfo, error) {
	reply, err := ask(ctx, &api.Query{Kind: &api.Query_DescribeStream{DescribeStream: describe}})
	return reply.GetStream(), err
}

func (streams) List(ctx context.Context, list *api.ListStreams) (*api.ListStreamsResult, error) {
	c := callerOf(ctx)
	return c.ListStreams(ctx, c.namespace, list)
}

func (streams) ListGroups(ctx context.Context, list *api.ListGroups) (*api.ListGroupsResult, error) {
	c := callerOf(ctx)
	return c.ListGroups(ctx, c.namespace, list)
}

func (streams) Retain(ctx context.Context, retain *api.Retain) (*api.Empty, error) {
	return perform(ctx, &api.Effect{Kind: &api.Effect_Retain{Retain: retain}})
}

func (streams) SyncGroup(ctx context.Context, sync *api.SyncGroup) (*api.SyncGroupResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_SyncGroup{SyncGroup: sync}})
	return result.GetSyncGroup(), err
}

// maxEndReads bounds how many streams' ends one sync reads at a time.
const maxEndReads = 64

// checkPositions refuses a position beyond its stream's end. A position never goes back, so the group would skip
// the records up to it. The group's partition cannot judge this, since the streams may live in others. An end only
// grows, so a position that passes here is still right when the sync applies.
//
// The SDKs need no such check, because they report only how far they have read.
func (c *caller) checkPositions(ctx context.Context, sync *api.SyncGroup) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxEndReads)
	for _, position := range slices.Concat(sync.Holding, sync.Releasing) {
		if position.GetOffset() == 0 {
			continue
		}
		reads.Go(func() error {
			describe := &api.DescribeStream{Stream: position.Stream}
			reply, err := c.Ask(ctx, &api.Query{Namespace: c.namespace, Kind: &api.Query_DescribeStream{DescribeStream: describe}})
			if end := reply.GetStream().GetEnd(); err == nil && position.Offset > end {
				return api.Errorf(api.Code_CODE_INVALID, "the position %d is beyond the end of the stream %q, which is %d: "+
					"give the offset after the last record that was handled", position.Offset, position.Stream, end)
			}
			return err
		})
	}
	return reads.Wait()
}

func (streams) DescribeGroup(ctx context.Context, describe *api.DescribeGroup) (*api.GroupInfo, error) {
	reply, err := ask(ctx, &api.Query{Kind: &api.Query_DescribeGroup{DescribeGroup: describe}})
	return reply.GetGroup(), err
}

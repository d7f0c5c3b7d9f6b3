package driver

import (
	"context"
	"iter"
	"time"

	"keelson.dev/keelson/api"
)

// longWaitMs is the wait of a query that is simply asked again.
const longWaitMs = uint32(api.MaxWait / time.Millisecond)

// Records yields a stream's records a page at a time, until it has reached the end, or with follow
// until ctx ends. An error is the last thing yielded.
func (d *Driver) Records(ctx context.Context, namespace string, consistency api.Consistency, from *api.Read, follow bool) iter.Seq2[*api.ReadResult, error] {
	return func(yield func(*api.ReadResult, error) bool) {
		read := &api.Read{Stream: from.Stream, From: from.From, Limit: from.Limit}
		q := &api.Query{Namespace: namespace, Consistency: consistency, Kind: &api.Query_Read{Read: read}}
		if follow {
			q.WaitMs = longWaitMs
		}
		for {
			reply, err := d.Ask(ctx, q)
			page := reply.GetRead()
			if !yield(page, err) || err != nil || !follow && page.NextOffset >= page.End {
				return
			}
			// A time that is still to come has no offset yet.
			if len(page.Records) > 0 || read.GetTimeMs() == 0 {
				read.From = &api.Read_Offset{Offset: page.NextOffset}
			}
		}
	}
}

// AwaitRun waits until a run has ended, even one that has not started yet.
func (d *Driver) AwaitRun(ctx context.Context, namespace, runID string) (*api.RunInfo, error) {
	q := &api.Query{Namespace: namespace, WaitMs: longWaitMs, Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: runID}}}
	for {
		reply, err := d.Ask(ctx, q)
		if err != nil && Refusal(err).GetCode() != api.Code_CODE_NOT_FOUND || reply.GetRun().GetStatus().Ended() {
			return reply.GetRun(), err
		}
	}
}

package rpc

import (
	"context"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

type keys struct{}

func (keys) Get(ctx context.Context, get *api.Get) (*api.KeyValue, error) {
	reply, err := ask(ctx, &api.Query{Kind: &api.Query_Get{Get: get}})
	if err == nil && reply.GetKey().GetVersion() == 0 {
		err = api.Errorf(api.Code_CODE_NOT_FOUND, "there is no key %q", get.Key)
	}
	return reply.GetKey(), err
}

func (keys) Put(ctx context.Context, put *api.Put) (*api.PutResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Put{Put: put}})
	return result.GetPut(), err
}

func (keys) Delete(ctx context.Context, del *api.Delete) (*api.DeleteResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Delete{Delete: del}})
	return result.GetDelete(), err
}

func (keys) Add(ctx context.Context, add *api.Add) (*api.AddResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Add{Add: add}})
	return result.GetAdd(), err
}

func (keys) Scan(ctx context.Context, scan *api.Scan) (*api.ScanResult, error) {
	c := callerOf(ctx)
	return c.Scan(ctx, c.namespace, api.Consistency_CONSISTENCY_LINEARIZABLE, scan)
}

func (keys) Poll(ctx context.Context, r *api.WatchRequest) (*api.WatchResponse, error) {
	c := callerOf(ctx)
	watch, err := c.Watch(ctx, c.namespace, r.Key, r.Prefix, r.Cursor)
	if err != nil {
		return nil, err
	}
	changes, err := watch.Poll(ctx, waitFor(ctx, r.WaitMs))
	return &api.WatchResponse{Changes: changes, Cursor: watch.Cursor()}, err
}

func (keys) Watch(ctx context.Context, r *api.WatchRequest, out *connect.ServerStream[api.WatchResponse]) error {
	c := callerOf(ctx)
	watch, err := c.Watch(ctx, c.namespace, r.Key, r.Prefix, r.Cursor)
	if err != nil {
		return err
	}
	if err := out.Send(&api.WatchResponse{Cursor: watch.Cursor()}); err != nil {
		return err
	}
	for changes, err := range watch.Batches(ctx) {
		if err == nil {
			err = out.Send(&api.WatchResponse{Changes: changes, Cursor: watch.Cursor()})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type transactions struct{}

func (transactions) Commit(ctx context.Context, tx *api.Transaction) (*api.TransactionResult, error) {
	cmd, err := command(ctx, tx.Conditions, tx.Effects)
	if err != nil {
		return nil, err
	}
	if refusal := tx.CheckBounds(); refusal != nil {
		return nil, refusal
	}
	for caller, again := callerOf(ctx), false; ; again = true {
		reply, err := caller.Transact(ctx, cmd, nil)
		isFinal := again && cmd.IdempotencyKey != "" // Before format 14, such a refusal was recorded under the key.
		if refusal := driver.Refusal(err); isFinal || refusal.GetOutcomeUnknown() || caller.PassHeldJobs(ctx, cmd, refusal) == refusal {
			return &api.TransactionResult{Results: reply.GetResults()}, err
		}
	}
}

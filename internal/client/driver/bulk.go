package driver

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// A bulk action has a share in every partition, even in a namespace with one route.
var allSlots = span{0, api.Slots}

// StartBulk returns once the action has begun in every partition, so that it leaves out any run that is started afterwards.
func (d *Driver) StartBulk(ctx context.Context, namespace string, bulk *api.Bulk) (*api.BulkInfo, error) {
	if _, err := d.Do(ctx, &api.Command{Namespace: namespace, Effects: []*api.Effect{{Kind: &api.Effect_Bulk{Bulk: bulk}}}}); err != nil {
		return nil, err
	}
	if bulk.Action == api.Bulk_ACTION_DELETE {
		if err := d.spreadDeletion(ctx, namespace, bulk); err != nil {
			return nil, perhapsApplied(err, true)
		}
	}
	info, err := d.pollBulk(ctx, namespace, bulk.Id, (*api.BulkInfo).GetSlotsBegun)
	return info, perhapsApplied(err, true)
}

// spreadDeletion tells each partition that has yet to hear of a deletion. On full disks, the order that they pass on may wait behind data.
func (d *Driver) spreadDeletion(ctx context.Context, namespace string, bulk *api.Bulk) error {
	share := func(ctx context.Context, s span) (*api.BulkInfo, error) {
		reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListBulks{ListBulks: &api.ListBulks{Id: bulk.Id}}})
		if shares := reply.GetListBulks().GetBulks(); len(shares) > 0 {
			return shares[0], err
		}
		return nil, err
	}
	first, err := share(ctx, span{0, 1})
	if first == nil || first.Status == api.BulkInfo_STATUS_STOPPED {
		return err
	}
	begun := proto.CloneOf(bulk)
	begun.BegunAtMs, begun.BegunDigest = first.CreatedAtMs, first.Digest
	_, err = eachPart(ctx, d, allSlots, func(ctx context.Context, s span) (*api.Reply, error) {
		if own, err := share(ctx, s); err != nil || s.slot == 0 || own.GetCreatedAtMs() >= first.CreatedAtMs {
			return nil, err
		}
		return d.Do(ctx, &api.Command{Namespace: namespace, Slot: s.slot, Effects: []*api.Effect{{Kind: &api.Effect_Bulk{Bulk: begun}}}})
	})
	return err
}

// StopBulk returns once the action is over everywhere. It tells each partition that is at work itself, so that one which is down holds up no other.
// A repeat writes only where there is still something to stop.
func (d *Driver) StopBulk(ctx context.Context, namespace, id string) (info *api.BulkInfo, err error) {
	var wrote atomic.Bool
	stop := func(ctx context.Context, slot uint32) (*api.Reply, error) {
		effect := &api.Effect{Kind: &api.Effect_StopBulk{StopBulk: &api.StopBulk{Id: id}}}
		reply, err := d.Do(ctx, &api.Command{Namespace: namespace, Slot: slot, Effects: []*api.Effect{effect}})
		if err == nil || Refusal(err).GetOutcomeUnknown() {
			wrote.Store(true)
		}
		return reply, err
	}
	_, err = eachPart(ctx, d, allSlots, func(ctx context.Context, s span) (*api.Reply, error) {
		reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListBulks{ListBulks: &api.ListBulks{Id: id}}})
		if shares := reply.GetListBulks().GetBulks(); len(shares) > 0 && shares[0].Status == api.BulkInfo_STATUS_RUNNING {
			return stop(ctx, s.slot)
		}
		return nil, err
	})
	if err == nil {
		info, err = d.DescribeBulk(ctx, namespace, id)
	}
	if info.GetStatus() == api.BulkInfo_STATUS_RUNNING { // It had yet to come to some, and the first partition's order follows it there.
		if _, err = stop(ctx, 0); err == nil {
			info, err = d.AwaitBulk(ctx, namespace, id)
		}
	}
	return info, perhapsApplied(err, wrote.Load())
}

// perhapsApplied corrects the error of one of several requests, unless none has written and it is a refusal that all of them would get.
func perhapsApplied(err error, wrote bool) error {
	forAll := []api.Code{api.Code_CODE_INVALID, api.Code_CODE_TOO_LARGE, api.Code_CODE_DENIED, api.Code_CODE_NOT_FOUND}
	refusal := Refusal(err)
	switch isFinal := slices.Contains(forAll, refusal.GetCode()); {
	case err == nil, isFinal && !wrote:
		return err
	case isFinal: // With another code, a client would send its request again, and meet the same.
		return &api.Error{Code: refusal.Code, Message: refusal.Message, OutcomeUnknown: true}
	}
	return giveUp(err, nil, true)
}

// AwaitBulk returns once the action is over in every partition.
func (d *Driver) AwaitBulk(ctx context.Context, namespace, id string) (*api.BulkInfo, error) {
	return d.pollBulk(ctx, namespace, id, (*api.BulkInfo).GetSlotsOver)
}

func (d *Driver) pollBulk(ctx context.Context, namespace, id string, slots func(*api.BulkInfo) uint32) (*api.BulkInfo, error) {
	for pause := new(Backoff); ; _ = pause.Wait(ctx) { // The next attempt looks at ctx.
		if info, err := d.DescribeBulk(ctx, namespace, id); err != nil || slots(info) == api.Slots {
			return info, err
		}
	}
}

// DescribeBulk adds up the partitions' shares of one action.
func (d *Driver) DescribeBulk(ctx context.Context, namespace, id string) (*api.BulkInfo, error) {
	if id == "" {
		return nil, api.Errorf(api.Code_CODE_INVALID, "the bulk action's id is empty")
	}
	list, err := d.ListBulks(ctx, namespace, &api.ListBulks{Id: id})
	if err != nil {
		return nil, err
	}
	if len(list.Bulks) == 0 {
		return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "there is no bulk action %q: it has not begun, or its retention is over", id)
	}
	return list.Bulks[0], nil
}

// ListBulks is one page of bulk actions, in the order of their ids.
func (d *Driver) ListBulks(ctx context.Context, namespace string, list *api.ListBulks) (*api.ListBulksResult, error) {
	id := func(info *api.BulkInfo) string { return info.GetBulk().GetId() }
	l := byName(allSlots, list.After, list.Limit, id, func(ctx context.Context, s span, after string, limit uint32) ([]*api.BulkInfo, nameEnd, error) {
		q := &api.Query_ListBulks{ListBulks: &api.ListBulks{Id: list.Id, After: after, Limit: limit}}
		reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: q})
		return reply.GetListBulks().GetBulks(), reply.GetListBulks(), err
	})
	l.add = addBulkShare
	p, err := l.first(ctx, d)
	result := &api.ListBulksResult{More: p.more, After: id(p.next)}
	// An action is gone once the first partition, whose share has the request, has dropped it.
	result.Bulks = slices.DeleteFunc(p.items, func(info *api.BulkInfo) bool { return info.Bulk.Action == api.Bulk_ACTION_UNSPECIFIED })
	for _, info := range result.Bulks {
		if info.Digest = 0; info.SlotsOver < api.Slots {
			info.Status = api.BulkInfo_STATUS_RUNNING
		}
	}
	return result, err
}

// Bulks is ListBulks, page after page. An error is the last thing yielded.
func (d *Driver) Bulks(ctx context.Context, namespace string) iter.Seq2[*api.BulkInfo, error] {
	return func(yield func(*api.BulkInfo, error) bool) {
		for page := (&api.ListBulksResult{More: true}); page.More; {
			var err error
			if page, err = d.ListBulks(ctx, namespace, &api.ListBulks{After: page.After}); err != nil {
				yield(nil, err)
				return
			}
			if slices.ContainsFunc(page.Bulks, func(info *api.BulkInfo) bool { return !yield(info, nil) }) {
				return
			}
		}
	}
}

// addBulkShare keeps to the latest action that has had the id.
func addBulkShare(sum, share *api.BulkInfo) {
	if share.CreatedAtMs < sum.CreatedAtMs {
		return
	}
	if share.CreatedAtMs > sum.CreatedAtMs {
		proto.Reset(sum)
	}
	if sum.Bulk.GetAction() == api.Bulk_ACTION_UNSPECIFIED {
		sum.Bulk = share.Bulk
	}
	sum.CreatedAtMs, sum.Status, sum.Refusal = share.CreatedAtMs, max(sum.Status, share.Status), cmp.Or(sum.Refusal, share.Refusal)
	sum.NamedRuns = share.NamedRuns
	sum.Treated += share.Treated
	sum.Refused += share.Refused
	sum.SlotsBegun += share.SlotsBegun
	sum.SlotsOver += share.SlotsOver
}

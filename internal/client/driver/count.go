package driver

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

var errRunsPage = api.Errorf(api.Code_CODE_INVALID, "the page token is not from a list of runs")

// countCursor is how far a count has come in some slots. A count cannot be cut where the slowest partition stands, as
// a list is. So its page token has one of these for each partition that is not done, in the order of their slots.
type countCursor struct {
	Slot, End uint32
	Page      []byte
}

// CountMatching counts all runs that meet a filter.
func (d *Driver) CountMatching(ctx context.Context, namespace string, filter *api.ListRuns) (sum uint64, _ error) {
	list := proto.CloneOf(filter)
	list.CountOnly = true
	for {
		page, err := d.countPage(ctx, namespace, list)
		if err != nil {
			return 0, err
		}
		if sum, list.Page = sum+page.Count, page.NextPage; len(list.Page) == 0 {
			return sum, nil
		}
	}
}

// countPage counts for about searchTime.
func (d *Driver) countPage(ctx context.Context, namespace string, list *api.ListRuns) (*api.ListRunsResult, error) {
	whole := spanOf(namespace, list.IdPrefix)
	cursors := []countCursor{{Slot: whole.slot, End: whole.end}}
	// A cursor has two commas, and one comes before the next. Empty ones would take far more memory than their text.
	tooMany := bytes.Count(list.Page, []byte(",")) >= 3*api.Slots
	if len(list.Page) > 0 && (tooMany || json.Unmarshal(list.Page, &cursors) != nil || len(cursors) == 0) {
		return nil, errRunsPage
	}
	list = proto.CloneOf(list)
	list.Page = nil // Each partition gets a copy of the rest.
	type share struct {
		countCursor
		count uint64
	}
	result := new(api.ListRunsResult)
	for began := time.Now(); ; {
		shares, err := eachPart(ctx, d, whole, func(ctx context.Context, s span) (shares []share, _ error) {
			for _, c := range cursors {
				// Each begins where the last has ended at the earliest, whatever a made-up token says.
				if c.Slot, c.End = max(c.Slot, s.slot), min(c.End, s.end); c.Slot >= c.End {
					continue
				}
				part := proto.CloneOf(list)
				part.Page = c.Page
				reply, err := d.askSpan(ctx, namespace, span{c.Slot, c.End}, &api.Query{Kind: &api.Query_ListRuns{ListRuns: part}})
				if err != nil {
					return nil, err
				}
				c.Page, s.slot = reply.GetListRuns().GetNextPage(), c.End
				shares = append(shares, share{c, reply.GetListRuns().GetCount()})
			}
			return shares, nil
		})
		if err != nil {
			return nil, err
		}
		cursors = nil
		for _, s := range slices.Concat(shares...) {
			if result.Count += s.count; len(s.Page) > 0 {
				cursors = append(cursors, s.countCursor)
			}
		}
		if len(cursors) == 0 {
			return result, nil
		}
		if time.Since(began) >= searchTime {
			result.NextPage, err = json.Marshal(cursors)
			return result, err
		}
	}
}

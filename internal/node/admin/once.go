package admin

import (
	"context"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// keptChanges is how many changes may overtake a copy of an earlier one.
const keptChanges = 256

// changeOnce is change for a request that its caller may have sent to another node too.
func (n *Node) changeOnce(ctx context.Context, edit func(*api.Layout) *api.Error) (*api.Layout, error) {
	return n.change(ctx, once(ctx, edit))
}

// once notes the request's id in the layout, if it has one. It does so even if the edit changes nothing, since a late copy might.
// A copy is answered as a repeat without an id would be, unless it would change the layout.
func once(ctx context.Context, edit func(*api.Layout) *api.Error) func(*api.Layout) *api.Error {
	call, ok := connect.CallInfoForHandlerContext(ctx)
	if !ok || call.RequestHeader().Get(api.ChangeHeader) == "" {
		return edit
	}
	text := call.RequestHeader().Get(api.ChangeHeader)
	id, err := strconv.ParseUint(text, 10, 64)
	return func(layout *api.Layout) *api.Error {
		if err != nil {
			return api.Errorf(api.Code_CODE_INVALID, "the header %s is %.40q, and must be a number of at most 64 bits", api.ChangeHeader, text)
		}
		before := proto.CloneOf(layout)
		switch refusal := edit(layout); {
		case refusal != nil:
			return refusal
		case !slices.Contains(layout.Changes, id):
			layout.Changes = append(layout.Changes[max(len(layout.Changes)+1-keptChanges, 0):], id)
		case !proto.Equal(layout, before):
			refusal = api.Errorf(api.Code_CODE_CONFLICT, "a copy of this change has been applied, and the cluster has changed since: look at it before you repeat the change")
			refusal.OutcomeUnknown = true
			return refusal
		}
		return nil
	}
}

//go:build open

package view_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// These stores never flush, and so never purge. A search that has come to its end has therefore stepped over every shed row.
func TestABulkActionDoesNotHoldUpAHalfOfALopsidedSplit(t *testing.T) {
	const runs, rowsPerTurn = 20_000, 2048
	whole := wholePartition(t)
	for i := range runs {
		whole.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: fmt.Sprintf("{%s}/%d", upperRoute, i), Workflow: "w"}}})
	}
	lower := whole.split()[0]
	lower.finishSweep()
	lower.do(&api.Effect{Kind: &api.Effect_Bulk{Bulk: &api.Bulk{Id: "b", Filter: &api.ListRuns{IdPrefix: "{"}, Action: api.Bulk_ACTION_CANCEL}}})
	for turns := 1; turns < runs/rowsPerTurn; turns++ {
		lower.at.Now += 10
		lower.apply(new(viewpb.Entry))
		reply, _ := lower.machine.Query(&api.Query{
			Namespace: api.DefaultNamespace, SlotEnd: middle, Kind: &api.Query_ListBulks{ListBulks: &api.ListBulks{Id: "b"}},
		})
		if reply.GetListBulks().Bulks[0].Status == api.BulkInfo_STATUS_COMPLETED {
			t.Fatalf("%d entries have stepped over %d rows of the other half", turns, runs)
		}
	}
}

package limit

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestAChangeThatComesTwiceAtOnceHasOneReview(t *testing.T) {
	tx := statetest.New(t)
	tx.Format = 13
	for range 2 {
		applyChange(tx, &viewpb.Rule{Version: 1, Limit: &api.Limit{Scope: &api.LimitScope{Workflow: "x", EachKey: true}, Concurrency: 1}})
	}
	if rows := statetest.Rows(tx, state.Deadlines, state.Deadlines); rows != 1 {
		t.Errorf("the agenda has %d rows", rows)
	}
}

package fuzz

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// checkRooms tightens every limit under the families that are left. It then demands that no run keeps a permit while it waits
// for one that is held for it.
func (w *trial) checkRooms() {
	if w.raiseAt != 0 || w.commands.Format != format.Newest {
		return
	}
	for _, p := range w.parts {
		for _, r := range p.Runs() {
			if n := len(r.Permits); n > 0 && r.Permits[n-1].Ask != 0 {
				w.do(w.parts[0], &api.Limit{Scope: r.Permits[n-1].Scope, Concurrency: 1})
			}
		}
	}
	for range 3 {
		w.settle()
		w.pass(61_000)
	}
	w.settle()
	for _, p := range w.parts {
		for _, r := range p.Runs() {
			if n := len(r.Permits); n > 0 && r.Permits[n-1].Ask != 0 {
				w.checkFollowersOfHeld(r, r.Permits[n-1].Scope)
			}
		}
	}
}

func (w *trial) checkFollowersOfHeld(held rows.Run, gate *api.LimitScope) {
	for _, f := range held.Followers {
		r := w.Run(f.RunId)
		if !f.Gone && !r.StandsAside &&
			slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.ChildRunId == held.ID }) &&
			slices.ContainsFunc(r.Permits, func(p *viewpb.Permit) bool { return p.Ask == 0 && proto.Equal(p.Scope, gate) }) {
			w.fail("limit", "%s keeps the room for which %s is held, and waits for it", r.ID, held.ID)
		}
	}
}

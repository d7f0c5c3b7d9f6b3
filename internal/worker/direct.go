package worker

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

// sendDirect returns nil for a step that should go home. Only the main line's steps go direct.
func (s *step) sendDirect(cmd *api.Command) *api.StepOutcome {
	if driver.Rival != "direct" || s.path != "" {
		return nil
	}
	r, layout := s.run, s.run.worker.Driver.Layout()
	route, _ := cmd.Site()
	if route == "" || layout.Owner(api.RouteSlot(cmd.Namespace, route)) == layout.Owner(api.NameSlot(cmd.Namespace, s.RunID())) {
		return nil
	}
	cmd.Step.AtSite = true
	cmd.Step.Direct = &api.Direct{Incarnation: r.Incarnation, NotAfterMs: time.Now().Add(r.lease.left()).UnixMilli()}
	r.awaitDirect() // or two sites' events could reach home in the wrong order
	outcome := s.do(cmd)
	if outcome.Event != nil {
		r.direct = &s.place
	}
	return outcome
}

// awaitDirect returns when home has the last direct step, or the hold is lost.
func (r *run) awaitDirect() {
	for r.direct != nil {
		reply, err := r.worker.Driver.Ask(r.lease.ctx, &api.Query{
			Namespace: r.worker.Namespace, Consistency: api.Consistency_CONSISTENCY_HINT, WaitMs: 1000,
			Kind: &api.Query_AwaitStep{AwaitStep: &api.AwaitStep{Hold: r.Hold, Place: r.direct, PastSite: true}},
		})
		if err != nil || reply.GetStep().GetEvent() != nil {
			r.direct = nil
		}
	}
}

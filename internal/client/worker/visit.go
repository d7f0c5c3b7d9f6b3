package worker

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// Most steps for another partition go to the run's home, and the relay takes them on. But home can
// also have the site keep a step open for a moment, and attempts then go straight there.

// bulkyBytes is the size from which a step costs less as a visit, which is one more request, than
// in the logs of both partitions.
const bulkyBytes = 4 << 10

func isBulky(cmd *api.Command) bool { return len(cmd.Effects) > 0 && cmd.SizeVT() >= bulkyBytes }

// beginVisit opens the step at its site if the relay would serve the attempt badly. It returns nil
// if the attempt should still be sent.
func (s *step) beginVisit(cmd *api.Command) *api.StepOutcome {
	if !s.readBusyKey && !isBulky(cmd) {
		return nil
	}
	w := s.run.worker
	route, _ := cmd.Site() // The driver refuses an attempt with two.
	layout := w.Driver.Layout()
	home := layout.Owner(api.NameSlot(w.Namespace, s.RunID()))
	if route == "" || layout.Owner(api.RouteSlot(w.Namespace, route)) == home {
		return nil
	}
	opening := s.command()
	reserve := len(cmd.Step.Result) + cmd.Step.Failure.SizeVT() + api.RecordBytes(cmd.Effects) + api.RecordBytes(cmd.Step.Sent)
	opening.Step.OpenAt, opening.Step.ReserveBytes = route, uint32(reserve)
	if outcome := s.sendHome(opening); !outcome.OpenAtSite || s.readBusyKey {
		return outcome
	}
	return nil
}

// sendToSite returns nil once the step has closed at its site with nothing applied. An attempt that
// does not belong there has it closed, and waits until home knows.
func (s *step) sendToSite(cmd *api.Command) *api.StepOutcome {
	route, twoRoutes := cmd.Site()
	if twoRoutes != nil {
		return &api.StepOutcome{Refusal: twoRoutes} // The visit and its turn are still needed, to confirm the reads.
	}
	if route == s.site {
		if outcome := s.doAtSite(cmd); outcome.Event != nil || outcome.Refusal.GetCode() == api.Code_CODE_CONFLICT {
			s.answeredBySite = &api.Place{Branch: s.place.Branch, Number: s.place.Number}
			return outcome
		} else if driver.SkipsConditions(outcome.Refusal) {
			return outcome // Home would say the same, and by then the attempt's reads could no longer be confirmed.
		}
	} else {
		closing := s.command()
		closing.Step.CloseAt = s.site
		s.doAtSite(closing)
	}
	s.turn.Pass()
	outcome := s.await(s.run.News, visitPatience)
	s.site = ""
	// The site's final refusal stands. Sent again through home, the attempt would only lose on its busy key.
	if outcome.Event == nil && (outcome.Refusal == nil || outcome.Refusal.Code == api.Code_CODE_CONFLICT) {
		return nil
	}
	return outcome
}

// doAtSite sends an attempt again if it may have overtaken the message that opens the step.
func (s *step) doAtSite(cmd *api.Command) *api.StepOutcome {
	cmd.Step.AtSite = true
	defer func() { cmd.Step.AtSite = false }()
	var pause driver.Backoff
	outcome := s.do(cmd)
	for again := false; outcome.Refusal.GetCode() == api.Code_CODE_LEASE_LOST; again = true {
		_ = pause.Wait(s.run.ctx) // the next request looks at the context
		if reply, err := s.askOutcome(s.run.ctx, 0, true); err != nil || s.decided(reply.GetStep()) {
			break
		}
		if !again || !s.isTooEarly(&api.Query{Slot: cmd.Slot, SlotEnd: cmd.Slot + 1}, &api.AwaitStep{AtSite: true}) {
			outcome = s.do(cmd)
		}
	}
	return outcome
}

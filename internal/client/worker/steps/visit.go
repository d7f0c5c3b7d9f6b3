package steps

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/client/driver"
)

// Most steps for another partition go to the run's home, and the relay takes them on. But home can
// also have the site keep a step open for a moment, and attempts then go straight there.

// bulkyBytes is the size from which a step costs less as a visit, which is one more request, than
// in the logs of both partitions.
const bulkyBytes = 4 << 10

// IsBulky gives the usual value of Attempt.Bulky.
func IsBulky(cmd *api.Command) bool { return len(cmd.Effects) > 0 && cmd.SizeVT() >= bulkyBytes }

// Site is the route to which the next attempt will go straight, or "" if it will go to the run's home.
func (m *Machine) Site() string { return m.site }

// MayCheckVisit tells whether the step has a visit that was not checked just now.
func (m *Machine) MayCheckVisit() bool { return m.site != "" && !m.checked }

// CheckVisit follows a Try, in place of the attempt, if the visit may not have begun yet or may be over. A swap that the site turns
// away undoes all that rest on it. So the next Try comes once the step is open there, or has no visit. slot is that of Site.
func (m *Machine) CheckVisit(slot uint32) Action {
	invariant.Assert(m.state == trying && m.MayCheckVisit(), "a visit is checked before an attempt in it")
	m.siteSlot, m.repeats = slot, 0
	return m.checkAtSite()
}

func (m *Machine) checkAtSite() Action { return m.askIfOpen(checkingAtSite, m.siteSlot) }

func (m *Machine) askIfOpen(asking state, slot uint32) Action {
	return m.ask(asking, &api.Query{Slot: slot, SlotEnd: slot + 1}, &api.AwaitStep{AtSite: true})
}

func (m *Machine) checkedAtSite(outcome *api.StepOutcome) Action {
	if !outcome.GetTooEarly() { // After an error, only the attempt will tell.
		return m.try(nil)
	}
	return m.ask(checkingAtHome, new(api.Query), &api.AwaitStep{PastSite: true})
}

func (m *Machine) checkedAtHome(outcome *api.StepOutcome, err *api.Error) Action {
	if err != nil {
		return m.end(HandBack, err)
	}
	if !isDecided(outcome) {
		return m.pause(pausingForCheck)
	}
	m.site, m.missed = "", m.sent.Step.OpenAt != ""
	return m.conclude(outcome)
}

// deliver sends the attempt on its way. One that does not belong at the step's site first has the visit closed.
func (m *Machine) deliver() Action {
	cmd := m.attempt.Command
	if m.site == "" {
		if opening := m.openingFor(cmd); opening != nil {
			cmd = opening
		}
		return m.send(cmd, sendingHome)
	}
	route, twoRoutes := cmd.Site()
	if twoRoutes != nil {
		return m.conclude(&api.StepOutcome{Refusal: twoRoutes}) // The visit and its turn are still needed, to confirm the reads.
	}
	if route != m.site {
		cmd = m.host.Command()
		cmd.Step.CloseAt = m.site
	}
	return m.send(cmd, sendingToSite)
}

// openingFor gives the command that begins a visit, if the relay would serve the attempt badly. After a missed visit the
// relay gets its chance, since it has no time limit. So however slow the cluster is, an attempt loses only if another has won.
func (m *Machine) openingFor(cmd *api.Command) *api.Command {
	if m.missed || !m.attempt.ReadBusyKey && !m.attempt.Bulky {
		return nil
	}
	route, _ := cmd.Site() // The driver refuses an attempt with two.
	if route == "" || !m.host.IsRemote(route) {
		return nil
	}
	opening := m.host.Command()
	reserve := len(cmd.Step.Result) + cmd.Step.Failure.SizeVT() + api.RecordBytes(cmd.Effects) + api.RecordBytes(cmd.Step.Sent)
	opening.Step.OpenAt, opening.Step.ReserveBytes = route, uint32(reserve)
	return opening
}

// afterLosing is for an attempt whose reads were found stale. If its busy key is in another partition,
// it asks for a visit, since without a turn there the next attempt would lose as well.
func (m *Machine) afterLosing(conflict *api.Error, reads []*api.Condition) Action {
	if m.site == "" && m.attempt.ReadBusyKey {
		cmd := m.host.Command()
		for _, condition := range reads { // A mistaken attempt may have read other routes too.
			if key := conflict.Current.GetKey(); key == "" || condition.Route() == api.Route(key) {
				cmd.Conditions = append(cmd.Conditions, condition)
			}
		}
		if opening := m.openingFor(cmd); opening != nil {
			m.attempt.Command = nil // Its reads have been judged.
			return m.send(opening, sendingHome)
		}
	}
	return m.try(conflict)
}

func (m *Machine) siteAnswered(outcome *api.StepOutcome) Action {
	refusal := outcome.GetRefusal()
	if refusal.GetCode() == api.Code_CODE_LEASE_LOST || outcome.GetTooEarly() {
		return m.pause(pausingForSite) // It may have overtaken the message that opens the step.
	}
	// Home would repeat a refusal that skips the conditions, and by then the attempt's reads could no longer be confirmed.
	decides := outcome.GetEvent() != nil || refusal.GetCode() == api.Code_CODE_CONFLICT || driver.SkipsConditions(refusal)
	if decides && m.sent.Step.CloseAt == "" {
		return m.conclude(outcome)
	}
	return m.awaitVisitsEnd()
}

// heardIfStillOut takes home's word on a step that its site does not have open.
func (m *Machine) heardIfStillOut(outcome *api.StepOutcome, err *api.Error) Action {
	switch {
	case err != nil || isDecided(outcome):
		return m.awaitVisitsEnd()
	case m.repeats == 1:
		return m.resend(sendingToSite)
	}
	return m.askIfOpen(askingIfOpenAtSite, m.sent.Slot)
}

func (m *Machine) awaitVisitsEnd() Action {
	m.repeats = 0
	return m.await(awaitingVisitsEnd)
}

// visitEnded sends the attempt home if the visit has applied nothing. But the site's final refusal stands: sent again
// through home, the attempt would only lose on its busy key.
func (m *Machine) visitEnded(outcome *api.StepOutcome) Action {
	m.site = ""
	if outcome.Event == nil && (outcome.Refusal == nil || outcome.Refusal.Code == api.Code_CODE_CONFLICT) {
		return m.send(m.attempt.Command, sendingHome)
	}
	return m.conclude(outcome)
}

package steps

import (
	"cmp"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
)

// isDecided tells whether an outcome needs no more waiting for.
func isDecided(outcome *api.StepOutcome) bool {
	return outcome.GetEvent() != nil || outcome.GetRefusal() != nil || outcome.GetRetryNow() || outcome.GetOpenAtSite()
}

func (m *Machine) homeAnswered(outcome *api.StepOutcome) Action {
	if outcome.GetTooEarly() {
		return m.pause(pausingForHome)
	}
	if step := m.sent.Step; step.Finish != nil || step.ThenWait != nil {
		if outcome.GetRefusal() != nil { // Sent apart, they show which of the two was refused.
			step.Finish, step.ThenWait, step.ThenName = nil, nil, ""
			return m.send(m.sent, sendingHome)
		}
		if outcome.GetEvent() != nil { // If it says "yielded", that is about what the call has carried.
			return m.done(outcome.Event)
		}
	}
	m.repeats = 0
	return m.heardFromHome(outcome, awaitingHome)
}

// Carried takes the place of Attempted for a wait that the call before it has begun. It is given the call's outcome.
func (m *Machine) Carried(call *api.StepOutcome) Action {
	invariant.Assert(m.state == trying && call.WaitBegan, "a carried wait has begun at home")
	return m.heardFromHome(&api.StepOutcome{Event: call.WaitEvent, Yielded: call.Yielded, News: call.News}, awaitingHome)
}

// repeatEarly is for a step that has overtaken a message. That is usually just behind, so the step is repeated once without
// asking. But each repeat is logged, and when the relay has a backlog, the repeats of thousands of steps would leave the
// partition no time to work it off.
func (m *Machine) repeatEarly() Action {
	if m.repeats == 1 {
		return m.resend(sendingHome)
	}
	return m.ask(askingIfEarly, &api.Query{WaitMs: uint32(api.MaxWait.Milliseconds())}, &api.AwaitStep{Early: true})
}

// sendUnlessEarly takes the answer to whether a step is still ahead of a message. After an error, only sending it will tell.
func (m *Machine) sendUnlessEarly(outcome *api.StepOutcome, sending, pausing state) Action {
	if outcome.GetTooEarly() {
		return m.pause(pausing)
	}
	return m.resend(sending)
}

func (m *Machine) await(awaiting state) Action {
	action := m.ask(awaiting, new(api.Query), &api.AwaitStep{PastSite: m.site != "" || m.inherited})
	action.Kind, action.News, action.Repeats, action.EndsVisit = Await, m.news, m.repeats, awaiting == awaitingVisitsEnd
	return action
}

func (m *Machine) awaited(outcome *api.StepOutcome, err *api.Error) Action {
	if err != nil {
		return m.end(HandBack, err) // Even "lease lost" is only a hint here.
	}
	m.repeats++
	return m.heardFromHome(outcome, m.state)
}

func (m *Machine) heardFromHome(outcome *api.StepOutcome, awaiting state) Action {
	switch {
	case outcome.GetYielded():
		return m.end(Drop, nil)
	case !isDecided(outcome):
		m.news = max(m.news, outcome.GetNews())
		return m.await(awaiting)
	case awaiting == awaitingVisitsEnd:
		return m.visitEnded(outcome)
	case outcome.OpenAtSite && m.sent != nil:
		route, _ := m.sent.Site()
		m.site = cmp.Or(m.sent.Step.OpenAt, route)
		if m.sent.Step.OpenAt != "" && !m.attempt.ReadBusyKey {
			return m.deliver()
		}
	}
	return m.conclude(outcome)
}

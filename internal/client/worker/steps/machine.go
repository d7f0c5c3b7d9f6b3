package steps

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/client/driver"
)

// state says what a Machine has asked for, and so what its next input means.
type state uint8

const (
	over state = iota
	trying
	confirming

	sendingHome
	pausingForHome
	askingIfEarly
	awaitingHome

	sendingToSite
	pausingForSite
	askingIfStillOut
	askingIfOpenAtSite
	awaitingVisitsEnd

	checkingAtSite
	checkingAtHome
	pausingForCheck
)

// Machine takes one step to its outcome. It is for one goroutine at a time, and is of no use before Begin.
type Machine struct {
	host  Host
	hold  *api.Hold
	place *api.Place
	state state
	// inherited says that an earlier holder's attempt is out at its site. A visit that it begins is of no use to this holder.
	inherited bool
	// checked says that the site has just said that the step is open there, and missed that a visit which was asked for has ended unused.
	checked, missed bool
	repeats         int32
	attempt         Attempt
	// sent is the command on its way: the attempt's, or one that opens or closes a visit.
	sent *api.Command
	// unconfirmed is the refusal that stands if the attempt's reads are confirmed.
	unconfirmed *api.Error
	// refusal is set once it is to be the step's outcome, in place of what an attempt gave.
	refusal *api.Error
	// site is the route at which the step is open for further attempts, if any.
	site string
	// siteSlot is that of site, during a check.
	siteSlot uint32
	news     uint64
}

// Begin begins a step that the activation's history has no event for. open is what an earlier holder has left at its place, or nil.
func (m *Machine) Begin(host Host, activation *api.Activation, place *api.Place, open *api.OpenStep) Action {
	*m = Machine{host: host, hold: activation.Hold, place: place, news: activation.News, inherited: open.GetRemote()}
	if open.GetRemote() || open.GetWakeAtMs() != 0 || open.GetKind() == api.StepKind_STEP_KIND_WAIT {
		return m.await(awaitingHome)
	}
	return m.try(nil)
}

func (m *Machine) try(conflict *api.Error) Action {
	m.state, m.checked = trying, m.state == checkingAtSite
	return Action{Kind: Try, Refusal: conflict}
}

// Attempted follows a Try.
func (m *Machine) Attempted(attempt Attempt) Action {
	invariant.Assert(m.state == trying, "an attempt follows a Try")
	m.attempt = attempt
	return m.deliver()
}

// Lost follows a Try whose code has failed on reads that were then found stale, so that there is nothing to record.
func (m *Machine) Lost(conflict *api.Error, reads []*api.Condition, readBusyKey bool) Action {
	invariant.Assert(m.state == trying, "a lost attempt follows a Try")
	m.attempt = Attempt{ReadBusyKey: readBusyKey}
	return m.afterLosing(conflict, reads)
}

// Confirmed follows a Confirm. The conflict is nil if none of the reads was stale.
func (m *Machine) Confirmed(conflict *api.Error) Action {
	invariant.Assert(m.state == confirming, "a verdict on reads follows a Confirm")
	if conflict != nil {
		return m.afterLosing(conflict, m.attempt.Command.Conditions)
	}
	return m.recordRefusal(m.unconfirmed)
}

// Answered follows a Send, an Ask or an Await, with either the reply's outcome or the request's error.
func (m *Machine) Answered(outcome *api.StepOutcome, err *api.Error) Action {
	if sending := m.state == sendingHome || m.state == sendingToSite; sending && err != nil {
		if err.TooNew() {
			return m.end(AwaitUpgrade, err)
		}
		if !IsFinal(err) {
			return m.end(HandBack, err)
		}
		outcome = &api.StepOutcome{Refusal: err}
	}
	switch m.state {
	case sendingHome:
		return m.homeAnswered(outcome)
	case askingIfEarly:
		return m.sendUnlessEarly(outcome, sendingHome, pausingForHome)
	case awaitingHome, awaitingVisitsEnd:
		return m.awaited(outcome, err)
	case sendingToSite:
		return m.siteAnswered(outcome)
	case askingIfStillOut:
		return m.heardIfStillOut(outcome, err)
	case askingIfOpenAtSite:
		return m.sendUnlessEarly(outcome, sendingToSite, pausingForSite)
	case checkingAtSite:
		return m.checkedAtSite(outcome)
	case checkingAtHome:
		return m.checkedAtHome(outcome, err)
	default:
		panic("a step was given an answer that it did not ask for")
	}
}

// Paused follows a Pause.
func (m *Machine) Paused() Action {
	m.repeats++
	if m.state == pausingForCheck {
		return m.checkAtSite()
	}
	if m.state == pausingForSite {
		return m.ask(askingIfStillOut, new(api.Query), &api.AwaitStep{PastSite: true})
	}
	invariant.Assert(m.state == pausingForHome, "a back-off follows a Pause")
	return m.repeatEarly()
}

// conclude takes the outcome of an attempt that needs no more waiting for.
func (m *Machine) conclude(outcome *api.StepOutcome) Action {
	refusal, cmd := outcome.Refusal, m.attempt.Command
	switch {
	case refusal == nil && outcome.Event != nil:
		return m.done(outcome.Event)
	case m.refusal != nil && (refusal == nil || IsGone(refusal)):
		return m.end(HandBack, refusal)
	case m.refusal != nil:
		return m.end(Fail, refusal)
	case refusal == nil || refusal.Code == api.Code_CODE_CONFLICT:
		return m.try(refusal)
	case cmd != nil && driver.OverflowsByTurn(cmd, refusal):
		return m.try(driver.TurnTooLarge)
	case cmd != nil && driver.SkipsConditions(refusal): // The command may have been made from something stale.
		m.state, m.unconfirmed = confirming, refusal
		return Action{Kind: Confirm, Command: cmd, Refusal: refusal}
	}
	return m.recordRefusal(refusal)
}

// recordRefusal makes a refusal the step's outcome.
func (m *Machine) recordRefusal(refusal *api.Error) Action {
	if refusal.Code == api.Code_CODE_CROSS_ROUTE {
		return m.end(Block, refusal)
	}
	cmd := m.host.Command()
	if m.host.MayHaveCalled() && !IsGone(refusal) { // The code would take a refusal to mean that the call was not made.
		return m.end(Block, api.Errorf(refusal.Code, "the call %q may have been made, but its outcome cannot be recorded: %s",
			cmd.Step.Name, refusal.Message))
	}
	cmd.Step.Failure = refusal.AsFailure()
	if cmd.Step.Kind == api.StepKind_STEP_KIND_WAIT {
		cmd.Step.Wait = &api.Wait{ForMs: new(int64)}
	}
	m.attempt, m.refusal = Attempt{Command: cmd}, refusal
	return m.deliver()
}

// Refusal is what the event of a step that is Done records in place of the last attempt, or nil.
func (m *Machine) Refusal() *api.Error { return m.refusal }

func (m *Machine) done(event *api.Event) Action {
	m.state = over
	return Action{Kind: Done, Event: event}
}

func (m *Machine) end(kind Kind, why *api.Error) Action {
	m.state = over
	return Action{Kind: kind, Refusal: why}
}

// send sends a command for the first time. The state says where.
func (m *Machine) send(cmd *api.Command, sending state) Action {
	m.sent, m.repeats, m.inherited, m.missed = cmd, 0, false, false
	return m.resend(sending)
}

func (m *Machine) resend(sending state) Action {
	m.state, m.sent.Step.AtSite = sending, sending == sendingToSite
	return Action{Kind: Send, Command: m.sent}
}

func (m *Machine) pause(pausing state) Action {
	m.state = pausing
	return Action{Kind: Pause, Repeats: m.repeats}
}

func (m *Machine) ask(asking state, query *api.Query, question *api.AwaitStep) Action {
	m.state, question.Hold, question.Place = asking, m.hold, m.place
	query.Consistency, query.Kind = api.Consistency_CONSISTENCY_HINT, &api.Query_AwaitStep{AwaitStep: question}
	return Action{Kind: Ask, Query: query}
}

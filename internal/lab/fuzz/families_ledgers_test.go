package fuzz

import (
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// Each compensation that fails has one letter. Each signal or update that is accepted has one fate, across all forks.

const (
	messageName = "m"
	useStep     = "use"
	// noDebt is what an outside service says, in words like those of a compensation's error.
	noDebt = "compensation: none"
)

type ledgers struct {
	// debts are the errors of compensations that have failed.
	debts    []string
	messages []*message
	drawn    int
}

// message is a signal or an update, whose key is also its payload.
type message struct {
	signal         *api.Signal
	accepted, used int
	// forgotten says that its id has since had no run, and so has lost its keys.
	forgotten bool
}

// drawDebt says whether compensations have failed, and gives the worker's report of that.
func (k *kin) drawDebt() (debt string, report *string) {
	if k.OneIn(3) {
		k.drawn++
		debt = fmt.Sprintf("compensation: debt %d.", k.drawn)
	}
	if k.commands.Format >= 14 {
		report = &debt
	}
	return debt, report
}

func (k *kin) noteDebt(debt string) {
	if debt != "" {
		k.debts = append(k.debts, debt)
	}
}

func (k *kin) failRun(r rows.Run, hold *api.Hold) {
	debt, report := k.drawDebt()
	why := &api.Failure{Kind: api.Failure_KIND_APPLICATION, Message: "no\n" + debt}
	if debt == "" && k.OneIn(4) {
		why.Message += noDebt
	}
	k.send(&api.Finish{Hold: hold, Outcome: &api.Finish_Failure{Failure: why}, UndoError: report})
	if after := k.Run(r.ID); after.UID() != r.UID() || !after.Live() {
		k.noteDebt(debt)
	}
}

// sendMessage sends a new one, or repeats a signal.
func (k *kin) sendMessage() {
	key, id := fmt.Sprint("m", len(k.messages)), generate.Pick(k.Dice, k.ids...)
	m := &message{signal: &api.Signal{RunId: id, Name: messageName, Payload: []byte(key)}}
	if k.OneIn(3) {
		m.signal.Start = &api.Start{Workflow: "x", Input: []byte(key)}
	}
	if k.OneIn(4) {
		m.signal.UpdateId = key
	} else {
		m.signal.Key = key
	}
	if old := generate.Pick(k.Dice, append(k.messages, m)...); k.OneIn(3) && old != m && old.signal.Key != "" && !old.forgotten {
		m = old
	} else {
		k.messages = append(k.messages, m)
	}
	switch reply := k.send(m.signal); {
	case reply.GetError() != nil:
	case reply.Results[0].GetSignal().Accepted:
		m.accepted++
	default:
		if unread, _ := listings(k.letters(), m.signal.Key); unread >= m.accepted {
			k.report("false duplicate", "%v is called a duplicate, though all %d copies are listed as unread", m.signal, m.accepted)
		}
	}
}

// forgetKeys follows each entry, since the next may start another run under an id that has none.
func (k *kin) forgetKeys() {
	if len(k.messages) == 0 {
		return
	}
	for _, id := range k.ids {
		if k.Run(id).Workflow != "" {
			continue
		}
		for _, m := range k.messages {
			m.forgotten = m.forgotten || m.signal.RunId == id && m.accepted > 0
		}
	}
}

func (k *kin) letters() (all []rows.Job) {
	for _, p := range k.parts {
		all = append(all, p.Jobs()...)
	}
	return all
}

// listings counts the letters of a signal.
func listings(letters []rows.Job, key string) (unread, inDoubt int) {
	for _, j := range letters {
		switch {
		case j.Undelivered.SignalKey != key:
		case j.Undelivered.Reason == api.Undelivered_REASON_IN_DOUBT:
			inDoubt++
		default:
			unread++
		}
	}
	return unread, inDoubt
}

// lastMessage is the wait that has read one, unless the code has gone on from there.
func lastMessage(r rows.Run) *api.Event {
	events := r.Events()
	if n := len(events); n > 0 && events[n-1].Kind == api.StepKind_STEP_KIND_SET_ASIDE {
		events = events[:n-1]
	}
	if n := len(events); n > 0 && events[n-1].Kind == api.StepKind_STEP_KIND_WAIT && events[n-1].Failure == nil && !events[n-1].FromChild {
		return events[n-1]
	}
	return nil
}

// forkPoint is where the run's code stands, which is before the step by which a terminate has set a signal aside.
func forkPoint(r rows.Run) uint32 {
	if wait := lastMessage(r); wait != nil {
		return wait.Place.Number + 1
	}
	return r.Next
}

// useMessage is the commit that follows each wait which has read one.
func (k *kin) useMessage(p *partition, r rows.Run, s *api.Step, wait *api.Event) {
	m := k.messages[slices.IndexFunc(k.messages, func(m *message) bool { return string(m.signal.Payload) == string(wait.Result) })]
	s.Name, s.Compensating = useStep, false
	if r.PreviousUid != "" && r.ID != m.signal.RunId {
		k.report("signal astray", "%v is read by a later run of %s", m.signal, r.ID)
	}
	if k.OneIn(4) && !k.ending {
		s.Retry = &api.Retry{Error: "503", AfterMs: 100}
	} else if wait.UpdateId != "" {
		s.Sent = generate.Lone(&api.AnswerUpdate{Name: messageName, UpdateId: wait.UpdateId}).Effects
	}
	if event := k.command(p, &api.Command{Step: s}).GetStep().GetEvent(); event == nil || event.Failure != nil {
		return
	}
	m.used++
	isAnswered := func(u update) bool {
		return u.id == wait.UpdateId && u.Outcome.Status == api.UpdateOutcome_STATUS_ANSWERED
	}
	if wait.UpdateId != "" && (m.used > 1 || !slices.ContainsFunc(p.updates(), isAnswered)) {
		k.report("update unanswered", "%s has applied the step that answers %s, and its caller does not hear of that", r.ID, wait.UpdateId)
	}
}

// auditLedgers is for when all runs have ended.
func (k *kin) auditLedgers() {
	letters := k.letters()
	for _, p := range k.parts {
		for _, u := range p.updates() {
			if !u.Outcome.IsFinal() {
				k.report("update lost", "%s has no outcome", u.id)
			}
		}
	}
	mentioning := func(text string) int {
		return len(slices.DeleteFunc(slices.Clone(letters), func(j rows.Job) bool {
			return j.Undelivered.Kind != "compensation" || !strings.Contains(j.LastError, text)
		}))
	}
	for _, debt := range k.debts {
		if n := mentioning(debt); n != 1 {
			k.report("debt unlisted", "%q has %d letters", debt, n)
		}
	}
	if mentioning(noDebt) > 0 {
		k.report("no debt listed", "a run is listed for the words of its error")
	}
	for _, m := range k.messages {
		if m.signal.Key == "" {
			continue
		}
		unread, inDoubt := listings(letters, m.signal.Key)
		story := fmt.Sprintf("%v was accepted %d times, used %d times, and listed %d times as unread and %d times as in doubt",
			m.signal, m.accepted, m.used, unread, inDoubt)
		switch fates := m.used + unread + inDoubt; {
		case fates < m.accepted:
			k.report("signal lost", "%s", story)
		case fates > m.accepted || m.used+inDoubt > 1:
			k.report("signal doubled", "%s", story)
		}
	}
}

package steps

import (
	"math/rand/v2"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

type host struct{ kind api.StepKind }

func (h host) Command() *api.Command {
	return &api.Command{Step: &api.Step{Name: "step", Kind: h.kind}}
}
func (host) IsRemote(route string) bool { return route == "far" }
func (h host) MayHaveCalled() bool      { return h.kind == api.StepKind_STEP_KIND_CALL }

// attempt is "plain", "busy", "bulky", "finishing" or "carrying".
func (h host) attempt(how string) Attempt {
	a := Attempt{Command: h.Command(), ReadBusyKey: how == "busy", Bulky: how == "bulky"}
	switch how {
	case "busy", "bulky":
		a.Command.Effects = []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: "{far}/k"}}}}
	case "finishing":
		a.Command.Step.Finish = new(api.Finish)
	case "carrying":
		a.Command.Step.ThenWait = new(api.Wait)
	}
	return a
}

var (
	refusals = map[string]*api.Error{
		"conflict": {Code: api.Code_CODE_CONFLICT}, "lost": {Code: api.Code_CODE_LEASE_LOST}, "large": {Code: api.Code_CODE_TOO_LARGE},
		"bounds": {Code: api.Code_CODE_OUT_OF_BOUNDS}, "unknown": {Code: api.Code_CODE_UNAVAILABLE, OutcomeUnknown: true},
	}
	outcomes = map[string]*api.StepOutcome{
		"event": {Event: new(api.Event)}, "open": {}, "early": {TooEarly: true}, "yielded": {Yielded: true}, "now": {RetryNow: true},
		"visit": {OpenAtSite: true}, "ended": {Event: new(api.Event), Yielded: true}, "closed": {Refusal: refusals["conflict"]},
	}
)

func describe(a Action) string {
	words := []string{"", "try", "send", "ask", "await", "pause", "confirm", "done", "drop", "hand-back", "block", "upgrade", "fail"}[a.Kind]
	step, question := a.Command.GetStep(), a.Query.GetAwaitStep()
	for i, has := range []bool{
		step.GetAtSite() || question.GetAtSite(), step.GetOpenAt() != "", step.GetCloseAt() != "", step.GetFailure() != nil,
		step.GetFinish() != nil || step.GetThenWait() != nil, question.GetPastSite(),
	} {
		if has {
			words += []string{"-site", "-opening", "-closing", "-failure", "-both", "-past"}[i]
		}
	}
	return words
}

func (h host) feed(m *Machine, last Action, input string) Action {
	switch last.Kind {
	case Try:
		if input == "check" && m.MayCheckVisit() {
			return m.CheckVisit(0)
		}
		return m.Attempted(h.attempt(input))
	case Pause:
		return m.Paused()
	case Confirm:
		return m.Confirmed(refusals[input])
	default:
		return m.Answered(outcomes[input], refusals[input])
	}
}

// Each story has the actions that are expected, and after a colon what the host makes of each.
func TestAStepFollowsTheProtocol(t *testing.T) {
	for kind, stories := range map[api.StepKind][]string{
		api.StepKind_STEP_KIND_COMMIT: {
			"try:plain send:conflict try:plain send:open await:open await:event done",
			"try:plain send:early pause send:early pause ask:early pause ask:open send:event done",
			"try:plain send:unknown hand-back",
			"try:plain send:open await:lost hand-back",
			"try:plain send:bounds send-failure:event done",
			"try:plain send:bounds send-failure:large fail",
			"try:plain send:lost send-failure:lost hand-back",
			"try:plain send:large confirm:conflict try:plain send:large confirm send-failure:event done",
			"try:busy send-opening:visit try:busy send-site:conflict try:busy send-site:event done",
			"try:bulky send-opening:visit send-site:lost pause ask-past:open send-site:lost pause ask-past:open ask-site:early " +
				"pause ask-past:closed await-past:closed send:open await:event done",
			"try:busy send-opening:visit try:plain send-site-closing:open await-past:closed send:event done",
			"try:busy send-opening:visit try:check ask-site:early ask-past:open pause ask-site:open try:busy send-site:event done",
			"try:busy send-opening:visit try:check ask-site:early ask-past:closed try:busy send:conflict try:busy send-opening:unknown hand-back",
			"try:busy send-opening:visit try:busy send-site:conflict try:check ask-site:early ask-past:closed try:busy send-opening:visit " +
				"try:check ask-site:early ask-past:lost hand-back",
		},
		api.StepKind_STEP_KIND_CALL: {
			"try:plain send:open await:now try:plain send:yielded drop",
			"try:plain send:large confirm block",
			"try:finishing send-both:ended done",
			"try:carrying send-both:large send:event done",
		},
	} {
		for _, story := range stories {
			h, m := host{kind}, new(Machine)
			action := m.Begin(h, new(api.Activation), new(api.Place), nil)
			for i, word := range strings.Fields(story) {
				want, input, _ := strings.Cut(word, ":")
				if got := describe(action); got != want {
					t.Fatalf("%s: action %d is %s", story, i, got)
				}
				if action.Kind < Done {
					action = h.feed(m, action, input)
				}
			}
		}
	}
}

func TestWhateverTheAnswersAStepIsDoneOnlyWithAnEventAndNeverTriedAfterItsRefusal(t *testing.T) {
	answers := strings.Fields("conflict lost large bounds unknown event open early yielded now visit visit closed")
	for seed := range uint64(5000) {
		dice, h, m := rand.New(rand.NewPCG(seed, 0)), host{api.StepKind_STEP_KIND_COMMIT}, new(Machine)
		action := m.Begin(h, new(api.Activation), new(api.Place), &api.OpenStep{Remote: dice.IntN(4) == 0})
		for action.Kind < Done {
			input := answers[dice.IntN(len(answers))]
			if action.Kind == Try {
				input = []string{"plain", "busy", "bulky", "check"}[dice.IntN(4)]
			}
			next := h.feed(m, action, input)
			if next.Kind == Done && input != "event" || next.Kind == Try && m.Refusal() != nil ||
				action.Kind == Send && input == "unknown" && next.Kind != HandBack {
				t.Fatalf("seed %d: %s and %s led to %s", seed, describe(action), input, describe(next))
			}
			action = next
		}
	}
}

package fuzz

import (
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// record is what clients have sent and been told. Payloads are named by their tokens.
type record struct {
	// answered has the first reply to each request.
	answered map[uint64][]byte
	// commits has each that was sent, and recorded those that a history has shown.
	commits  map[string]commit
	recorded map[string]bool
	// accepted has the signals that must arrive, and readAt the step that read each.
	accepted map[string]bool
	readAt   map[string]string
	readMs   map[string]int64
	// outcomes has the last final one of each update, by the key of its row.
	outcomes map[string]*pb.Update
	// acked has jobs' ids, and begun runs' incarnations.
	acked, begun map[string]bool
	forked       bool
	// overruled has the ids of the runs whose wait an operator has ended.
	overruled map[string]bool
	// lostWrites has the commits that a recovery has taken from their sites.
	lostWrites []string
	// boundUntil has the keyed signals that were refused for good, and the time until which that surely holds.
	boundUntil map[string]int64
}

type commit struct {
	hasOutbox bool
	signals   []string
}

func newRecord() record {
	return record{
		answered: map[uint64][]byte{}, commits: map[string]commit{}, recorded: map[string]bool{}, accepted: map[string]bool{},
		readAt: map[string]string{}, acked: map[string]bool{}, begun: map[string]bool{}, outcomes: map[string]*pb.Update{},
		overruled: map[string]bool{}, readMs: map[string]int64{}, boundUntil: map[string]int64{},
	}
}

func (r *record) noteSent(c *api.Command) {
	token := generate.TokenOf(c.Step.GetResult())
	if !strings.HasPrefix(token, "step") {
		return
	}
	sent := commit{hasOutbox: len(c.Step.Sent) > 0}
	for _, effect := range slices.Concat(c.Effects, c.Step.Sent) {
		if signal := effect.GetSignal(); signal != nil {
			sent.signals = append(sent.signals, generate.TokenOf(signal.Payload))
		}
	}
	r.commits[token] = sent
}

// checkReply is for a command's first. hadRule says that the workflow x had a limit before it.
func (w *trial) checkReply(c *api.Command, r *api.Reply, hadRule bool) {
	if s := generate.KeyedSignal(c); s != nil && w.commands.OnlyTame && w.hasOnlyNewestFormat() {
		w.checkBinding(s.Key, r.Error)
	}
	if r.Error != nil {
		w.tally["refused"]++
		return
	}
	if c.Step != nil {
		w.tally[strings.TrimPrefix(c.Step.Kind.String(), "STEP_KIND_")]++
		w.checkOrder(c.Step, r.GetStep().GetEvent())
		return
	}
	for i, result := range r.Results {
		kind, _ := c.Effects[i].Describe()
		w.tally[kind]++
		w.forked = w.forked || kind == "fork"
		if control := c.Effects[i].GetControl(); control.GetAction() == api.Control_ACTION_STOP_WAITING {
			w.overruled[control.RunId] = true
		}
		if result.GetSignal().GetAccepted() && c.Effects[i].GetSignal().UpdateId == "" {
			w.accepted[generate.TokenOf(c.Effects[i].GetSignal().Payload)] = true
		}
		for _, job := range result.GetPop().GetJobs() {
			if w.acked[job.Id] {
				w.fail("back", "%s is back after its ack", job.Id)
			}
		}
		if ack := c.Effects[i].GetAck(); ack != nil {
			_, id, _ := strings.Cut(ack.Lease, ":")
			w.acked[id] = true
		}
		for _, a := range result.GetClaim().GetRuns() {
			if a.First && w.begun[string(a.Incarnation)] {
				w.fail("uid", "two runs of %s have one incarnation", a.Hold.RunId)
			}
			w.begun[string(a.Incarnation)] = len(a.Incarnation) > 0
			run := w.Run(a.Hold.RunId)
			if hadRule && a.First && a.Workflow == "x" &&
				!slices.ContainsFunc(run.Permits, func(p *viewpb.Permit) bool { return p.Scope.Workflow == "x" && p.Scope.Key == "" && p.Ask == 0 }) {
				w.fail("limit", "run %s began without its permit: %v", run.ID, run.Run)
			}
		}
	}
}

// checkBinding demands that a key which was refused since its run had ended is refused again.
func (w *trial) checkBinding(key string, refusal *api.Error) {
	until, bound := w.boundUntil[key]
	switch ended := refusal.GetCode() == api.Code_CODE_RUN_ENDED; {
	case !bound && ended:
		w.boundUntil[key] = w.now + keyRetentionMs
	case w.now < until:
		if w.tally["bound keys"]++; !ended {
			w.fail("signal", "%s was refused for good, and a copy has got %v", key, refusal)
		}
	}
}

// observe notes what histories hold, before they are erased.
func (w *trial) observe(p *partition) {
	runs := p.Runs()
	for _, r := range runs {
		w.unset.note(r.Run)
	}
	if !w.commands.OnlyTame {
		return
	}
	w.observeUpdates(p)
	for _, r := range slices.Concat(runs, p.PastRuns()) {
		events := r.Events()
		if len(events) != int(r.Steps) {
			w.fail("steps", "%s has %d events and counts %d", r.ID, len(events), r.Steps)
		}
		places := map[string]bool{}
		for i, e := range events {
			place := fmt.Sprint(e.Place.Branch, e.Place.Number)
			if places[place] {
				w.fail("place", "%s has %s twice", r.ID, place)
			}
			places[place] = true
			switch token := generate.TokenOf(e.Result); {
			case strings.HasPrefix(token, "step"):
				w.recorded[token] = true
			case strings.HasPrefix(token, "sig") && mayBeGivenBack(events, i):
				if at, ok := w.readAt[token]; !ok || at == fmt.Sprint(place, "@", e.TimeMs) {
					w.readAt[token] = ""
				} else if at != "" && w.readMs[token] < e.TimeMs {
					w.fail("signal", "%s was read for good, and then by a loser", token)
				}
			case strings.HasPrefix(token, "sig"):
				at := fmt.Sprint(place, "@", e.TimeMs)
				if old, ok := w.readAt[token]; ok && old != at && old != "" {
					w.fail("signal", "%s was read twice", token)
				}
				w.readAt[token], w.readMs[token] = at, e.TimeMs
			}
		}
	}
}

// awaited says, for each topic, what a request that is parked on it would be told. "" is "nothing yet".
func (p *partition) awaited() map[state.Topic]string {
	all := map[state.Topic]string{state.WorkTopic(rows.Namespace): "", state.TopicOf(rows.Table("jobs"), rows.Namespace, "x"): "", state.TopicOf(rows.Table("jobs"), rows.Namespace, "y"): ""}
	for _, r := range p.Runs() {
		all[state.TopicOf(rows.Table("runs"), rows.Namespace, r.ID)] = ""
		if r.EndedAtMs != 0 {
			all[state.TopicOf(rows.Table("runs"), rows.Namespace, r.ID)] = "ended"
		}
		if len(r.Ticket) > 0 && r.WakeAtMs == 0 {
			all[state.WorkTopic(rows.Namespace)] = "ready"
		}
	}
	for _, u := range p.updates() {
		topic := state.TopicOf(rows.Table("updates"), rows.Namespace, u.runID+"\x00"+u.id)
		if all[topic] = ""; u.Outcome.IsFinal() {
			all[topic] = "over"
		}
	}
	for _, j := range p.Jobs() {
		if j.State == viewpb.JobRow_STATE_READY {
			all[state.TopicOf(rows.Table("jobs"), rows.Namespace, j.Queue)], all[state.WorkTopic(rows.Namespace)] = "ready", "ready"
		}
	}
	return all
}

// mayBeGivenBack is for a wait that has read a signal. Once a branch has lost, only its compensations can read any.
func mayBeGivenBack(events []*api.Event, i int) bool {
	if events[i].Compensating {
		return isLosers(events[i], events)
	}
	return isLosers(events[i], events[i:])
}

// isLosers tells whether these events show that an event's branch has lost a race.
func isLosers(e *api.Event, events []*api.Event) bool {
	return slices.ContainsFunc(events, func(l *api.Event) bool {
		if l.Kind != api.StepKind_STEP_KIND_WIN {
			return false
		}
		if strings.HasPrefix(e.Place.Branch, l.Place.Branch) {
			return l.Failure != nil
		}
		// A join may come before the loser has heard of its loss.
		race := l.Place.Branch[:strings.LastIndexByte(l.Place.Branch, '.')+1]
		joins := func(j *api.Event) bool {
			return j.Kind == api.StepKind_STEP_KIND_JOIN && fmt.Sprintf("%s%d.", j.Place.Branch, j.Place.Number) == race
		}
		return l.Failure == nil && strings.HasPrefix(e.Place.Branch, race) && slices.ContainsFunc(events, joins)
	})
}

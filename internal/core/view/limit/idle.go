package limit

import (
	"cmp"
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A job has its permits before anybody pops it, and perhaps nobody ever pops its route. So a job that has been ready for a
// while tells its gates, once, that its permits are idle. A gate that must keep others waiting recalls such permits.
// The job then stays ready without them, and asks again at a pop. The first time, it goes ahead of the others with its key and priority.
// So a queue that nobody pops costs nothing once each of its jobs has had one turn.
//
// Idle permits hold up only a selective consumer, since any other takes the jobs that have them. And a recall lets later jobs
// overtake. So first turns are long, until the gate hears of such a consumer. From then on only a pop earns a job a whole turn.

const (
	// unaskedIdleMs is enough for a pop that is waiting.
	unaskedIdleMs    = 50
	firstIdleMs      = 5000
	maxIdleDoublings = 7
	// A gate that has had recalls for so many turns has a backlog that nobody pops. To give each job its whole turn would hold up those behind.
	patientTurns = 6
)

// IdleAt is when the permits of a job that becomes ready now are idle. That doubles with each recall, or a consumer that
// seldom pops might never find the job with its permits.
func IdleAt(tx *state.Tx, permits []*viewpb.Permit, recalls uint32) int64 {
	turn := int64(firstIdleMs) << min(recalls, maxIdleDoublings)
	for _, p := range permits {
		if p.RecallingForMs >= patientTurns*turn {
			return tx.Now
		}
	}
	if recalls == 0 && slices.ContainsFunc(permits, (*viewpb.Permit).GetSelective) {
		return tx.After(unaskedIdleMs)
	}
	return tx.After(turn)
}

// NoteSelective is for a job that a selective consumer has taken. Its gates hear of that when the permits come back.
func NoteSelective(permits []*viewpb.Permit) {
	for _, p := range permits {
		p.Selective = true
	}
}

// ReportIdle tells the gates of a job's permits that they may recall them.
func ReportIdle(tx *state.Tx, permits []*viewpb.Permit, job uint64, slot uint32) {
	for _, p := range permits {
		p.Idle = &viewpb.Asker{Job: job, Slot: slot}
		send(tx, gateSlot(tx, p.Scope), &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Idle{Idle: p}})
	}
}

func (g *gate) idlerKey(job *viewpb.Asker) state.Key {
	return scopeKey(g.tx, idlers, g.Scope).Uint(uint64(job.Slot)).Uint(job.Job).In(g.key.Slot())
}

func (g *gate) idle(p *viewpb.Permit) *gate {
	g.forgetIdler(p.Idle)
	g.tx.Create(g.idlerKey(p.Idle), p.Idle)
	g.Idle++
	return g
}

// forgetIdler takes nil for a permit that was never idle.
func (g *gate) forgetIdler(job *viewpb.Asker) {
	if job == nil {
		return
	}
	key := g.idlerKey(job)
	if _, ok := g.tx.Get(key); ok {
		g.tx.Delete(key)
		g.Idle--
	}
}

// mustRecall tells whether work waits for room that only the holders of permits can make, while some of those are idle.
func (g *gate) mustRecall(held int) bool {
	full := g.concurrency > 0 && g.Out >= g.concurrency || g.interval != 0 && g.Unused >= g.burst
	return held > 0 && g.Idle > 0 && full
}

// recall calls back the next few idle permits. It does not count them off against those who wait, since some may be in use by now.
func (g *gate) recall() (rows int) {
	g.RecallingSinceMs = cmp.Or(g.RecallingSinceMs, g.tx.Steady)
	prefix := scopeKey(g.tx, idlers, g.Scope)
	keys, _ := g.tx.Keys(prefix, prefix.End(), int(min(g.Idle, state.StepRows)))
	for _, key := range keys {
		job := new(viewpb.Asker)
		g.tx.Load(key, job)
		send(g.tx, job.Slot, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Recall{Recall: job}})
		g.tx.Delete(key)
		g.Idle--
	}
	return len(keys)
}

// dismiss follows a recall, and is given the number of jobs for which that makes no room. A turn for each takes time, and jobs
// that nobody pops may come faster than that. So they get a grant without a permit, which makes them recalled jobs at once.
// It stops at the turn of a job that a pop has asked for.
func (g *gate) dismiss(waiting int) (rows int) {
	if !g.tx.HasFormat(12) || waiting < patientTurns || !g.Selective && g.tx.Steady-g.RecallingSinceMs < patientTurns*firstIdleMs {
		return 0
	}
	var askers []*viewpb.Asker
	g.line().TakeWhile(g.tx, min(waiting, state.StepRows), func(item ready.Item) bool {
		turn := new(viewpb.LimitMessage_Ask)
		if state.Decode(item.Subject, turn); turn.Asker == nil {
			return false
		}
		askers = append(askers, turn.Asker)
		return true
	})
	for _, asker := range askers {
		send(g.tx, asker.Slot, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Grant_{Grant: &Grant{Asker: asker}}})
	}
	return len(askers)
}

// frontOf has the jobs that get the next turns of a fairness key and a priority. For each of them, the gate's line has a turn with no asker.
func (g *gate) frontOf(turn *viewpb.LimitMessage_Ask) ready.Line {
	return ready.Line{Base: lines, Name: "r" + g.Scope.Queue, Lane: fmt.Sprint(len(g.Scope.Key), " ", turn.Priority, " ", turn.FairnessKey)}
}

// whoseTurn gives the asker for an item of the gate's line. If a job at the front gets the turn, the item's own asker joins the front.
func (g *gate) whoseTurn(item ready.Item) *viewpb.Asker {
	turn := new(viewpb.LimitMessage_Ask)
	state.Decode(item.Subject, turn)
	if g.Scope.Queue == "" {
		return turn.Asker
	}
	front := g.frontOf(turn)
	for _, first := range front.TakeWhile(g.tx, 1, func(ready.Item) bool { return true }) {
		if turn.Asker != nil {
			front.Add(g.tx, 0, "", item)
		}
		turn = new(viewpb.LimitMessage_Ask)
		state.Decode(first.Subject, turn)
	}
	return turn.Asker
}

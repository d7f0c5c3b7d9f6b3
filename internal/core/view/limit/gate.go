package limit

import (
	"math"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// gate is a gate's row while one message works on it: load, change, save. From the counts, save
// derives the rest: whom to grant a permit, when to look again, and whether the row is still needed.
//
// The rate is a bucket of burst tokens. A grant sets one aside, and only word of its use lets the
// bucket make up for it. So permits cannot pile up while nobody takes work, and the rate holds of the
// moments at which work is handed out, with no two partitions' clocks ever compared.
type gate struct {
	viewpb.Gate
	tx     *state.Tx
	key    state.Key
	stored bool

	// version is that of the last change that has arrived here.
	version            uint64
	concurrency, burst int64
	// interval is in nanoseconds, and 0 if there is no rate.
	interval int64
}

const nsPerMs = int64(time.Millisecond)

func gateSlot(tx *state.Tx, scope *api.LimitScope) uint32 {
	return api.RouteSlot(tx.Namespace, scope.Queue+scope.Workflow+scope.Key)
}

// loadGate gives an empty gate if there is no row.
func loadGate(tx *state.Tx, scope *api.LimitScope) *gate {
	g := state.Borrow[gate](tx)
	g.tx = tx
	g.key = scopeKey(tx, Gates, scope).In(gateSlot(tx, scope))
	g.stored = tx.Load(g.key, &g.Gate)
	if !g.stored {
		g.Scope = scope
	}
	g.refresh()
	return g
}

// gateAt is loadGate for the key of a row that may have gone, in which case the gate has no scope.
func gateAt(tx *state.Tx, key state.Key) *gate {
	g := state.Borrow[gate](tx)
	g.tx, g.key = tx, key
	g.stored = tx.Load(key, &g.Gate)
	if g.stored {
		g.refresh()
	}
	return g
}

// refresh reads the rule, and takes off the debt what time has made up for.
func (g *gate) refresh() {
	l := ruleFor(g.tx, g.Scope).Limit
	interval, burst := l.Pace()
	g.version = versionOf(g.tx)
	g.concurrency = int64(l.GetConcurrency())
	g.interval = int64(interval)
	g.burst = burst
	passed := min(max(g.tx.Steady-g.AsOfMs, 0), g.OwedNs/nsPerMs+1) * nsPerMs
	// A debt from a slower rate would keep the gate shut for longer than this one ever can.
	g.OwedNs = min(max(g.OwedNs-passed, 0), g.burst*g.interval)
	g.AsOfMs = g.tx.Steady
}

func (g *gate) line() ready.Line {
	if g.Scope.Queue != "" {
		return ready.Line{Base: lines, Name: "q" + g.Scope.Queue, Lane: g.Scope.Key}
	}
	return ready.Line{Base: lines, Name: "w" + g.Scope.Workflow, Lane: g.Scope.Key}
}

// unheardMs is how long a gate that counts afresh waits at least for the next word of its earlier permits, whose returns may be lost.
const unheardMs = 10_000

// catchUp counts afresh if there has been a loss.
func (g *gate) catchUp(sendersMark uint64) {
	if recovered := max(sendersMark, lossMark(g.tx)); recovered > g.Recovered {
		if g.tx.HasFormat(12) && g.Out > 0 {
			g.Unheard, g.UnheardUntilMs = g.Unheard+g.Out, g.tx.Steady+unheardMs
		}
		g.Recovered, g.Out, g.Unused = recovered, 0, 0
	}
}

func (g *gate) kept(p *viewpb.Permit) *gate {
	if g.catchUp(p.Recovered); p.Recovered == g.Recovered {
		g.Unheard, g.UnheardUntilMs = g.Unheard-1, g.tx.Steady+unheardMs
		if g.Out++; p.Unused {
			g.Unused++
		}
	}
	return g
}

func (g *gate) ask(ask *viewpb.LimitMessage_Ask) {
	g.catchUp(ask.Recovered)
	g.Version = max(g.Version, ask.Version)
	turn := &viewpb.LimitMessage_Ask{Asker: ask.Asker, FairnessKey: ask.FairnessKey, Priority: ask.Priority}
	if ask.Recalled {
		g.frontOf(turn).Add(g.tx, 0, "", g.item(turn))
		turn.Asker = nil
	}
	g.line().Add(g.tx, uint8(ask.Priority), ask.FairnessKey, g.item(turn))
	g.save()
}

func (g *gate) item(turn *viewpb.LimitMessage_Ask) ready.Item {
	return ready.Item{Subject: g.tx.Encode(turn), Slot: g.key.Slot()}
}

func (g *gate) used(p *viewpb.Permit) *gate {
	g.OwedNs += g.interval
	if p.Recovered == g.Recovered {
		g.Unused--
	}
	return g
}

func (g *gate) returned(p *viewpb.Permit) *gate {
	g.forgetIdler(p.Idle)
	g.Selective = g.Selective || p.Selective
	if p.Idle == nil {
		g.RecallingSinceMs = 0
	}
	if p.Recovered != g.Recovered {
		g.Unheard = max(g.Unheard-1, 0)
		return g
	}
	g.Out--
	if p.Unused {
		g.Unused--
	}
	return g
}

// saveCounts leaves the rest of save to the agenda.
func (g *gate) saveCounts() {
	g.tx.Reschedule(state.Deadlines, g.key, g.DueMs, g.tx.Now)
	g.DueMs = g.tx.Now
	g.tx.Save(g.key, &g.Gate)
}

// freePlaces is how many more permits the concurrency allows.
func (g *gate) freePlaces() int64 {
	switch {
	case g.Version > g.version:
		return 0
	case g.concurrency == 0:
		return math.MaxInt64
	}
	return g.concurrency - g.Out - g.Unheard
}

// freeTokens is how many more permits the rate allows.
func (g *gate) freeTokens() int64 {
	if g.interval == 0 {
		return math.MaxInt64
	}
	return g.burst - g.Unused - (g.OwedNs+g.interval-1)/g.interval
}

func (g *gate) save() (rows int) {
	tx := g.tx
	g.Out, g.Unused = max(g.Out, 0), max(g.Unused, 0) // After a recovery, it may hear of grants that it has lost.
	waits := g.Unheard > 0 && tx.HasFormat(14) && awaitsReports(tx, g.Recovered)
	if g.Unheard <= 0 || g.UnheardUntilMs <= tx.Steady && !waits {
		g.Unheard, g.UnheardUntilMs = 0, 0
	}
	held := g.line().Len(tx)
	rows = g.grant(int(min(g.freePlaces(), g.freeTokens(), int64(held), state.StepRows)))
	held -= rows
	if g.mustRecall(held) {
		recalled := g.recall()
		dismissed := g.dismiss(held - recalled)
		rows, held = rows+recalled+dismissed, held-dismissed
	} else if held == 0 {
		g.RecallingSinceMs = 0
	}
	due := g.nextDue(held)
	if at := tx.Now + g.UnheardUntilMs - tx.Steady; g.Unheard > 0 && at > tx.Now && (due == 0 || at < due) {
		due = at
	}
	tx.Reschedule(state.Deadlines, g.key, g.DueMs, due)
	g.DueMs = due
	switch {
	case held == 0 && g.Out == 0 && g.OwedNs == 0 && g.Idle == 0 && g.Unheard == 0:
		if g.stored {
			tx.Delete(g.key)
		}
	case g.stored:
		tx.Save(g.key, &g.Gate)
	default:
		tx.Create(g.key, &g.Gate)
	}
	return 1 + rows
}

func (g *gate) grant(n int) int {
	if n <= 0 {
		return 0
	}
	items := g.line().TakeWhile(g.tx, n, func(ready.Item) bool { return true })
	permit := &viewpb.Permit{Scope: g.Scope, Unused: g.interval != 0, Version: g.version, Recovered: g.Recovered, Selective: g.Selective}
	if g.RecallingSinceMs != 0 {
		permit.RecallingForMs = g.tx.Steady - g.RecallingSinceMs
	}
	for _, item := range items {
		grant := &Grant{Permit: permit, Asker: g.whoseTurn(item)}
		send(g.tx, grant.Asker.Slot, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Grant_{Grant: grant}})
		g.Out++
		if permit.Unused {
			g.Unused++
		}
	}
	return len(items)
}

// nextDue is when the gate can next grant, or be forgotten, with no message coming. 0 is never.
func (g *gate) nextDue(held int) int64 {
	var wait int64
	switch {
	case g.mustRecall(held):
	case held == 0 && g.Out == 0 && g.OwedNs > 0:
		wait = g.OwedNs
	case held == 0 || g.freePlaces() <= 0:
		return 0
	case g.freeTokens() > 0:
	case g.Unused < g.burst:
		wait = g.OwedNs - (g.burst-g.Unused-1)*g.interval
	default:
		return 0
	}
	return g.tx.Now + (wait+nsPerMs-1)/nsPerMs
}

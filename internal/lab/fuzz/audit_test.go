package fuzz

import (
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

const hoursMs = 2 * 3600_000

// drain ends everything, and audits what is left.
func (w *trial) drain() {
	w.settle()
	w.checkQuiet()
	w.checkRooms()
	w.endRuns()
	if w.deletions != nil {
		w.deleteAll()
		defer w.checkErasedRows()
	}
	if w.recovered > 0 { // Operators are told to set their limits again.
		for _, scope := range generate.Scopes {
			w.do(w.parts[0], &api.Limit{Scope: scope, Concurrency: 2})
		}
	}
	w.endBulks()
	for range 2 {
		w.pass(hoursMs)
		w.settle()
	}
	w.checkQuiet()
	if !w.commands.OnlyTame {
		return
	}
	w.endTurns()
	contested := w.checkContestedIDs()
	w.checkLeft(func(table state.Table) bool {
		ofRuns := state.WorkflowTables <= table && table < state.LimitTables || table >= state.MoreWorkflowTables
		return (!ofRuns || table == rows.Table("releases") || contested(table)) && table != state.Deadlines && table != state.Outbox && table != state.Backlogs
	})
	w.auditEffects()
	w.endJobs()
	w.pass(hoursMs)
	w.settle()
	lasting := strings.Fields("chores sessions replies inbox change-logs streams records limits limit-versions limit-messages-sent limit-messages-received limit-gap roll-call")
	if w.recovered > 0 { // Only such trials release runs.
		lasting = append(lasting, "gates", "releases")
	}
	if w.tally["deposed leaders"] > 0 { // Nothing else puts keys.
		lasting = append(lasting, "keys")
	}
	schemas := view.Schemas()
	isLasting := func(table state.Table) bool { return slices.Contains(lasting, schemas[table].Name) }
	w.checkLeft(func(table state.Table) bool {
		return isLasting(table) || table == queue.LapsedLeases || contested(table)
	})
	w.pass(queue.LapseRetention.Milliseconds())
	w.settle()
	w.checkLeft(func(table state.Table) bool { return isLasting(table) || contested(table) })
	if contested(workflow.RepeatedStarts) {
		w.pass(workflow.ContestedMs)
		w.settle()
		w.checkLeft(isLasting)
	}
}

// checkContestedIDs tells whether a table has the marks of run ids that have had rivals after a loss. Only those outlast the keys' retention.
func (w *trial) checkContestedIDs() (has func(state.Table) bool) {
	marks := 0
	for _, p := range w.parts {
		p.Each("repeated-starts", func(key state.Key, first []byte) {
			if marks++; len(first) > 0 || w.recovered == 0 {
				w.fail("left", "the table repeated-starts has the row %q, with %q", key, first)
			}
		})
	}
	return func(table state.Table) bool { return marks > 0 && table == workflow.RepeatedStarts }
}

func (w *trial) checkLeft(mayHaveRows func(state.Table) bool) {
	for _, p := range w.parts {
		for key := range p.Store.Scan([]byte{byte(state.Meta + 1)}, []byte{0xff}) {
			if table := state.Key(key).Table(); !mayHaveRows(table) {
				w.fail("left", "the table %s has the row %q", view.Schemas()[table].Name, key)
			}
		}
	}
}

// endTurns lets each job under a limit have its one turn with permits. A turn begins only when the one before has
// ended, however far the clock leaps. It stops if a leap ends no turn, and what is then on the agenda is a leak.
func (w *trial) endTurns() {
	for last := -1; ; {
		turns := 0
		for _, p := range w.parts {
			for _, j := range p.Jobs() {
				if j.State == viewpb.JobRow_STATE_HELD || j.IdleAtMs != 0 {
					turns++
				}
			}
		}
		if turns == 0 || last >= 0 && turns >= last {
			return
		}
		last = turns
		w.pass(hoursMs)
		w.settle()
	}
}

func (w *trial) endRuns() {
	for round, live := 0, true; live; round++ {
		if round > 50 {
			w.fail("drain", "runs do not end")
		}
		live = false
		for _, p := range w.parts {
			p.Each("schedules", func(k state.Key, _ []byte) { parts := k.Parts(); w.do(p, &api.Schedule{Name: parts.Name()}) })
			for _, r := range p.Runs() {
				if r.Live() && !r.AwaitsChildren { // That wait must end by itself.
					live = true
					w.do(p, &api.Control{RunId: r.ID, Action: api.Control_ACTION_TERMINATE})
				}
			}
		}
		w.settle()
		w.pass(2000)
		w.settle()
		for _, p := range w.parts {
			live = live || slices.ContainsFunc(p.Runs(), rows.Run.Live)
		}
	}
}

// auditEffects demands that each commit has applied wholly or not at all, and that each signal was read or is a dead letter.
func (w *trial) auditEffects() {
	appended, letters := map[string]int{}, map[string]int{}
	for _, p := range w.parts {
		p.Each("records", func(k state.Key, v []byte) {
			var record viewpb.StreamRecord
			rows.Must(record.UnmarshalVT(v))
			parts := k.Parts()
			appended[parts.Name()[len("{a}"):]+generate.TokenOf(record.Data)]++
		})
		for _, j := range p.Jobs() {
			if len(j.Payload) < int(j.PayloadBytes) {
				j.Payload, _ = p.Store.Get(append(state.Key{byte(rows.Table("payloads"))}, j.Key[1:]...))
			}
			letters[generate.TokenOf(j.Payload)]++
		}
	}
	for token, commit := range w.commits {
		site, sent := appended[generate.SiteStream+token], appended[generate.SentStream+token]
		if site > 1 || w.recorded[token] && site == 0 || commit.hasOutbox && sent != site {
			w.fail("effects", "%s: recorded %v, at its site %d, sent %d", token, w.recorded[token], site, sent)
		}
		for _, signal := range commit.signals {
			if site == 1 {
				w.accepted[signal] = true
			}
		}
	}
	w.auditUpdates(appended, letters)
	for token := range w.accepted {
		w.tally["signals audited"]++
		if _, read := w.readAt[token]; !read && letters[token] == 0 || letters[token] > 1 && !w.forked {
			w.fail("signal", "%s: read %v, letters %d", token, read, letters[token])
		}
	}
}

// endJobs demands that every job can still be had.
func (w *trial) endJobs() {
	for round := 0; ; round++ {
		left := 0
		for _, p := range w.parts {
			for _, queue := range []string{"x", "y", api.UndeliveredQueue} {
				w.do(p, &api.Redrive{Queue: queue, Discard: true, Limit: 1000})
				for _, job := range w.do(p, &api.Pop{Queue: queue, Limit: 100}).Results[0].GetPop().Jobs {
					w.do(p, &api.Ack{Lease: job.Lease})
				}
			}
			left += len(p.Jobs())
		}
		w.pass(1000)
		w.settle()
		if left == 0 {
			break
		} else if round > 300 {
			w.fail("jobs", "%d cannot be had", left)
		}
	}
}

package migrate

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// job also gives permits that nobody uses a time at which their gates may recall them.
func (m *migration) job(row key, job *viewpb.JobRow) {
	const idleAfterMs = 5000
	job.Ticket, job.RouteTicket = ticketWith(job.Ticket, job.FairnessKey), ticketWith(job.RouteTicket, job.FairnessKey)
	markPermits(job.Permits...)
	if job.State == viewpb.JobRow_STATE_READY && len(job.Permits) > 0 {
		job.IdleAtMs = m.head.NowMs + idleAfterMs
		m.to.Put(join(deadlines, number(uint64(job.IdleAtMs)), number(flowOf(row, job.Queue)), row), nil)
	}
}

// queueCounts drops the fields that bounded undelivered messages.
func (m *migration) queueCounts(_ key, c *viewpb.QueueCounts) {
	*c = viewpb.QueueCounts{Waiting: c.Waiting, Leased: c.Leased, Dead: c.Dead, DeadFrom: c.DeadFrom, Held: c.Held}
}

func (m *migration) run(row key, run *workflowpb.Run) {
	if len(run.Ticket) > 0 {
		// The line of blocked runs has no fairness keys.
		if _, blocked := m.from.Get(join(runLines+items, name(row.namespace()), name(run.Workflow), name("blocked"), run.Ticket)); !blocked {
			run.Ticket = ticketWith(run.Ticket, run.FairnessKey)
		}
	}
	if run.ExpiresAtMs != 0 {
		run.KeptSinceMs = keptSince(run.ExpiresAtMs, m.config.Settings.GetRunRetentionMs())
	}
	// Nothing says whether a call was under way at a termination, so a fork must assume that one was.
	if run.Begun && run.Ending.GetStatus() == api.RunStatus_RUN_STATUS_TERMINATED {
		run.Unsettled = true
	}
	markPermits(run.Permits...)
}

// child puts the end, which was the row's second field, on a tape.
func (m *migration) child(row key, value []byte) {
	var child workflowpb.Child
	for len(value) > 0 {
		field, _, size := protowire.ConsumeField(value)
		if size < 0 {
			m.err = protowire.ParseError(size)
			return
		}
		if body := value[protowire.SizeTag(field):]; field == 1 {
			child.Ticket, _ = protowire.ConsumeVarint(body)
		} else {
			child.End = new(workflowpb.Tape)
			child.End.Tail, _ = protowire.ConsumeBytes(body)
		}
		value = value[size:]
	}
	m.to.Put(row, encode(&child))
}

// latestRequest stands in for the number of the request that an outcome answers. Format 1 took each to answer the latest,
// and format 5 drops a refusal of an earlier one.
const latestRequest = math.MaxUint64

func (m *migration) visit(_ key, visit *workflowpb.Visit) { visit.Request = latestRequest }

func (m *migration) relayMessage(_ key, relayed *viewpb.RelayMessage) {
	if relayed.View == viewpb.RelayMessage_VIEW_LIMIT {
		var body viewpb.LimitMessage
		m.decode(relayed.Body, &body)
		if ask := body.GetAsk(); ask != nil {
			ask.Recovered <<= gapBits
		}
		markPermits(body.GetGrant().GetPermit(), body.GetUsed(), body.GetReturned())
		relayed.Body = encode(&body)
		return
	}
	var body workflowpb.Message
	m.decode(relayed.Body, &body)
	if outcome := body.GetOutcome(); outcome != nil && outcome.Skipped == 0 {
		outcome.Request = latestRequest
	}
	markPermits(body.GetNotice().GetPermits()...)
	relayed.Body = encode(&body)
}

// A gate counts afresh whenever a mark rises. In format 1 that was the last recovery. Format 5 counts lost messages in gapBits below it.
const gapBits = 20

func (m *migration) gate(_ key, gate *viewpb.Gate)           { gate.Recovered <<= gapBits }
func (m *migration) ask(_ key, ask *viewpb.LimitMessage_Ask) { ask.Recovered <<= gapBits }

func markPermits(permits ...*viewpb.Permit) {
	for _, permit := range permits {
		if permit != nil {
			permit.Recovered <<= gapBits
		}
	}
}

// schedule spells out what format 1 made of an interval of zero or less, which no later parser takes.
func (*migration) schedule(_ key, row *workflowpb.Schedule) {
	if interval, ok := api.CronInterval(row.Schedule.GetCron()); ok && interval <= 0 {
		row.Schedule.Cron = "@every 1s"
	}
}

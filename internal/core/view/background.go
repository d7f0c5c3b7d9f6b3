package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// This file has what an entry does besides its commands: relayed messages, new settings, rows that
// have come due, and the sweep after a split.

// receive applies a relay batch, and gives its encoded reply.
func (m *Machine) receive(data []byte) []byte {
	batch, err := m.entries.RelayBatch(data)
	if err != nil {
		return api.Errorf(api.Code_CODE_INVALID, "the relay batch cannot be decoded: %v", err).Encoded()
	}
	seen := 0
	refusal := relay.Receive(m.tx, batch, m.mustWait, func(message *viewpb.RelayMessage) {
		var body *workflowpb.Message
		for found := false; !found; seen++ { // Receive passes over repeats.
			body, found = m.next.message(m.tx, batch.Messages, seen), batch.Messages[seen] == message
		}
		m.tx.Enter(message.Namespace)
		m.deliver(m.tx, message, body)
	})
	if refusal != nil {
		return refusal.Encoded()
	}
	return []byte{}
}

// mustWait holds a message back, and with it all that its sender has sent since.
func (m *Machine) mustWait(message *viewpb.RelayMessage) *api.Error {
	if !m.tx.HasUnmeasuredOutage() || message.View != viewpb.RelayMessage_VIEW_WORKFLOW {
		return nil
	}
	m.tx.Enter(message.Namespace)
	return workflow.MustWait(m.tx, message.Body)
}

// deliver gives up on a message that meets a bug, or its channel would be stuck for good. What a user has sent is kept as a dead letter.
// The body is nil unless it has been decoded already.
func (m *Machine) deliver(tx *state.Tx, message *viewpb.RelayMessage, body *workflowpb.Message) {
	err := m.applyItem(Item{Kind: api.EntryItem_KIND_MESSAGE, Message: message}, func() *api.Error {
		switch message.View {
		case viewpb.RelayMessage_VIEW_LIMIT:
			limit.Deliver(tx, message.Body, offer, queue.Recall, limit.Reporter{Begin: workflow.HaveRunsReport, UnderWay: workflow.IsRechecking})
		case viewpb.RelayMessage_VIEW_QUEUE:
			queue.Deliver(tx, message.Body)
		default:
			if body == nil {
				body = workflow.DecodeMessage(tx, message.Body)
			}
			workflow.Deliver(tx, body, m.executor)
		}
		return nil
	})
	if err == nil {
		return
	}
	tx.Enter(message.Namespace)
	_ = guarded(tx, func() *api.Error {
		switch message.View {
		case viewpb.RelayMessage_VIEW_WORKFLOW:
			workflow.DeadLetter(tx, message.Body, err)
		case viewpb.RelayMessage_VIEW_LIMIT:
			limit.Drop(tx, message.Body)
		default:
		}
		return nil
	})
}

func offer(tx *state.Tx, grant *limit.Grant) bool {
	if grant.Asker.RunId != "" {
		return workflow.Offer(tx, grant)
	}
	return queue.Offer(tx, grant)
}

// executeGuarded makes a step's effects an item of their own, so that a bug in them fails only the step, and its run goes on.
func (m *Machine) executeGuarded(tx *state.Tx, kind api.EntryItem_Kind, conditions []*api.Condition, effects []*api.Effect) (results []*api.Result, err *api.Error) {
	err = m.applyItem(Item{Kind: kind, Effects: effects}, func() (err *api.Error) {
		results, err = execute(tx, conditions, effects)
		return err
	})
	if err.GetClocksDisagree() { // Any refusal but a conflict would be the step's outcome.
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "%s", err.Message)
	}
	return results, err
}

func configure(tx *state.Tx, config *viewpb.Config) {
	retention := tx.Settings().GetStreamRetentionMs()
	keyRetention, runRetention := tx.Settings().GetIdempotencyRetentionMs(), tx.Settings().GetRunRetentionMs()
	recovered := tx.Config().Recovered
	tx.Enter("")
	tx.Configure(config)
	tx.NoteRetentions(keyRetention, runRetention)
	if tx.Settings().GetStreamRetentionMs() != retention {
		stream.DefaultChanged(tx, retention)
	}
	if tx.Config().Recovered != recovered {
		workflow.BeginRecheck(tx)
		limit.AskAgain(tx)
	}
}

// handleDue leaves a row that meets a bug off the agenda, so that it holds up no other.
func (m *Machine) handleDue(tx *state.Tx, row state.Key, at int64) (rows int) {
	_ = m.applyItem(Item{Kind: api.EntryItem_KIND_DUE_ROW, Row: row}, func() *api.Error {
		rows = m.due(tx, row, at)
		return nil
	})
	return rows
}

func (m *Machine) due(tx *state.Tx, row state.Key, at int64) int {
	switch row.Table() {
	case state.Sessions:
		return m.sessions.Expire(tx, row, at)
	case state.IdempotencyKeys:
		return session.ExpireKey(tx, row, at)
	case kv.Values:
		return kv.Expire(tx, row, at)
	case kv.ChangeLogs:
		return kv.Trim(tx, row, at)
	case stream.Heads:
		return stream.Trim(tx, row, at)
	case stream.Defaults:
		return stream.Sweep(tx, at)
	case stream.Groups:
		return stream.GroupDue(tx, row, at)
	case queue.Jobs:
		return queue.Due(tx, row, at)
	case queue.LapsedLeases:
		tx.Delete(row)
	case queue.Retired:
		return queue.ClearRetired(tx, row)
	case limit.Gates, limit.Reviews, limit.Reminders, limit.Retries, limit.RollCalls:
		return limit.Due(tx, row, at)
	case workflow.Runs, workflow.Listed, workflow.Children, workflow.Leases, workflow.HeldRuns, workflow.Schedules, workflow.Visits, workflow.Rechecks,
		workflow.ClosedMailboxes, workflow.PastRuns, workflow.Endings, workflow.OldSignalKeys, workflow.Timelines, workflow.Bulks, workflow.Updates, workflow.Vacancies,
		workflow.Members, workflow.Jams, workflow.Refusals, workflow.BoundKeys, workflow.Replaced, workflow.KeyCopies, workflow.RepeatedStarts,
		workflow.RoomKeepers, workflow.SparedHolds:
		return workflow.Due(tx, row, at, m.executor)
	}
	return 1
}

// uncount is for a row that a split has given away.
func uncount(tx *state.Tx, row state.Key) {
	_ = guarded(tx, func() *api.Error {
		queue.Uncount(tx, row)
		workflow.Uncount(tx, row)
		limit.Uncount(tx, row)
		return nil
	})
}

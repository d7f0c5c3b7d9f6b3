package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// This file tells a leader whose disks are nearly full which shortage each piece of work bears: see api.Shortage.

// Bears is api.Command.Bears, with what the state shows. A repeat adds nothing.
func (m *Machine) Bears(cmd *api.Command) api.Shortage {
	switch {
	case cmd.Step == nil && m.HasAnswer(cmd):
		return api.AheadOfPace
	case cmd.Step == nil && len(cmd.Effects) == 1:
		return min(cmd.Bears(), ask(m.tx, stream.Bears, cmd.Effects[0]))
	}
	return cmd.Bears()
}

// ask puts a question to a view between entries. After a failure the answer is zero.
func ask[A any](tx *state.Tx, question func(*state.Tx, *api.Effect) A, about *api.Effect) (answer A) {
	_ = guarded(tx, func() *api.Error {
		answer = question(tx, about)
		return nil
	})
	return answer
}

// MessageBears is the worst shortage in which a message from another partition may be taken.
func MessageBears(message *viewpb.RelayMessage) api.Shortage {
	if message.View != viewpb.RelayMessage_VIEW_WORKFLOW {
		return api.TotalShortage.Bringing(len(message.Body))
	}
	return workflow.MessageBears(message.Body)
}

// goesOnWithoutRoom has the tables whose deadlines may delete data. A bulk action that must wait rests by itself.
func goesOnWithoutRoom(table state.Table) bool { return table == kv.Values || table == workflow.Bulks }

// goesOnInTurn has those whose deadlines must come before data can be deleted. A job is popped only after its delay or its last lease,
// and once its limits have let it go. After a loss, that takes each partition's recheck and a roll call.
func goesOnInTurn(table state.Table) bool {
	switch table {
	case queue.Jobs, limit.Gates, limit.Reviews, limit.Reminders, limit.Retries, limit.RollCalls, workflow.Rechecks:
		return true
	}
	return false
}

// NextHeldDeadline tells whether NextDue leaves out deadlines for want of room, and when those would need an entry in some shortage.
func (m *Machine) NextHeldDeadline(in api.Shortage) (at int64, held bool) {
	return m.tx.NextHeldDeadline(in)
}

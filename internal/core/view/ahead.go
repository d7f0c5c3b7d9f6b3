package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// Foresee wants the rows that an entry names. The entry may never be applied.
func (m *Machine) Foresee(data []byte) {
	tx := m.tx
	defer tx.Enter("")
	m.entries.Reset()
	entry, err := m.entries.Entry(data)
	if err != nil {
		return
	}
	for _, data := range entry.Relayed {
		if batch, err := m.entries.RelayBatch(data); err == nil {
			foreseeBatch(tx, batch)
		}
	}
	for _, data := range entry.Commands {
		tx.Enter("")
		if cmd, err := tx.Decoder.Command(data); err == nil {
			tx.Namespace = cmd.Namespace
			if !cmd.Step.GetAtSite() {
				foreseeRun(tx, cmd.Step.GetHold().GetRunId())
			}
			foreseeWrites(tx, cmd.Conditions, cmd.Effects)
		}
	}
}

func foreseeBatch(tx *state.Tx, batch *viewpb.RelayBatch) {
	for _, relayed := range batch.Messages {
		if relayed.View != viewpb.RelayMessage_VIEW_WORKFLOW {
			continue
		}
		tx.Enter(relayed.Namespace)
		message, err := tx.Decoder.Message(relayed.Body)
		if err != nil {
			continue
		}
		switch kind := message.Kind.(type) {
		case *workflowpb.Message_Request:
			foreseeWrites(tx, kind.Request.Conditions, kind.Request.Effects)
		case *workflowpb.Message_Sent:
			foreseeEffect(tx, kind.Sent)
		case *workflowpb.Message_Notice:
			foreseeRun(tx, kind.Notice.RunId)
		}
	}
}

func foreseeWrites(tx *state.Tx, conditions []*api.Condition, effects []*api.Effect) {
	for _, condition := range conditions {
		switch kind := condition.Kind.(type) {
		case *api.Condition_Key:
			tx.WantNamed(kv.Values, kind.Key.Key)
		case *api.Condition_Stream:
			tx.WantNamed(stream.Heads, kind.Stream.Stream)
		case *api.Condition_Lease:
			foreseeJob(tx, kind.Lease.Lease)
		}
	}
	for _, effect := range effects {
		foreseeEffect(tx, effect)
	}
}

func foreseeEffect(tx *state.Tx, effect *api.Effect) {
	switch kind := effect.Kind.(type) {
	case *api.Effect_Put:
		tx.WantNamed(kv.Values, kind.Put.Key)
	case *api.Effect_Delete:
		tx.WantNamed(kv.Values, kind.Delete.Key)
	case *api.Effect_Add:
		tx.WantNamed(kv.Values, kind.Add.Key)
	case *api.Effect_Append:
		tx.WantNamed(stream.Heads, kind.Append.Stream)
	case *api.Effect_Ack:
		foreseeJob(tx, kind.Ack.Lease)
	case *api.Effect_Extend:
		foreseeJob(tx, kind.Extend.Lease)
	case *api.Effect_Release:
		foreseeJob(tx, kind.Release.Lease)
	case *api.Effect_Start:
		foreseeRun(tx, kind.Start.RunId)
	case *api.Effect_Signal:
		foreseeRun(tx, kind.Signal.RunId)
	case *api.Effect_Control:
		foreseeRun(tx, kind.Control.RunId)
	case *api.Effect_Fork:
		foreseeRun(tx, kind.Fork.RunId)
	}
}

func foreseeRun(tx *state.Tx, id string) {
	if id != "" {
		tx.WantNamed(workflow.Runs, id)
	}
}

func foreseeJob(tx *state.Tx, lease string) {
	if _, number, route, ok := api.ParseLease(lease); ok {
		tx.Want(tx.Key(queue.Jobs).Uint(number).In(api.RouteSlot(tx.Namespace, route)))
	}
}

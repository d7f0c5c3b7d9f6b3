package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/flat"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// Arrival is what another partition has committed about a step of this one.
type Arrival struct {
	// Topic is the step's Applied.Awaited.
	Topic state.Topic
	// Event is nil if the step was refused.
	Event *api.Event
	step  *api.Step
}

// Arrivals finds them in a relay batch that has not been applied yet. They share its memory, and last until d is reset.
func Arrivals(d *flat.Decoder, data []byte) (arrivals []Arrival) {
	batch, err := d.RelayBatch(data)
	if err != nil {
		return nil
	}
	for _, message := range batch.Messages {
		if message.View != viewpb.RelayMessage_VIEW_WORKFLOW {
			continue
		}
		if outcome, topic := workflow.PeekOutcome(d, message.Namespace, message.Body); outcome != nil {
			arrivals = append(arrivals, Arrival{topic, outcome.Event, outcome.Step})
		}
	}
	return arrivals
}

// Concerns tells whether it is about the same place and hold as a step. A batch may come again, so
// a refusal may be that of an earlier attempt. An event cannot be, since none follows a success.
func (a Arrival) Concerns(step *api.Step) bool {
	hold, place := a.step.GetHold(), a.step.GetPlace()
	return hold.GetEpoch() == step.Hold.Epoch && hold.GetRunId() == step.Hold.RunId &&
		place.GetNumber() == step.Place.Number && place.GetBranch() == step.Place.Branch
}

package keelson

import (
	"encoding/json"

	"keelson.dev/keelson/api"
)

// Result is the answer to a write. From [Client.With] it is ready at once. From a Tx it is ready
// after the commit: keep it in a variable outside a transaction's function, or return it from a
// step's.
type Result[T any] struct{ receipt }

// receipt finds one effect's result in a reply, which a Tx fills in only when it has committed.
type receipt struct {
	reply  *api.Reply
	effect int
	err    error
}

// Err is why the write failed. In a Tx it tells only of what is known before the commit. The Tx
// goes on without a write that met ErrConflict, and fails as a whole after any other error.
func (r Result[T]) Err() error { return r.err }

// Get returns the answer.
func (r Result[T]) Get() (value T, err error) {
	if r.err != nil {
		return value, r.err
	}
	if r.effect < 0 || r.effect >= len(r.reply.GetResults()) {
		return value, invalidf("a write in a Tx has a result only after the commit, and one in an outbox has none")
	}
	// The type says what is asked for, because a Result may have come out of a run's history.
	result := r.reply.Results[r.effect]
	switch to := any(&value).(type) {
	case *int64:
		*to = result.GetAdd().GetNumber()
	case *uint64:
		*to = max(result.GetPut().GetVersion(), result.GetAppend().GetFirstOffset())
	case *string:
		*to = result.GetPush().GetJobId()
	case *bool:
		*to = result.GetStart().GetCreated() || result.GetSignal().GetAccepted()
	case interface{ fill(*api.Job) error }:
		if jobs := result.GetPop().GetJobs(); len(jobs) > 0 {
			err = to.fill(jobs[0])
		} else {
			err = ErrNoJob
		}
	}
	return value, err
}

// MarshalJSON lets a workflow step return the Result. It records which of the step's effects is meant.
func (r Result[T]) MarshalJSON() ([]byte, error) { return json.Marshal(recordedReceipt{r.effect}) }

// UnmarshalJSON undoes MarshalJSON.
func (r *Result[T]) UnmarshalJSON(data []byte) error {
	var recorded recordedReceipt
	err := json.Unmarshal(data, &recorded)
	r.effect = recorded.Effect
	return err
}

// recordedReceipt is not a bare number, which a reader of the history would take for the answer.
type recordedReceipt struct {
	Effect int `json:"resultOfEffect"`
}

// bindResult makes a step's decoded result ready, if it is a Result. to points to it.
func bindResult(to any, effects []*api.EffectRecord) {
	if r, ok := to.(interface{ bind([]*api.EffectRecord) }); ok {
		r.bind(effects)
	}
}

func (r *receipt) bind(effects []*api.EffectRecord) {
	r.reply = new(api.Reply)
	for _, record := range effects {
		if !record.Sent {
			r.reply.Results = append(r.reply.Results, recordedResult(record))
		}
	}
}

func recordedResult(record *api.EffectRecord) *api.Result {
	switch record.Kind {
	case "put":
		return &api.Result{Kind: &api.Result_Put{Put: &api.PutResult{Version: record.Position}}}
	case "add":
		return &api.Result{Kind: &api.Result_Add{Add: &api.AddResult{Number: record.Number}}}
	case "append":
		return &api.Result{Kind: &api.Result_Append{Append: &api.AppendResult{FirstOffset: record.Position}}}
	case "push":
		return &api.Result{Kind: &api.Result_Push{Push: &api.PushResult{JobId: record.Jobs[0].GetId()}}}
	case "pop":
		return &api.Result{Kind: &api.Result_Pop{Pop: &api.PopResult{Jobs: record.Jobs}}}
	case "start":
		return &api.Result{Kind: &api.Result_Start{Start: &api.StartResult{Created: record.Number == 1}}}
	case "signal":
		return &api.Result{Kind: &api.Result_Signal{Signal: &api.SignalResult{Accepted: record.Number == 1}}}
	}
	return nil
}

package keelson

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/codec"
)

// Pending is the answer to a write in a transaction, such as the sum of an add, which exists only
// once the transaction has committed. With [Client.Transact], keep it in a variable outside the
// function. With [Commit], return it from the function, alone or anywhere in the result's exported
// fields, slices and maps. A write in an outbox has no answer.
type Pending[T any] struct{ receipt receipt }

// receipt says where one write's answer will be. The zero value is for a write that will have none.
type receipt struct {
	answers *answers
	effect  int
}

// answers are the results of one attempt at a transaction. They stay empty unless that attempt commits.
type answers struct {
	results []*api.Result
	sealer  sealer
	// opened has the results whose job has been through the sealer.
	opened []int
	// recording is set while a step encodes the result of this attempt.
	recording bool
	// recorded is set if they come from a step's record, and so are for a workflow's code.
	recorded bool
}

func (a *answers) allowRecording(allow bool) {
	if a != nil {
		a.recording = allow
	}
}

func pendingOf[T any](to Writer, w write) (Pending[T], error) {
	if err := to.add(w); err != nil {
		return Pending[T]{}, err
	}
	return Pending[T]{to.last()}, nil
}

// Get returns the answer. It fails with ErrInvalid unless the write has committed.
func (p Pending[T]) Get() (value T, err error) {
	r := p.receipt
	if r.answers == nil || r.effect < 0 || r.effect >= len(r.answers.results) {
		return value, invalidf("the write has no answer: it failed, has not committed, went to an outbox, or was not returned from its step")
	}
	value, err = answerOf[T](r.answers.sealer.orPlain(slices.Contains(r.answers.opened, r.effect)), r.answers.results[r.effect])
	if r.answers.recorded {
		value = codec.WithFixedZones(value)
	}
	return value, err
}

// answerOf picks the answer out of a write's result. The type says what is asked for, because a
// Pending may have come out of a run's history.
func answerOf[T any](s sealer, result *api.Result) (value T, err error) {
	switch to := any(&value).(type) {
	case *int64:
		*to = result.GetAdd().GetNumber()
	case *uint64:
		*to = max(result.GetPut().GetVersion(), result.GetAppend().GetFirstOffset())
	case *string:
		*to = result.GetPush().GetJobId()
	case *bool:
		*to = result.GetSignal().GetAccepted()
	case *Started:
		*to = startedOf(result.GetStart())
	case interface{ fill(sealer, *api.Job) error }:
		if jobs := result.GetPop().GetJobs(); len(jobs) > 0 {
			err = to.fill(s, jobs[0])
		} else if result.GetPop().GetLost() > 0 {
			err = publicError(&api.Error{
				Code: api.Code_CODE_LEASE_LOST, OutcomeUnknown: true, // It must not match ErrNotApplied.
				Message: "the transaction has committed, but the lease of the job that it popped was lost before the answer came",
			})
		} else {
			err = ErrNoJob
		}
	}
	return value, err
}

// MarshalJSON lets a step return the Pending, by recording which of the step's writes it stands for.
// Anywhere else that number would point at the wrong write, so there it fails.
func (p Pending[T]) MarshalJSON() ([]byte, error) {
	switch r := p.receipt; {
	case r.answers == nil:
		return []byte("null"), nil
	case !r.answers.recording:
		return nil, invalidf("a Pending can be stored only in the result of the step that made it: store what its Get returns")
	default:
		return json.Marshal(recordedReceipt{r.effect})
	}
}

// UnmarshalJSON undoes MarshalJSON.
func (p *Pending[T]) UnmarshalJSON(data []byte) error {
	var recorded *recordedReceipt
	err := json.Unmarshal(data, &recorded)
	if p.receipt = (receipt{}); recorded != nil {
		p.receipt = receipt{answers: new(answers), effect: recorded.Effect}
	}
	return err
}

// recordedReceipt is not a bare number, which a reader of the history would take for the answer.
type recordedReceipt struct {
	Effect int `json:"resultOfEffect"`
}

// holdsPending spares most steps the search through their result.
func holdsPending(effects []*api.EffectRecord, result []byte) bool {
	return len(effects) > 0 && bytes.Contains(result, []byte(`"resultOfEffect"`))
}

// bindPending gives the step's answers to every Pending in a result that has just been decoded. It
// visits what encoding/json fills in, and such a value has no cycles.
func bindPending(v reflect.Value, step answers) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		bindPending(v.Elem(), step)
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, element := range v.Seq2() {
			bindPending(element, step)
		}
	case reflect.Struct:
		if v.CanInterface() {
			if p, ok := v.Interface().(interface{ bind(answers) }); ok {
				p.bind(step)
			}
		}
		for field, value := range v.Fields() {
			if field.IsExported() || field.Anonymous {
				bindPending(value, step)
			}
		}
	default:
	}
}

func (p Pending[T]) bind(step answers) {
	if p.receipt.answers != nil {
		*p.receipt.answers = step
	}
}

// answersOf rebuilds the results of a step's writes from its record. It opens the jobs that the step has popped,
// since a codec that fails must block the run, and Get could only return an error.
func (r *Run) answersOf(effects []*api.EffectRecord) (results []*api.Result) {
	for _, record := range effects {
		if record.Sent {
			continue
		}
		if record.Kind == "pop" {
			record = proto.CloneOf(record)
			for _, job := range record.Jobs {
				job.Payload, job.LastError = r.opened(r.worker.sealer.openJob(job)), r.openText(job.LastError)
			}
		}
		results = append(results, recordedResult(record))
	}
	return results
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
		return &api.Result{Kind: &api.Result_Start{Start: &api.StartResult{Created: record.Number == 1, Uid: record.Uid}}}
	case "signal":
		return &api.Result{Kind: &api.Result_Signal{Signal: &api.SignalResult{Accepted: record.Number == 1}}}
	}
	return nil
}

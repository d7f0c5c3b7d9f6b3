// Gosubject does what the conformance suite tells it, with the Go SDK. See ../README.md.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/encryption"
)

// request has the arguments of every op. Where it is a script's step, Op says which.
type request struct {
	ID     int
	Client clientOptions
	Op     string

	Key, Name, Run, Value, Prefix, After, Cursor, Lease, Once string
	Route, OrderKey, FairnessKey, Cron, Status, Stop          string
	Detached, Rest, Cancelable                                bool
	UID, IfRunning, IfEnded                                   string
	Zone                                                      string
	OnlyLatest                                                bool
	Owes                                                      bool
	Action, Awaits, WaitingFor                                string
	Tags                                                      keelson.Tags
	Values                                                    []string
	Provenance                                                string
	IfValue                                                   *string
	IfVersion, IfEnd, Offset, Epoch                           *uint64
	Min, Max                                                  *int64
	By                                                        int64
	Count, Target, Edition, Fails, MaxAttempts, Priority      int
	Ms, TimeoutMs, TakesMs, LeaseMs                           millis
	Stale, Early, Catch, Permanent, Hang, Deaf, Crash         bool
	Steps, Old                                                []request
	Branches                                                  [][]request

	source json.RawMessage
}

func (r *request) UnmarshalJSON(data []byte) error {
	type fields request
	r.source = bytes.Clone(data)
	return json.Unmarshal(data, (*fields)(r))
}

// MarshalJSON passes a script on as it came, for a worker in any language.
func (r request) MarshalJSON() ([]byte, error) { return r.source, nil }

// clientOptions ask for a codec that encrypts, if they have a secret.
type clientOptions struct {
	keelson.Options
	Secret string
}

func (o clientOptions) connect() (*keelson.Client, error) {
	if key := []byte(o.Secret); len(key) > 0 {
		o.Codec = encryption.Codec{Keys: map[byte][]byte{1: key}, Current: 1, DigestKey: key}
	}
	return keelson.Connect(context.Background(), o.Options)
}

type millis int

func (ms millis) duration() time.Duration { return time.Duration(ms) * time.Millisecond }

type object = map[string]any

var (
	clients, cancels sync.Map
	output           sync.Mutex
)

func main() {
	for in := json.NewDecoder(os.Stdin); ; {
		var r request
		if in.Decode(&r) != nil {
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		if r.TimeoutMs > 0 {
			time.AfterFunc(r.TimeoutMs.duration(), cancel)
		}
		cancels.Store(r.ID, cancel)
		go func() {
			if value, err := serve(ctx, r); err != nil {
				say(object{"id": r.ID, "error": explain(err)})
			} else {
				say(object{"id": r.ID, "value": value})
			}
		}()
	}
}

func serve(ctx context.Context, r request) (any, error) {
	if r.Op == "abort" {
		cancel, _ := cancels.Load(r.Target)
		cancel.(context.CancelFunc)()
		return nil, nil
	}
	connect, _ := clients.LoadOrStore(r.Client, sync.OnceValues(r.Client.connect))
	c, err := connect.(func() (*keelson.Client, error))()
	if err != nil {
		return nil, err
	}
	if r.Op == "close" {
		return nil, c.Close()
	}
	return perform(ctx, c, r)
}

func say(line object) {
	output.Lock()
	defer output.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(line) // the suite has gone, and the input will end
}

var errBoom = keelson.NewError("boom", "boom")

// declined is an error with details.
type declined struct {
	Reason string `json:"reason"`
}

func (declined) Error() string       { return "boom" } // the text of another error, which must not make it match
func (declined) FailureCode() string { return "declined" }

func explain(err error) object {
	if failure, ok := errors.AsType[*keelson.Failure](err); ok {
		return object{"is": nameOf(err), "details": failure.Details, "message": err.Error()}
	}
	if refusal, ok := errors.AsType[*keelson.Error](err); ok {
		return object{"code": refusal.Code, "unknown": refusal.OutcomeUnknown, "offset": refusal.Offset, "message": err.Error()}
	}
	return object{"is": nameOf(err), "message": err.Error()}
}

// nameOf shows what code can still tell about a recorded failure.
func nameOf(err error) string {
	if d, ok := errors.AsType[declined](err); ok {
		return "declined/" + d.Reason
	}
	for name, known := range map[string]error{
		"boom": errBoom, "conflict": keelson.ErrConflict, "out_of_bounds": keelson.ErrOutOfBounds, "cross_route": keelson.ErrCrossRoute, "canceled": keelson.ErrCanceled,
		"terminated": keelson.ErrTerminated, "panic": keelson.ErrPanic, "mismatch": keelson.ErrMismatch,
		"crashed": keelson.ErrCrashed, "too_large": keelson.ErrTooLarge, "already_exists": keelson.ErrAlreadyExists, "lease_lost": keelson.ErrLeaseLost,
	} {
		if errors.Is(err, known) {
			return name
		}
	}
	return ""
}

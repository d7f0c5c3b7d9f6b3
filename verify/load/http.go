package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// httpGrace is how long after its deadline an answer is still waited for, to hear the node's verdict.
const httpGrace = 500 * time.Millisecond

// httpDoor sends each operation as JSON to some node, just as docs/http.md says, and never retries.
type httpDoor struct {
	Target
	client   *http.Client
	pickNode func() string
	session  string
	// hangUpAfter, if set, closes the connection without the node having been told of any such deadline.
	hangUpAfter time.Duration
	// grpc sends the same requests as gRPC, and fromTheFuture adds a field to each that no node knows.
	grpc, fromTheFuture bool
}

type object = map[string]any

// reply has the fields of all the answers that are looked at.
type reply struct {
	Key                                                keyField
	Value, Data, Payload                               []byte
	Version, Number, Offset, FirstOffset, FencingToken int64Field
	Lease, Cursor, After, Secret, UID                  string
	More, Created, Accepted                            bool
	Keys, Records, Jobs, Changes                       []reply
	Unconfirmed                                        []json.RawMessage
	Workflows                                          []struct {
		Workflow                        string
		Ready, Running, Waiting, Paused int64Field
		Overcounted                     bool
	}
}

type int64Field int64

func (n *int64Field) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(bytes.Trim(text, `"`), (*int64)(n))
}

// keyField is a key's name, or in a change the whole key.
type keyField struct {
	name  string
	whole *reply
}

func (k *keyField) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &k.name)
	}
	return json.Unmarshal(text, &k.whole)
}

func (r reply) asKey() record.Item {
	return record.Item{Name: r.Key.name, Value: string(r.Value), Number: int64(r.Version)}
}

func request(op *record.Op) (method string, body object) {
	value, ms := []byte(op.Value), op.Span.Milliseconds()
	switch op.Kind {
	case record.Get, record.StaleGet:
		return "Keys/Get", object{"key": op.Name}
	case record.Put:
		return "Keys/Put", object{"key": op.Name, "value": value, "ttlMs": ms}
	case record.Swap:
		return "Keys/Put", object{"key": op.Name, "value": value, "ifValue": []byte(op.Key)}
	case record.Delete:
		return "Keys/Delete", object{"key": op.Name}
	case record.Add:
		return "Keys/Add", object{"key": op.Name, "delta": 1}
	case record.Append:
		var records [][]byte
		for _, item := range op.Items {
			records = append(records, []byte(item.Value))
		}
		return "Streams/Append", object{"stream": op.Name, "records": records}
	case record.Read:
		if body = (object{"stream": op.Name, "offset": op.Number}); op.Key != "" {
			body["epoch"], body["provenance"] = op.Key, op.Value
		}
		return "Streams/Read", body
	case record.Push:
		body = object{"queue": op.Name, "payload": value, "delayMs": ms, "maxAttempts": attempts(op.Name), "fairnessKey": op.Key}
		if op.Name == record.OrderedQueue {
			body["orderKey"] = op.Key
		}
		return "Queues/Push", body
	case record.Pop:
		return "Queues/Pop", object{"queue": op.Name, "leaseMs": ms, "waitMs": 50}
	case record.Ack:
		return "Queues/Ack", object{"lease": op.Key}
	case record.Extend:
		return "Queues/Extend", object{"lease": op.Key, "leaseMs": ms}
	case record.Release:
		return "Queues/Release", object{"lease": op.Key, "delayMs": 0}
	case record.Start:
		return "Workflows/Start", object{"workflow": op.Key, "runId": op.Name, "input": value}
	case record.Signal:
		return "Workflows/Signal", object{"runId": op.Name, "name": record.Answer, "payload": value, "key": op.Value, "beforeStart": true}
	}
	panic(fmt.Sprintf("the HTTP door has no %s", op.Kind))
}

func (d *httpDoor) send(ctx context.Context, op *record.Op) error {
	if op.Kind == record.Scan {
		return d.scan(ctx, op)
	}
	method, body := request(op)
	r, err := d.call(ctx, op, method, body)
	switch op.Kind {
	case record.Get, record.StaleGet:
		op.Value, op.Number = string(r.Value), int64(r.Version)
		if errors.Is(err, keelson.ErrNotFound) {
			return nil
		}
	case record.Add:
		op.Number = int64(r.Number)
	case record.Append:
		op.Number = int64(r.FirstOffset)
	case record.Read:
		for _, each := range r.Records {
			op.Items = append(op.Items, record.Item{Value: string(each.Data), Number: int64(each.Offset)})
		}
	case record.Pop:
		for _, job := range r.Jobs {
			op.Value, op.Key, op.Number = string(job.Payload), job.Lease, int64(job.FencingToken)
		}
	case record.Start, record.Signal:
		op.Number = oneIf(r.Created || r.Accepted)
	}
	return err
}

// scan asks for small pages, so that faults and splits fall between them.
func (d *httpDoor) scan(ctx context.Context, op *record.Op) error {
	defer func() { op.Node = "" }() // each page goes to another
	for page := (reply{More: true}); page.More; {
		var err error
		if page, err = d.call(ctx, op, "Keys/Scan", object{"prefix": op.Name, "after": page.After, "limit": 70}); err != nil {
			return err
		}
		for _, key := range page.Keys {
			op.Items = append(op.Items, key.asKey())
		}
	}
	return nil
}

// call fails with a *keelson.Error, so that both doors' errors are judged alike.
func (d *httpDoor) call(ctx context.Context, op *record.Op, method string, body object) (r reply, err error) {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cmp.Or(d.hangUpAfter, time.Until(deadline)+httpGrace))
	defer cancel()
	op.Node = d.pickNode()
	text, _ := json.Marshal(body) // plain data, which cannot fail
	if d.grpc {
		return d.callGRPC(ctx, op, method, text, time.Until(deadline))
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, d.url(op.Node)+"/keelson.v1."+method, bytes.NewReader(text))
	if err != nil {
		return r, err
	}
	d.setHeaders(req.Header, op, time.Until(deadline))
	resp, err := d.client.Do(req)
	if err == nil {
		defer resp.Body.Close()
		text, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		return r, &keelson.Error{Code: "no_answer", Message: err.Error(), OutcomeUnknown: true}
	}
	d.session = cmp.Or(resp.Header.Get("Keelson-Session"), d.session)
	if resp.StatusCode == http.StatusOK {
		return r, json.Unmarshal(text, &r)
	}
	outcome, unknown := resp.Header.Get("Keelson-Outcome"), resp.StatusCode == http.StatusGatewayTimeout || leavesKeyFree(method, resp.Header)
	if unknown && outcome != "unknown" || !unknown && outcome != "not-applied" {
		return r, fmt.Errorf("%s with the outcome %q: %s", resp.Status, outcome, text)
	}
	var failure struct{ Message string }
	_ = json.Unmarshal(text, &failure) // only for people to read
	return r, &keelson.Error{Code: resp.Header.Get("Keelson-Code"), Message: failure.Message, OutcomeUnknown: unknown}
}

func (d *httpDoor) setHeaders(h http.Header, op *record.Op, timeout time.Duration) {
	h.Set("Content-Type", "application/json")
	h.Set("Keelson-Namespace", d.Namespace)
	h.Set("Keelson-Session", cmp.Or(d.session, "new"))
	h.Set("Connect-Timeout-Ms", strconv.FormatInt(max(1, timeout.Milliseconds()), 10))
	if d.Token != "" {
		h.Set("Authorization", "Bearer "+d.Token)
	}
	switch op.Kind {
	case record.StaleGet:
		h.Set("Keelson-Stale", "true")
	case record.Add, record.Launch:
		if op.Key != "" {
			h.Set("Idempotency-Key", op.Key)
		}
	}
}

// leavesKeyFree is true of the one error in this load whose outcome is unknown under a status of its own.
func leavesKeyFree(method string, header http.Header) bool {
	return method == "Workflows/Signal" && header.Get("Keelson-Code") == "not_found" && header.Get("Keelson-Outcome") == "unknown"
}

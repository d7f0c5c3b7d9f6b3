package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// The statuses of gRPC that are looked at, and the size of what comes before a message.
const (
	grpcOK               = "0"
	grpcInvalidArgument  = "3"
	grpcDeadlineExceeded = "4"
	grpcPrefix           = 5
)

func onlyHTTP2(web *http.Client) *http.Client {
	transport := &http.Transport{TLSClientConfig: web.Transport.(*http.Transport).TLSClientConfig.Clone(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

func (l *Load) newGRPCActor() *actor {
	a := l.newActor(true)
	a.name, a.web.client, a.web.grpc = fmt.Sprint("grpc", l.actors), l.grpc, true
	return a
}

// startGRPC has further clients do what those over HTTP do, to the same keys, streams, queues and runs.
func (l *Load) startGRPC() {
	for _, act := range []func(*actor){
		useARegister, useARegister, appendAndReadBack, placeAnOrder, misuse,
		func(a *actor) { a.do(newEntry(a)) },
		func(a *actor) { a.do(record.Op{Kind: record.Add, Name: a.pick(counters), Key: sharedKey()}) },
		func(a *actor) { pushSome(a, record.PlainQueue, 1, "") },
	} {
		l.writers.repeat(l.newGRPCActor(), 100*time.Millisecond, act)
	}
	l.readers.repeat(l.newGRPCActor(), 10*time.Millisecond, func(a *actor) { consume(a, record.PlainQueue) })
}

func (l *Load) startUnknownFields() {
	requests := []struct {
		method string
		body   object
	}{
		{"Keys/Put", object{"key": record.Stray}},
		{"Keys/Scan", object{"prefix": record.Stray}},
		{"Transactions/Commit", object{"effects": []object{stray}}},
		{"Streams/Read", object{"stream": record.Stray}},
		{"Queues/Pop", object{"queue": "stray"}},
		{"Workflows/Terminate", object{"runId": "stray"}},
	}
	a := l.newGRPCActor()
	a.web.fromTheFuture = true
	l.writers.repeat(a, 200*time.Millisecond, func(a *actor) {
		r := requests[a.IntN(len(requests))]
		a.sendInvalid("an unknown field in "+r.method, r.method, r.body)
	})
}

// frame turns a request from JSON into gRPC's form, and makes a message for its answer.
func (d *httpDoor) frame(method string, text []byte) (framed []byte, answer proto.Message, err error) {
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("keelson.v1." + strings.Replace(method, "/", ".", 1)))
	if err != nil {
		return nil, nil, err
	}
	rpc := found.(protoreflect.MethodDescriptor)
	request := dynamicpb.NewMessage(rpc.Input())
	if err := protojson.Unmarshal(text, request); err != nil {
		return nil, nil, err
	}
	if d.fromTheFuture {
		request.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
	}
	message, err := proto.Marshal(request)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...), dynamicpb.NewMessage(rpc.Output()), err
}

// callGRPC speaks the protocol itself, so that no library retries a request or gives an error a status that the node did not send.
func (d *httpDoor) callGRPC(ctx context.Context, op *record.Op, method string, text []byte, timeout time.Duration) (r reply, err error) {
	framed, answer, err := d.frame(method, text)
	if err != nil {
		return r, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, d.url(op.Node)+"/keelson.v1."+method, bytes.NewReader(framed))
	if err != nil {
		return r, err
	}
	d.setHeaders(req.Header, op, timeout)
	req.Header.Set("Grpc-Timeout", req.Header.Get("Connect-Timeout-Ms")+"m")
	req.Header.Del("Connect-Timeout-Ms")
	req.Header.Set("Content-Type", "application/grpc")
	req.Header.Set("Te", "trailers")
	resp, err := d.client.Do(req)
	if err == nil {
		defer resp.Body.Close()
		framed, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		return r, &keelson.Error{Code: "no_answer", Message: err.Error(), OutcomeUnknown: true}
	}
	metadata := resp.Header
	maps.Copy(metadata, resp.Trailer)
	d.session = cmp.Or(metadata.Get("Keelson-Session"), d.session)
	if metadata.Get("Grpc-Status") != grpcOK || len(framed) < grpcPrefix {
		return r, d.grpcError(method, metadata)
	}
	if err := proto.Unmarshal(framed[grpcPrefix:], answer); err != nil {
		return r, err
	} else if text, err = protojson.Marshal(answer); err != nil {
		return r, err
	}
	return r, json.Unmarshal(text, &r)
}

func (d *httpDoor) grpcError(method string, metadata http.Header) error {
	status, outcome, message := metadata.Get("Grpc-Status"), metadata.Get("Keelson-Outcome"), metadata.Get("Grpc-Message")
	switch unknown := status == grpcDeadlineExceeded || leavesKeyFree(method, metadata); {
	case d.fromTheFuture && status == grpcInvalidArgument && outcome == "": // a request that does not decode has no code
		return &keelson.Error{Code: "invalid", Message: message}
	case unknown && outcome != "unknown" || !unknown && outcome != "not-applied":
		return fmt.Errorf("the status %q with the outcome %q: %s", status, outcome, message)
	default:
		return &keelson.Error{Code: metadata.Get("Keelson-Code"), Message: message, OutcomeUnknown: unknown}
	}
}

package partition

import (
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view"
)

var (
	commandShape = format.ShapeOf(new(api.Command).ProtoReflect().Descriptor())
	queryShape   = format.ShapeOf(new(api.Query).ProtoReflect().Descriptor())
)

// Decode needs no partition, so that connections can do this work beside its loop.
func Decode(caller Caller, call *api.Call) *Request {
	if len(call.Command) > 0 {
		return decodeCommand(caller, call)
	}
	r := &Request{caller: caller, tag: call.Tag, client: call.Client}
	switch {
	case len(call.Query) > 0:
		query := new(api.Query)
		var needs format.Needs
		needs, r.refusal = decode(call.Query, queryShape, query, call)
		if r.refusal == nil {
			r.query, r.waitingWeight = query, waitingWeight(len(call.Query), needs.Fields)
		}
	case len(call.Relay) > 0:
		r.isRelay, r.body, r.line = true, call.Relay, relayLine
		r.weight, r.arrivals = len(r.body), view.Arrivals(call.Relay)
	case len(call.Cut) > 0:
		r.cutOrder = new(api.CutOrder)
		if err := r.cutOrder.UnmarshalVT(call.Cut); err != nil {
			r.refusal = api.Errorf(api.Code_CODE_INVALID, "the order cannot be decoded: %v", err)
		}
	}
	return r
}

func decodeCommand(caller Caller, call *api.Call) *Request {
	// Every write comes through here, so its parts share one allocation.
	parts := new(struct {
		request Request
		command api.Command
		id      api.RequestId
	})
	r, command := &parts.request, &parts.command
	r.caller, r.tag, r.client, command.Id = caller, call.Tag, call.Client, &parts.id
	if len(call.Command) > api.MaxCommandBytes {
		r.refusal = api.Errorf(api.Code_CODE_TOO_LARGE, "the command has %d bytes, and the limit is %d",
			len(call.Command), api.MaxCommandBytes)
		return r
	}
	var needs format.Needs
	if needs, r.refusal = decode(call.Command, commandShape, command, call); r.refusal == nil {
		r.command, r.body, r.line = command, call.Command, lineOf(command)
		r.format, r.weight = needs.Format, max(len(r.body), needs.Fields*api.FieldBytes)
		r.waitingWeight = waitingWeight(len(r.body), needs.Fields)
	}
	return r
}

type commandOrQuery interface {
	proto.Message
	UnmarshalVTUnsafe([]byte) error
	Check() *api.Error
	Permitted(*api.Grant) *api.Error
	GetNamespace() string
}

// decode judges rights on the very message that will be acted on, so no way of encoding one gets past it.
func decode(data []byte, shape *format.Shape, body commandOrQuery, call *api.Call) (needs format.Needs, refusal *api.Error) {
	if refusal := api.CheckFields(data, body); refusal != nil {
		return needs, refusal
	}
	if err := body.UnmarshalVTUnsafe(data); err != nil {
		return needs, api.Errorf(api.Code_CODE_INVALID, "the request cannot be decoded: %v", err)
	}
	// A gateway keeps clients from the directory's slot. But a command without a route can be sent to any.
	if body.GetNamespace() == api.DirectoryNamespace && call.Slot != api.DirectorySlot {
		return needs, api.Errorf(api.Code_CODE_INVALID, "the namespace %q is the cluster's own", api.DirectoryNamespace)
	}
	if refusal := body.Permitted(call.Grant); refusal != nil {
		return needs, refusal
	}
	needs, err := shape.Needs(data)
	if err != nil {
		return needs, api.Errorf(api.Code_CODE_INVALID, api.UnknownToNode+", so the client may be newer than the cluster: %v", err)
	}
	return needs, body.Check()
}

package partition

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/flat"
)

var (
	commandShape = format.ShapeOf(new(api.Command).ProtoReflect().Descriptor())
	queryShape   = format.ShapeOf(new(api.Query).ProtoReflect().Descriptor())
)

// maxSharedBytes bounds the calls that a request can keep in memory as its neighbours.
const maxSharedBytes = 4 << 10

// Decoder decodes and checks the calls of one link. It needs no partition, so that this work can be done beside its loop.
//
// Short calls that come together are answered together, so their structs share allocations.
// A long one has its own, and so does one that may wait.
type Decoder struct{ shared flat.Decoder }

// Decode is for a call that comes alone.
func Decode(caller Caller, call *api.Call) *Request {
	var own flat.Decoder
	return decode(&own, caller, call)
}

// Decode keeps the call's body, but not the call.
func (d *Decoder) Decode(caller Caller, call *api.Call) *Request {
	if len(call.Command)+len(call.Query)+len(call.Relay) > maxSharedBytes {
		return Decode(caller, call)
	}
	return decode(&d.shared, caller, call)
}

func decode(d *flat.Decoder, caller Caller, call *api.Call) *Request {
	r := &Request{caller: caller, tag: call.Tag, client: call.Client, surplus: call.Surplus}
	switch {
	case len(call.Command) > 0:
		r.refusal = r.takeCommand(d, call)
	case len(call.Query) > 0:
		r.refusal = r.takeQuery(d, call)
	case len(call.Relay) > 0:
		r.isRelay, r.body, r.line = true, call.Relay, relayLine
		r.weight, r.arrivals = len(r.body), view.Arrivals(d, call.Relay)
	case len(call.Cut) > 0:
		r.cutOrder = new(api.CutOrder)
		if err := r.cutOrder.UnmarshalVT(call.Cut); err != nil {
			r.refusal = api.Errorf(api.Code_CODE_INVALID, "the order cannot be decoded: %v", err)
		}
	}
	return r
}

func (r *Request) takeCommand(d *flat.Decoder, call *api.Call) *api.Error {
	data := call.Command
	if len(data) > api.MaxCommandBytes {
		return api.Errorf(api.Code_CODE_TOO_LARGE, "the command has %d bytes, and the limit is %d", len(data), api.MaxCommandBytes)
	}
	if refusal := api.CheckFields(data, r.command); refusal != nil {
		return refusal
	}
	command, err := d.Command(data)
	needs, refusal := judge(d, data, commandShape, command, err, call)
	if refusal != nil {
		return refusal
	}
	if command.WaitMs > 0 {
		command = apart(new(api.Command), data)
	}
	if command.HasMarkedToken() { // The mark lies within a text, where no shape sees it.
		needs.Format = max(needs.Format, api.MarkedTokensSince)
	}
	r.command, r.body, r.line = command, data, lineOf(command)
	r.format, r.weight = needs.Format, max(len(data), needs.Fields*api.FieldBytes)
	r.waitingWeight = waitingWeight(len(data), needs.Fields)
	return nil
}

func (r *Request) takeQuery(d *flat.Decoder, call *api.Call) *api.Error {
	data := call.Query
	if refusal := api.CheckFields(data, r.query); refusal != nil {
		return refusal
	}
	query, err := d.Query(data)
	needs, refusal := judge(d, data, queryShape, query, err, call)
	if refusal != nil {
		return refusal
	}
	if query.WaitMs > 0 {
		query = apart(new(api.Query), data)
	}
	r.query, r.waitingWeight, r.hidesLeases = query, waitingWeight(len(data), needs.Fields), !call.Grant.MayUseLeases()
	return nil
}

type commandOrQuery interface {
	UnmarshalVTUnsafe([]byte) error
	Check() *api.Error
	Permitted(*api.Grant) *api.Error
	GetNamespace() string
}

// apart decodes a request again, into memory that it shares with no other.
func apart[T commandOrQuery](body T, data []byte) T {
	invariant.Assert(body.UnmarshalVTUnsafe(data) == nil, "both decoders read the same requests")
	return body
}

// judge is given what d has just made of data. Rights are judged on the decoded message, so no way of encoding one gets past them.
func judge(d *flat.Decoder, data []byte, shape *format.Shape, body commandOrQuery, err error, call *api.Call) (format.Needs, *api.Error) {
	needs, known := d.Needs()
	if err != nil {
		return needs, api.Errorf(api.Code_CODE_INVALID, "the request cannot be decoded: %v", err)
	}
	// A gateway keeps clients from the directory's slot. But a command without a route can be sent to any.
	if body.GetNamespace() == api.DirectoryNamespace && call.Slot != api.DirectorySlot {
		return needs, api.Errorf(api.Code_CODE_INVALID, "the namespace %q is the cluster's own", api.DirectoryNamespace)
	}
	if refusal := body.Permitted(call.Grant); refusal != nil {
		return needs, refusal
	}
	if !known {
		if needs, err = shape.Needs(data); err != nil {
			return needs, api.Errorf(api.Code_CODE_INVALID, api.UnknownToNode+", so the client may be newer than the cluster: %v", err)
		}
	}
	return needs, body.Check()
}

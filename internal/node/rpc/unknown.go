package rpc

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
)

// KnownFields is the interceptor that refuses a request with a field, or a value of an enum, that this build does not
// know. A newer client's guard or filter would otherwise be dropped. It is not for the services between nodes.
type KnownFields struct{}

// WrapUnary is part of connect.Interceptor.
func (KnownFields) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := unknownIn(request.Any().(proto.Message).ProtoReflect()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

// WrapStreamingHandler is part of connect.Interceptor.
func (KnownFields) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, knownFieldsConn{conn})
	}
}

// WrapStreamingClient is part of connect.Interceptor.
func (KnownFields) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type knownFieldsConn struct{ connect.StreamingHandlerConn }

func (c knownFieldsConn) Receive(m any) error {
	if err := c.StreamingHandlerConn.Receive(m); err != nil {
		return err
	}
	return unknownIn(m.(proto.Message).ProtoReflect())
}

// HasUnknown tells whether KnownFields would refuse a request.
func HasUnknown(m proto.Message) bool { return unknownIn(m.ProtoReflect()) != nil }

// unknownIn passes over a layout, which comes from a node or a backup, and whose format says who may read it.
func unknownIn(m protoreflect.Message) (err error) {
	const advice = "so the client may be newer than the cluster"
	if _, isLayout := m.Interface().(*api.Layout); isLayout {
		return nil
	}
	if unknown := m.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return api.Errorf(api.Code_CODE_INVALID, "%s has no field %d on this node, %s", m.Descriptor().FullName(), number, advice)
	}
	check := func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if f.Message() != nil {
			err = unknownIn(v.Message())
		} else if f.Enum() != nil && f.Enum().Values().ByNumber(v.Enum()) == nil {
			err = api.Errorf(api.Code_CODE_INVALID, "%s has no value %d on this node, %s", f.FullName(), v.Enum(), advice)
		}
		return err == nil
	}
	m.Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case f.Message() == nil && f.Enum() == nil:
		case f.IsMap():
			v.Map().Range(func(_ protoreflect.MapKey, v protoreflect.Value) bool { return check(f.MapValue(), v) })
		case f.IsList():
			for i := 0; i < v.List().Len() && err == nil; i++ {
				check(f, v.List().Get(i))
			}
		default:
			check(f, v)
		}
		return err == nil
	})
	return err
}

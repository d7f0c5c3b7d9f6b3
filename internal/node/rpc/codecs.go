package rpc

import (
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/textfile"
)

// strictJSON refuses fields that it does not know, or that are null. The usual codec drops them, and so would turn a
// swap with a misspelled condition into a plain put.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(m any) ([]byte, error) { return api.EncodeJSON(m.(proto.Message)) }

func (strictJSON) Unmarshal(data []byte, m any) error {
	data, err := textfile.Decode(data) // curl sends a file as it was saved
	if err != nil {
		return err
	}
	if refusal := api.CheckJSONFields(data); refusal != nil {
		return refusal
	}
	return api.DecodeJSON(data, m.(proto.Message))
}

// boundedProto holds a request to api.MaxFields. The cluster's own services do without, since a layout may have more.
type boundedProto struct{}

func (boundedProto) Name() string { return "proto" }

func (boundedProto) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (boundedProto) Unmarshal(data []byte, m any) error {
	if refusal := api.CheckFields(data, m.(proto.Message)); refusal != nil {
		return refusal
	}
	return proto.Unmarshal(data, m.(proto.Message))
}

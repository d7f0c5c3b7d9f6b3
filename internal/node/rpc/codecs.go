package rpc

import (
	"encoding/json"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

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
	if err := api.DecodeJSON(data, m.(proto.Message)); err != nil {
		return err
	}
	if bulk, ok := m.(*api.Bulk); ok {
		return checkConditions(data, bulk)
	}
	return nil
}

// checkConditions refuses a bulk action whose JSON names a condition that its decoded filter lacks. An empty
// value is mostly a variable that was not set, and would widen the action. Only false says what it means.
func checkConditions(data []byte, bulk *api.Bulk) error {
	var given struct {
		Filter map[string]json.RawMessage `json:"filter"`
		UIDs   json.RawMessage            `json:"uids"`
	}
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	if given.UIDs != nil && len(bulk.Uids) == 0 {
		return api.Errorf(api.Code_CODE_INVALID, "the list of uids is empty: name some runs, or leave it out")
	}
	decoded := bulk.Filter.ProtoReflect()
	fields := decoded.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		isCondition := f.Kind() != protoreflect.BoolKind && f.Name() != "page" && f.Name() != "limit"
		if isCondition && !decoded.Has(f) && (given.Filter[f.JSONName()] != nil || given.Filter[f.TextName()] != nil) {
			return api.Errorf(api.Code_CODE_INVALID, "the filter's %s is empty: give it a value, or leave it out", f.JSONName())
		}
	}
	return nil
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

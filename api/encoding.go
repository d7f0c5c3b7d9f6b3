package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Encode marshals a message, which cannot fail for generated code.
func Encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// EncodeSized is Encode for a reply whose SizeVT is known.
func EncodeSized(reply *Reply, size int) []byte {
	data := make([]byte, size)
	if _, err := reply.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	return data
}

// DecodeJSON reads a request. It refuses a field that it does not know, and one that is null. Protobuf's JSON takes null
// for a field that was left out, so a condition whose value a script has failed to work out would be no condition at all.
func DecodeJSON(data []byte, m proto.Message) error {
	if err := protojson.Unmarshal(data, m); err != nil {
		return err
	}
	if !bytes.Contains(data, []byte("null")) {
		return nil
	}
	// A null in a list has been refused above, so each follows the name of its field.
	var field json.Token
	for tokens := json.NewDecoder(bytes.NewReader(data)); ; {
		token, err := tokens.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if token == nil {
			return Errorf(Code_CODE_INVALID, "the field %q is null: give it a value, or leave it out if it is not to count", field)
		}
		field = token
	}
}

// EncodeJSON gives a message on one line, without the spaces that protojson varies from build to build.
func EncodeJSON(m proto.Message) ([]byte, error) {
	data, err := protojson.Marshal(m)
	if err != nil {
		return nil, err
	}
	var line bytes.Buffer
	err = json.Compact(&line, data)
	return line.Bytes(), err
}

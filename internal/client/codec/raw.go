package codec

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// This file takes JSON apart and puts it together again, without changing how any part is spelled.

// hasParts tells whether data begins as an object or a list does in JSON.
func hasParts(data []byte) bool {
	data = bytes.TrimSpace(data)
	return len(data) > 0 && (data[0] == '{' || data[0] == '[')
}

func isNull(data []byte) bool { return data == nil || string(data) == "null" }

// A rawPart is an object's member or a list's element, as it is spelled.
type rawPart struct {
	name         string
	label, value []byte // A member's label is its quoted name and a colon.
}

// splitJSON gives the parts of an object or a list in their order, or none if data is not of the given kind.
func splitJSON(data []byte, kind jsontext.Kind) (parts []rawPart) {
	decoder := jsontext.NewDecoder(bytes.NewReader(data), jsonOptions)
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != kind {
		return nil
	}
	for {
		var part rawPart
		value, err := decoder.ReadValue()
		if err == nil && kind == '{' {
			name, _ := jsontext.AppendUnquote(nil, value) // The decoder has accepted it.
			part.name, part.label = string(name), append(bytes.Clone(value), ':')
			value, err = decoder.ReadValue()
		}
		if err != nil { // It has met the closing bracket.
			return parts
		}
		part.value = bytes.Clone(value)
		parts = append(parts, part)
	}
}

func joinJSON(kind jsontext.Kind, parts []rawPart) []byte {
	data, closing := []byte{byte(kind)}, byte('}')
	if kind == '[' {
		closing = ']'
	}
	for _, part := range parts {
		data = append(append(append(data, part.label...), part.value...), ',')
	}
	return append(bytes.TrimSuffix(data, []byte(",")), closing)
}

func indexByName(members []rawPart) map[string]int {
	index := make(map[string]int, len(members))
	for i, member := range members {
		index[member.name] = i
	}
	return index
}

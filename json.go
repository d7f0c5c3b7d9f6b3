package keelson

import (
	"encoding/json"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// jsonOptions make the second version of Go's JSON package write and read what encoding/json does, except where that
// would change a value without a word: it puts U+FFFD in place of text that is not UTF-8, and cuts or pads a list to
// the length of the array that it is read into. Both are errors here. The second version also decodes faster.
var jsonOptions = jsonv2.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsontext.AllowInvalidUTF8(false),
	jsonv1.UnmarshalArrayFromAnyLength(false),
	// The package has a Number of its own, and would take that of encoding/json for a string.
	jsonv2.WithMarshalers(jsonv2.MarshalToFunc(func(to *jsontext.Encoder, n json.Number) error {
		return jsonv1.Number(n).MarshalJSONTo(to)
	})),
	jsonv2.WithUnmarshalers(jsonv2.UnmarshalFromFunc(func(from *jsontext.Decoder, n *json.Number) error {
		return (*jsonv1.Number)(n).UnmarshalJSONFrom(from)
	})),
)

func marshalJSON(value any) ([]byte, error) { return jsonv2.Marshal(value, jsonOptions) }

func unmarshalJSON(data []byte, into any) error { return jsonv2.Unmarshal(data, into, jsonOptions) }

package state

import "google.golang.org/protobuf/proto"

// Schema says how a table's rows are read by a person.
type Schema struct {
	Name string
	// Parts has a letter for each part of a key after its table: n for a Name, such as the namespace, u for
	// a Uint, b for one byte, s for a session, and k for the key of another row. The rest is shown as bytes.
	Parts string
	// Value has the type of the rows' values, unless they are plain bytes.
	Value proto.Message
}

// Schemas describe tables.
type Schemas map[Table]Schema

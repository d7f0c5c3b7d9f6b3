package inspect

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/storage/store"
)

var schemas = view.Schemas()

// Tables names them all, in the order of their rows.
func Tables() (names []string) {
	for _, table := range slices.Sorted(maps.Keys(schemas)) {
		names = append(names, schemas[table].Name)
	}
	return names
}

// States prints every state at or below path, which may be a checkpoint or a backup: a line for each row.
func States(out io.Writer, fs vfs.FS, path string, opts Options) error {
	for _, name := range opts.Tables {
		if !slices.Contains(Tables(), name) {
			return fmt.Errorf("there is no table %q, only %s", name, strings.Join(Tables(), ", "))
		}
	}
	return walk(out, fs, path, opts, "state", store.Holds, (*printer).state)
}

func (p *printer) state(dir string) error {
	s, err := store.OpenSurvey(p.fs, dir, nil)
	if err != nil {
		return err
	}
	defer s.Close()
	own, err := replica.ReadState(s)
	if format.IsUnknown(err) {
		return err
	}
	digest, unread := s.Digest()
	p.print("state", fmt.Sprintf("%s: as of entry %d, digest %016x", dir, own.GetApplied().GetIndex(), digest), own)
	if err = errors.Join(err, unread); err != nil {
		p.damage(err)
	}
	if len(p.Tables) == 0 {
		p.rows(s, state.Meta, 0xFF)
	}
	for _, table := range slices.Sorted(maps.Keys(schemas)) {
		if slices.Contains(p.Tables, schemas[table].Name) {
			p.rows(s, table, table+1)
		}
	}
	return nil
}

func (p *printer) rows(s *store.Survey, from, end state.Table) {
	for row, err := range s.Rows([]byte{byte(from)}, []byte{byte(end)}) {
		if err != nil {
			p.damage(err)
			continue
		}
		p.row(row.Key, row.Value)
		if p.err != nil {
			return
		}
	}
}

func (p *printer) row(key state.Key, value []byte) {
	table, at := describeKey(key)
	like := schemas[key.Table()].Value
	if key.Table() == state.Meta && at == `"config"` {
		like = new(viewpb.Config)
	} else if key.Table() == state.Meta {
		like = new(viewpb.Head)
	}
	switch row := decoded(value, like).(type) {
	case *viewpb.RelayMessage:
		p.item(table, envelope(row), body(row))
	case *workflowpb.Run:
		// A history is stored as a worker is sent it. Older events of a long one are in its chunks.
		var run api.Activation
		if run.UnmarshalVT(row.History.GetTail()) == nil && len(run.History) > 0 {
			row.History.Tail = nil
		}
		p.item(table, at, row)
		for _, event := range run.History {
			p.item("event", at, event)
		}
	default:
		p.item(table, at, row)
	}
}

// describeKey takes a key apart as far as it fits its table's schema, and shows the rest in hexadecimal.
func describeKey(key state.Key) (table, parts string) {
	schema, known := schemas[key.Table()]
	const tableBytes, slotBytes = 1, 2
	if !known || len(key) < tableBytes+slotBytes {
		return "unknown", fmt.Sprintf("%x", []byte(key))
	}
	var words []string
	rest := []byte(key[tableBytes : len(key)-slotBytes])
	for _, letter := range schema.Parts {
		name, after, isName := bytes.Cut(rest, []byte{0})
		switch {
		case letter == 'n' && isName:
			words, rest = append(words, fmt.Sprintf("%q", name)), after
		case letter == 'u' && len(rest) >= 8:
			words, rest = append(words, fmt.Sprint(binary.BigEndian.Uint64(rest))), rest[8:]
		case letter == 'b' && len(rest) >= 1:
			words, rest = append(words, fmt.Sprint(rest[0])), rest[1:]
		case letter == 's' && len(rest) >= api.SessionBytes:
			words, rest = append(words, fmt.Sprintf("%x", rest[:api.SessionBytes])), rest[api.SessionBytes:]
		case letter == 'k' && len(rest) > 0:
			table, parts := describeKey(key[len(key)-slotBytes-len(rest):]) // another row's whole key
			return schema.Name, strings.Join(append(words, table, parts), " ")
		}
	}
	if len(rest) > 0 {
		words = append(words, fmt.Sprintf("%x", rest))
	}
	if key.Slot() != state.WholePartition {
		words = append(words, fmt.Sprint("slot ", key.Slot()))
	}
	return schema.Name, strings.Join(words, " ")
}

package cli

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

const (
	// cellBytes is how much of a value a table shows.
	cellBytes = 80
	// alignedRows bounds the rows that a table holds back to line them up.
	alignedRows = 1000
)

// printJSON writes a message on one line.
func printJSON(out io.Writer, m proto.Message) error {
	line, err := api.EncodeJSON(m)
	if err == nil {
		_, err = fmt.Fprintf(out, "%s\n", line)
	}
	return err
}

// print writes m for scripts, or a line for people. An empty format prints nothing for them.
func (s *session) print(m proto.Message, format string, args ...any) error {
	if s.json {
		return printJSON(s.out, m)
	}
	if format == "" {
		return nil
	}
	_, err := fmt.Fprintf(s.out, format+"\n", args...)
	return err
}

type field struct {
	label string
	value any
}

// unlessZero makes a field of a zero value empty.
func unlessZero[T comparable](value T) any {
	var zero T
	if value == zero {
		return ""
	}
	return value
}

// printFields writes m for scripts, or for people a label and a value on each line, without the empty ones.
func (s *session) printFields(m proto.Message, fields ...field) error {
	if s.json {
		return printJSON(s.out, m)
	}
	t := newTable(s.out)
	for _, f := range fields {
		if f.value != "" {
			t.row(f.label+":", f.value)
		}
	}
	return t.Flush()
}

// printList writes up to limit items, or all for 0: as JSON, or as a table of what cells gives.
func printList[T proto.Message](s *session, items iter.Seq2[T, error], limit int, header []any, cells func(T) []any) error {
	t, rows := newTable(s.out), 0
	defer t.Flush()
	if !s.json {
		t.row(header...)
	}
	for item, err := range pace(s, items) {
		if err != nil {
			return err
		}
		rows++
		if limit > 0 && rows > limit {
			_ = t.Flush() // the note belongs below the table
			s.cmd.PrintErrf("There are more than these %d: raise --limit, or set it to 0 for all.\n", limit)
			break
		}
		if s.json {
			err = printJSON(s.out, item)
		} else {
			t.row(cells(item)...)
			if rows%alignedRows == 0 {
				err = t.Flush()
			}
		}
		if err != nil {
			return err
		}
	}
	return t.Flush()
}

// listOf is a slice as printList takes it.
func listOf[T any](items []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// table lines up columns. Nothing is written before Flush.
type table struct {
	out     io.Writer
	columns *tabwriter.Writer
	text    *bytes.Buffer
}

func newTable(out io.Writer) table {
	text := new(bytes.Buffer)
	return table{out, tabwriter.NewWriter(text, 0, 0, 2, ' ', 0), text}
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(t.columns, strings.Join(texts, "\t"))
}

// padding is what empty cells leave at the end of a line.
var padding = regexp.MustCompile(`(?m) +$`)

func (t table) Flush() error {
	defer t.text.Reset()
	_ = t.columns.Flush() // a buffer takes everything
	_, err := t.out.Write(padding.ReplaceAll(t.text.Bytes(), nil))
	return err
}

// escaping writes the control characters that could steer a terminal as escapes, in a form that JSON takes too. All
// output passes through it, since names, messages and whatever else is stored come from other people.
type escaping struct{ out io.Writer }

func (e escaping) Write(text []byte) (int, error) {
	escaped := make([]byte, 0, len(text))
	for rest := text; len(rest) > 0; {
		r, size := utf8.DecodeRune(rest)
		switch {
		case r == utf8.RuneError && size == 1:
			escaped = fmt.Appendf(escaped, `\x%02x`, rest[0])
		case unicode.IsControl(r) && r != '\n' && r != '\t':
			escaped = fmt.Appendf(escaped, `\u%04x`, r)
		default:
			escaped = append(escaped, rest[:size]...)
		}
		rest = rest[size:]
	}
	if _, err := e.out.Write(escaped); err != nil {
		return 0, err
	}
	return len(text), nil
}

// printValue is print for a stored value, which a file or a pipe gets exactly as it is.
func (s *session) printValue(m proto.Message, value []byte) error {
	out := s.cmd.OutOrStdout()
	if s.json || isTerminal(out) {
		return s.print(m, "%s", value)
	}
	_, err := out.Write(value)
	return err
}

func isTerminal(out io.Writer) bool { return isKind(out, fs.ModeCharDevice) }

func isKind(out io.Writer, kind fs.FileMode) bool {
	file, ok := out.(interface{ Stat() (fs.FileInfo, error) })
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&kind != 0
}

// printable quotes data that could break a line or steer a terminal.
func printable(data []byte) string {
	if utf8.Valid(data) && !bytes.ContainsFunc(data, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return string(data)
	}
	return strconv.Quote(string(data))
}

// brief is printable, cut to fit in a table.
func brief(data []byte) string {
	if len(data) <= cellBytes {
		return printable(data)
	}
	return fmt.Sprintf("%s... (%d bytes)", printable(data[:cellBytes]), len(data))
}

// stamp is a time for people, or "" for 0.
func stamp(ms int64) string {
	if ms == 0 {
		return ""
	}
	return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z")
}

func counted(n int, noun string) string { return fmt.Sprint(n, " ", noun, choose(n == 1, "", "s")) }

func enumName(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

// choose is for picking between two wordings. Both are worked out, whichever is picked.
func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

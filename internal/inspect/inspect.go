// Package inspect prints logs and states for people. It only reads, needs no node, and goes on past damage.
package inspect

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/format"
)

// Options say what is printed, and how. The zero value prints everything, as text.
type Options struct {
	// Partition leaves out the folders of all others.
	Partition *uint32
	// From and To are the first and the last index of a log. A To of 0 is its end.
	From, To uint64
	// Tables are those of a state, by name.
	Tables []string
	// Match leaves out each command, message and row whose text does not have it.
	Match string
	JSON  bool
}

// ErrDamaged follows output that has said where.
var ErrDamaged = errors.New("some of it is damaged")

// printer writes one line for each thing: what it is, where, and a message.
type printer struct {
	Options
	fs      vfs.FS
	out     *bufio.Writer
	err     error // of out
	damaged bool
}

// walk calls show for each folder at or below path that holds what is wanted.
func walk(out io.Writer, fs vfs.FS, path string, opts Options, what string, holds func(names []string) bool, show func(*printer, string) error) error {
	dirs, err := find(fs, path, opts.Partition, holds)
	if err != nil {
		return err
	}
	if len(dirs) == 0 {
		return fmt.Errorf("there is no such %s in %s: name a node's folder, a backup, or a folder within one", what, path)
	}
	p := &printer{Options: opts, fs: fs, out: bufio.NewWriter(out)}
	for _, dir := range dirs {
		if err := show(p, dir); errors.Is(err, format.ErrNewer) {
			return errors.Join(fmt.Errorf("%s: %w", dir, err), p.out.Flush())
		} else if err != nil {
			p.damage(fmt.Errorf("%s: %w", dir, err))
		}
	}
	if err := p.out.Flush(); err != nil || !p.damaged {
		return err
	}
	return ErrDamaged
}

func find(fs vfs.FS, dir string, partition *uint32, holds func([]string) bool) (found []string, err error) {
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	if holds(names) {
		return []string{dir}, nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if id, ok := strings.CutPrefix(name, "partition-"); ok && partition != nil && id != fmt.Sprint(*partition) {
			continue
		}
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil && info.IsDir() {
			within, err := find(fs, fs.PathJoin(dir, name), partition, holds)
			if found = append(found, within...); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

func (p *printer) damage(err error) {
	p.damaged = true
	p.print("DAMAGE", err.Error(), nil)
}

// item prints what the filter lets through.
func (p *printer) item(kind, at string, value proto.Message) {
	if p.Match == "" || strings.Contains(text(kind, at, value), p.Match) {
		p.print(kind, at, value)
	}
}

func (p *printer) print(kind, at string, value proto.Message) {
	var line string
	if p.JSON {
		line = asJSON(kind, at, value)
	} else {
		line = text(kind, at, value)
	}
	_, err := p.out.WriteString(inert(line) + "\n")
	p.err = cmp.Or(p.err, err)
}

func text(kind, at string, value proto.Message) string {
	if value == nil {
		return kind + " " + at
	}
	return kind + " " + at + "  " + prototext.MarshalOptions{EmitUnknown: true}.Format(value)
}

func asJSON(kind, at string, value proto.Message) string {
	quoted, _ := json.Marshal(at) // a string cannot fail
	line := fmt.Sprintf(`{"kind":%q,"at":%s`, kind, quoted)
	if value == nil {
		return line + "}"
	}
	body, err := api.EncodeJSON(value)
	if err != nil { // a string in it is not UTF-8
		body, _ = json.Marshal(prototext.MarshalOptions{}.Format(value))
	}
	return fmt.Sprintf(`%s,"value":%s}`, line, body)
}

// inert escapes whatever could break a line or steer a terminal, in a way that leaves JSON valid.
func inert(line string) string {
	if !strings.ContainsFunc(line, func(r rune) bool { return !strconv.IsPrint(r) || r == utf8.RuneError }) {
		return line
	}
	var safe strings.Builder
	for _, r := range line {
		if strconv.IsPrint(r) {
			safe.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&safe, `\u%04x`, unit)
		}
	}
	return safe.String()
}

// decoded is data as a message of like's type, or else as it is.
func decoded(data []byte, like proto.Message) proto.Message {
	if like != nil {
		if m := like.ProtoReflect().New().Interface(); proto.Unmarshal(data, m) == nil {
			return m
		}
	}
	if len(data) == 0 {
		return nil
	}
	return wrapperspb.Bytes(data)
}

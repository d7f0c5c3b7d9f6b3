package inspect

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/storage/raftlog"
)

// printer writes one line for each thing: what it is, where, and a message.
type printer struct {
	Options
	fs      vfs.FS
	out     *bufio.Writer
	err     error // of out
	damaged bool
	shared  *raftlog.Survey // the last node's log that was needed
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

package view_test

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// TestStories plays the files in testdata/stories. Run it with -rewrite to record what happens, and
// read the diff. Log time begins at 1000000, and messages are in protobuf's text format.
//
//	do    a command: one effect on each line, or "if" and a condition
//	poll  the same for a pop that can wait
//	      both take ns=, key= (of idempotency), session= with n= and done-below=, and sent-at=
//	ask   a query; with park, one that has to wait is asked again whenever its topic is woken
//	pass  for= moves both clocks, and jump= only log time; a tick follows, unless it is silent
//	settings, restart
//
// $bad#2 stands for the lease of the second attempt at the job whose payload is "bad".
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		s := &story{partition: newPartition(t), firstSent: make(map[string]int64)}
		datadriven.RunTest(t, path, s.play)
	})
}

type story struct {
	*partition
	firstSent map[string]int64
	leases    []string // placeholders, each followed by its lease
	parked    *api.Query
	waitsOn   state.Topic
}

func (s *story) play(t *testing.T, d *datadriven.TestData) string {
	from := len(s.log)
	var out string
	switch d.Cmd {
	case "do", "poll":
		out = s.command(t, d)
	case "ask":
		q := parse(t, d.Input, new(api.Query))
		d.MaybeScanArgs(t, "ns", &q.Namespace)
		reply, wait := s.ask(q)
		out = show(reply)
		if wait != 0 && d.HasArg("park") {
			s.parked, s.waitsOn, out = q, wait, "parked\n"
		}
	case "pass":
		var both, jump time.Duration
		d.MaybeScanArgs(t, "for", &both)
		d.MaybeScanArgs(t, "jump", &jump)
		s.pass(both.Milliseconds())
		s.at.Now += jump.Milliseconds()
		if !d.HasArg("silent") {
			s.settle()
		}
	case "settings":
		s.settings = api.DefaultSettings()
		proto.Merge(s.settings, parse(t, d.Input, new(api.Settings)))
		s.apply(&viewpb.Entry{Config: s.config()})
	case "restart":
		s.flush()
		s.crash()
	default:
		t.Fatalf("unknown directive %q", d.Cmd)
	}
	return out + s.wake(s.log[from:])
}

func (s *story) command(t *testing.T, d *datadriven.TestData) string {
	cmd := new(api.Command)
	for line := range strings.Lines(strings.NewReplacer(s.leases...).Replace(d.Input)) {
		if condition, ok := strings.CutPrefix(line, "if "); ok {
			cmd.Conditions = append(cmd.Conditions, parse(t, condition, new(api.Condition)))
		} else {
			cmd.Effects = append(cmd.Effects, parse(t, line, new(api.Effect)))
		}
	}
	d.MaybeScanArgs(t, "ns", &cmd.Namespace)
	d.MaybeScanArgs(t, "key", &cmd.IdempotencyKey)
	if session := ""; d.MaybeScanArgs(t, "session", &session) {
		cmd.Id = &api.RequestId{Session: sessionID(session)}
		d.ScanArgs(t, "n", &cmd.Id.Number)
		d.MaybeScanArgs(t, "done-below", &cmd.Id.DoneBelow)
		request := fmt.Sprint(session, cmd.Id.Number)
		if s.firstSent[request] == 0 {
			s.firstSent[request] = s.at.Now
		}
		cmd.Id.FirstSentMs = s.firstSent[request]
		d.MaybeScanArgs(t, "sent-at", &cmd.Id.FirstSentMs)
	}
	if d.Cmd == "do" {
		return s.note(s.send(cmd))
	}
	if err := s.prepare(cmd); err != nil {
		t.Fatal(err)
	}
	reply := s.apply(&viewpb.Entry{Polls: [][]byte{api.Encode(cmd)}}).replies[0]
	if reply == nil {
		return "no work\n"
	}
	return s.note(s.decode(reply))
}

func (s *story) note(reply *api.Reply) string {
	for _, result := range reply.Results {
		for _, job := range result.GetPop().GetJobs() {
			s.leases = append(s.leases, fmt.Sprintf("$%s#%d", job.Payload, job.Attempt), job.Lease)
		}
	}
	return show(reply)
}

func (s *story) wake(entries []logged) string {
	if s.parked == nil || !slices.ContainsFunc(entries, func(e logged) bool { return slices.Contains(e.woken, s.waitsOn) }) {
		return ""
	}
	reply, wait := s.Query(s.parked)
	s.waitsOn = wait
	if wait != 0 {
		return ""
	}
	s.parked = nil
	return "the parked query gets: " + show(reply)
}

func parse[M proto.Message](t *testing.T, text string, m M) M {
	if err := prototext.Unmarshal([]byte(text), m); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return m
}

var (
	// The text format adds spaces at random, so that nobody relies on them.
	spaces = regexp.MustCompile(` +`)
	// Long lists get a line for each item.
	items = regexp.MustCompile(`\} (jobs|records|keys|changes):\{`)
)

func show(reply *api.Reply) (out string) {
	text := func(m proto.Message) string {
		line := spaces.ReplaceAllString(prototext.MarshalOptions{}.Format(m), " ")
		return items.ReplaceAllString(line, "}\n    $1:{")
	}
	if err := reply.Error; err != nil {
		details := text(&api.Error{Current: err.Current, Offset: err.Offset, TimeMs: err.TimeMs})
		return strings.TrimSpace(err.Error()+"\n"+details) + "\n"
	}
	for _, result := range reply.Results {
		out += cmp.Or(text(result), "ok") + "\n"
	}
	return cmp.Or(out, cmp.Or(text(reply), "ok")+"\n")
}

package cli

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

func runWith(t *testing.T, out io.Writer, addr, in string, args ...string) {
	t.Helper()
	root := newRoot()
	root.SetIn(strings.NewReader(in))
	root.SetOut(out)
	root.SetErr(io.Discard)
	root.SetArgs(append(args, "--addr", addr))
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatal(args, err)
	}
}

// piped runs a command as a script does.
func piped(t *testing.T, addr, in string, args ...string) string {
	t.Helper()
	var out bytes.Buffer
	runWith(t, &out, addr, in, args...)
	return out.String()
}

func TestAValuePassesThroughPipesUnchanged(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	for _, value := range []string{"", "5", "line\n", "\ufeffmarked\r\n", "\xff\xfe\x00"} {
		piped(t, addr, value, "kv", "put", "file", "-")
		if got := piped(t, addr, "", "kv", "get", "file"); got != value {
			t.Errorf("put %q, and got %q", value, got)
		}
	}
}

func TestATransactionIsReadAsItWasSaved(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	const tx = "{\"effects\":\r\n[{\"add\": {\"key\": \"caf\u00e9\", \"delta\": 1}}]}\r\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tx)
	for _, file := range []string{tx, "\ufeff" + tx, wide} {
		piped(t, addr, file, "tx", "-")
	}
	if got := piped(t, addr, "", "kv", "get", "caf\u00e9"); got != "3" {
		t.Errorf("the sum is %q", got)
	}
}

func TestARunsInputIsJSONHoweverItWasSaved(t *testing.T) {
	t.Parallel()
	for file, want := range map[string]string{"\ufeff{}\r\n": "{}\r\n", "\xff\xfe{\x00}\x00": "{}", "\xff\xfe\x01\x02": "\xff\xfe\x01\x02"} {
		s := &session{cmd: newRoot()}
		s.cmd.SetIn(strings.NewReader(file))
		if got, err := s.valueIfAny([]string{"-"}); err != nil || string(got) != want {
			t.Errorf("%q is read as %q, want %q: %v", file, got, want, err)
		}
	}
}

func TestASignalsStartTakesItsInputFromAPipe(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	piped(t, addr, "\ufeff[7]", "workflow", "signal", "r", "go", "--start", "w", "--input", "-")
	piped(t, addr, "", "workflow", "start", "w", "r", "[7]") // Only the same input makes it a repeat.
}

func TestAScriptGetsAWholeList(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	const keys = api.DefaultPage + 5
	var puts []string
	for i := range keys {
		puts = append(puts, fmt.Sprintf(`{"put": {"key": "{k}%d"}}`, i))
	}
	piped(t, addr, "", "tx", `{"effects": [`+strings.Join(puts, ",")+`]}`)
	for _, test := range []struct {
		out interface {
			io.Writer
			fmt.Stringer
		}
		args  string
		lines int
	}{
		{new(bytes.Buffer), "kv ls", 1 + keys},
		{new(bytes.Buffer), "kv ls --limit 7", 1 + 7},
		{new(terminal), "kv ls --json", keys},
		{new(terminal), "kv ls --limit 0", 1 + keys},
		{new(terminal), "kv ls", 1 + api.DefaultPage},
	} {
		runWith(t, test.out, addr, "", strings.Fields(test.args)...)
		if lines := strings.Count(test.out.String(), "\n"); lines != test.lines {
			t.Errorf("%s into a %T has %d lines, want %d", test.args, test.out, lines, test.lines)
		}
	}
}

func TestAGroupShowsARecordOfACodecAsAReadDoes(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs[0]
	piped(t, addr, "\xffKeelson sealed", "stream", "append", "events", "-")
	read := piped(t, addr, "", "stream", "read", "events")
	if got := piped(t, addr, "", "stream", "consume", "billing", "events", "--limit", "1"); got != "events\t"+read {
		t.Errorf("consumed %q, and read %q", got, read)
	}
}

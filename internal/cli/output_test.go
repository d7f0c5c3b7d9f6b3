package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

// terminal passes for one, since the null device is of the same kind.
type terminal struct{ bytes.Buffer }

func (*terminal) Stat() (fs.FileInfo, error) { return os.Stat(os.DevNull) }

func TestWhatIsStoredCannotSteerATerminal(t *testing.T) {
	// A name may have U+009B, which is the same to a terminal as an escape and a bracket.
	const key, value = "k\u009b2J", "\x1b]0;title\a\r\xff"
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	run := func(out io.Writer, args ...string) {
		root := newRoot()
		root.SetOut(out)
		root.SetArgs(append(args, "--addr", addr))
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Fatal(args, err)
		}
	}
	run(io.Discard, "kv", "put", key, value)
	for _, args := range [][]string{{"kv", "get", key}, {"kv", "get", key, "--info"}, {"kv", "get", key, "--json"}, {"kv", "scan"}} {
		var screen terminal
		if run(&screen, args...); screen.Len() == 0 || strings.ContainsAny(screen.String(), "\u009b\x1b\a\r") {
			t.Errorf("%q printed %q", args, screen.String())
		}
	}

	var piped bytes.Buffer
	if run(&piped, "kv", "get", key); piped.String() != value {
		t.Errorf("a pipe got %q", piped.String())
	}
	piped.Reset()
	run(&piped, "kv", "get", key, "--json")
	var decoded struct{ Key string }
	if err := json.Unmarshal(piped.Bytes(), &decoded); err != nil || decoded.Key != key {
		t.Errorf("the JSON is %q: %v", piped.String(), err)
	}
}

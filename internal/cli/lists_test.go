package cli

import (
	"os/exec"
	"strings"
	"testing"
)

func TestListsAreSplitAtCommasAndSpaces(t *testing.T) {
	t.Setenv("KEELSON_JOIN", " db1:7420, db2:7420 db3:7420,\r\n")
	flags := nodeCommand().Flags()
	if err := readEnvironment(flags); err != nil || flags.Lookup("join").Value.String() != "db1:7420,db2:7420,db3:7420" {
		t.Fatalf("got %q, and %v", flags.Lookup("join").Value, err)
	}
}

func TestANodeRefusesACommentAmongItsAddresses(t *testing.T) {
	t.Setenv("KEELSON_JOIN", "127.0.0.1:1 # the second")
	out, err := exec.CommandContext(t.Context(), "keelson", "node", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--witness-dir", t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), `"#" must be a HOST:PORT`) {
		t.Fatalf("it ends with %v, and says %s", err, out)
	}
}

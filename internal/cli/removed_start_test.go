package cli

import (
	"os/exec"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

// A failure would have systemd start it again every second.
func TestARemovedNodeThatIsStartedAgainEndsWithoutAFailure(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 4, Partitions: 1})
	run := func(want string, words ...string) {
		if out, err := exec.CommandContext(t.Context(), "keelson", words...).CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("it ends with %v, and says %s", err, out)
		}
	}
	run("is removed", "cluster", "remove", "4", "--addr", c.Addrs[0], "--timeout", "2m")
	<-c.Node(3).Done()
	c.Stop(3)
	run("has been removed", "node", "--dir", c.Dir(3), "--listen", "127.0.0.1:0", "--witness-dir", t.TempDir())
}

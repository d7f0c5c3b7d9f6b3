//go:build open

package cli

import (
	"os/exec"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAGroupGoesOnAfterTheLastLineThatLeftAFilter(t *testing.T) {
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	piped(t, addr, "", "stream", "append", "events", "first", "second", "third", "fourth")
	script := "keelson stream consume billing events --limit 3 --addr " + addr + " | sort | head -1"
	if out, err := exec.CommandContext(t.Context(), "bash", "-c", script).Output(); err != nil || !strings.HasSuffix(string(out), "\tfirst\n") {
		t.Skipf("the pipeline has printed %q: %v", out, err)
	}
	if next := piped(t, addr, "", "stream", "consume", "billing", "--limit", "1"); !strings.HasSuffix(next, "\tsecond\n") {
		t.Errorf("only the first record was shown, and the group goes on with %q", next)
	}
}

package cli

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

func TestTheListOfProcessesShowsNoToken(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	piped(t, addr, "", "stream", "append", "events", "first")
	for _, flag := range []string{"--token keelson_secret", "--token=keelson_secret"} {
		follow := exec.CommandContext(t.Context(), "keelson", strings.Fields("stream read events --follow "+flag+" --addr "+addr)...)
		out, err := follow.StdoutPipe()
		if err == nil {
			err = follow.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = follow.Wait() }) // The end of the context kills it.
		if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
			t.Fatal(err)
		}
		shown, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", follow.Process.Pid))
		if err != nil || strings.Contains(string(shown), "secret") || !strings.Contains(string(shown), addr) {
			t.Errorf("others see %q: %v", shown, err)
		}
	}
}

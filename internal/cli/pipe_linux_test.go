package cli

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAGroupGoesOnAfterTheLastLineThatLeftThePipe(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	records := []string{"first", strings.Repeat("long", 50_000), "third", "fourth", "fifth"}
	piped(t, addr, "", append([]string{"stream", "append", "events"}, records...)...)
	for _, want := range records[:3] {
		consume := exec.CommandContext(t.Context(), "keelson", "stream", "consume", "billing", "events", "--addr", addr)
		out, err := consume.StdoutPipe()
		if err == nil {
			err = consume.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		line, _ := bufio.NewReader(out).ReadString('\n') // It reads ahead, as head does.
		out.Close()
		if err := consume.Wait(); err != nil || !strings.HasSuffix(line, "\t"+want+"\n") {
			t.Fatalf("the line is %.60q, want the record %.10q: %v", line, want, err)
		}
	}
}

package cli

import (
	"os"
	"os/exec"
	"testing"
)

func TestANodeKnowsWhetherItsLastProcessCrashed(t *testing.T) {
	if dir := os.Getenv("KEELSON_TEST_CRASH_DIR"); dir != "" {
		if watchForCrash(dir) {
			_, _ = os.Stdout.WriteString("killed")
		}
		if os.Getenv("KEELSON_TEST_CRASH") == "crash" {
			go panic("planted")
		} else if self, err := os.FindProcess(os.Getpid()); err == nil {
			_ = self.Kill()
		}
		select {}
	}
	dir := t.TempDir()
	for i, life := range []struct{ finds, ends string }{{"", "kill"}, {"killed", "crash"}, {"", "kill"}, {"killed", "kill"}} {
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		process.Env = append(os.Environ(), "KEELSON_TEST_CRASH_DIR="+dir, "KEELSON_TEST_CRASH="+life.ends)
		if found, _ := process.Output(); string(found) != life.finds {
			t.Errorf("process %d found %q, want %q", i, found, life.finds)
		}
	}
}

package cli

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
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

func TestANodeKnowsWhetherTheKernelMayHaveKilledItsLastProcess(t *testing.T) {
	dir, proc := t.TempDir(), t.TempDir()
	bootFile := filepath.Join(proc, "sys/kernel/random/boot_id")
	for i, life := range []struct {
		boot, counts string
		none         bool
	}{
		{"a", "oom_kill 3", false}, {"a", "pgfault 9\noom_kill 3", true}, {"a", "oom_kill 4", false}, {"a", "oom_kill 4", true},
		{"b", "oom_kill 4", false}, {"b", "pgfault 9", false}, {"b", "pgfault 9", false}, {"", "oom_kill 4", false}, {"", "oom_kill 4", false},
	} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(bootFile), 0o700), os.WriteFile(bootFile, []byte(life.boot), 0o600),
			os.WriteFile(filepath.Join(proc, "vmstat"), []byte(life.counts+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
		if watchForMemoryKills(dir, proc) != life.none {
			t.Errorf("process %d is wrong about %+v", i, life)
		}
	}
}

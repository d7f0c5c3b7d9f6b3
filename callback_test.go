package keelson_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

func TestTheClientWorksInAFunctionThatCHasCalled(t *testing.T) {
	program := filepath.Join(t.TempDir(), "callback")
	build := exec.Command("go", "build", "-o", program, "./examples/testdata/callback")
	build.Env = append(os.Environ(), "CGO_ENABLED=1")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("it does not build. It needs a C compiler, which `make test` installs: %v\n%s", err, out)
	}
	f := newFixture(t, nodetest.Options{})
	if out, err := exec.CommandContext(f.ctx, program, f.cluster.Addrs[0]).CombinedOutput(); err != nil {
		lines := strings.SplitAfter(string(out), "\n")
		t.Fatalf("%v\n%s", err, strings.Join(lines[:min(len(lines), 24)], ""))
	}
}

package trials

import (
	"os/exec"
	"path/filepath"

	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/overlay"
)

// build makes the keelson program from edited source.
func (t *trial) build(edits []overlay.Edit) (program string) {
	t.Helper()
	root, err := filepath.Abs("../../..")
	t.check(err)
	dir := t.TempDir()
	edited, err := overlay.Write(dir, root, edits)
	t.check(err)
	program = filepath.Join(dir, "keelson")
	if output, err := exec.Command("go", "build", "-C", root, "-overlay", edited, "-o", program, "./"+process.Keelson).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

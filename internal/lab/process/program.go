package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"sync"
	"syscall"
)

// The programs that the lab runs, by their folder in the repository.
const (
	Keelson    = "cmd/keelson"
	Tidewell   = "cmd/tidewell"
	FaultyNode = "internal/lab/faultynode"
)

var programs sync.Map // folder -> func() (string, error)

// Program returns the path of one of the repository's programs. It is the one beside the running
// program, as after `make build`. Failing that, as in a test, it is built into bin/, once.
func Program(folder string) (string, error) {
	find, _ := programs.LoadOrStore(folder, sync.OnceValues(func() (string, error) {
		if self, err := os.Executable(); err == nil {
			if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), path.Base(folder))); err == nil {
				return beside, nil
			}
		}
		return build(folder)
	}))
	return find.(func() (string, error))()
}

func build(folder string) (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "keelson.dev/keelson").Output()
	if err != nil {
		return "", fmt.Errorf("%s is not beside this program, and its source is not here: run `make build`, and use bin/: %w", path.Base(folder), err)
	}
	source := string(bytes.TrimSpace(root))
	lock, err := os.Open(source)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	// The tests of several packages come here at once.
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	program := filepath.Join(source, "bin", path.Base(folder))
	if output, err := exec.Command("go", "build", "-C", source, "-o", program, "./"+folder).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", folder, err, output)
	}
	return program, nil
}

package process

import (
	"bytes"
	"fmt"
	"io/fs"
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
	FaultyNode = "internal/lab/cmd/faultynode"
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
	program := filepath.Join("bin", path.Base(folder))
	source, err := runInSource("go", "build", "-o", program, "./"+folder)
	if err != nil {
		return "", fmt.Errorf("%s is not beside this program: run `make build`, and use bin/: %w", path.Base(folder), err)
	}
	return filepath.Join(source, program), nil
}

// TypeScript returns the folder of the TypeScript SDK, which it has compiled into dist/ there, once.
var TypeScript = sync.OnceValues(func() (string, error) {
	source, err := runInSource("tools/typescript")
	if err != nil {
		return "", err
	}
	sdk := filepath.Join(source, "sdk", "typescript")
	// Go runs a test again only after a change in a file or folder that the test itself has looked at.
	return sdk, filepath.WalkDir(sdk, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || entry.Name() == "dist") {
			return fs.SkipDir
		}
		return err
	})
})

func findSource() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "keelson.dev/keelson").Output()
	if err != nil {
		return "", fmt.Errorf("the source is not here: %w", err)
	}
	return string(bytes.TrimSpace(root)), nil
}

// runInSource runs a command in the repository, and returns where that is.
func runInSource(name string, args ...string) (source string, err error) {
	if source, err = findSource(); err != nil {
		return "", err
	}
	lock, err := os.Open(source)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	// The tests of several packages come here at once.
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	cmd := exec.Command(name, args...)
	cmd.Dir = source
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, output)
	}
	return source, nil
}

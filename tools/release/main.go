// Command release builds the packages of the commit that is checked out, into a new folder:
//
//	keelson-VERSION-OS-ARCH.tar.gz   the program, and the files of deploy/
//	keelson-VERSION.tgz              the TypeScript SDK, for npm
//	keelson-VERSION-py3-none-any.whl the Python SDK, for pip
//	keelson-VERSION-go.tar.gz        the Go module, as a folder that serves as a GOPROXY
//	SHA256SUMS
//
// The version is the one in the TypeScript SDK's package.json.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/mod/module"
	"golang.org/x/mod/zip"

	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const modulePath = "keelson.dev/keelson"

var platforms = []string{"linux-amd64", "linux-arm64", "darwin-amd64", "darwin-arm64"}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: go run ./tools/release FOLDER")
		os.Exit(2)
	}
	if _, err := build(".", os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "release:", err)
		os.Exit(1)
	}
}

// release is made from a clone, so that nothing uncommitted gets into it.
type release struct{ version, clone, out string }

func build(repository, out string) (version string, err error) {
	var r release
	if r.out, err = filepath.Abs(out); err != nil {
		return "", err
	}
	if err := os.Mkdir(r.out, 0o755); err != nil {
		return "", err
	}
	scratch, err := os.MkdirTemp("", "release")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	r.clone = filepath.Join(scratch, "source")
	if err := r.checkOut(repository); err != nil {
		return "", err
	}
	err = parallel.All(r.packTypeScript, r.packPython, func() error { return r.packModule(scratch) }, func() error {
		return parallel.Each(platforms, func(platform string) error { return r.packProgram(scratch, platform) })
	})
	if err != nil {
		return "", err
	}
	return r.version, r.writeChecksums()
}

func (r *release) checkOut(repository string) error {
	if err := run(repository, "git", "clone", "--quiet", ".", r.clone); err != nil {
		return err
	}
	var manifest struct{ Version string }
	text, err := os.ReadFile(filepath.Join(r.clone, "sdk", "typescript", "package.json"))
	if err := errors.Join(err, json.Unmarshal(text, &manifest)); err != nil {
		return err
	}
	r.version = manifest.Version
	return run(r.clone, "git", "tag", "--force", "v"+r.version) // Go stamps it into the program.
}

func (r *release) packProgram(scratch, platform string) error {
	name := "keelson-" + r.version + "-" + platform
	system, architecture, _ := strings.Cut(platform, "-")
	dir := filepath.Join(scratch, name)
	if err := os.CopyFS(filepath.Join(dir, "deploy"), os.DirFS(filepath.Join(r.clone, "deploy"))); err != nil {
		return err
	}
	err := run(r.clone, "env", "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+architecture, "GOFLAGS=-trimpath",
		"nice", "go", "build", "-o", filepath.Join(dir, "keelson"), "./cmd/keelson")
	if err != nil {
		return err
	}
	return r.archive(scratch, name)
}

func (r *release) packTypeScript() error {
	sdk := filepath.Join(filepath.Dir(r.clone), "typescript")
	// A copy, since files that appear in the clone would have Go stamp the programs as modified.
	if err := os.CopyFS(sdk, os.DirFS(filepath.Join(r.clone, "sdk", "typescript"))); err != nil {
		return err
	}
	if err := run(sdk, "npm", "ci", "--prefer-offline", "--no-audit", "--ignore-scripts"); err != nil {
		return err
	}
	return run(sdk, "npm", "pack", "--pack-destination", r.out)
}

func (r *release) packPython() error {
	const pack = `import sys; from flit_core.buildapi import build_wheel; build_wheel(sys.argv[1])`
	if err := run(filepath.Join(r.clone, "sdk", "python"), filepath.Join(r.clone, "tools", "python"), "-c", pack, r.out); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(r.out, "keelson-"+r.version+"-py3-none-any.whl")); err != nil {
		return fmt.Errorf("sdk/python/pyproject.toml must have the version %s: %w", r.version, err)
	}
	return nil
}

func (r *release) packModule(scratch string) error {
	name, version := "keelson-"+r.version+"-go", "v"+r.version
	var zipped strings.Builder
	if err := zip.CreateFromDir(&zipped, module.Version{Path: modulePath, Version: version}, r.clone); err != nil {
		return err
	}
	dir := filepath.Join(scratch, name, modulePath, "@v")
	goMod, err := os.ReadFile(filepath.Join(r.clone, "go.mod"))
	if err := errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	for file, text := range map[string]string{
		"list": version + "\n", version + ".info": fmt.Sprintf(`{"Version":%q}`, version), version + ".mod": string(goMod), version + ".zip": zipped.String(),
	} {
		if err := os.WriteFile(filepath.Join(dir, file), []byte(text), 0o644); err != nil {
			return err
		}
	}
	return r.archive(scratch, name)
}

func (r *release) archive(parent, name string) error {
	return run(parent, "tar", "--exclude=*_test.go", "-czf", filepath.Join(r.out, name+".tar.gz"), name)
}

func (r *release) writeChecksums() error {
	packages, err := os.ReadDir(r.out)
	if err != nil {
		return err
	}
	var sums []byte
	for _, p := range packages {
		data, err := os.ReadFile(filepath.Join(r.out, p.Name()))
		if err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), p.Name())
	}
	return os.WriteFile(filepath.Join(r.out, "SHA256SUMS"), sums, 0o644)
}

func run(dir string, command ...string) error {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(command, " "), err, out)
	}
	return nil
}

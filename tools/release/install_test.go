package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

// Each way to install an SDK is tried in an empty folder, against the node of the same release.
func TestThePackagesInstallAndRunAWorkflow(t *testing.T) {
	repository, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	packages := filepath.Join(t.TempDir(), "packages")
	version, err := build(repository, packages)
	if err != nil {
		t.Fatal(err)
	}
	port, err := process.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(port.Release)
	shell := func(t *testing.T, dir, script string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "bash", "-ec", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "REPOSITORY="+repository, "PACKAGES="+packages, "VERSION="+version,
			fmt.Sprint("KEELSON_ADDR=127.0.0.1:", port.Number), "KEELSON_NAMESPACE="+filepath.Base(t.Name()))
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return string(out)
	}

	verified := shell(t, packages, `shasum -a 256 -c SHA256SUMS; for archive in *.tar.gz; do tar -xzf $archive; done`)
	if got, want := strings.Count(verified, ": OK"), len(platforms)+3; got != want {
		t.Fatalf("%d packages have a checksum, want %d:\n%s", got, want, verified)
	}
	program := filepath.Join(packages, fmt.Sprintf("keelson-%s-%s-%s", version, runtime.GOOS, runtime.GOARCH), "keelson")
	if said := shell(t, packages, program+" version"); !strings.Contains(said, " v"+version+"\n") {
		t.Errorf("the program does not have version %s:\n%s", version, said)
	}
	data := t.TempDir()
	node := &process.Process{Log: filepath.Join(data, "log")}
	if err := node.Start(program, "dev", "--port", fmt.Sprint(port.Number), "--dir", filepath.Join(data, "node")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := node.Terminate(); err != nil {
			t.Error(err)
		}
	})
	shell(t, packages, program+" cluster wait")

	// The dependencies come from this machine's module cache, which must not get a Keelson of this version.
	const goProject = `export GOPROXY=file://$(go env GOMODCACHE)/cache/download GOMODCACHE=$PWD/.modules GOSUMDB=off GOFLAGS='-trimpath -modcacherw'
		cp "$REPOSITORY/examples/hello/main.go" . && go mod init hello
		`
	const runTypeScript = `
		cp "$REPOSITORY/sdk/typescript/examples/hello.ts" hello.mts
		"$REPOSITORY/sdk/typescript/node_modules/.bin/tsc" --strict --module nodenext --target es2022 hello.mts && node hello.mjs`
	if _, err := process.TypeScript(); err != nil {
		t.Fatal(err)
	}
	// The environment has only the wheel and its one dependency, which comes from the tests' own Python and needs no network.
	t.Run("python-package", func(t *testing.T) {
		t.Parallel()
		const script = `python=$("$REPOSITORY/tools/python") && $python -m venv --without-pip empty
			site='import sysconfig; print(sysconfig.get_path("platlib"))'
			ln -s "$($python -c "$site")"/{google,protobuf-*} "$(empty/bin/python -c "$site")"
			$python -m pip --python empty/bin/python install --quiet --no-index "$PACKAGES"/keelson-$VERSION-*.whl
			empty/bin/python -I "$REPOSITORY/sdk/python/examples/shop.py"
			cp "$REPOSITORY"/sdk/python/examples/*shop.py .
			PATH=$PROGRAM_DIR:$PATH PYTHONPATH=$(empty/bin/python -c "$site") $python -m pytest -q test_shop.py`
		if said := shell(t, t.TempDir(), fmt.Sprintf("PROGRAM_DIR=%q\n%s", filepath.Dir(program), script)); !strings.Contains(said, "shipping 3 anvil") {
			t.Errorf("the program has not run:\n%s", said)
		}
	})
	for name, script := range map[string]string{
		"go-package": goProject + `GOPROXY=file://$PACKAGES/keelson-$VERSION-go,$GOPROXY go get keelson.dev/keelson@v$VERSION && go run .`,
		"go-git": goProject + `export GOPRIVATE=git.invalid GIT_ALLOW_PROTOCOL=file:https GIT_CONFIG_GLOBAL=$PWD/gitconfig
			for name in keelson keelson.git; do git config --global --add "url.file://$REPOSITORY.insteadOf" https://git.invalid/$name; done
			go mod edit -replace "keelson.dev/keelson=git.invalid/keelson.git@$(git -C "$REPOSITORY" rev-parse HEAD)"
			go run -mod=mod .`,
		"typescript-package": `npm install --prefix . --prefer-offline --no-audit "$PACKAGES/keelson-$VERSION.tgz"` + runTypeScript,
		"typescript-git":     `npm install --prefix . --prefer-offline --no-audit "git+file://$REPOSITORY"` + runTypeScript,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if said := shell(t, t.TempDir(), script); !strings.Contains(said, "Hello, world! This is visit 1.") {
				t.Errorf("the workflow has not run:\n%s", said)
			}
		})
	}
}

func TestBothManifestsOfTheTypeScriptSDKAgree(t *testing.T) {
	var manifests [2]struct {
		Name, Version         string
		Engines, Dependencies map[string]string
	}
	for i, file := range []string{"../../package.json", "../../sdk/typescript/package.json"} {
		text, err := os.ReadFile(file)
		if err := errors.Join(err, json.Unmarshal(text, &manifests[i])); err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(manifests[0], manifests[1]) {
		t.Errorf("the repository's has %v, and the SDK's %v", manifests[0], manifests[1])
	}
}

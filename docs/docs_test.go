// Package docs keeps the pages for newcomers true: their commands are run, and their code is that of tested programs.
package docs

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

var repository = os.DirFS("..")

// files lists what a checkout has, apart from what is built or installed.
func files(t *testing.T, patterns ...string) (names []string) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "dist", "keelson-data", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		matches := func(pattern string) bool { ok, _ := path.Match(pattern, entry.Name()); return ok }
		if err == nil && entry.Type().IsRegular() && slices.ContainsFunc(patterns, matches) {
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

var fenced = regexp.MustCompile("(?s)```(\\w*)\n(.*?)```")

// squeeze makes one space of any blanks, so that indentation and columns may differ.
func squeeze(text string) string { return strings.Join(strings.Fields(text), " ") }

func TestCodeIsTakenFromProgramsThatAreTested(t *testing.T) {
	var programs string
	for _, name := range files(t, "*.go", "*.ts", "*.py") {
		if strings.Contains(name, "example") {
			programs += squeeze(read(t, name))
		}
	}
	guides, _ := fs.Glob(repository, "docs/guides/*.md")
	for _, page := range append(guides, "README.md", "docs/tutorial.md", "docs/tutorial-python.md", "sdk/python/README.md") {
		for _, block := range fenced.FindAllStringSubmatch(read(t, page), -1) {
			if block[1] != "console" && !strings.Contains(programs, squeeze(block[2])) {
				t.Errorf("%s has code that is in no example:\n%s", page, block[2])
			}
		}
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	link, heading := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`), regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, page := range files(t, "*.md") {
		for _, match := range link.FindAllStringSubmatch(regexp.MustCompile("(?s)```.*?```|`[^`]*`").ReplaceAllString(read(t, page), ""), -1) {
			target, anchor := page, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(page), match[1])
			}
			named := func(h []string) bool {
				return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which is not there", page, target)
			} else if anchor != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(read(t, target), -1), named) {
				t.Errorf("%s links to #%s, which is no heading of %s", page, anchor, target)
			}
		}
	}
}

func TestNamedTestsExist(t *testing.T) {
	declaration, declared := regexp.MustCompile(`(?m)^func (Test\w+)\(`), map[string]bool{}
	for _, name := range files(t, "*_test.go") {
		for _, match := range declaration.FindAllStringSubmatch(read(t, name), -1) {
			declared[match[1]] = true
		}
	}
	mention := regexp.MustCompile(`\bTest[A-Z]\w+`)
	for _, page := range files(t, "*.md") {
		for _, name := range mention.FindAllString(read(t, page), -1) {
			if !declared[name] {
				t.Errorf("%s names %s, and there is no such test", page, name)
			}
		}
	}
}

// A page may name a source file by the end of its path, as in `store/sorted.go`.
func TestNamedSourcesExist(t *testing.T) {
	all := "/" + strings.Join(files(t, "*"), "/\n/") + "/"
	mention := regexp.MustCompile(`\binternal(/[a-z]\w*)+(\.go)?|(\w+/)*\w+\.(go|proto)\b`)
	for _, page := range files(t, "*.md") {
		for _, name := range mention.FindAllString(regexp.MustCompile(`https?://\S+`).ReplaceAllString(read(t, page), ""), -1) {
			if !strings.Contains(all, "/"+name+"/") {
				t.Errorf("%s names %s, which is not there", page, name)
			}
		}
	}
}

func TestTheJournalsIndexHasEveryEntry(t *testing.T) {
	for _, page := range files(t, "*.md") {
		dir, name := path.Split(page)
		if strings.HasPrefix(dir, "journal/") && name != "README.md" && !strings.Contains(read(t, dir+"README.md"), "("+name+") |") {
			t.Errorf("%sREADME.md has no row for %s", dir, name)
		}
	}
}

func TestCommandsPrintWhatThePagesSay(t *testing.T) {
	checkout := t.TempDir()
	for _, name := range files(t, "*") {
		copied := filepath.Join(checkout, name)
		if err := os.MkdirAll(filepath.Dir(copied), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(copied, []byte(read(t, name)), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	guides, _ := fs.Glob(repository, "docs/guides/*.md")
	guides = slices.DeleteFunc(guides, func(guide string) bool { return !strings.Contains(read(t, guide), "```console") })
	for _, page := range append(guides, "README.md", "docs/tutorial.md", "docs/tutorial-python.md") {
		t.Run(page, func(t *testing.T) {
			follow(t, checkout, read(t, page))
			if err := os.RemoveAll(filepath.Join(checkout, "keelson-data")); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// follow types a page's commands into one shell. It changes only the ports, and `make test`, which is running already.
func follow(t *testing.T, dir, page string) {
	reserved, err := process.ReservePorts(3)
	if err != nil {
		t.Fatal(err)
	}
	defer reserved.Release()
	port := reserved.Number
	page = strings.NewReplacer("7420", fmt.Sprint(port), "7421", fmt.Sprint(port+1), "7422", fmt.Sprint(port+2),
		"keelson dev", fmt.Sprint("keelson dev --port ", port), "make test", "make -n test").Replace(page)
	const separator = "-- next --"
	script := fmt.Sprint("set -e\nexport KEELSON_ADDR=127.0.0.1:", port, "\n")
	var commands, wants []string
	for _, block := range fenced.FindAllStringSubmatch(page, -1) {
		if block[1] != "console" {
			continue
		}
		for _, example := range strings.Split("\n"+block[2], "\n$ ")[1:] {
			command, want, _ := strings.Cut(example, "\n")
			commands, wants = append(commands, command), append(wants, squeeze(want))
			script += command + "\necho " + separator + "\n"
		}
	}
	gots := strings.Split(runShell(t, dir, script+"wait\n"), separator)
	if len(commands) == 0 || len(gots) != len(commands)+1 {
		t.Fatalf("%d of %d commands ended", len(gots)-1, len(commands))
	}
	for i, command := range commands {
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(wants[i]), `\.\.\.`, ".*") + "$"
		if !regexp.MustCompile(pattern).MatchString(squeeze(gots[i])) {
			t.Errorf("$ %s\n got: %s\nwant: %s", command, gots[i], wants[i])
		}
	}
}

// runShell returns what a script printed, and leaves none of its processes behind.
func runShell(t *testing.T, dir, script string) string {
	ctx := t.Context()
	if deadline, ok := t.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-10*time.Second))
		defer cancel()
	}
	var stdout, stderr strings.Builder
	shell := exec.CommandContext(ctx, "bash", "-c", script)
	shell.Dir, shell.Stdout, shell.Stderr = dir, &stdout, &stderr
	// With -trimpath, the build cache serves a copy in another folder next time.
	shell.Env = append(os.Environ(), "MAKEFLAGS=", "MAKELEVEL=", "CGO_ENABLED=0", "GOFLAGS="+os.Getenv("GOFLAGS")+" -trimpath")
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	err := shell.Run()
	if shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // fails if none is left
	}
	if err != nil {
		t.Fatalf("%v\n%s\n%s", err, &stdout, &stderr)
	}
	return stdout.String()
}

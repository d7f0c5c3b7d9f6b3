package cli

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

// shell runs commands in this process, against one node.
type shell struct {
	*testing.T
	addr string
}

func (s shell) run(out io.Writer, line string) (stderr string, err error) {
	var said bytes.Buffer
	root := newRoot()
	root.SetOut(out)
	root.SetErr(&said)
	root.SetArgs(append([]string{"--addr", s.addr}, strings.Fields(line)...))
	err = root.ExecuteContext(s.Context())
	return said.String(), err
}

func (s shell) ok(line string) string {
	s.Helper()
	var out bytes.Buffer
	if _, err := s.run(&out, line); err != nil {
		s.Fatalf("%s: %v", line, err)
	}
	return out.String()
}

// fails runs a command whose output goes to a full disk.
func (s shell) fails(line string, outcomeUnknown bool) {
	s.Helper()
	if _, err := s.run(fullDisk{}, line); err == nil || asMessage(err).OutcomeUnknown != outcomeUnknown {
		s.Errorf("%s: %v, and its outcome should be unknown: %v", line, err, outcomeUnknown)
	}
}

func newShell(t *testing.T) shell {
	t.Parallel()
	return shell{t, nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs[0]}
}

func TestNoFailureAfterAChangeSaysThatNothingWasApplied(t *testing.T) {
	s := newShell(t)
	for _, line := range []string{
		"kv add balance 100", "stream append events one", "queue push q x", "queue pop q", "queue end-lease q --all",
		`tx {"effects":[{"put":{"key":"k"}}]}`, "limit set --queue q --concurrency 1 --json", "cluster configure --watch-window 1h",
		"backup " + filepath.Join(t.TempDir(), "b"),
	} {
		s.fails(line, true)
	}
	for _, line := range []string{"kv get balance", "kv add balance 1 --max 1", "queue pop empty", "cluster status", "cluster configure"} {
		s.fails(line, false)
	}
}

func TestARestoreThatGetsNoAnswerMayHaveFoundedItsCluster(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "b")
	newShell(t).ok("backup " + dir)
	silent := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(_ int, cfg *node.Config) {
		cfg.Wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == apiconnect.BackupsRestoreProcedure {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			})
		}
	}})
	shell{t, silent.Addrs[0]}.fails("restore "+dir, true)
}

func TestAnAwaitSaysThatARunHasFailedOnlyIfItHas(t *testing.T) {
	s := newShell(t)
	s.ok("workflow start unserved r {}")
	s.fails("workflow await r --timeout 100ms", true)
	shell{t, "127.0.0.1:1"}.fails("workflow await r --timeout 100ms", true)
	s.ok("workflow terminate r --force")
	s.fails("workflow await r", false)
}

func TestAWatchsCursorCoversOnlyWhatWasPrinted(t *testing.T) {
	s := newShell(t)
	cursorIn := func(text string) string { return regexp.MustCompile(`--cursor \S+`).FindString(text) }
	// Writes go on until the watch, which begins at the present, has met one.
	failed := make(chan string)
	go func() {
		said, err := s.run(fullDisk{}, "kv watch price")
		if !errors.Is(err, syscall.ENOSPC) {
			t.Error(err)
		}
		failed <- said
	}()
	var cursor string
	for watching := true; watching; {
		select {
		case said := <-failed:
			cursor, watching = cursorIn(said), false
		default:
			s.ok("kv put price old")
		}
	}
	s.ok("kv put price new")
	first := s.ok("kv watch price --limit 1 " + cursor)
	said, _ := s.run(fullDisk{}, "kv watch price "+cursor)
	s.ok("kv put price newer")
	if again := s.ok("kv watch price --limit 1 " + cursorIn(said)); again != first {
		t.Errorf("it failed to print %q, and went on with %q", first, again)
	}
}

func TestFlagsAreReadInBaseTen(t *testing.T) {
	s := newShell(t)
	s.ok("kv add n 10 --max 010")
	s.fails("kv add n 0 --max 0x10", false)
}

func TestTheOutcomeOfNotFoundIsUnknownOnlyWithAKey(t *testing.T) {
	s := newShell(t)
	s.fails("workflow signal none paid", false)
	s.fails("workflow signal none paid --key k", true)
	s.fails("workflow update none accept", false)
	s.fails("workflow update none accept --id u", true)
}

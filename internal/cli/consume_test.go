//go:build unix

package cli

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node/nodetest"
)

// withEvents starts a node whose stream "events" has some records.
func withEvents(t *testing.T, records ...string) (addr string) {
	t.Parallel()
	addr = nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs[0]
	piped(t, addr, "", append([]string{"stream", "append", "events"}, records...)...)
	return addr
}

func consumer(t *testing.T, addr string, flags ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "keelson", append([]string{"stream", "consume", "billing", "events", "--addr", addr}, flags...)...)
	cmd.Dir, cmd.Stderr = t.TempDir(), new(strings.Builder)
	return cmd
}

func wantNext(t *testing.T, addr, record string) {
	t.Helper()
	if next := piped(t, addr, "", "stream", "consume", "billing", "events", "--limit", "1"); !strings.HasSuffix(next, "\t"+record+"\n") {
		t.Errorf("the group goes on with %.60q, want %q", next, record)
	}
}

// started gives the output of a command that has printed its first line.
func started(t *testing.T, cmd *exec.Cmd) (io.ReadCloser, *bufio.Reader) {
	t.Helper()
	out, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewReader(out)
	if _, err := lines.ReadString('\n'); err != nil {
		t.Fatal(err, cmd.Wait(), cmd.Stderr)
	}
	return out, lines
}

func TestConsumeIsRefusedIntoAPipeOrASocketAndNotIntoAFile(t *testing.T) {
	addr := withEvents(t, "first", "second")
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	socket := os.NewFile(uintptr(ends[0]), "socket")
	defer socket.Close()
	defer syscall.Close(ends[1])
	for _, out := range []io.Writer{new(strings.Builder), socket, nil} {
		cmd := consumer(t, addr, "--limit", "1")
		cmd.Stdout = out
		if _ = cmd.Run(); cmd.ProcessState.ExitCode() != exitFailed || !strings.Contains(cmd.Stderr.(*strings.Builder).String(), "--exec") {
			t.Errorf("into a %T it ends with %v: %v", out, cmd.ProcessState, cmd.Stderr)
		}
	}
	if groups := piped(t, addr, "", "stream", "groups"); strings.Contains(groups, "billing") {
		t.Errorf("a refused command has made its group: %s", groups)
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	cmd := consumer(t, addr, "--limit", "1")
	cmd.Stdout = file
	if err := errors.Join(cmd.Run(), file.Close()); err != nil {
		t.Fatal(err, cmd.Stderr)
	}
	if text, _ := os.ReadFile(file.Name()); !strings.HasSuffix(string(text), "\tfirst\n") {
		t.Errorf("the file holds %q", text)
	}
	wantNext(t, addr, "second")
}

func TestCommitOnPrintEndsQuietlyAtTheFirstLineThatItCannotPrint(t *testing.T) {
	addr := withEvents(t, "first")
	cmd := consumer(t, addr, "--commit-on-print")
	out, _ := started(t, cmd)
	out.Close()
	piped(t, addr, "", "stream", "append", "events", "second")
	if err := cmd.Wait(); err != nil {
		t.Fatal(err, cmd.Stderr)
	}
	wantNext(t, addr, "second")
}

func TestACommandGetsARecordsBytesWhetherOrNotItReadsThem(t *testing.T) {
	const odd = "two\nlines \xff\x00 $HOME"
	addr := withEvents(t, odd, strings.Repeat("long", 50_000), "third")
	if out, err := consumer(t, addr, "--limit", "1", "--exec", "cat").Output(); err != nil || string(out) != odd {
		t.Errorf("the command has read %q: %v", out, err)
	}
	if err := consumer(t, addr, "--limit", "1", "--exec", "true").Run(); err != nil {
		t.Error(err)
	}
	wantNext(t, addr, "third")
}

func TestAGroupStaysAtTheRecordWhoseCommandFailsOrIsKilled(t *testing.T) {
	addr := withEvents(t, "good", "bad", "good", "bad", "good")
	for _, failure := range []string{"exit 7", "kill -9 $$"} {
		cmd := consumer(t, addr, "--exec", `test "$(cat)" = good || `+failure)
		if err := cmd.Run(); err == nil || !strings.Contains(cmd.Stderr.(*strings.Builder).String(), "the group stays") {
			t.Errorf("with %q it ends with %v: %v", failure, err, cmd.Stderr)
		}
		wantNext(t, addr, "bad")
	}
}

func TestAFailureAtTheFirstRecordDoesNotSayThatNothingHasChanged(t *testing.T) {
	cmd := consumer(t, withEvents(t, "bad"), "--exec", "false")
	if _ = cmd.Run(); cmd.ProcessState.ExitCode() != exitUnknown {
		t.Errorf("it has added a stream to its group, and ends with %v: %v", cmd.ProcessState, cmd.Stderr)
	}
}

func TestACommandFinishesItsRecordAfterCtrlC(t *testing.T) {
	addr := withEvents(t, "first", "second")
	cmd := consumer(t, addr, "--exec", `echo begun; until test -e go; do sleep 0.05; done; sleep 0.5; cat`)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	_, lines := started(t, cmd)
	if err := errors.Join(syscall.Kill(-cmd.Process.Pid, syscall.SIGINT), os.WriteFile(filepath.Join(cmd.Dir, "go"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	rest, _ := io.ReadAll(lines)
	if err := cmd.Wait(); err != nil || string(rest) != "first" {
		t.Errorf("it has gone on with %q: %v, %v", rest, err, cmd.Stderr)
	}
	wantNext(t, addr, "second")
}

func TestACommandThatIsEndedTakesItsProcessesAlongAndFails(t *testing.T) {
	t.Parallel()
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	s := &session{globals: new(globals), cmd: newRoot()}
	s.cmd.SetOut(in)
	ctx, end := context.WithCancel(t.Context())
	go func() {
		_, _ = out.Read(make([]byte, 1))
		end()
	}()
	if err := s.execute(ctx, `trap 'exit 0' TERM; (trap '' TERM; echo; sleep 3600) & wait`, consumed{}); err == nil {
		t.Error("the record counts as handled")
	}
	in.Close()
	if _, err := io.ReadAll(out); err != nil { // It returns once no process holds the pipe.
		t.Error(err)
	}
}

func TestACommandDoesNotOutliveAConsumerThatDies(t *testing.T) {
	addr := withEvents(t, "first")
	for _, death := range []syscall.Signal{syscall.SIGHUP, syscall.SIGKILL} {
		cmd := consumer(t, addr, "--lease", "3s", "--exec", `sleep 0.5; (echo begun; sleep 60; echo late) & wait`)
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		_, lines := started(t, cmd)
		if err := syscall.Kill(-cmd.Process.Pid, death); err != nil {
			t.Fatal(err)
		}
		if rest, _ := io.ReadAll(lines); len(rest) > 0 { // It returns once no process holds the pipe.
			t.Errorf("after %v the command has gone on with %q", death, rest)
		}
		_ = cmd.Wait() // It was killed.
	}
	wantNext(t, addr, "first")
}

func TestWhatACommandRunsUnderTimeoutIsEndedToo(t *testing.T) {
	if _, err := exec.LookPath("timeout"); err != nil || runtime.GOOS != "linux" {
		t.Skip("it needs timeout, which makes a process group of its own, and /proc")
	}
	const command = `timeout 120 sh -c 'trap "" TERM; echo begun; sleep 60; echo late'; true`
	wantNothingMore := func(how string, lines io.Reader) {
		if rest, _ := io.ReadAll(lines); strings.Contains(string(rest), "late") { // It returns once no process holds the pipe.
			t.Errorf("after %s the command has gone on", how)
		}
	}
	cmd := consumer(t, withEvents(t, "first"), "--exec", "sleep 0.5; "+command)
	_, lines := started(t, cmd)
	if err := cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	wantNothingMore("its consumer's death", lines)
	_ = cmd.Wait() // It was killed.

	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	s := &session{globals: new(globals), cmd: newRoot()}
	s.cmd.SetOut(in)
	ctx, end := context.WithCancel(t.Context())
	go func() {
		_, _ = out.Read(make([]byte, 1))
		end()
	}()
	if err := s.execute(ctx, command, consumed{}); err == nil {
		t.Error("the record counts as handled")
	}
	in.Close()
	wantNothingMore("the end of its lease", out)
}

func TestWhatACommandRunsInAnotherSessionIsEndedToo(t *testing.T) {
	if _, err := exec.LookPath("setsid"); err != nil || runtime.GOOS != "linux" {
		t.Skip("it needs setsid and /proc")
	}
	const work = `sh -c 'trap "" TERM; echo begun; sleep 30; echo late'`
	for name, command := range map[string]string{
		"a child without its environment": "env -i setsid -w " + work + "; true",
		"an orphan":                       "(setsid " + work + " &); sleep 30",
	} {
		t.Run(name, func(t *testing.T) {
			cmd := consumer(t, withEvents(t, "first"), "--exec", "sleep 0.5; "+command)
			_, lines := started(t, cmd)
			if err := cmd.Process.Kill(); err != nil {
				t.Fatal(err)
			}
			if rest, _ := io.ReadAll(lines); len(rest) > 0 { // It returns once no process holds the pipe.
				t.Errorf("it has gone on with %q", rest)
			}
			_ = cmd.Wait() // It was killed.
		})
	}
}

// Each stream's first record blocks whoever gets it. The second member can begin only if the stream that waited has let go of its place in line.
func TestAStreamThatWaitsForItsTurnMovesAtOnceAndBeginsNoCommand(t *testing.T) {
	addr := withEvents(t, "first")
	first := consumer(t, addr, "another", "--exec", `echo "$KEELSON_STREAM"; until test -e go; do sleep 0.05; done`)
	_, lines := started(t, first)
	piped(t, addr, "", "stream", "append", "another", "second")
	time.Sleep(time.Second) // The record comes to wait for its turn. If it is later, the test only proves less.
	second := consumer(t, addr, "--limit", "1", "--exec", "cat")
	if err := second.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() { ended <- second.Wait() }()
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err, second.Stderr)
		}
	case <-time.After(20 * time.Second): // less than the time that a handler has to finish
		t.Error("the stream has not moved")
	}
	if err := errors.Join(os.WriteFile(filepath.Join(first.Dir, "go"), nil, 0o600), first.Process.Signal(syscall.SIGINT)); err != nil {
		t.Fatal(err)
	}
	if rest, _ := io.ReadAll(lines); len(rest) > 0 {
		t.Errorf("the first member has begun a command for %q", rest)
	}
	_ = first.Wait()
}

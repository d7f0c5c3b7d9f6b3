package cli

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"
)

func TestANodeServesAndEndsWellWhateverBecomesOfItsLog(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(node *os.Process, reader *os.File) error{
		"its reader goes": func(_ *os.Process, reader *os.File) error { return reader.Close() },
		"it gets SIGHUP":  func(node *os.Process, _ *os.File) error { return node.Signal(syscall.SIGHUP) },
		"its pipe is full": func(_ *os.Process, reader *os.File) error {
			pipe, err := syscall.Open(reader.Name(), syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			for err == nil {
				_, err = syscall.Write(pipe, []byte("\n"))
			}
			return syscall.Close(pipe)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check := func(errs ...error) {
				if t.Helper(); errors.Join(errs...) != nil {
					t.Fatal(errors.Join(errs...))
				}
			}
			fifo := t.TempDir() + "/log"
			check(syscall.Mkfifo(fifo, 0o600))
			reader, err := os.OpenFile(fifo, os.O_RDONLY|syscall.O_NONBLOCK, 0)
			check(err)
			defer reader.Close()
			writer, err := os.OpenFile(fifo, os.O_WRONLY, 0)
			check(err)
			node := exec.CommandContext(t.Context(), "keelson", "node", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--witness-dir", t.TempDir())
			node.Stderr = writer
			check(node.Start(), writer.Close())
			var listening []string
			for lines := bufio.NewReader(reader); listening == nil; {
				line, err := lines.ReadString('\n')
				check(err)
				listening = regexp.MustCompile(`msg=listening addr=(\S+)`).FindStringSubmatch(line)
			}
			check(mishap(node.Process, reader))
			check(runCluster(t.Context(), "init", "--addr", listening[1], "--timeout", "1m"), runCluster(t.Context(), "wait", "--addr", listening[1]))
			defer time.AfterFunc(time.Minute, func() { _ = node.Process.Kill() }).Stop()
			check(node.Process.Signal(syscall.SIGTERM), node.Wait())
		})
	}
}

package cli

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAPanicEndsANodeWhoseLogIsFull(t *testing.T) {
	if dir := os.Getenv("KEELSON_TEST_PANIC_DIR"); dir != "" {
		keepCrashFromWaiting()
		watchForCrash(dir)
		go panic("planted")
		select {}
	}
	t.Parallel()
	pipe := func() (ends [2]int, err error) {
		err = syscall.Pipe2(ends[:], syscall.O_CLOEXEC)
		return ends, err
	}
	socket := func() ([2]int, error) {
		return syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	}
	for name, c := range map[string]struct {
		open   func() ([2]int, error)
		isFull bool
	}{"a full pipe": {pipe, true}, "a full socket": {socket, true}, "a pipe with room": {pipe, false}} {
		t.Run(name, func(t *testing.T) {
			ends, err := c.open()
			if err != nil {
				t.Fatal(err)
			}
			if c.isFull {
				fill(ends[1])
			}
			reader, writer, dir := os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer"), t.TempDir()
			defer reader.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			process := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestAPanicEndsANodeWhoseLogIsFull$")
			process.Env, process.Stderr = append(os.Environ(), "KEELSON_TEST_PANIC_DIR="+dir), writer
			err = process.Run()
			if writer.Close(); process.ProcessState.ExitCode() != 2 {
				t.Fatalf("it ended with %v", err)
			}
			if log, _ := io.ReadAll(reader); !c.isFull && !bytes.Contains(log, []byte("panic: planted")) {
				t.Errorf("its log is %q", log)
			}
			var next strings.Builder
			if logLastCrash(dir, slog.New(slog.NewTextHandler(&next, nil))); !strings.Contains(next.String(), "panic: planted") {
				t.Errorf("the next start logs %q", next.String())
			}
		})
	}
}

func fill(fd int) {
	for err := syscall.SetNonblock(fd, true); err == nil; {
		_, err = syscall.Write(fd, []byte("\n"))
	}
	_ = syscall.SetNonblock(fd, false)
}

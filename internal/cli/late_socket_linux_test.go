package cli

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// smallSocket takes some short lines, and is full within 64 KiB.
func smallSocket(t *testing.T) (out, in *os.File) {
	t.Helper()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, 16<<10)
	}
	if err != nil {
		t.Fatal(err)
	}
	out, in = os.NewFile(uintptr(ends[0]), "out"), os.NewFile(uintptr(ends[1]), "in")
	t.Cleanup(func() { out.Close(); in.Close() })
	return out, in
}

func TestALateReaderOfASocketSkipsNoRecord(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		read func(io.Reader) error
		next string
	}{
		"reads nothing":    {func(io.Reader) error { return nil }, "first"},
		"reads a byte":     {func(r io.Reader) error { _, err := r.Read(make([]byte, 1)); return err }, "first"},
		"reads the lines":  {func(r io.Reader) error { _, err := r.Read(make([]byte, 4096)); return err }, "third"},
		"reads to the end": {func(r io.Reader) error { _, err := io.ReadAll(r); return err }, "third"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
			piped(t, addr, "", "stream", "append", "events", "first", "second", "third")
			out, in := smallSocket(t)
			consume := exec.CommandContext(t.Context(), "keelson", "stream", "consume", "billing", "events", "--limit", "2", "--lease", "1h", "--addr", addr)
			consume.Stdout = in
			if err := errors.Join(consume.Run(), in.Close(), test.read(out), out.Close()); err != nil {
				t.Fatal(err)
			}
			if next := piped(t, addr, "", "stream", "consume", "billing", "--limit", "1"); !strings.HasSuffix(next, "\t"+test.next+"\n") {
				t.Errorf("the group goes on with %q, want %s", next, test.next)
			}
		})
	}
}

func TestAReaderThatLeavesAFullSocketSkipsNoRecord(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	piped(t, c.Addrs[0], "", "stream", "append", "events", "first", strings.Repeat("long", 50_000), "third")
	out, in := smallSocket(t)
	consume := exec.CommandContext(t.Context(), "keelson", "stream", "consume", "billing", "events", "--limit", "2", "--lease", "1h", "--addr", c.Addrs[0])
	consume.Stdout = in
	if err := consume.Start(); err != nil {
		t.Fatal(err)
	}
	c.Await("the socket to fill", func() bool { return isFullSocket(in) })
	if err := errors.Join(out.Close(), consume.Wait()); err != nil {
		t.Fatal(err)
	}
	if next := piped(t, c.Addrs[0], "", "stream", "consume", "billing", "--limit", "1"); !strings.HasSuffix(next, "\tfirst\n") {
		t.Errorf("the group goes on with %.60q", next)
	}
}

func TestASuccessorLeavesBeforeTheLinesIfAnotherWriterTakesTheSocketsError(t *testing.T) {
	t.Parallel()
	out, in := smallSocket(t)
	if err := unix.Send(int(in.Fd()), make([]byte, 1<<20), unix.MSG_DONTWAIT); err != nil {
		t.Fatal(err)
	}
	left := legacy{Stay: &api.SyncGroup{LeaseMs: 4}, Leave: &api.SyncGroup{Leave: true}}
	var last *api.SyncGroup
	err := left.settle(t.Context(), in, func(request *api.SyncGroup) error { last = request; return nil }, func() bool {
		out.Close()
		_, _ = in.Read(make([]byte, 1)) // This takes the error, as a write that waits for room does.
		return false
	})
	if err != nil || last != left.Stay || !last.Leave {
		t.Errorf("it has ended with %v: %v", last, err)
	}
}

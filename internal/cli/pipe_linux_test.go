package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sys/unix"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAGroupGoesOnAfterTheLastLineThatLeftThePipe(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	records := []string{"first", strings.Repeat("long", 50_000), "third", "fourth", "fifth"}
	piped(t, addr, "", append([]string{"stream", "append", "events"}, records...)...)
	for i, want := range records[:4] {
		consume := exec.CommandContext(t.Context(), "keelson", "stream", "consume", "billing", "events", "--addr", addr)
		if i == 2 {
			consume.Args = append(consume.Args, "--limit", "3")
		}
		out, err := consume.StdoutPipe()
		if err == nil {
			err = consume.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		line, _ := bufio.NewReader(out).ReadString('\n') // It reads ahead, as head does.
		out.Close()
		if err := consume.Wait(); err != nil || !strings.HasSuffix(line, "\t"+want+"\n") {
			t.Fatalf("the line is %.60q, want the record %.10q: %v", line, want, err)
		}
	}
}

func TestAGroupGoesOnAfterTheLastLineThatLeftASocket(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	records := []string{"first", "second", "third", "fourth"}
	piped(t, addr, "", append([]string{"stream", "append", "events"}, records...)...)
	for _, want := range records[:3] {
		ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		out, in := os.NewFile(uintptr(ends[0]), "out"), os.NewFile(uintptr(ends[1]), "in")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		consume := exec.CommandContext(ctx, "keelson", "stream", "consume", "billing", "events", "--limit", "2", "--addr", addr)
		consume.Stdout = in
		if err := errors.Join(consume.Start(), in.Close()); err != nil {
			t.Fatal(err)
		}
		line, _ := bufio.NewReader(iotest.OneByteReader(out)).ReadString('\n')
		_, _, err = unix.Recvfrom(ends[0], make([]byte, 1), unix.MSG_PEEK) // The next line is there, and stays unread.
		if err := errors.Join(err, out.Close(), consume.Wait()); err != nil || !strings.HasSuffix(line, "\t"+want+"\n") {
			t.Fatalf("the line is %q, want the record %q: %v", line, want, err)
		}
	}
}

func TestAProgramMayReadItsRecordsAfterTheExit(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	piped(t, addr, "", "stream", "append", "events", "first", strings.Repeat("long", 5000), "third", "fourth")
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	consume := exec.CommandContext(ctx, "keelson", "stream", "consume", "billing", "events", "--limit", "3", "--lease", "1h", "--addr", addr)
	consume.Stdout = in
	if err := errors.Join(consume.Run(), in.Close()); err != nil {
		t.Fatal(err)
	}
	if lines, err := io.ReadAll(out); err != nil || strings.Count(string(lines), "\n") != 3 {
		t.Errorf("the pipe holds %.60q: %v", lines, err)
	}
	if next := piped(t, addr, "", "stream", "consume", "billing", "--limit", "1"); !strings.HasSuffix(next, "\tfourth\n") {
		t.Errorf("the group goes on with %.60q", next)
	}
}

func TestAReaderThatIsSlowToStartAndThenDiesSkipsNoRecord(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	piped(t, addr, "", "stream", "append", "events", "first", "second", "third")
	// The reader looks whether a line has come, without reading it. The command's parent holds the writing end.
	script := fmt.Sprintf(`{ keelson stream consume billing events --limit 2 --addr %s; true; } | { until read -t 0; do sleep 0.1; done; sleep %v; }`,
		addr, firstReadPatience.Seconds()+1)
	if out, err := exec.CommandContext(t.Context(), "bash", "-c", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if next := piped(t, addr, "", "stream", "consume", "billing", "--limit", "1"); !strings.HasSuffix(next, "\tfirst\n") {
		t.Errorf("the group goes on with %q", next)
	}
}

func TestAProgramThatWaitsForTheExitAndNeverReadsSkipsNoRecord(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	piped(t, addr, "", "stream", "append", "north", "first", "second")
	piped(t, addr, "", "stream", "append", "south", "first", "second")
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	consume := exec.CommandContext(t.Context(), "keelson", "stream", "consume", "billing", "north", "south", "--limit", "3", "--lease", "1h", "--addr", addr)
	consume.Stdout, consume.Stderr = in, new(strings.Builder) // Run also waits for whoever holds the latter.
	if err := errors.Join(consume.Run(), in.Close(), out.Close()); err != nil {
		t.Fatal(err, consume.Stderr)
	}
	if next := piped(t, addr, "", "stream", "consume", "billing", "--limit", "1"); !strings.HasSuffix(next, "\tfirst\n") {
		t.Errorf("the group goes on with %q", next)
	}
}

func TestASuccessorLeavesBeforeLinesThatAreNotReadInItsLife(t *testing.T) {
	t.Parallel()
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer in.Close()
	fmt.Fprintln(in, "unread")
	left := legacy{Reader: os.Getpid(), Stay: &api.SyncGroup{LeaseMs: 1000}, Leave: &api.SyncGroup{Leave: true}}
	var last *api.SyncGroup
	err = left.settle(t.Context(), out, func(request *api.SyncGroup) error { last = request; return nil }, func() bool { return true })
	if err != nil || last != left.Stay || !last.Leave {
		t.Errorf("it has ended with %v: %v", last, err)
	}
}

func TestASuccessorMakesWayForAnotherMemberAfterAMinute(t *testing.T) {
	alone, joined := &api.GroupInfo{Members: []string{"own"}}, &api.GroupInfo{Members: []string{"own", "next"}}
	if !hasOverstayed(time.Minute, joined) || !hasOverstayed(time.Hour, nil) {
		t.Error("it stays too long")
	}
	if hasOverstayed(time.Second, joined) || hasOverstayed(time.Minute, alone) {
		t.Error("it leaves too soon")
	}
}

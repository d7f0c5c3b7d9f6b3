package trials

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

func TestDevStartsProcessesStopsThemOnSIGTERMAndKeepsItsData(t *testing.T) {
	t.Parallel()
	const nodes = 4
	program, err := process.Program(process.Keelson)
	if err != nil {
		t.Fatal(err)
	}
	dir, port := t.TempDir(), freePorts(t, nodes)
	kv := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), program, append([]string{"kv"}, args...)...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "KEELSON_ADDR=127.0.0.1:"+port), t.Output()
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("kv %v: %v", args, err)
		}
		return strings.TrimSpace(string(out))
	}
	for life := range 2 {
		dev := exec.Command(program, "dev", "--nodes", fmt.Sprint(nodes), "--partitions", "2", "--dir", dir, "--port", port)
		pids := startDev(t, dev)
		if len(pids) != nodes {
			t.Fatalf("it started the processes %v", pids)
		}
		for i := range 8 {
			key := fmt.Sprint("key-", i)
			if life == 0 {
				kv("put", key, "value of "+key)
			} else if got := kv("get", key); got != "value of "+key {
				t.Errorf("after a restart %s is %q", key, got)
			}
		}
		if err := errors.Join(dev.Process.Signal(syscall.SIGTERM), dev.Wait()); err != nil {
			t.Fatal(err)
		}
		for pid := range pids {
			if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
				t.Errorf("process %d outlived keelson dev", pid)
			}
		}
	}
}

// startDev returns once the cluster is ready, with those of the processes that it names which are alive.
func startDev(t *testing.T, dev *exec.Cmd) map[int]bool {
	dev.Stderr = t.Output()
	out, err := dev.StdoutPipe()
	if err = errors.Join(err, dev.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dev.Process.Kill() })
	pids, named := map[int]bool{}, regexp.MustCompile(`pid (\d+)`)
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
		if match := named.FindStringSubmatch(lines.Text()); match != nil {
			if pid, _ := strconv.Atoi(match[1]); syscall.Kill(pid, 0) == nil {
				pids[pid] = true
			}
		}
	}
	return pids
}

// freePorts returns the first of n ports in a row, which are reserved until the test ends.
func freePorts(t *testing.T, n int) string {
	first, err := process.ReservePorts(n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(first.Release)
	return strconv.Itoa(first.Number)
}

package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

type bounds struct {
	time      time.Duration
	memoryMiB int
}

type verdict string

const (
	failed      verdict = "fails, as expected"
	outOfTime   verdict = "ran out of time, which counts as the expected failure"
	outOfMemory verdict = "ran out of memory, which counts as the expected failure"
	passed      verdict = "PASSES: if the bug is fixed, take it off the list"
	didNotRun   verdict = "DID NOT RUN"
)

// run builds the bug's test, and runs it in a process of its own, since some hang, crash or take gigabytes.
func (b bug) run(ctx context.Context, limit bounds) (verdict, string) {
	scratch, err := os.MkdirTemp("", "open")
	if err != nil {
		return didNotRun, err.Error()
	}
	defer os.RemoveAll(scratch)
	program := filepath.Join(scratch, "test")
	if output, err := exec.CommandContext(ctx, "go", "test", "-C", b.dir, "-tags", tag, "-c", "-o", program).CombinedOutput(); err != nil {
		return didNotRun, string(output) + err.Error()
	}

	var output bytes.Buffer
	test := exec.Command(program, "-test.v", "-test.run", "^"+b.test+"$")
	test.Dir, test.Env, test.Stdout, test.Stderr = b.dir, append(os.Environ(), "TMPDIR="+scratch), &output, &output
	test.SysProcAttr, test.WaitDelay = &syscall.SysProcAttr{Setsid: true}, time.Second
	if err := test.Start(); err != nil {
		return didNotRun, err.Error()
	}
	watching, stopWatching := context.WithCancel(ctx)
	watched := make(chan verdict)
	go func() { watched <- watch(watching, test.Process.Pid, limit) }()
	_ = test.Wait() // Its state says how it ended.
	stopWatching()
	v, said := <-watched, func(text string) bool { return bytes.Contains(output.Bytes(), []byte(text)) }
	switch {
	case !said("=== RUN   "+b.test) || said("--- SKIP: "+b.test+" "):
		v = didNotRun
	case test.ProcessState.Success():
		v = passed
	}
	return v, output.String()
}

// watch kills the test and all that it has started, when ctx ends or they pass a bound. It names the bound, if there was one.
func watch(ctx context.Context, leader int, limit bounds) verdict {
	defer func() {
		_ = syscall.Kill(-leader, syscall.SIGKILL) // Any of them may have ended already.
		for _, p := range processesOf(leader) {
			_ = syscall.Kill(p.PID, syscall.SIGKILL)
		}
	}()
	late, look := time.After(limit.time), time.Tick(200*time.Millisecond)
	for {
		select {
		case <-ctx.Done():
			return failed
		case <-late:
			return outOfTime
		case <-look:
		}
		held := 0
		for _, p := range processesOf(leader) {
			held += p.ResidentMemory()
		}
		if held>>20 > limit.memoryMiB {
			return outOfMemory
		}
	}
}

// processesOf lists those that descend from one that was started with Setsid. Without /proc, there are none.
func processesOf(leader int) (found []procfs.ProcStat) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.Session == leader {
			found = append(found, stat)
		}
	}
	return found
}

//go:build linux

// Package rig starts nodes and workers as processes, and does them harm. It knows of Keelson only
// its command line, and what an operator is told. It needs Linux.
package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	"keelson.dev/keelson/verify/record"
)

// process is a program that can be stopped and started again, by one goroutine at a time.
// To end without having been told to is recorded as a failure.
type process struct {
	words, env []string
	output     string
	log        *record.Log

	pid    atomic.Int64
	mayEnd atomic.Bool
	// mayCrash is like mayEnd, but lasts through restarts.
	mayCrash atomic.Bool
	child    *os.Process
	ended    chan struct{}
}

func (p *process) start() error {
	output, err := os.OpenFile(p.output, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	cmd := exec.Command(p.words[0], p.words[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), p.env...), output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	p.child, p.ended = cmd.Process, make(chan struct{})
	p.pid.Store(int64(cmd.Process.Pid))
	p.mayEnd.Store(false)
	go func() {
		defer close(p.ended)
		if err := cmd.Wait(); !p.mayEnd.Load() && !p.mayCrash.Load() {
			p.log.Expect("a process runs until it is stopped", func() error { return errors.Join(fmt.Errorf("see %s", p.output), err) })
		}
	}()
	return nil
}

func (p *process) signal(sig syscall.Signal) {
	_ = p.child.Signal(sig) // it fails only for one that has ended, and that is on record
}

func (p *process) stop(sig syscall.Signal) {
	if p.child != nil {
		p.mayEnd.Store(true)
		p.signal(sig)
		<-p.ended
	}
}

//go:build linux

package rig

import (
	"net"
	"os"
	"testing"
	"time"
)

// If this failed, cuts would cut the wrong connections, or all of them.
func TestTheSourceOfAConnectionIsFound(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	callee, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer callee.Close()
	sourceAmong := func(pids []int64) int {
		return (&sources{pids: func() []int64 { return pids }}).of(callee, time.Now())
	}
	pids := []int64{int64(os.Getppid()), int64(os.Getpid())}
	among, without := sourceAmong(pids), sourceAmong(pids[:1])
	caller.Close()
	if closed := sourceAmong(pids); among != 1 || without != outside || closed != unknown {
		t.Errorf("got %d among the processes, %d without its own, and %d once it was closed", among, without, closed)
	}
}

package cli

import (
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
)

// startingNode has an address that refuses connections until start is called.
func startingNode(t *testing.T) (addr string, start func()) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	check(err)
	file := os.NewFile(uintptr(fd), "socket")
	check(syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := syscall.Getsockname(fd)
	check(err)
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port), func() {
		defer file.Close()
		check(syscall.Listen(fd, 128))
		listener, err := net.FileListener(file)
		check(err)
		n, err := node.Start(node.Config{Dir: t.TempDir(), Listener: listener})
		check(err)
		t.Cleanup(func() { n.Close() })
	}
}

func TestInitWaitsForNodesThatAreStarting(t *testing.T) {
	first, startFirst := startingNode(t)
	second, startSecond := startingNode(t)
	third, startThird := startingNode(t)
	root, ended := newRoot(), make(chan error, 1)
	root.SetArgs([]string{"cluster", "init", "--addr", first + "," + second + "," + third})
	root.SetOut(io.Discard)
	go func() { ended <- root.ExecuteContext(t.Context()) }()
	for _, start := range []func(){startFirst, startSecond, startThird} {
		select {
		case err := <-ended:
			t.Fatalf("it has not waited: %v", err)
		case <-time.After(300 * time.Millisecond):
			start()
		}
	}
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

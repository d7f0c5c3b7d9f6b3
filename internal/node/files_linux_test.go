package node_test

import (
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

// The limit is the whole process's, so the test runs in one of its own.
func TestReplicasTakeTheirFilesFromIdleConnections(t *testing.T) {
	const limit, replicas, idle = 1024, 33, 400
	if os.Getenv("KEELSON_TEST_FEW_FILES") == "" {
		t.Parallel()
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		process.Env = append(os.Environ(), "KEELSON_TEST_FEW_FILES=1")
		if output, err := process.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
		t.Skip(err)
	}
	c := nodetest.Start(t, nodetest.Options{Partitions: replicas - 1, Configure: nodetest.InMemory})
	for range idle {
		conn, err := net.Dial("tcp", c.Addrs[0])
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")); err != nil {
			t.Fatal(err)
		}
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	c.Await("the replicas to have their files", func() bool {
		_, rest, _ := strings.Cut(fetch(t, c.Addrs[0], "/metrics"), "\nkeelson_client_connections ")
		line, _, _ := strings.Cut(rest, "\n")
		open, err := strconv.Atoi(line)
		return err == nil && open <= limit/2-5*replicas
	})
}

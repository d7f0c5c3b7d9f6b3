package dev_test

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/cli/dev"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/storage/witness"
)

// giveUp ends a test that is stuck.
const giveUp = 3 * time.Minute

// witnessVariable gives the nodes their folder for witnesses.
const witnessVariable = "KEELSON_TEST_WITNESS_DIR"

// Run starts its nodes from its own program, which here is this test.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		if err := runNode(os.Args[2:]); err != nil {
			log.Fatal(err)
		}
		return
	}
	// Without a witness, a restarted replica must hear from all its peers. It has to be in memory.
	dir, err := os.MkdirTemp(witness.Dir, "keelson-test-")
	if err == nil {
		defer os.RemoveAll(dir)
		_ = os.Setenv(witnessVariable, dir) // It fails only for a bad name.
	}
	m.Run()
}

// runNode is `keelson node`, except that the first node is killed when it is about to answer
// the method after which its cluster's folder is named.
func runNode(args []string) error {
	flags := flag.NewFlagSet("node", flag.ExitOnError)
	dir, addr, join := flags.String("dir", "", ""), flags.String("listen", "", ""), flags.String("join", "", "")
	_ = flags.Parse(args) // it exits at an error
	listener, err := net.Listen("tcp", *addr)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	dieAtMethod := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if filepath.Base(*dir) != "node1" || path.Base(r.URL.Path) != filepath.Base(filepath.Dir(*dir)) {
				next.ServeHTTP(w, r)
				return
			}
			next.ServeHTTP(httptest.NewRecorder(), r)
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			<-ctx.Done()
		})
	}
	n, err := node.Start(node.Config{
		Dir: *dir, WitnessDir: os.Getenv(witnessVariable), Listener: listener, Join: strings.Split(*join, ","), Logger: slog.Default(), Wrap: dieAtMethod,
	})
	if err != nil {
		return err
	}
	<-ctx.Done()
	return n.Close()
}

// doomed describes a cluster whose first node will die at a method.
func doomed(t *testing.T, method string) dev.Options {
	const nodes = 3
	ports, err := process.ReservePorts(nodes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return dev.Options{Dir: filepath.Join(t.TempDir(), method), Nodes: nodes, Port: ports.Number}
}

// Clients are served before Run has heard that the cluster is founded and has leaders. So a script can kill a node by then.
func TestTheOtherNodesOutliveOneThatIsKilledBeforeTheStartIsOver(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"Init", "Status"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			opts := doomed(t, method)
			ctx, stop := context.WithTimeout(t.Context(), giveUp)
			said, out := io.Pipe()
			go func() { out.CloseWithError(dev.Run(ctx, opts, out)) }()
			defer func() {
				stop()
				if _, err := io.Copy(io.Discard, said); err != nil {
					t.Errorf("it ended with: %v", err)
				}
			}()
			addr := func(i int) string { return "127.0.0.1:" + strconv.Itoa(opts.Port+i) }
			for lines := bufio.NewScanner(said); !strings.HasPrefix(lines.Text(), "The node at "+addr(0)+" has stopped"); {
				if !lines.Scan() {
					t.Fatal("it did not report the node that was killed")
				}
			}

			client, err := driver.Connect(ctx, driver.Options{Addrs: []string{addr(1), addr(2)}})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "key"}}}
			if _, err := client.Do(ctx, &api.Command{Effects: []*api.Effect{put}}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestANodeThatIsKilledBeforeTheFoundingEndsTheStart(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"LocalStatus", "Reserve"} {
		opts := doomed(t, method)
		ctx, stop := context.WithTimeout(t.Context(), giveUp)
		said, out := io.Pipe()
		go func() { out.CloseWithError(dev.Run(ctx, opts, out)) }()
		if line, err := bufio.NewReader(said).ReadString('\n'); err == nil || errors.Is(err, io.EOF) {
			t.Errorf("with a node that died at %s, it gave no error, and said %q", method, line)
		}
		stop()
		_, _ = io.Copy(io.Discard, said) // until its nodes have stopped
	}
}

// A node that was removed from its cluster exits at each start, as one does whose folder cannot be read.
func TestAClusterStartsAgainWithoutANodeThatCannot(t *testing.T) {
	t.Parallel()
	if os.Getenv(witnessVariable) == "" {
		t.Skip("this system has no folder in memory for witnesses, so no cluster starts again without one of its nodes")
	}
	opts := doomed(t, "never")
	firstLine := func() string {
		ctx, stop := context.WithTimeout(t.Context(), giveUp)
		said, out := io.Pipe()
		go func() { out.CloseWithError(dev.Run(ctx, opts, out)) }()
		line, _ := bufio.NewReader(said).ReadString('\n')
		stop()
		if _, err := io.Copy(io.Discard, said); err != nil {
			t.Fatal(err)
		}
		return line
	}
	firstLine()
	first := filepath.Join(opts.Dir, "node1")
	if err := errors.Join(os.RemoveAll(first), os.WriteFile(first, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if line := firstLine(); !strings.Contains(line, "is ready at 127.0.0.1:"+strconv.Itoa(opts.Port+1)) {
		t.Errorf("it says %q", line)
	}
}

package cli

import (
	"bytes"
	"context"
	"io"
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node"
)

// cancelOnWrite ends a watch as soon as it says that it has begun.
type cancelOnWrite context.CancelFunc

func (cancel cancelOnWrite) Write(p []byte) (int, error) {
	cancel()
	return len(p), nil
}

func TestAnEmptyCursorIsRefused(t *testing.T) {
	s, root := newShell(t), newRoot()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	root.SetErr(cancelOnWrite(cancel))
	root.SetArgs([]string{"--addr", s.addr, "kv", "watch", "k", "--cursor", ""})
	if err := root.ExecuteContext(ctx); err == nil || !strings.Contains(err.Error(), "--cursor is empty") {
		t.Errorf("got %v", err)
	}
}

func TestAReadNamesTheEpochOfItsOffsets(t *testing.T) {
	old, dir := newShell(t), filepath.Join(t.TempDir(), "b")
	old.ok("stream append events one")
	old.ok("backup " + dir)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	empty, err := node.Start(node.Config{Dir: t.TempDir(), Listener: listener})
	if err != nil {
		t.Fatal(err)
	}
	defer empty.Close()
	s := shell{t, empty.Addr()}
	s.ok("restore " + dir)
	s.ok("stream append events two three")
	said, err := s.run(io.Discard, "stream read events")
	flag := regexp.MustCompile(`--epoch \d+ --provenance \S+`).FindString(said)
	if err != nil || flag == "" {
		t.Fatalf("it said %q, and gave %v", said, err)
	}
	var out bytes.Buffer
	if said, err := s.run(&out, "stream read events --offset 2 "+flag); err != nil || said != "" || !strings.Contains(out.String(), "three") {
		t.Errorf("going on printed %q, said %q, and gave %v", out.String(), said, err)
	}
}

// The provenance is needed after the first loss, so a script must be told of it before there has been any.
func TestAReadNamesTheProvenanceOfItsOffsetsInTheFirstEpochToo(t *testing.T) {
	s := newShell(t)
	s.ok("stream append events one")
	var info bytes.Buffer
	if _, err := s.run(&info, "stream info events"); err != nil {
		t.Fatal(err)
	}
	flags := "--epoch 0 --provenance " + regexp.MustCompile(`provenance: +(\S+)`).FindStringSubmatch(info.String())[1]
	if said, err := s.run(io.Discard, "stream read events"); err != nil || !strings.HasSuffix(said, flags+"\n") {
		t.Errorf("it said %q, and gave %v", said, err)
	}
	if said, err := s.run(io.Discard, "stream read events --offset 1 "+flags); err != nil || said != "" {
		t.Errorf("going on said %q, and gave %v", said, err)
	}
}

package nodetest

import (
	"io"
	"sync"
	"testing"
)

// output is a test's, but drops what comes after its end. net/http does not wait for a connection that is
// still in its handshake, so that can be logged after the node has closed, and package testing would panic.
type output struct {
	mu sync.Mutex
	to io.Writer
}

func newOutput(t testing.TB) *output {
	o := &output{to: t.Output()}
	t.Cleanup(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.to = io.Discard
	})
	return o
}

func (o *output) Write(line []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.to.Write(line)
}

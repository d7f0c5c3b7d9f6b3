package conformance

import (
	"fmt"
	"net"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// narrowBytesPerSecond makes the largest value take longer to send than a lease lasts.
const narrowBytesPerSecond = 250_000

// narrowListener accepts connections that bring no more than that, and lose nothing.
type narrowListener struct{ net.Listener }

func (l narrowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return narrowConn{conn}, err
}

type narrowConn struct{ net.Conn }

func (c narrowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 8<<10)])
	time.Sleep(time.Duration(n) * time.Second / narrowBytesPerSecond)
	return n, err
}

// With several nodes, the worker also leaves a link on which it gets no answers.
func TestAWorkerDoesNotLoseItsLeaseToALargeStepOnANarrowLink(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Nodes: nodes, Partitions: 1})
			eachSDK(t, func(t *testing.T, sdk string) {
				f := startFronts(t, c, frontRules{narrow: true})
				user := client{startSubject(t, sdk), t, newPlace(c)}
				worker := client{user.subject, t, with(user.options, "addr", f.first)}.begin("work")
				user.begin(`execute {"run": "r", "steps": [{"op": "large", "count": %d}]}`, api.MaxValueBytes-2).value()
				worker.stop()
			})
		})
	}
}

package worker

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/wire/transport"
)

// answerGate is a proxy before a node. It lets all requests through, and holds the answers back while it is locked.
type answerGate struct {
	sync.RWMutex
	addr string
	// loseNext drops the next answer, along with its connection.
	loseNext atomic.Bool
}

func newAnswerGate(t *testing.T, nodeAddr string) *answerGate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	g := &answerGate{addr: listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go g.serve(client, nodeAddr)
		}
	}()
	return g
}

func (g *answerGate) serve(client net.Conn, nodeAddr string) {
	defer client.Close()
	node, err := net.Dial("tcp", nodeAddr)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		_, _ = io.Copy(node, client)
		node.Close()
	}()
	for buffer := make([]byte, 4096); ; {
		n, err := node.Read(buffer)
		g.RLock()
		lost := g.loseNext.Swap(false)
		g.RUnlock()
		if err != nil || lost {
			return
		}
		_, _ = client.Write(buffer[:n])
	}
}

func (g *answerGate) dial(ctx context.Context, _ string) (*transport.Conn, error) {
	return transport.Dial(ctx, g.addr, api.CallsPath, nil)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A run that has ended is never replayed, so only the worker that sent its last call can report that.
func TestLastCallIsObservedThoughTheLeaseEndsBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	for answer, lost := range map[string]bool{"late": false, "lost": true} {
		t.Run(answer, func(t *testing.T) {
			t.Parallel()
			addrs, await := StartCluster(t)
			gate := newAnswerGate(t, addrs[0])
			gated, err := driver.Connect(t.Context(), driver.Options{Addrs: addrs, Dial: gate.dial})
			must(t, err)
			defer gated.Close()
			client, err := driver.Connect(t.Context(), driver.Options{Addrs: addrs})
			must(t, err)
			defer client.Close()

			var acknowledged atomic.Int32
			calling := make(chan *lease, 1)
			flow := func(main *Branch, _ []byte) *api.Finish {
				main.Call("charge", Policy{Timeout: time.Minute}, func(context.Context, string) Attempt {
					gate.Lock()
					calling <- main.run.lease
					return Attempt{}
				})
				return &api.Finish{Outcome: &api.Finish_Result{}}
			}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			running.Go(func() {
				_ = Run(ctx, Config{
					Driver: gated, Namespace: api.DefaultNamespace, Name: "worker", MaxRuns: 8, MaxCalls: 8,
					Handlers: map[string]Handler{"flow": flow}, Sources: []*api.Claim_Source{{Workflow: "flow"}},
					Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
					Observe: func(o Observation) {
						if o.Phase == Acknowledged && o.Name == "charge" {
							acknowledged.Add(1)
						}
					},
				})
			})
			start := &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{Workflow: "flow", RunId: "run"}}}
			_, err = client.Do(ctx, &api.Command{Effects: []*api.Effect{start}})
			must(t, err)

			l := <-calling
			await("the run has ended", func() bool {
				reply, err := client.Ask(ctx, &api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: "run"}}})
				return err == nil && reply.GetRun().GetStatus() == api.RunStatus_RUN_STATUS_COMPLETED
			})
			l.end(errors.New("a renewal was refused"))
			gate.loseNext.Store(lost)
			gate.Unlock()
			<-l.runs.none()
			if n := acknowledged.Load(); n != 1 {
				t.Errorf("the call was observed %d times, want once", n)
			}
		})
	}
}

package conformance

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
)

// lossyProxy stands before a node. In place of the first answer to each command, it cuts the connection, which also loses all else
// that is under way. Layouts name only its own address, so that no client finds a way around it.
type lossyProxy struct {
	addr string
	lost atomic.Int64
	seen sync.Map // of requestID
}

type requestID struct {
	session string
	number  uint64
}

func startLossyProxy(t *testing.T, node string) *lossyProxy {
	p := new(lossyProxy)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		behind, err := transport.Dial(r.Context(), node, api.CallsPath, nil)
		if err != nil {
			return
		}
		defer behind.Close()
		client, err := transport.Accept(w, r)
		if err != nil {
			return
		}
		defer client.Close()
		var commands sync.Map // their ids, by tag
		go p.forwardCalls(client, behind, &commands)
		p.forwardAnswers(behind, client, &commands)
	}))
	p.addr = server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return p
}

func (p *lossyProxy) forwardCalls(client, node *transport.Conn, commands *sync.Map) {
	defer node.Close()
	for messages, err := client.Receive(); err == nil; messages, err = client.Receive() {
		for _, message := range messages {
			call, cmd := new(api.Call), new(api.Command)
			if call.UnmarshalVT(message) != nil || cmd.UnmarshalVT(call.Command) != nil {
				return
			}
			if cmd.Id != nil {
				commands.Store(call.Tag, requestID{string(cmd.Id.Session), cmd.Id.Number})
			}
			_ = node.Send(call) // the other direction notices a break
		}
	}
}

func (p *lossyProxy) forwardAnswers(node, client *transport.Conn, commands *sync.Map) {
	for messages, err := node.Receive(); err == nil; messages, err = node.Receive() {
		for _, message := range messages {
			answer := new(api.Answer)
			if answer.UnmarshalVT(message) != nil {
				return
			}
			if id, ok := commands.Load(answer.Tag); ok {
				if _, again := p.seen.LoadOrStore(id, nil); !again {
					p.lost.Add(1)
					return
				}
			}
			for _, n := range answer.Layout.GetNodes() {
				n.Addr = p.addr
			}
			_ = client.Send(answer) // the other direction notices a break
		}
	}
}

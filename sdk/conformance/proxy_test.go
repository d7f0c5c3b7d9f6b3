package conformance

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// proxy stands before a node. Layouts name only its own address, so that no client finds a way around it.
type proxy struct {
	addr string
	thin thinLinks
	// lose is told of each command that is answered. It can have the connection cut in place of that
	// answer, which also loses all else that is under way.
	lose func(*api.Command) bool
	// withhold, if set, is asked about each command first, and can keep it from the node.
	withhold atomic.Pointer[func(*api.Command) bool]
	// answer, if set, is asked about each call before that, and can answer it in the node's place.
	answer atomic.Pointer[func(*api.Command, *api.Query) *api.Reply]
	// onCommand, if set, is told of each command once that has been passed on to the node.
	onCommand atomic.Pointer[func(*api.Command)]
}

// firstReplies is for losing the first reply to every command.
type firstReplies struct {
	seen sync.Map
	lost atomic.Int64
}

func (f *firstReplies) lose(cmd *api.Command) bool {
	_, again := f.seen.LoadOrStore([2]any{string(cmd.Id.Session), cmd.Id.Number}, nil)
	if !again {
		f.lost.Add(1)
	}
	return !again
}

func startProxy(t *testing.T, node string, lose func(*api.Command) bool) *proxy {
	p := &proxy{lose: lose}
	server := httptest.NewUnstartedServer(p.thin.beside(t, func(w http.ResponseWriter, r *http.Request) {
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
		var commands sync.Map // by tag
		go p.forwardCalls(client, behind, &commands)
		p.forwardAnswers(behind, client, &commands)
	}))
	p.addr = server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return p
}

func (p *proxy) forwardCalls(client, node *transport.Conn, commands *sync.Map) {
	defer node.Close()
	for messages, err := client.Receive(); err == nil; messages, err = client.Receive() {
		for _, message := range messages {
			call, cmd, query := new(api.Call), new(api.Command), new(api.Query)
			if call.UnmarshalVT(message) != nil || cmd.UnmarshalVT(call.Command) != nil || query.UnmarshalVT(call.Query) != nil {
				return
			}
			if answer := p.answer.Load(); answer != nil {
				if reply := (*answer)(cmd, query); reply != nil {
					_ = client.Send(&api.Answer{Tag: call.Tag, Reply: api.Encode(reply)}) // the next Receive notices a break
					continue
				}
			}
			if withhold := p.withhold.Load(); withhold != nil && cmd.Id != nil && (*withhold)(cmd) {
				continue
			}
			if cmd.Id != nil {
				commands.Store(call.Tag, cmd)
			}
			_ = node.Send(call) // the other direction notices a break
			if tell := p.onCommand.Load(); tell != nil && cmd.Id != nil {
				(*tell)(cmd)
			}
		}
	}
}

func (p *proxy) forwardAnswers(node, client *transport.Conn, commands *sync.Map) {
	for messages, err := node.Receive(); err == nil; messages, err = node.Receive() {
		cut := false
		for _, message := range messages {
			answer := new(api.Answer)
			if answer.UnmarshalVT(message) != nil {
				return
			}
			if cmd, ok := commands.Load(answer.Tag); ok && p.lose(cmd.(*api.Command)) {
				cut = true
			}
			if cut { // The answers that came with a lost one are lost too, and lose hears of them.
				continue
			}
			for _, n := range answer.Layout.GetNodes() {
				n.Addr = p.addr
			}
			_ = client.Send(answer) // the other direction notices a break
		}
		if cut {
			p.thin.cut()
			return
		}
	}
}

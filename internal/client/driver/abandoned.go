package driver

import (
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// withdrawnTogether waits take little of a node's memory, and to withdraw any costs it a look at all of its calls.
const withdrawnTogether = 256

// abandonedWaits are the queries on a link whose callers have gone. Each would stay parked for the rest of its wait.
type abandonedWaits struct {
	mu    sync.Mutex
	calls []transport.Message
}

func (a *abandonedWaits) add(conn *transport.Conn, tag uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.calls = append(a.calls, &api.Call{Tag: tag}); len(a.calls) == withdrawnTogether {
		_ = conn.Send(a.calls...) // Otherwise they run out.
		a.calls = nil
	}
}

// forsakenReads are the reads on a link that have asked for a turn, and whose answers nobody waits for. If their turns were left
// to run out, each would hold up the key for long enough that the readers behind it give up too, and so on without end.
type forsakenReads struct{ byTag sync.Map }

func (f *forsakenReads) add(tag uint64, name keyName) {
	f.byTag.Store(tag, name)
	time.AfterFunc(firstPatience, func() { f.byTag.Delete(tag) }) // A leader keeps no reader in line for so long.
}

// handBackTurn is given an answer that nobody has waited for.
func (d *Driver) handBackTurn(l *link, a *api.Answer) {
	if name, ok := l.forsaken.byTag.LoadAndDelete(a.Tag); ok {
		var reply api.Reply
		if reply.UnmarshalVT(a.Reply) == nil && reply.Turn != 0 {
			go d.endTurn(name.(keyName), reply.Turn)
		}
	}
}

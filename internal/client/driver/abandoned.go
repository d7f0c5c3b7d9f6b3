package driver

import (
	"sync"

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

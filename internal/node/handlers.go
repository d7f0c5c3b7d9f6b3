package node

import (
	"net/http"
	"sync"
)

// handlers lets a node wait for the requests that it is at work on, which http.Server.Close does not do.
type handlers struct {
	mu     sync.RWMutex // each handler holds it for reading
	closed bool
}

func (h *handlers) track(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.mu.RLock()
		defer h.mu.RUnlock()
		if h.closed {
			panic(http.ErrAbortHandler) // The connection is closed, so there is nobody to answer.
		}
		next.ServeHTTP(w, r)
	})
}

// close returns when no handler runs, and none will run again.
func (h *handlers) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
}

package access

import (
	"context"
	"maps"
	"net/http"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/lobby"
)

// Mux is an http.ServeMux on which nothing can be mounted without saying what it needs. A request
// is judged before its body is read, and its context ends when its token does.
type Mux struct {
	mux      http.ServeMux
	needs    map[string]Need
	identify func(*http.Request) (Caller, *api.Error)
	refuse   func(http.ResponseWriter, *http.Request, *api.Error)
}

// NewMux has no routes yet.
func NewMux(identify func(*http.Request) (Caller, *api.Error), refuse func(http.ResponseWriter, *http.Request, *api.Error)) *Mux {
	return &Mux{needs: map[string]Need{}, identify: identify, refuse: refuse}
}

func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) { m.mux.ServeHTTP(w, r) }

// Needs lists every route, by its pattern.
func (m *Mux) Needs() map[string]Need { return maps.Clone(m.needs) }

// Handle mounts a route, with a pattern as for http.ServeMux.
func (m *Mux) Handle(pattern string, need Need, handler http.Handler) {
	m.needs[pattern] = need
	if need != Anyone {
		handler = m.guard(need, handler)
	}
	m.mux.Handle(pattern, handler)
}

// HandleFunc is Handle for a function.
func (m *Mux) HandleFunc(pattern string, need Need, handler http.HandlerFunc) {
	m.Handle(pattern, need, handler)
}

// Methods says what each method of a service needs, by its name.
type Methods map[string]Need

// Service gives a function that mounts what a generated NewXHandler returns. A method that is not listed is for nobody.
func (m *Mux) Service(methods Methods) func(path string, handler http.Handler) {
	return func(path string, handler http.Handler) {
		m.Handle(path, nobody, handler)
		for name, need := range methods {
			m.Handle(path+name, need, handler)
		}
	}
}

func (m *Mux) guard(need Need, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, refusal := m.identify(r)
		if refusal == nil {
			refusal = caller.meets(need, Namespace(r.Header))
		}
		if refusal != nil {
			m.refuse(w, r, refusal)
			return
		}
		lobby.RequestOf(r.Context()).Identified(caller.Tenant(Namespace(r.Header)))
		serveWhileStanding(caller, next, w, r)
	}
}

// StandingOf is the Standing of the caller that ctx works for, or nil if it works for none.
func StandingOf(ctx context.Context) context.Context {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller.Standing
}

// partingTime is how long a response may go on after its token has ended. That is time to say so, and
// to finish the token's own revocation. It ends a stream whose reader has stopped reading.
const partingTime = 10 * time.Second

func serveWhileStanding(caller Caller, next http.Handler, w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancelCause(context.WithValue(r.Context(), callerKey{}, caller))
	defer cancel(nil)
	ended := make(chan struct{})
	stop := context.AfterFunc(caller.Standing, func() {
		defer close(ended)
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(partingTime)) // fails if the caller has gone
		cancel(context.Cause(caller.Standing))
	})
	defer func() {
		if !stop() {
			<-ended // Nothing may touch w once the handler has returned.
		}
	}()
	next.ServeHTTP(w, r.WithContext(ctx))
}

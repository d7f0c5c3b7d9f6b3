package access

import (
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// Peers ends what the holder of a node's certificate has open when its key is revoked. The zero value is ready.
type Peers struct {
	mu sync.Mutex
	// standings are by key, so there is at most one for each certificate that the CA has made.
	standings map[string]standing
}

var errKeyRevoked = api.Errorf(api.Code_CODE_UNAUTHENTICATED,
	"this certificate was revoked with the removal of its node: make one with a new key, with `keelson certs add`")

// Holder is the node with this key.
func (p *Peers) Holder(key string, isRevoked func(key string) bool) (Caller, *api.Error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isRevoked(key) {
		return Caller{}, errKeyRevoked
	}
	s, ok := p.standings[key]
	if !ok {
		if p.standings == nil {
			p.standings = map[string]standing{}
		}
		s = standingUntil(time.UnixMilli(0), nil)
		p.standings[key] = s
	}
	return Caller{Peer: true, Standing: s.Context}, nil
}

// EndRevoked must be called whenever isRevoked has become true of more keys.
func (p *Peers) EndRevoked(isRevoked func(key string) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, s := range p.standings {
		if isRevoked(key) {
			s.end(errKeyRevoked)
			delete(p.standings, key)
		}
	}
}

package member

import (
	"crypto/rand"
	"crypto/subtle"
	"slices"
	"sync"
)

// callSecrets let a node prove who it is in a call that shows no certificate. Whoever dials a link tells the other end a
// secret, once each has checked the other's certificate. So two nodes that have a link share a secret that no third knows.
type callSecrets struct {
	// own and heard map the ids of peers to strings.
	own, heard sync.Map
}

// toTell is this node's secret for a peer that it dials.
func (s *callSecrets) toTell(node uint32) string {
	secret, _ := s.own.LoadOrStore(node, rand.Text())
	return secret.(string)
}

// hear keeps the secret of a peer that has dialed.
func (s *callSecrets) hear(node uint32, secret string) {
	if secret != "" {
		s.heard.Store(node, secret)
	}
}

// sharedWith has the secrets of both directions, since either node may have dialed the links that are open.
func (s *callSecrets) sharedWith(node uint32) (secrets []string) {
	for _, known := range []*sync.Map{&s.own, &s.heard} {
		if secret, ok := known.Load(node); ok {
			secrets = append(secrets, secret.(string))
		}
	}
	return secrets
}

func (s *callSecrets) proves(node uint32, shown []string) bool {
	return slices.ContainsFunc(s.sharedWith(node), func(secret string) bool {
		return slices.ContainsFunc(shown, func(one string) bool { return subtle.ConstantTimeCompare([]byte(one), []byte(secret)) == 1 })
	})
}

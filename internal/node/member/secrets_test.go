package member

import (
	"net/http"
	"testing"
)

// Node 1 leads, and calls node 2.
func TestOnlyACallWithTheSecretOfALinkIsBelieved(t *testing.T) {
	t.Parallel()
	for name, link := range map[string]func(leader, follower *callSecrets){
		"the leader has dialed":   func(leader, follower *callSecrets) { follower.hear(1, leader.toTell(2)) },
		"the follower has dialed": func(leader, follower *callSecrets) { leader.hear(2, follower.toTell(1)) },
	} {
		var leader, third callSecrets
		m := &Member{ID: 2}
		believes := func(secrets ...string) bool {
			m.reach.callers = nil
			m.noteCall(&http.Request{Header: http.Header{leaderHeader: {"1"}, secretHeader: secrets}})
			return len(m.reach.callers) > 0
		}
		m.reach.secrets.hear(1, "")
		if believes() || believes("") {
			t.Error("a call was believed from a node that has told no secret")
		}
		link(&leader, &m.reach.secrets)
		m.reach.secrets.hear(3, third.toTell(2))
		if !believes(leader.sharedWith(2)...) {
			t.Errorf("%s, and the leader's call was ignored", name)
		}
		if believes() || believes("", "guess", third.toTell(2), leader.toTell(3), m.reach.secrets.toTell(3)) {
			t.Errorf("%s, and a call without their secret was believed", name)
		}
	}
}

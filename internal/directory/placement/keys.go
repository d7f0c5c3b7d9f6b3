package placement

import (
	"slices"

	"keelson.dev/keelson/api"
)

const (
	maxKeysOfNode  = 4
	maxRevokedKeys = 1024
)

// noteKeys records the key that each node uses, since one that has to be removed may no longer answer.
// A revoked key that a member turns out to share is good again.
func (r *round) noteKeys() {
	for _, n := range r.layout.Nodes {
		if key := r.nodes[n.Id].status.GetKey(); key != "" && !slices.Contains(n.Keys, key) {
			n.Keys = lastOf(append(n.Keys, key), maxKeysOfNode)
			r.layout.RevokedKeys = slices.DeleteFunc(r.layout.RevokedKeys, func(revoked string) bool { return revoked == key })
			r.change("node %d uses the key %s", n.Id, key)
		}
	}
	r.settlePresumedKeys()
}

// settlePresumedKeys revokes those that no node turns out to use. It waits for all that are not lost, since machines may have swapped addresses.
func (r *round) settlePresumedKeys() {
	shown := func(n *api.Node) string { return r.nodes[n.Id].status.GetKey() }
	if slices.ContainsFunc(r.layout.Nodes, func(n *api.Node) bool { return n.KeysPresumed && !n.Lost && shown(n) == "" }) {
		return
	}
	var presumed []string
	for _, n := range r.layout.Nodes {
		if n.KeysPresumed && shown(n) != "" {
			presumed = append(presumed, n.Keys...)
			n.Keys, n.KeysPresumed = []string{shown(n)}, false
			r.change("node %d has shown its key since the restore", n.Id)
		}
	}
	r.revoke(presumed)
}

func (r *round) revoke(keys []string) {
	for _, key := range RevokeKeys(r.layout, keys) {
		r.change("the key %s is revoked", key)
	}
}

// RevokeKeys leaves out the keys that a node of the layout has used too, and gives those that it has revoked.
func RevokeKeys(layout *api.Layout, keys []string) (revoked []string) {
	for _, key := range keys {
		shares := func(n *api.Node) bool { return slices.Contains(n.Keys, key) }
		if !slices.ContainsFunc(layout.Nodes, shares) && !slices.Contains(layout.RevokedKeys, key) {
			layout.RevokedKeys, revoked = lastOf(append(layout.RevokedKeys, key), maxRevokedKeys), append(revoked, key)
		}
	}
	return revoked
}

// SuspendTokens is for a layout that goes on without later ones. Only those know which tokens were revoked.
func SuspendTokens(layout *api.Layout) {
	for _, token := range layout.Tokens {
		token.Suspended = token.RevokedAtMs == 0
	}
}

func lastOf(keys []string, n int) []string { return keys[max(len(keys)-n, 0):] }

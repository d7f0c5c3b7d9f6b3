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
}

// revoke leaves out the keys that a remaining node has used too.
func (r *round) revoke(keys []string) {
	for _, key := range keys {
		shares := func(n *api.Node) bool { return slices.Contains(n.Keys, key) }
		if !slices.ContainsFunc(r.layout.Nodes, shares) && !slices.Contains(r.layout.RevokedKeys, key) {
			r.layout.RevokedKeys = lastOf(append(r.layout.RevokedKeys, key), maxRevokedKeys)
			r.change("the key %s is revoked", key)
		}
	}
}

func lastOf(keys []string, n int) []string { return keys[max(len(keys)-n, 0):] }

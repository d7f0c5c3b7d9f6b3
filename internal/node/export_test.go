package node

import "keelson.dev/keelson/internal/node/access"

// Needs lists all that the node serves.
func (n *Node) Needs() map[string]access.Need { return n.routes().Needs() }

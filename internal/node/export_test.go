package node

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/lobby"
)

// Needs lists all that the node serves.
func (n *Node) Needs() map[string]access.Need { return n.routes().Needs() }

// Clients is what the node's clients hold.
func (n *Node) Clients() lobby.Usage { return n.lobby.Usage() }

// TakePlace is the last step of joining.
func (n *Node) TakePlace(layout *api.Layout) error { return n.takePlace(layout) }

// LeavesAGroupShort is what the node has last found by itself.
func (n *Node) LeavesAGroupShort() bool { return n.member.Load().LeavesAGroupShort() }

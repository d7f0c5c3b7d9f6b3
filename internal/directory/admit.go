package directory

import (
	"net"
	"regexp"
	"slices"

	"keelson.dev/keelson/api"
)

const (
	// maxNodes keeps the layout well within the size of one value.
	maxNodes     = 4096
	maxAddrBytes = 128
)

var zoneName = regexp.MustCompile(`^[\w.-]{0,32}$`)

// CheckNode refuses what a node says of itself, if no layout could hold it.
func CheckNode(addr, zone string) *api.Error {
	if _, _, err := net.SplitHostPort(addr); err != nil || len(addr) > maxAddrBytes {
		return api.Errorf(api.Code_CODE_INVALID, "the address %.200q must be a HOST:PORT of at most %d bytes", addr, maxAddrBytes)
	}
	if !zoneName.MatchString(zone) {
		return api.Errorf(api.Code_CODE_INVALID, "the zone %.50q must be at most 32 letters, digits, dots, dashes and underscores", zone)
	}
	return nil
}

// CheckNewcomer refuses a node that the layout has no room for, or that could not talk to the others.
func CheckNewcomer(layout *api.Layout, addr string) *api.Error {
	switch member := layout.Nodes[0].Addr; {
	case len(layout.Nodes) >= maxNodes:
		return api.Errorf(api.Code_CODE_INVALID, "the cluster has %d nodes, which is the limit: remove one first", len(layout.Nodes))
	case isLoopback(addr) == isLoopback(member):
		return nil
	case isLoopback(addr):
		return api.Errorf(api.Code_CODE_INVALID,
			"nodes such as %s may be on other machines, and could not reach %s: give this node --listen or --advertise with such an address", member, addr)
	case len(layout.Nodes) == 1:
		return api.Errorf(api.Code_CODE_INVALID,
			"the cluster's one node advertises %s, which %s may not reach: restart that node with an address for other machines", member, addr)
	default:
		return api.Errorf(api.Code_CODE_INVALID,
			"the cluster's nodes know each other by addresses such as %s, which %s may not reach: shrink it to one node, "+
				"and restart that with an address for other machines", member, addr)
	}
}

func isLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr) // it has been checked
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Admit gives an address that has no place yet a new id.
func Admit(layout *api.Layout, addr, zone string) *api.Error {
	if layout.NodeAt(addr) != nil {
		return nil
	}
	if refusal := CheckNewcomer(layout, addr); refusal != nil {
		return refusal
	}
	if zone == "" && isSpreadOverZones(layout) {
		return api.Errorf(api.Code_CODE_INVALID, "all other nodes name their zones, such as %q, and two replicas of a partition could "+
			"end up in this one's: give it --zone", layout.Nodes[0].Zone)
	}
	layout.LastNode++
	layout.Nodes = append(layout.Nodes, &api.Node{Id: layout.LastNode, Addr: addr, Zone: zone})
	return nil
}

func isSpreadOverZones(layout *api.Layout) bool {
	return !slices.ContainsFunc(layout.Nodes, func(n *api.Node) bool { return n.Zone == "" }) && len(layout.Zones()) > 1
}

package directory

import (
	"cmp"
	"crypto/rand"
	"net"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/directory/placement"
)

// maxPartitions leaves every partition of a new cluster room to be split.
const maxPartitions = api.Slots / 4

// Plan lays out a new cluster. Each partition gets an equal range of slots.
func Plan(init *api.Init) (*api.Layout, *api.Error) { return PlanIn(format.Newest, init) }

// PlanIn is Plan by the rules of any format, for tests of clusters that have not been raised.
func PlanIn(inFormat uint32, init *api.Init) (*api.Layout, *api.Error) {
	nodes, partitions, replicas := uint32(len(init.Addrs)), cmp.Or(init.Partitions, 1), init.Replicas
	if replicas == 0 && nodes >= 3 {
		replicas = 3
	} else if replicas == 0 {
		replicas = 1
	}
	if err := checkPlan(init.Addrs, partitions, replicas); err != nil {
		return nil, err
	}
	if replicas == 1 && nodes > 1 && inFormat >= placement.OneNodeSince {
		return nil, errOneNode(nodes)
	}
	layout := &api.Layout{
		ClusterId: strings.ToLower(rand.Text()[:16]), Version: 1, LastNode: nodes, Replicas: replicas, Settings: api.DefaultSettings(),
		Format: inFormat,
	}
	for i, addr := range init.Addrs {
		layout.Nodes = append(layout.Nodes, &api.Node{Id: uint32(i + 1), Addr: addr})
	}
	for i := range partitions {
		layout.Partitions = append(layout.Partitions, &api.Partition{Id: i + 1, Slot: i * api.Slots / partitions, SlotEnd: (i + 1) * api.Slots / partitions})
	}
	layout.Partitions = append(layout.Partitions, &api.Partition{Id: ID, Slot: api.DirectorySlot, SlotEnd: api.DirectorySlot + 1})
	placement.Spread(layout)
	return layout, nil
}

func errOneNode(nodes uint32) *api.Error {
	if nodes == 2 {
		return api.Errorf(api.Code_CODE_INVALID, "a cluster cannot begin with 2 nodes, since three replicas need three nodes, and one replica "+
			"means one node: use three nodes, or begin with one and grow it later")
	}
	return api.Errorf(api.Code_CODE_INVALID, "one replica means one node, and this cluster would have %d: "+
		"leave --replicas out, which gives three, or use one node", nodes)
}

func checkPlan(addrs []string, partitions, replicas uint32) *api.Error {
	for i, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil || slices.Contains(addrs[:i], addr) {
			return api.Errorf(api.Code_CODE_INVALID, "%q must be a HOST:PORT, and be named once", addr)
		}
	}
	switch {
	case replicas != 1 && replicas != 3 && replicas != 5:
		return api.Errorf(api.Code_CODE_INVALID, "a partition has 1, 3 or 5 replicas, not %d", replicas)
	case int(replicas) > len(addrs):
		return api.Errorf(api.Code_CODE_INVALID, "%d replicas need as many nodes, and %d were named", replicas, len(addrs))
	case partitions > maxPartitions:
		return api.Errorf(api.Code_CODE_INVALID, "%d partitions are too many: the limit is %d", partitions, maxPartitions)
	}
	return nil
}

package placement

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

// An operator's wish is an edit of the layout. Each of these makes one, unless it cannot come true.

// SetDuty drains a node, removes it, or takes either back.
func SetDuty(layout *api.Layout, wish *api.SetDuty) *api.Error {
	if wish.Addr != "" {
		switch n := layout.NodeAt(wish.Addr); {
		case wish.Node != 0:
			return api.Errorf(api.Code_CODE_INVALID, "name a node by its id or by its address, and not by both")
		case n == nil:
			return api.Errorf(api.Code_CODE_NOT_FOUND, "no node has the id or the address %.150q: see `keelson cluster status`", wish.Addr)
		default:
			wish = &api.SetDuty{Node: n.Id, Duty: wish.Duty, Force: wish.Force}
		}
	}
	i := slices.IndexFunc(layout.Nodes, func(n *api.Node) bool { return n.Id == wish.Node })
	removed := wish.Node > 0 && layout.Removed(wish.Node)
	switch _, known := api.Duty_name[int32(wish.Duty)]; {
	case removed && wish.Duty == api.Duty_DUTY_REMOVE:
		return nil // so that a removal can be repeated
	case removed:
		return api.Errorf(api.Code_CODE_NOT_FOUND, "node %d has been removed: to bring its machine back, move its folder aside and start it with --join", wish.Node)
	case i < 0:
		return api.Errorf(api.Code_CODE_NOT_FOUND, "the cluster has no node %d: see `keelson cluster status`", wish.Node)
	case !known:
		return api.Errorf(api.Code_CODE_INVALID, "there is no duty %d", wish.Duty)
	}
	n := layout.Nodes[i]
	if wish.Duty != api.Duty_DUTY_HOST && n.Duty == api.Duty_DUTY_HOST {
		nodes, zones := capacity(layout, n)
		_, zonesNow := capacity(layout, nil)
		switch replicas := int(layout.Replicas); {
		case nodes < replicas:
			return api.Errorf(api.Code_CODE_INVALID, "without node %d, %d nodes could hold replicas, and each partition needs %d: "+
				"first add one with `keelson node --join`%s", n.Id, nodes, replicas, choose(replicas > 1, ", or lower that with `keelson cluster replicas`", ""))
		case zones < min(zonesNow, replicas) && !wish.Force:
			return api.Errorf(api.Code_CODE_INVALID, "without node %d, the %d replicas of each partition would have to share %d zones: "+
				"first add a node in zone %q or in a new one, or confirm with --force", n.Id, replicas, zones, n.Zone)
		case OutlastsAZone(layout, nil) && !OutlastsAZone(layout, n) && !wish.Force:
			return api.Errorf(api.Code_CODE_INVALID, "without node %d, one zone would hold most of the %d replicas of each partition: "+
				"first add a node in zone %q or in a new one, or confirm with --force", n.Id, replicas, n.Zone)
		}
	}
	n.Duty = wish.Duty
	return nil
}

// SetReplicas raises or lowers the number of replicas of every partition, and of the directory.
func SetReplicas(layout *api.Layout, replicas uint32) *api.Error {
	if replicas != 1 && replicas != 3 && replicas != 5 {
		return api.Errorf(api.Code_CODE_INVALID, "a partition has 1, 3 or 5 replicas, not %d", replicas)
	}
	if nodes, _ := capacity(layout, nil); nodes < int(replicas) {
		return api.Errorf(api.Code_CODE_INVALID, "%d replicas need as many nodes, and %d can hold one: "+
			"add more with `keelson node --join`", replicas, nodes)
	}
	layout.Replicas = replicas
	return nil
}

// PreferZones names the zones in which partitions should be led. With none, all zones are alike.
func PreferZones(layout *api.Layout, zones []string) *api.Error {
	known := layout.Zones()
	for _, zone := range zones {
		if !slices.Contains(known, zone) {
			return api.Errorf(api.Code_CODE_INVALID, "leaders cannot be in zone %.50q, since the nodes are in the zones %q: "+
				"name one of those, or start a node with that --zone", zone, known)
		}
	}
	layout.Settings.LeaderZones = slices.Compact(slices.Sorted(slices.Values(zones)))
	return nil
}

// Split has a partition split. Statuses need only be those of its nodes, and serve to find its middle.
func Split(layout *api.Layout, statuses Statuses, wish *api.Split) *api.Error {
	switch g := newSurvey(layout, statuses).group(wish.Partition); {
	case g == nil:
		return api.Errorf(api.Code_CODE_NOT_FOUND, "the cluster has no partition %d: see `keelson cluster status`", wish.Partition)
	case g.Slot == api.DirectorySlot:
		return api.Errorf(api.Code_CODE_INVALID, "partition %d is the directory, which holds one key and is never split", g.Id)
	case wish.IfSlotEnd != 0 && wish.IfSlotEnd != g.SlotEnd:
		return api.Errorf(api.Code_CODE_CONFLICT, "partition %d has just been split, at slot %d: see `keelson cluster status`", g.Id, g.SlotEnd)
	case g.SlotEnd-g.Slot < 2:
		return api.Errorf(api.Code_CODE_INVALID, "partition %d has only slot %d, and a slot cannot be divided: "+
			"spread its names over more routes", g.Id, g.Slot)
	case g.OtherHalf != 0 || g.SplitAt != 0 && wish.At != 0 && wish.At != g.SplitAt:
		return api.Errorf(api.Code_CODE_CONFLICT, "partition %d is being split already: wait until `keelson cluster status` no longer shows that", g.Id)
	case wish.At != 0 && (wish.At <= g.Slot || wish.At >= g.SlotEnd):
		return api.Errorf(api.Code_CODE_INVALID, "partition %d cannot be split at slot %d: name one from %d to %d", g.Id, wish.At, g.Slot+1, g.SlotEnd-1)
	default:
		g.SplitAt = cmp.Or(wish.At, g.SplitAt, g.loadMiddle(), g.rangeMiddle())
		return nil
	}
}

// Upgrade raises the format. It needs the status of every node, since one without a replica may get one.
func Upgrade(layout *api.Layout, statuses Statuses, to uint32) *api.Error {
	if to < layout.Format {
		return api.Errorf(api.Code_CODE_INVALID, "the cluster has format %d, and cannot go back to %d: only a backup from before can", layout.Format, to)
	}
	for _, n := range layout.Nodes {
		switch build := statuses[n.Id].GetBuild(); {
		case to == layout.Format:
		case build == nil:
			return api.Errorf(api.Code_CODE_CONFLICT, "node %d does not say whether it knows format %d: start it, or remove it", n.Id, to)
		case build.NewestFormat < to:
			return api.Errorf(api.Code_CODE_CONFLICT, "node %d knows only up to format %d: restart it with a newer build", n.Id, build.NewestFormat)
		case build.NewestFormat > to && !format.IsReleased(to): // A build knows only its newest format, and the released ones.
			return api.Errorf(api.Code_CODE_CONFLICT, "node %d can go on to format %d, and not to %d", n.Id, build.NewestFormat, to)
		}
	}
	if layout.Format < OneNodeSince && to >= OneNodeSince {
		if refusal := checkOneNode(layout); refusal != nil {
			return refusal
		}
	}
	layout.Format = to
	return nil
}

// capacity counts the nodes that may hold replicas, apart from one, and their zones.
func capacity(layout *api.Layout, apartFrom *api.Node) (nodes, zones int) {
	seen := map[string]bool{}
	for _, n := range layout.Nodes {
		if n == apartFrom || n.Duty != api.Duty_DUTY_HOST || n.Lost {
			continue
		}
		nodes++
		if n.Zone == "" || !seen[n.Zone] {
			zones++
		}
		seen[n.Zone] = true
	}
	return nodes, zones
}

// OutlastsAZone tells whether the nodes, apart from one, can hold a group without most of it being in one zone.
func OutlastsAZone(layout *api.Layout, apartFrom *api.Node) bool {
	var places uint32
	inZone := map[string]uint32{}
	for _, n := range layout.Nodes {
		if n != apartFrom && n.Duty == api.Duty_DUTY_HOST && !n.Lost && (n.Zone == "" || inZone[n.Zone] < layout.Replicas/2) {
			inZone[n.Zone]++
			places++
		}
	}
	return layout.Replicas > 1 && places >= layout.Replicas
}

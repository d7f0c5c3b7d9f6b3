package member

import (
	"context"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/peers"
)

// checkSeeds has the layout remember the seeds that it does not know, such as another name for a node, or one from before a restore.
// A node that has lost its disk knows its cluster by them.
func (m *Member) checkSeeds(ctx context.Context) {
	own := m.Layout()
	unknown := slices.DeleteFunc(slices.Clone(m.cfg.Seeds), func(addr string) bool { return own.NodeAt(addr) != nil })
	var seeds []string
	for i, foreign := range peers.Survey(unknown, func(addr string) bool { return m.isForeign(ctx, addr) }) {
		if !foreign && !slices.Contains(own.FormerAddrs, unknown[i]) {
			seeds = append(seeds, unknown[i])
		}
	}
	// The seeds of a lone node are the nodes to come.
	if len(seeds) == 0 || len(own.Nodes) == 1 {
		return
	}
	remember := func(layout *api.Layout) *api.Error {
		placement.RememberSeeds(layout, seeds)
		return nil
	}
	for pause := (driver.Backoff{}); ; {
		if _, err := m.ChangeLayout(ctx, remember); err == nil || pause.Wait(ctx) != nil {
			return
		}
	}
}

// isForeign is true if a node answers at a seed's address, and is no part of this cluster.
func (m *Member) isForeign(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	theirs, err := m.cfg.Peers.Cluster(addr).LocalStatus(ctx, &api.Empty{})
	foreign := err == nil && theirs.ClusterId != m.Layout().ClusterId
	if foreign && theirs.ClusterId != "" {
		m.cfg.Logger.Warn("--join names another cluster than the one that the folder belongs to: to join that, use an empty folder",
			"dir", m.cfg.Folder.Dir, "cluster", m.Layout().ClusterId, "join", addr, "other", theirs.ClusterId)
	}
	return foreign && (theirs.ClusterId != "" || m.Layout().NodeAt(theirs.Node.GetAddr()) == nil) // A founder may still be empty.
}

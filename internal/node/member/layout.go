package member

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/nodepb"
)

// saveEvery spaces out the saves of a layout that changes often, unless this node's own part in it,
// a setting or a token changes. A node that restarts with an older one has the newest from the first peer that it meets.
const saveEvery = 10 * time.Second

// Layout is the newest that the node has heard of.
func (m *Member) Layout() *api.Layout { return m.layout.Load() }

// SetLayout takes a layout that this node has made, or has from the directory. It ignores one that is no news.
func (m *Member) SetLayout(layout *api.Layout) { m.adopt(layout) }

// adopt puts a layout into effect and spreads it, if it is news and can be believed. It gives the layout that
// the node then has, and whether the two are of one history.
func (m *Member) adopt(layout *api.Layout) (own *api.Layout, sameHistory bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	own = m.Layout()
	if known := own.DescendsFrom(layout); known || !m.believes(own, layout) {
		return own, known
	}
	m.layout.Store(layout)
	m.mesh.SetLayout(layout)
	if layout.Removals() > own.Removals() {
		m.Replicas.CloseLinks() // A removed node hears of no more revocations, and may not know that it is out.
	}
	m.Keyring.SetLayout(layout)
	m.Gossip.Spread()
	m.Gateway.SetLayout(layout)
	m.Replicas.SetLayout(layout)
	m.announce()
	m.cfg.Learned(layout)
	return layout, true
}

// announce wakes those who watch the layout. It needs mu.
func (m *Member) announce() {
	close(m.outdated)
	m.outdated = make(chan struct{})
}

// FetchLayout reads the layout from the directory, and takes it up.
func (m *Member) FetchLayout(ctx context.Context) (*api.Layout, error) {
	layout, err := directory.Read(ctx, m.trusted)
	if err == nil {
		m.SetLayout(layout)
	}
	return layout, err
}

// DirectoryTime is a time that most of the directory's clocks have reached.
func (m *Member) DirectoryTime(ctx context.Context) (time.Time, error) {
	return directory.Time(ctx, m.trusted)
}

// ChangeLayout edits the layout in the directory, and takes up the result.
func (m *Member) ChangeLayout(ctx context.Context, edit func(*api.Layout) *api.Error) (*api.Layout, error) {
	layout, err := m.writer.Change(ctx, edit)
	if err == nil {
		m.SetLayout(layout)
	}
	return layout, err
}

// WatchLayout gives the layout, and a channel that is closed when there is a newer one, or when Halted changes.
func (m *Member) WatchLayout() (*api.Layout, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.Layout(), m.outdated
}

// AwaitVersion reports whether the node had this layout, or a descendant of it, before ctx ended.
func (m *Member) AwaitVersion(ctx context.Context, timeline, version uint64) bool {
	return m.awaitLayout(ctx, func(layout *api.Layout) bool { return layout.Includes(timeline, version) })
}

func (m *Member) awaitLayout(ctx context.Context, fits func(*api.Layout) bool) bool {
	for ctx.Err() == nil {
		layout, outdated := m.WatchLayout()
		if fits(layout) {
			return true
		}
		select {
		case <-outdated:
		case <-ctx.Done():
		}
	}
	return false
}

// followDirectory watches the directory while this node is one of its own. All others hear by gossip.
func (m *Member) followDirectory(ctx context.Context) {
	inside := func(layout *api.Layout) bool { return layout.Partition(directory.ID).IsOn(m.ID) }
	for m.awaitLayout(ctx, inside) {
		following, stop := context.WithCancel(ctx)
		m.running.Go(func() { directory.Follow(following, m.trusted, m.SetLayout) })
		m.awaitLayout(ctx, func(layout *api.Layout) bool { return !inside(layout) })
		stop()
	}
}

// register corrects what the layout says of this node: its zone, and its address if it is alone.
func (m *Member) register(ctx context.Context) {
	addr, zone := m.cfg.Addr, m.cfg.Zone
	if own := m.Layout().NodeAt(addr); own != nil && (zone == "" || zone == own.Zone) {
		return
	}
	correct := func(layout *api.Layout) *api.Error {
		for _, node := range layout.Nodes {
			if node.Id == m.ID && zone != "" {
				node.Zone = zone
			}
			if node.Id == m.ID && len(layout.Nodes) == 1 {
				node.Addr = addr
			}
		}
		return nil
	}
	var pause driver.Backoff
	for {
		if _, err := m.ChangeLayout(ctx, correct); err == nil || pause.Wait(ctx) != nil {
			return
		}
	}
}

// SaveLayout returns once the newest layout is on the disk.
func (m *Member) SaveLayout() error { return m.save(m.cfg.Folder.SaveIdentity) }

// SaveLayoutToMakeRoom is SaveLayout before replicas are deleted. It may use up all of the folder's reserve.
func (m *Member) SaveLayoutToMakeRoom() error { return m.save(m.cfg.Folder.SaveIdentityToMakeRoom) }

func (m *Member) save(write func(*nodepb.Identity) error) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	identity := &nodepb.Identity{Node: m.ID, Layout: m.Layout(), Halted: *m.halted.Load(), MustBranch: m.mustBranch.Load()}
	if identity.Layout == m.saved.GetLayout() && identity.Halted == m.saved.GetHalted() && identity.MustBranch == m.saved.GetMustBranch() {
		return nil
	}
	if err := write(identity); err != nil {
		signal(m.disk.wanted)
		return err
	}
	m.saved = identity
	m.savedVersion.Store(identity.Layout.Version)
	return nil
}

// keepDisk saves newer layouts than the one that is on the disk, and the last when ctx ends.
func (m *Member) keepDisk(ctx context.Context) {
	defer m.saveIfNewer()
	for m.awaitLayout(ctx, func(layout *api.Layout) bool { return layout != m.kept }) {
		urgent := m.urgentPart(m.Layout())
		m.saveIfNewer()
		rest, cancel := context.WithTimeout(ctx, saveEvery)
		m.awaitLayout(rest, func(layout *api.Layout) bool { return !proto.Equal(m.urgentPart(layout), urgent) })
		cancel()
	}
}

func (m *Member) saveIfNewer() {
	layout := m.Layout()
	if layout == m.kept {
		return
	}
	if err := m.SaveLayout(); err != nil {
		m.cfg.Logger.Warn("cannot save the layout, and will try again", "error", err)
		return
	}
	m.kept = layout
}

// urgentPart is what a restart should not forget.
func (m *Member) urgentPart(layout *api.Layout) *api.Layout {
	return &api.Layout{
		Partitions: layout.PartitionsOn(m.ID), Settings: layout.Settings, Tokens: layout.Tokens, RevokedKeys: layout.RevokedKeys,
		RevokedOperators: layout.RevokedOperators,
		LastNode:         uint32(layout.Removals()), // This stands for the nodes that are gone, and does not change when one joins.
	}
}

// reopen is hosting.Config.Reopen, which asks again after a failure. It leaves an entry that is being refused to the operator.
func (m *Member) reopen(ctx context.Context, partition uint32, q *api.Quarantine) {
	_, _ = m.ChangeLayout(ctx, func(layout *api.Layout) *api.Error {
		p := layout.Partition(partition)
		if p != nil && p.Reopenings == q.Reopenings && !slices.ContainsFunc(p.Refused, func(item *api.EntryItem) bool { return item.Index == q.Item.Index }) {
			p.Reopenings++
		}
		return nil
	})
}

// Package directory decides and keeps the cluster's layout: its nodes, who owns which slots, and
// the settings.
//
// The directory is one more partition, and the layout is one key in it, changed by compare-and-swap
// and followed by a watch. Every node keeps a copy on its disk, so nothing on the data path needs
// the directory to be up.
//
//	directory.go   reading, following and changing the layout
//	history.go     which layout descends from which
//	plan.go        the first layout of a new cluster; restore.go, of one from a backup
//	admit.go       adding a node
//	controller.go  carries out what package placement decides
//	caughtup.go    whether any one node may stop
package directory

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// ID is the directory's own partition id.
const ID = 0

const (
	layoutKey = "layout"
	clockKey  = "clock"
	// troubleDelay is how long Follow leaves a directory that it cannot use alone.
	troubleDelay = 5 * time.Second
)

// Follow calls found with the layout, and with each later one, until ctx ends. d must be trusted
// with the directory.
func Follow(ctx context.Context, d *driver.Driver, found func(*api.Layout)) {
	var position *uint64
	for ctx.Err() == nil {
		var err error
		if position, err = look(ctx, d, position, found); err != nil {
			select {
			case <-time.After(troubleDelay):
			case <-ctx.Done():
			}
		}
	}
}

// look waits for a change after position, and then reads the layout. Without a position, it reads at once.
func look(ctx context.Context, d *driver.Driver, position *uint64, found func(*api.Layout)) (*uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, api.MaxWait+troubleDelay)
	defer cancel()
	reply, err := d.Ask(ctx, &api.Query{
		Namespace: api.DirectoryNamespace,
		WaitMs:    uint32(api.MaxWait.Milliseconds()),
		Kind:      &api.Query_Changes{Changes: &api.Changes{Key: layoutKey, After: position}},
	})
	if err != nil {
		return nil, err
	}
	if changes := reply.GetChanges(); position == nil || len(changes.Changes) > 0 {
		layout, _, err := read(ctx, d)
		if err != nil {
			return nil, err
		}
		found(layout)
	}
	return &reply.GetChanges().Position, nil
}

// Read gives the newest layout that there is.
func Read(ctx context.Context, d *driver.Driver) (*api.Layout, error) {
	layout, _, err := read(ctx, d)
	return layout, err
}

// Time gives the directory's log time, which a majority of its clocks have reached. It costs a write.
func Time(ctx context.Context, d *driver.Driver) (time.Time, error) {
	// A key's expiry is the time of its write, plus its TTL.
	const ttl = time.Hour
	put := &api.Put{Key: clockKey, TtlMs: ttl.Milliseconds()}
	if _, err := d.Do(ctx, &api.Command{Namespace: api.DirectoryNamespace, Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}}}); err != nil {
		return time.Time{}, err
	}
	reply, err := d.Ask(ctx, &api.Query{Namespace: api.DirectoryNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: clockKey}}})
	if err == nil && reply.GetKey().GetVersion() == 0 {
		err = api.Errorf(api.Code_CODE_UNAVAILABLE, "the directory's time has just jumped: try again")
	}
	return time.UnixMilli(reply.GetKey().GetExpiresAtMs()).Add(-ttl), err
}

var errDiverged = api.Errorf(api.Code_CODE_CONFLICT,
	"the cluster has two histories, and this node's layout is not of the directory's: see `keelson cluster status`")

// read gives the layout and its key's version. The driver's own layout stands in if it is newer: there is no key until
// the first change, and the directory may have been restored from a backup, or recovered.
func read(ctx context.Context, d *driver.Driver) (*api.Layout, uint64, error) {
	logged, keyVersion, err := readKey(ctx, d)
	if err != nil {
		return nil, 0, err
	}
	layout, err := newest(d.Layout(), logged)
	return layout, keyVersion, err
}

func readKey(ctx context.Context, d *driver.Driver) (*api.Layout, uint64, error) {
	reply, err := d.Ask(ctx, &api.Query{Namespace: api.DirectoryNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: layoutKey}}})
	if err != nil {
		return nil, 0, err
	}
	key, layout := reply.GetKey(), new(api.Layout)
	if err := layout.UnmarshalVT(key.GetValue()); err != nil {
		return nil, 0, err
	}
	return layout, key.GetVersion(), nil
}

func newest(known, logged *api.Layout) (*api.Layout, error) {
	switch {
	case logged.ClusterId != known.ClusterId || known.DescendsFrom(logged) || Supersedes(known, logged):
		return proto.CloneOf(known), nil
	case !logged.DescendsFrom(known) && !Supersedes(logged, known):
		return nil, errDiverged
	}
	return logged, nil
}

// readToWrite is read for a writer. The first write after a recovery replaces what the heir's log has, so it must be the salvage.
func (w *Writer) readToWrite(ctx context.Context) (*api.Layout, uint64, error) {
	for {
		logged, keyVersion, err := readKey(ctx, w.driver)
		if err != nil {
			return nil, 0, err
		}
		layout, err := newest(w.driver.Layout(), logged)
		if err != nil {
			return nil, 0, err
		}
		next := salvage(layout, logged)
		if next == nil {
			return layout, keyVersion, nil
		}
		if err := w.write(ctx, next, layout, keyVersion, false); err != nil && driver.Refusal(err).GetCode() != api.Code_CODE_CONFLICT {
			return nil, 0, err
		}
	}
}

// Writer changes the layout. A process needs only one, and the fewer it has, the fewer timelines it begins.
type Writer struct {
	driver *driver.Driver
	// turn holds the writer's timeline, except during a write.
	turn chan timeline
}

// NewWriter needs a driver that is trusted with the directory.
func NewWriter(d *driver.Driver) *Writer {
	w := &Writer{driver: d, turn: make(chan timeline, 1)}
	w.turn <- timeline{}
	return w
}

// Change applies edit to the newest layout, as often as it takes to win against other changes. An
// edit that changes nothing writes nothing.
func (w *Writer) Change(ctx context.Context, edit func(*api.Layout) *api.Error) (*api.Layout, error) {
	for {
		parent, keyVersion, err := w.readToWrite(ctx)
		if err != nil {
			return nil, err
		}
		layout := proto.CloneOf(parent)
		if err := edit(layout); err != nil {
			return nil, err
		}
		if proto.Equal(layout, parent) {
			return layout, nil
		}
		switch err := w.write(ctx, layout, parent, keyVersion, false); {
		case err == nil:
			return layout, nil
		case driver.Refusal(err).GetCode() != api.Code_CODE_CONFLICT:
			return nil, err
		}
	}
}

// Branch writes a layout that differs from the newest only in that it begins a timeline. It makes one attempt.
//
// A vouch may have given up layouts whose settings are in a partition's log. So the version then leaps past those, and every partition is told the settings anew.
func (w *Writer) Branch(ctx context.Context, vouched bool) (*api.Layout, error) {
	parent, keyVersion, err := w.readToWrite(ctx)
	if err != nil {
		return nil, err
	}
	if vouched {
		now, err := Time(ctx, w.driver)
		if err != nil {
			return nil, err
		}
		parent = leapt(parent, now)
	}
	layout := proto.CloneOf(parent)
	return layout, w.write(ctx, layout, parent, keyVersion, true)
}

// write makes layout the child of parent, and puts it in the directory if the key still has that version.
func (w *Writer) write(ctx context.Context, layout, parent *api.Layout, keyVersion uint64, branch bool) error {
	layout.Version = max(layout.Version, parent.Version+1)
	if !proto.Equal(layout.Settings, parent.Settings) {
		layout.Configured = layout.Version
		noteLowered(layout, parent)
	}
	var own timeline
	select {
	case own = <-w.turn:
		defer func() { w.turn <- own }()
	case <-ctx.Done():
		return api.Errorf(api.Code_CODE_UNAVAILABLE, "the directory has yet to answer an earlier change of the layout: try again")
	}
	if branch || !own.mayFollow(parent) {
		Branch(layout, parent)
	} else {
		descend(layout, parent, own.id)
	}
	put := &api.Put{Key: layoutKey, Value: api.Encode(layout), IfVersion: &keyVersion}
	_, err := w.driver.Do(ctx, &api.Command{Namespace: api.DirectoryNamespace, Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}}})
	switch refusal := driver.Refusal(err); {
	case err == nil:
		own = timeline{id: layout.Timeline, written: layout.Version, tried: layout.Version}
	case layout.Timeline != own.id: // It was not at stake.
	case refusal.GetCode() == api.Code_CODE_CONFLICT && !refusal.OutcomeUnknown:
		own.tried = layout.Version
	default:
		own = timeline{}
	}
	return err
}

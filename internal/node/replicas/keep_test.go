package replicas_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/folder"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/replicas"
)

// unsaved is a layout that never changes, and can be saved only before a deletion.
type unsaved struct {
	layout   *api.Layout
	attempts chan struct{}
}

func (u unsaved) Layout() *api.Layout                              { return u.layout }
func (u unsaved) WatchLayout() (*api.Layout, <-chan struct{})      { return u.layout, nil }
func (u unsaved) FetchLayout(context.Context) (*api.Layout, error) { return u.layout, nil }
func (u unsaved) SaveLayoutToMakeRoom() error                      { return nil }
func (u unsaved) Halted() string                                   { return "" }

func (u unsaved) SaveLayout() error {
	select {
	case u.attempts <- struct{}{}:
	default:
	}
	return errors.New("no room")
}

func TestAStartThatFailedIsRepeatedThoughADeletionHasSucceeded(t *testing.T) {
	layouts := unsaved{attempts: make(chan struct{}, 2), layout: &api.Layout{Partitions: []*api.Partition{
		{Id: 1, Nodes: []uint32{2}}, {Id: 2, Nodes: []uint32{1}, Arriving: []uint32{1}},
	}}}
	disk := folder.Folder{FS: vfs.NewMem(), Dir: "/data"}
	if err := disk.FS.MkdirAll(disk.ReplicaDir(1), 0o700); err != nil {
		t.Fatal(err)
	}
	set := replicas.New(replicas.Config{Machine: replicas.Machine{Folder: disk, Logger: slog.New(slog.DiscardHandler)}, Node: 1, Layouts: layouts, Gateway: new(gateway.Gateway),
		AskHosts: func(context.Context, *api.Partition) []*api.ReplicaStatus { return nil }})
	var keeping sync.WaitGroup
	t.Cleanup(set.Close)
	t.Cleanup(keeping.Wait)
	keeping.Go(func() { set.Keep(t.Context()) })
	for range 2 {
		select {
		case <-layouts.attempts:
		case <-time.After(30 * time.Second):
			t.Fatal("the start is not tried again")
		}
	}
}

func TestAKeptSideOfATieIsReportedUntilItIsDeleted(t *testing.T) {
	disk := folder.Folder{FS: vfs.NewMem(), Dir: "/data"}
	if err := disk.FS.MkdirAll("/data/draft/tie-7", 0o700); err != nil {
		t.Fatal(err)
	}
	set := replicas.New(replicas.Config{Machine: replicas.Machine{Folder: disk, Logger: slog.New(slog.DiscardHandler)}, Node: 1,
		Layouts: unsaved{layout: new(api.Layout)}, Gateway: new(gateway.Gateway)})
	var keeping sync.WaitGroup
	t.Cleanup(set.Close)
	t.Cleanup(keeping.Wait)
	keeping.Go(func() { set.Keep(t.Context()) })
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("still waiting for ", what)
			}
		}
	}
	await("the first look", set.HasLookedForSetAside)
	if err := set.KeepSide(3, "/data/draft/tie-7"); err != nil {
		t.Fatal(err)
	}
	await("the report", func() bool { return set.SetAside() == "diverged-partition-3-tie-7" })
	if err := disk.FS.RemoveAll("/data/diverged-partition-3-tie-7"); err != nil {
		t.Fatal(err)
	}
	await("its end", func() bool { return set.SetAside() == "" })
}

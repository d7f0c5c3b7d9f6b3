package raftlog

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/scrub"
)

func removeSpare(t failer, d *disk) (file uint64) {
	file = d.layout.Spare.File
	must(t, errors.Join(d.fs.Remove(d.path(segmentName(file))), durable.SyncDir(d.fs, d.dir)))
	return file
}

func TestAMissingSpareIsReportedUntilItIsMadeAgain(t *testing.T) {
	t.Parallel()
	mem := vfs.NewCrashableMem()
	n := newNode(t, mem, 1)
	g := n.groups[0]
	found := func() bool {
		return slices.ContainsFunc(g.log.Parts(), func(p scrub.Part) bool { return errors.Is(p.Check(mem), ErrDamaged) })
	}
	beats(t, 3, g)
	spare := removeSpare(t, g.log.disk)
	if !found() {
		t.Error("a scrub has passed a log that a start would refuse")
	}
	for g.log.disk.layout.Head.File != spare {
		beats(t, 1, g)
	}
	if n.restart(t, crash(mem)); found() {
		t.Error("a scrub still finds damage")
	}
}

func TestScrubMendsAMissingSpareOfTheSharedLog(t *testing.T) {
	t.Parallel()
	n, mem := busyNode(t)
	removeSpare(t, n.shared.disk)
	_, err := n.shared.Scrub(mem)
	must(t, err)
	n.restart(t, crash(mem))
}

func TestScrubOfASharedLogThatIsOpenedAgainFindsNothing(t *testing.T) {
	t.Parallel()
	n, mem := busyNode(t)
	reopened := false
	found, err := n.shared.Scrub(errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
		if !reopened {
			reopened = true
			must(t, n.shared.giveUp())
			beats(t, 300, n.groups[:2]...)
		}
		return nil
	})))
	must(t, errors.Join(found, err))
}

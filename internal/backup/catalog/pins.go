package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"

	"keelson.dev/keelson/internal/backup/objects"
)

const pinsGroup = "pins"

var pinName = regexp.MustCompile(`^` + pinsGroup + `/(\d{10})-(\d{6,9})$`)

// Pin keeps a backup from being pruned, since an archive has it for a base, with the mark of that number at its cut.
type Pin struct{ Mark, Backup int }

func (p Pin) name() string { return fmt.Sprintf("%s/%010d-%06d", pinsGroup, p.Mark, p.Backup) }

// Create may come before the backup has begun, and is safe to repeat.
func (p Pin) Create(ctx context.Context, store objects.Store) error {
	return objects.Put(ctx, store, p.name(), []byte("\n"))
}

// Delete leaves the backup to the next prune.
func (p Pin) Delete(ctx context.Context, store objects.Store) error {
	return store.Delete(ctx, p.name())
}

// Pins are in the order of their marks.
func Pins(ctx context.Context, store objects.Store) (pins []Pin, err error) {
	listed, err := store.List(ctx, pinsGroup)
	for _, object := range listed {
		if match := pinName.FindStringSubmatch(object.Name); match != nil {
			mark, _ := strconv.Atoi(match[1]) // Both are short enough.
			backup, _ := strconv.Atoi(match[2])
			pins = append(pins, Pin{mark, backup})
		}
	}
	return pins, err
}

// Pinned is a pin whose backup is whole, and has this id.
type Pinned struct {
	Pin
	ID uint64
}

// ReadPinned passes over pins without a whole backup. It can go on after an archive.ErrDamaged, which comes with its Pin.
func ReadPinned(ctx context.Context, store objects.Store, pins []Pin) iter.Seq2[Pinned, error] {
	return func(yield func(Pinned, error) bool) {
		entries, err := listEntries(ctx, store)
		if err != nil {
			yield(Pinned{}, err)
			return
		}
		for _, pin := range pins {
			i := slices.IndexFunc(entries, func(e entry) bool { return e.number == pin.Backup })
			if i < 0 {
				continue
			}
			switch b, err := entries[i].read(ctx, store); {
			case b != nil && !yield(Pinned{pin, b.Manifest.Backup}, nil):
				return
			case err != nil && !errors.Is(err, errPruned) && !yield(Pinned{Pin: pin}, err):
				return
			}
		}
	}
}

// ReplayedID is the id of the backup that a replay makes of a base and a mark's number. It shows which base that was.
func ReplayedID(base uint64, mark int) uint64 { return base + uint64(mark) }

// hasFounded tells whether a cluster was restored from the backup, or from a replay of it.
func (b *Backup) hasFounded(restoredFrom uint64) bool {
	return restoredFrom != 0 && restoredFrom-b.Manifest.Backup < 1<<32
}

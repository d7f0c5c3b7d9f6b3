package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

const pinsGroup = "pins"

var pinName = regexp.MustCompile(`^` + pinsGroup + `/(\d{10})-(\d{6,9})$`)

// Pin keeps a backup from being pruned, since an archive has it for a base, with the mark of that number at its cut.
type Pin struct {
	Mark   int `json:"mark"`
	Backup int `json:"backup"`
}

func (p Pin) name() string { return fmt.Sprintf("%s/%010d-%06d", pinsGroup, p.Mark, p.Backup) }

// Create may come before the backup has begun, and is safe to repeat.
func (p Pin) Create(ctx context.Context, store objects.Store) error {
	return objects.Put(ctx, store, p.name(), []byte("\n"))
}

// Delete leaves the backup to the next prune.
func (p Pin) Delete(ctx context.Context, store objects.Store) error {
	return store.Delete(ctx, p.name())
}

// Exists is false once a prune has given up the base.
func (p Pin) Exists(ctx context.Context, store objects.Store) (bool, error) {
	return objects.Exists(ctx, store, p.name())
}

// findPins asks for those that the head or a list has, and for some more. It gives them in the order of their marks.
func (h Head) findPins(ctx context.Context, store objects.Store, more ...Pin) ([]Pin, error) {
	listed, err := store.List(ctx, pinsGroup)
	if err != nil {
		return nil, err
	}
	pins := slices.Concat(h.Pins, more)
	for _, object := range listed {
		if match := pinName.FindStringSubmatch(object.Name); match != nil {
			mark, _ := strconv.Atoi(match[1]) // Both are short enough.
			backup, _ := strconv.Atoi(match[2])
			pins = append(pins, Pin{mark, backup})
		}
	}
	slices.SortFunc(pins, func(a, b Pin) int { return cmp.Or(a.Mark-b.Mark, a.Backup-b.Backup) })
	pins = slices.Compact(pins)
	there, err := objects.AskEach(ctx, pins, func(ctx context.Context, p Pin) (bool, error) { return p.Exists(ctx, store) })
	var found []Pin
	for i, pin := range pins {
		if there[i] {
			found = append(found, pin)
		}
	}
	return found, err
}

// Pinned is a pin, and its backup if that is whole. Damage says why that cannot be read.
type Pinned struct {
	Pin
	Whole  *Backup
	Damage error
}

// ReadPinned gives a store's head, and its pins in the order of their marks.
func ReadPinned(ctx context.Context, store objects.Store) (Head, []Pinned, error) {
	c, err := readContents(ctx, store)
	if err != nil {
		return Head{}, nil, err
	}
	all, err := c.readPinned(ctx, store)
	return c.head, all, err
}

func (c contents) readPinned(ctx context.Context, store objects.Store) ([]Pinned, error) {
	pins, err := c.head.findPins(ctx, store)
	if err != nil {
		return nil, err
	}
	return objects.AskEach(ctx, pins, func(ctx context.Context, pin Pin) (p Pinned, err error) {
		p.Pin = pin
		if i := slices.IndexFunc(c.entries, func(e entry) bool { return e.number == pin.Backup }); i >= 0 {
			p.Whole, err = c.entries[i].read(ctx, store)
		}
		if errors.Is(err, archive.ErrDamaged) {
			p.Damage = err
		} else if !errors.Is(err, errPruned) {
			return p, err
		}
		return p, nil
	})
}

// ReplayedID is the id of the backup that a replay makes of a base and a mark's number. It shows which base that was.
func ReplayedID(base uint64, mark int) uint64 { return base + uint64(mark) }

package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"keelson.dev/keelson/internal/backup/objects"
)

// entry is what a store has of one number. An object that is absent has no name. Beside an end, the others are not asked for.
type entry struct {
	number              int
	begun, ended, whole objects.Info
}

func (e entry) isUnfinished() bool { return e.ended.Name == "" && e.whole.Name == "" }

func (e entry) exists() bool { return e.begun.Name != "" || !e.isUnfinished() }

// askEntry goes in the order that misses no backup which ends meanwhile, and takes none that is pruned meanwhile for damaged.
func askEntry(ctx context.Context, store objects.Store, number int) (entry, error) {
	e := entry{number: number}
	kinds := map[string]*objects.Info{begun: &e.begun, ended: &e.ended, whole: &e.whole}
	for i, kind := range []string{ended, begun, whole, ended, whole} {
		if e.ended.Name != "" || i == 4 && e.whole.Name == "" {
			break
		}
		var err error
		if *kinds[kind], err = store.Stat(ctx, nameOf(number, kind)); err != nil && !errors.Is(err, objects.ErrMissing) {
			return e, err
		}
	}
	return e, nil
}

// contents are a store's head, and its entries with the newest first.
type contents struct {
	head    Head
	entries []entry
}

// readContents asks for each entry by its name. The head says which there may be, and a list can only add to that.
func readContents(ctx context.Context, store objects.Store) (c contents, err error) {
	for range maxHeadRaces {
		if c.head, err = ReadHead(ctx, store); err != nil {
			return c, err
		}
		if c.entries, err = c.head.askEntries(ctx, store); err != nil {
			return c, err
		}
		// A later head would have let a prune make a hole, at which the search has stopped.
		if isNewest, err := c.head.IsNewest(ctx, store); isNewest || err != nil {
			return c, err
		}
	}
	return c, errRacing
}

func (h Head) askEntries(ctx context.Context, store objects.Store) ([]entry, error) {
	listed, err := store.List(ctx, recordsGroup)
	if err != nil {
		return nil, err
	}
	numbers, highest := slices.Clone(h.Backups), h.newestBackup()
	for _, object := range listed {
		if match := recordName.FindStringSubmatch(object.Name); match != nil {
			number, _ := strconv.Atoi(match[1]) // It has at most nine digits.
			numbers, highest = append(numbers, number), max(highest, number)
		}
	}
	if highest-h.newestBackup() > maxUnheaded {
		return nil, fmt.Errorf("%s has a record of backup %d, which no backup can have written", store, highest)
	}
	for number := h.newestBackup() + 1; number < highest; number++ {
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	entries, err := objects.AskEach(ctx, slices.Compact(numbers), func(ctx context.Context, number int) (entry, error) { return askEntry(ctx, store, number) })
	for more := true; more && err == nil; highest++ {
		var next entry
		next, err = askEntry(ctx, store, highest+1)
		entries, more = append(entries, next), next.exists()
	}
	slices.Reverse(entries)
	return slices.DeleteFunc(entries, func(e entry) bool { return !e.exists() }), err
}

// newest is the highest number that has been used.
func (c contents) newest() int {
	if len(c.entries) == 0 {
		return c.head.newestBackup()
	}
	return max(c.head.newestBackup(), c.entries[0].number)
}

func (c contents) isNothing() bool { return c.head.Number == 0 && len(c.entries) == 0 }

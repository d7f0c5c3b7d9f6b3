package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

const (
	// MinKeep leaves two backups that share no object.
	MinKeep = 2
	// DefaultAbandonAfter is far longer than a command waits for a node or a store, and than a store lets clocks differ.
	DefaultAbandonAfter = time.Hour

	// maxSurveys bounds how often a prune begins again because other commands have changed the records.
	maxSurveys = 20
)

// Pruning says what to keep.
type Pruning struct {
	// Keep is the number of the newest backups that stay. Those whose objects are missing or changed do not count,
	// nor do those of a cluster from which the store was taken back.
	// More stay if it takes more to have one of each side.
	Keep int
	// AbandonAfter is how long an unfinished backup may have written nothing.
	AbandonAfter time.Duration
	Warn         func(error)
	// KeepFrom is the number from which all stay, unless it is 0. Those with a Pin stay too.
	KeepFrom int
}

// Pruned is what a prune has done.
type Pruned struct {
	Kept, Deleted, Abandoned, Unfinished int
	// Bytes were freed. Hidden ones stay in a bucket that keeps versions.
	Bytes, Hidden int64
}

// Check refuses what Run would.
func (p Pruning) Check() error {
	if p.Keep < MinKeep {
		return fmt.Errorf("--keep is %d, and must be at least %d, so that one damaged object leaves a backup", p.Keep, MinKeep)
	}
	if p.AbandonAfter < 0 {
		return fmt.Errorf("--abandon-after is %v, and must not be negative", p.AbandonAfter)
	}
	return nil
}

// Run deletes the records of old backups, and then all objects that no backup needs. It is safe to kill, and beside any other command.
func (p Pruning) Run(ctx context.Context, store objects.Store) (done Pruned, err error) {
	if err := p.Check(); err != nil {
		return done, err
	}
	c, err := readContents(ctx, store)
	if err != nil {
		return done, err
	} else if c.isNothing() {
		return done, ErrNothing(store)
	}
	// Only these may go. Their writers had claims before this listing, so the later survey has them all.
	listed, err := listFiles(ctx, store)
	if err != nil {
		return done, err
	}
	kept, err := p.dropOld(ctx, store, c, listed, &done)
	if err != nil {
		return done, err
	}
	// This needs room in the store, so a failure must not keep the rest from making some.
	notAbandoned := p.abandonIdle(ctx, store, c.entries, listed, &done)
	needed, err := survey(ctx, store, c)
	if err != nil {
		return done, err
	}
	var waste []string
	for name, object := range listed.objects {
		writer, stem := parsePiece(name)
		if needed.allUpTo < writer && writer <= needed.newest && !needed.writers[writer] && !needed.stems[stem] && !kept[stem] {
			waste, done.Bytes = append(waste, name), done.Bytes+object.Size
		}
	}
	done.Unfinished = len(needed.writers)
	err = objects.DeleteAll(ctx, store, waste)
	if versioned, ok := store.(objects.Versioned); ok && versioned.KeepsVersions() {
		done.Bytes, done.Hidden = 0, done.Bytes
	}
	return done, errors.Join(err, notAbandoned)
}

// dropOld gives the stems of the files of the backups that stay.
func (p Pruning) dropOld(ctx context.Context, store objects.Store, c contents, listed listing, done *Pruned) (map[string]bool, error) {
	pins, err := c.head.findPins(ctx, store)
	if err != nil {
		return nil, err
	}
	if p.KeepFrom == 0 { // Only the archive's own prune knows which of these it has given up.
		pins = append(pins, c.head.Pins...)
	}
	isHeld := func(number int) bool {
		return p.KeepFrom != 0 && number >= p.KeepFrom || slices.ContainsFunc(pins, func(pin Pin) bool { return pin.Backup == number })
	}
	var old []int
	counted, sides, kept := 0, map[int]bool{}, map[string]bool{}
	for _, e := range c.entries {
		b, err := e.read(ctx, store)
		switch isDamaged := errors.Is(err, archive.ErrDamaged); {
		case errors.Is(err, errPruned), b == nil && err == nil:
			continue
		case err != nil && !isDamaged:
			return nil, err
		case counted >= p.Keep && len(sides) == 2 && !isHeld(e.number):
			old = append(old, e.number)
			continue
		case !isDamaged:
			for file := range b.Files() {
				kept[file.Stem] = true
			}
			err = b.each(ctx, listed.checkUnchanged)
		}
		if IsUnusable(err) {
			p.Warn(fmt.Errorf("backup %d stays, and does not count: %w", e.number, err))
			continue
		} else if err != nil {
			return nil, err
		}
		if done.Kept++; !c.head.WasTakenBackFrom(b.Manifest.Layout.ClusterId) {
			counted, sides[b.Side] = counted+1, true
		}
	}
	for _, number := range slices.Backward(old) {
		// In this order, what a kill leaves is still a whole backup. One that is only just ending may mark itself meanwhile.
		for _, kind := range []string{begun, whole, ended, whole} {
			if err := store.Delete(ctx, nameOf(number, kind)); err != nil {
				return nil, err
			}
		}
		done.Deleted++
	}
	return kept, nil
}

func (p Pruning) abandonIdle(ctx context.Context, store objects.Store, entries []entry, listed listing, done *Pruned) error {
	isRecent := func(object objects.Info) bool {
		return p.AbandonAfter > 0 && time.Since(object.Written) < p.AbandonAfter
	}
	active := map[int]bool{}
	for name, object := range listed.objects {
		if writer, _ := parsePiece(name); isRecent(object) {
			active[writer] = true
		}
	}
	for _, e := range entries {
		if e.isUnfinished() && !active[e.number] && !isRecent(e.begun) {
			if err := cmp.Or(objects.Found(ctx, store), abandon(ctx, store, e.number)); err != nil {
				return err
			}
			done.Abandoned++
		}
	}
	return nil
}

// needs are the objects that must stay.
type needs struct {
	stems map[string]bool
	// writers are the unfinished backups, whose own objects are in no record yet.
	writers map[int]bool
	// allUpTo is the highest number whose record is damaged. It may need any object from before it.
	allUpTo int
	// newest is the highest number that is known. An object of a higher one shows that records are hidden.
	newest int
}

// survey gives the needs as they were at one instant. A file passes from a record to a claim and on to the next record,
// so a look at each in turn could miss it.
func survey(ctx context.Context, store objects.Store, first contents) (needs, error) {
	c, err := readContents(ctx, store)
	for range maxSurveys {
		if err != nil {
			return needs{}, err
		} else if c.head.Number < first.head.Number || c.isNothing() {
			return needs{}, fmt.Errorf("%s no longer has what it had just now, so no file is deleted", store)
		}
		found, unread := readNeeds(ctx, store, c.entries)
		if unread != nil && !errors.Is(unread, errPruned) {
			return needs{}, unread
		}
		before := c
		if c, err = readContents(ctx, store); err == nil && unread == nil && slices.EqualFunc(before.entries, c.entries, entry.isAs) {
			found.newest = c.newest()
			return found, nil
		}
	}
	return needs{}, errors.Join(errors.New("other commands keep changing the backups: prune again"), err)
}

func (e entry) isAs(other entry) bool {
	same := func(a, b objects.Info) bool { return a.Name == b.Name && a.Tag == b.Tag }
	return e.number == other.number && same(e.begun, other.begun) && same(e.ended, other.ended) && same(e.whole, other.whole)
}

func readNeeds(ctx context.Context, store objects.Store, entries []entry) (needs, error) {
	found := needs{stems: map[string]bool{}, writers: map[int]bool{}}
	for _, e := range entries {
		b, err := e.read(ctx, store)
		if b != nil {
			for file := range b.Files() {
				found.stems[file.Stem] = true
			}
		} else if e.isUnfinished() {
			var claim record
			claim, err = readRecord(ctx, store, e.number, e.begun)
			found.writers[e.number] = true
			for _, stem := range claim.Shares {
				found.stems[stem] = true
			}
		}
		if errors.Is(err, archive.ErrDamaged) {
			found.allUpTo = max(found.allUpTo, e.number)
		} else if err != nil {
			return needs{}, err
		}
	}
	return found, nil
}

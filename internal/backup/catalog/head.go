package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

const (
	headsGroup = "heads"
	// maxHeadRaces bounds how often a command begins again because others have written a head.
	maxHeadRaces = 100
)

var (
	headName = regexp.MustCompile(`^` + headsGroup + `/(\d{10})$`)

	// ErrStranger is about a cluster that a store is not for.
	ErrStranger = errors.New(`give each cluster a prefix of its own, or pass the store to one that was restored with "keelson backup adopt"`)
	// ErrAway is about a folder that has had backups, and now shows nothing.
	ErrAway    = errors.New("has had backups of this cluster, and is gone: mount its volume, or to begin anew there, make an empty file " + objects.MarkerFile + " in that folder")
	errNoOwner = errors.New(`has a damaged head, so it is unknown whose it is: run "keelson backup adopt" against its cluster`)
	errRacing  = errors.New("other commands keep changing the store: try again")
)

// Head says whose store it is, and which names to ask for. So nothing depends on what a list lacks.
//
// Heads are numbered from 1 and never deleted, so the newest is the one without a next. One is written before each backup is whole,
// and when the store passes to another cluster. Only one of two can create a number, so a backup ends only while the store is its cluster's.
type Head struct {
	Version int `json:"version"`
	// Number is 0 in a store that has no head.
	Number  int    `json:"number"`
	Cluster string `json:"cluster"`
	// Former are the clusters that have had the store before, in order. One that has had it twice is there twice.
	Former []string `json:"former,omitempty"`
	// Store is random, and the same in all of a store's heads. Two servers may each have a store of one address.
	Store string `json:"store,omitempty"`
	// Backups are the numbers that were in use, the highest first. Higher ones follow without a hole, since none of them is whole yet.
	Backups []int `json:"backups,omitempty"`
	// Pins were there, in the order of their marks.
	Pins []Pin `json:"pins,omitempty"`
	// Mark is that of the newest base. No prune deletes it or a later one.
	Mark int `json:"mark,omitempty"`

	// unread counts the damaged heads that this one stands in for.
	unread int
}

func nameOfHead(number int) string { return fmt.Sprintf("%s/%010d", headsGroup, number) }

func (h Head) newestBackup() int {
	if len(h.Backups) == 0 {
		return 0
	}
	return h.Backups[0]
}

// ReadHead gives the newest. For one that is damaged it gives what the last sound one says, and lists must make up for the rest.
func ReadHead(ctx context.Context, store objects.Store) (Head, error) {
	listed, err := store.List(ctx, headsGroup)
	if err != nil {
		return Head{}, err
	}
	newest := 0
	for _, object := range listed {
		if match := headName.FindStringSubmatch(object.Name); match != nil {
			newest, _ = strconv.Atoi(match[1]) // It has ten digits.
		}
	}
	if newest, err = objects.LastAfter(ctx, store, newest, nameOfHead); err != nil {
		return Head{}, err
	}
	for number := newest; number > 0; number-- {
		if h, err := readHead(ctx, store, number); !errors.Is(err, archive.ErrDamaged) {
			h.Number, h.unread = newest, newest-number
			return h, err
		}
	}
	return Head{Number: newest}, nil
}

func readHead(ctx context.Context, store objects.Store, number int) (h Head, _ error) {
	data, err := objects.ReadAll(ctx, store, nameOfHead(number), maxRecordBytes)
	if errors.Is(err, objects.ErrShort) {
		return h, archive.Damaged("%v", err)
	} else if err != nil {
		return h, err
	}
	err = DecodeRecord(fmt.Sprintf("%s/%s", store, nameOfHead(number)), data, version, &h)
	return h, err
}

// HasOwnedSince tells whether a cluster has the store, or has written a head since the backup with a number was begun.
func (h Head) HasOwnedSince(ctx context.Context, store objects.Store, cluster string, backup int) (bool, error) {
	if h.Cluster == cluster && h.unread == 0 {
		return true, nil
	}
	for number := h.Number; number > 0; number-- {
		earlier, err := readHead(ctx, store, number)
		if err != nil {
			return false, fmt.Errorf("it is unknown which cluster had the store last, so name a backup with --backup: %w", err)
		} else if earlier.newestBackup() < backup {
			break
		} else if earlier.Cluster == cluster {
			return true, nil
		}
	}
	return false, nil
}

// WasTakenBackFrom tells whether the store has returned, since a cluster last had it, to one that had it before. That cluster was a trial.
func (h Head) WasTakenBackFrom(cluster string) bool {
	owners := append(slices.Clone(h.Former), h.Cluster)
	for last, owner := range slices.Backward(owners) {
		if owner == cluster {
			return slices.ContainsFunc(owners[last+1:], func(later string) bool { return slices.Contains(owners[:last], later) })
		}
	}
	return false
}

// owners gives all clusters that have had the store, in order. Without a sound head, only the backups tell.
func (c contents) owners(ctx context.Context, store objects.Store) (owners []string, _ error) {
	if c.head.Cluster != "" {
		return append(slices.Clone(c.head.Former), c.head.Cluster), nil
	}
	for b, err := range backupsOf(ctx, store, c.entries) {
		if err == nil {
			owners = append(owners, b.Manifest.Layout.ClusterId)
		} else if !errors.Is(err, archive.ErrDamaged) {
			return nil, err
		}
	}
	slices.Reverse(owners)
	return slices.Compact(owners), nil
}

// IsNewest fails if the head itself has gone.
func (h Head) IsNewest(ctx context.Context, store objects.Store) (bool, error) {
	if followed, err := objects.Exists(ctx, store, nameOfHead(h.Number+1)); err != nil || followed || h.Number == 0 {
		return !followed, err
	}
	there, err := objects.Exists(ctx, store, nameOfHead(h.Number))
	if err == nil && !there {
		err = errGone(store, nameOfHead(h.Number))
	}
	return true, err
}

// Owner gives the id of a store's cluster, or "" if it is nobody's yet.
func Owner(ctx context.Context, store objects.Store) (string, error) {
	c, err := readContents(ctx, store)
	if err != nil {
		return "", err
	}
	return c.owner(ctx, store)
}

// owner goes by the newest backup in a store from before there were heads. If it has only damaged ones, the last may have been an adoption.
func (c contents) owner(ctx context.Context, store objects.Store) (string, error) {
	if c.head.Cluster != "" {
		return c.head.Cluster, c.checkUnread(ctx, store)
	}
	for b, err := range backupsOf(ctx, store, c.entries) {
		if err == nil {
			if c.head.Number > 0 {
				err = fmt.Errorf("%s %w", store, errNoOwner)
			}
			return b.Manifest.Layout.ClusterId, err
		} else if !errors.Is(err, archive.ErrDamaged) {
			return "", err
		}
	}
	return "", nil
}

// checkUnread fails if a damaged head may have been an adoption. It was none if each has come with the end of a backup.
func (c contents) checkUnread(ctx context.Context, store objects.Store) error {
	left := c.head.unread
	if left == 0 {
		return nil
	}
	for b, err := range backupsOf(ctx, store, c.entries) {
		if err != nil && !errors.Is(err, archive.ErrDamaged) {
			return err
		} else if err == nil && b.Number > c.head.newestBackup() {
			left--
		}
	}
	if left > 0 {
		return fmt.Errorf("%s %w", store, errNoOwner)
	}
	return nil
}

// Stranger is the error for a cluster that is not a store's owner.
func Stranger(store objects.Store, owner, cluster string) error {
	return fmt.Errorf("%s belongs to cluster %s, and this is %s: %w", store, owner, cluster, ErrStranger)
}

func (c contents) checkOwner(ctx context.Context, store objects.Store, cluster string) error {
	owner, err := c.owner(ctx, store)
	if err == nil && owner != "" && owner != cluster {
		return Stranger(store, owner, cluster)
	}
	return err
}

// Claim comes once, as a command begins to write. It makes a store that is nobody's the cluster's, and refuses one that is another's.
// Only the cluster can tell a new folder from what a volume leaves when it is away.
func Claim(ctx context.Context, store objects.Store, layout *api.Layout) (Head, error) {
	return writeHead(ctx, store, layout, func(c contents) (bool, error) {
		if err := c.checkOwner(ctx, store, layout.ClusterId); err != nil {
			return false, err
		}
		if c.isNothing() && slices.Contains(layout.FolderStores, hashOf(store)) {
			if isMade, err := objects.Exists(ctx, store, objects.MarkerFile); !isMade {
				return false, cmp.Or(err, fmt.Errorf("%s %w", store, ErrAway))
			}
		}
		return c.head.Cluster == "", objects.Found(ctx, store)
	})
}

// Remembered is what a cluster's layout is to have of a store with a whole backup, which may be nil.
func Remembered(store objects.Store) *api.Layout {
	if store == nil || !objects.IsFolder(store) {
		return nil
	}
	return &api.Layout{FolderStores: []uint64{hashOf(store)}}
}

func hashOf(store objects.Store) uint64 { return xxhash.Sum64String(store.String()) }

// Adopt passes a store to a cluster, and gives its former owner. One that was never restored gets only a store that has backups of it,
// or none at all. Otherwise an empty cluster that was founded by mistake could push out the backups of the real one.
func Adopt(ctx context.Context, store objects.Store, layout *api.Layout) (former string, err error) {
	_, err = writeHead(ctx, store, layout, func(c contents) (_ bool, err error) {
		if former, err = c.owner(ctx, store); err != nil && !errors.Is(err, errNoOwner) {
			return false, err
		} else if former == "" {
			return false, ErrNothing(store)
		}
		isAlien := false
		for b, err := range backupsOf(ctx, store, c.entries) {
			if err != nil && !errors.Is(err, archive.ErrDamaged) {
				return false, err
			}
			if isAlien = err != nil || b.Manifest.Layout.ClusterId != layout.ClusterId; !isAlien {
				break
			}
		}
		if isAlien && layout.RestoredFrom == 0 {
			return false, fmt.Errorf("%s has the backups of cluster %s, and %s was not restored from any: give it a prefix of its own", store, former, layout.ClusterId)
		}
		return c.head.Cluster != layout.ClusterId || c.head.unread > 0, objects.Found(ctx, store)
	})
	return former, err
}

// ErrNothing is the error for an address to which nothing has been written.
func ErrNothing(store objects.Store) error {
	return fmt.Errorf("%s has no backups and no archive: check the address", store)
}

// writeHead adds a head for a cluster if that is wanted, and gives the newest. Its own pins come on top of the store's.
func writeHead(ctx context.Context, store objects.Store, layout *api.Layout, isWanted func(contents) (bool, error), own ...Pin) (Head, error) {
	cluster := layout.ClusterId
	for range maxHeadRaces {
		c, err := readContents(ctx, store)
		if err != nil {
			return Head{}, err
		}
		if wanted, err := isWanted(c); err != nil || !wanted {
			return c.head, err
		}
		next := Head{Version: version, Number: c.head.Number + 1, Cluster: cluster, Store: cmp.Or(c.head.Store, rand.Text()), Mark: c.head.Mark}
		owners, err := c.owners(ctx, store)
		if err != nil {
			return Head{}, err
		}
		if !slices.Contains(owners, cluster) && slices.Contains(owners, layout.RestoredFromCluster) {
			owners = append(owners, layout.RestoredFromCluster) // The store goes to an heir by way of the cluster that it comes from.
		}
		owners = slices.Compact(append(owners, cluster))
		next.Former = owners[:len(owners)-1]
		for _, pin := range own {
			next.Mark = max(next.Mark, pin.Mark)
		}
		for _, e := range c.entries {
			next.Backups = append(next.Backups, e.number)
		}
		if next.newestBackup() < c.newest() {
			next.Backups = slices.Insert(next.Backups, 0, c.newest())
		}
		if next.Pins, err = c.head.findPins(ctx, store, own...); err != nil {
			return Head{}, err
		}
		if isNewest, err := c.head.IsNewest(ctx, store); err != nil {
			return Head{}, err
		} else if !isNewest {
			continue
		}
		if err := objects.Put(ctx, store, nameOfHead(next.Number), EncodeRecord(next)); !errors.Is(err, objects.ErrExists) {
			return next, err
		}
	}
	return Head{}, errRacing
}

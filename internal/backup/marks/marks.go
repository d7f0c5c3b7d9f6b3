// Package marks is an archive as it lies in a store of objects, beside the catalog's backups. Marks are numbered from 1, without holes.
//
//	marks/N           an instant: the layout, each partition's last entry and digest, and the packs that lead there from mark N-1
//	marks/N.beat-K    a sign that the shipper was alive, while the mark after N was late
//	marks/N.spoiled   a note that the mark or one of its packs could not be read back
//	marks/N.rotten    a note that the base at the mark could not
//	logs/N-SHA256     a pack, of the entries of any partitions
//
// A mark is created after its packs, and only if it does not exist, so a history has one writer at a time. A stretch is marks between
// which no entry is lacking. A base is a backup whose cut is a mark. So a mark can be restored if a whole base precedes it in its stretch.
// journal/design/archive.md has the reasons.
package marks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
)

const (
	marksGroup, logsGroup = "marks", "logs"
	// version is that of the names, the marks and the packs. Whatever a later one changes, it keeps a mark's sum and this field.
	version = 1
	// maxMarkBytes is enough for a hundred thousand partitions.
	maxMarkBytes = 256 << 20
	// minLongPause leaves room for a change of leader, or of shipper.
	minLongPause = 20 * time.Second
)

// numbered matches a mark, a pack, and the draft of either that a folder may have been left with.
var numbered = regexp.MustCompile(`^(?:marks|logs)/(\d{10})(\D.*)?$`)

func nameOf(number int) string { return fmt.Sprintf("%s/%010d", marksGroup, number) }

// numberOf gives 0 for an object that is none of this package's.
func numberOf(name string) int {
	match := numbered.FindStringSubmatch(name)
	if match == nil {
		return 0
	}
	number, _ := strconv.Atoi(match[1]) // It has ten digits.
	return number
}

// Mark is one instant of a cluster.
type Mark struct {
	Number int `json:"number"`
	// Since is the number of the first mark of its stretch. That one has no packs.
	Since int `json:"since"`
	// Steady is the number of the first mark since the last LongPause. It is 0 in marks from before that was noted.
	Steady int `json:"steady,omitempty"`
	// Shipper tells a person who has written it, and EveryMs how soon the next is due.
	Shipper string `json:"shipper"`
	EveryMs int64  `json:"everyMs"`
	// Entries are in the order of the layout's partitions.
	Entries []Entry `json:"entries"`
	// Packs are in order: a partition's entries follow each other, and a child's come after its fork.
	Packs []PackName `json:"packs,omitempty"`
	// Manifest lists no files.
	Manifest *api.Manifest `json:"-"`
}

// Entry is the last of a partition's that a mark includes, with the digest of the state after it.
type Entry struct {
	Partition uint32 `json:"partition"`
	Term      uint64 `json:"term,string"`
	Index     uint64 `json:"index,string"`
	Digest    uint64 `json:"digest,string"`
	// Sum is the entry's checksum, or 0 if that is unknown. Disks that were put back can give a term and an index to a second entry.
	Sum uint64 `json:"sum,string,omitempty"`
}

// Time is by the cluster's clock.
func (m *Mark) Time() time.Time { return time.UnixMilli(m.Manifest.TimeMs) }

// Every is how soon the next was due.
func (m *Mark) Every() time.Duration { return time.Duration(m.EveryMs) * time.Millisecond }

// Cluster is the id of the one that it is of.
func (m *Mark) Cluster() string { return m.Manifest.Layout.ClusterId }

// LongPause is the time after an instant from which it no longer stands in for a later one. That of a backup has no mark.
func LongPause(after *Mark) time.Duration {
	if after == nil {
		return minLongPause
	}
	return max(minLongPause, 3*after.Every())
}

// Stamp shows a time as the command line takes it.
func Stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

type record struct {
	Version int `json:"version"`
	*Mark
	Manifest json.RawMessage `json:"manifest"`
}

// Encode is for Create.
func (m *Mark) Encode() ([]byte, error) {
	manifest, err := api.EncodeJSON(m.Manifest)
	if err != nil {
		return nil, err
	}
	return catalog.EncodeRecord(record{version, m, manifest}), nil
}

// decode fails with archive.ErrDamaged, unless the mark is only too new.
func decode(where string, number int, data []byte) (*Mark, error) {
	r := record{Mark: new(Mark)}
	if err := catalog.DecodeRecord(where, data, version, &r); err != nil {
		return nil, err
	}
	m := r.Mark
	if m.Number != number || m.Since < 1 || m.Since > number || m.Steady > number || r.Manifest == nil || slices.ContainsFunc(m.Packs, PackName.isMalformed) {
		return nil, archive.Damaged("%s is not mark %d", where, number)
	}
	var err error
	if m.Manifest, err = archive.ParseManifest(where, r.Manifest); err != nil {
		return nil, err
	}
	isOf := func(e Entry, c *api.Copy) bool { return e.Partition == c.Partition && e.Index == c.Index }
	if len(m.Entries) == 0 || !slices.EqualFunc(m.Entries, m.Manifest.Copies, isOf) {
		return nil, archive.Damaged("%s does not list an entry of each partition", where)
	}
	return m, nil
}

// ErrTaken means that another shipper writes to the archive.
var ErrTaken = errors.New("another shipper is writing to the archive")

// Create stores an encoded mark, and is safe to repeat.
func Create(ctx context.Context, store objects.Store, number int, encoded []byte) error {
	err := objects.Put(ctx, store, nameOf(number), encoded)
	if errors.Is(err, objects.ErrExists) {
		return ErrTaken
	}
	return err
}

// CheckStore is for a mark that exists. It fails with ErrOverwrites if the store lets that be created again.
func CheckStore(ctx context.Context, store objects.Store, number int, encoded []byte) error {
	switch err := store.Create(ctx, nameOf(number), encoded); {
	case err == nil:
		return fmt.Errorf("%s %w", store, ErrOverwrites)
	case errors.Is(err, objects.ErrExists):
		return nil
	default:
		return err
	}
}

// ErrOverwrites is about a store that cannot keep two shippers apart.
var ErrOverwrites = errors.New("lets an object be created twice, so shippers could overwrite each other: use a server that obeys If-None-Match")

// Exists asks for one mark, which costs far less than a Survey.
func Exists(ctx context.Context, store objects.Store, number int) (bool, error) {
	return objects.Exists(ctx, store, nameOf(number))
}

// Read gives a mark that should exist.
func Read(ctx context.Context, store objects.Store, number int) (*Mark, error) {
	data, err := objects.ReadAll(ctx, store, nameOf(number), maxMarkBytes)
	if err != nil {
		return nil, blame(err)
	}
	return decode(fmt.Sprintf("%s/%s", store, nameOf(number)), number, data)
}

const spoiledSuffix, rottenSuffix = ".spoiled", ".rotten"

// NoteSpoiled has Spans leave out a mark, and those that are replayed through it.
func NoteSpoiled(ctx context.Context, store objects.Store, number int) error {
	return objects.Put(ctx, store, nameOf(number)+spoiledSuffix, []byte("\n"))
}

// NoteSpoiled keeps a base from being counted on.
func (b Base) NoteSpoiled(ctx context.Context, store objects.Store) error {
	return objects.Put(ctx, store, nameOf(b.Mark.Number)+rottenSuffix, []byte("\n"))
}

func readWhole(ctx context.Context, store objects.Store, name string, size int64) ([]byte, error) {
	data := make([]byte, size)
	return data, blame(store.Read(ctx, name, 0, data))
}

// blame takes an object that is missing or short for damage.
func blame(err error) error {
	if errors.Is(err, objects.ErrMissing) || errors.Is(err, objects.ErrShort) {
		return archive.Damaged("%v", err)
	}
	return err
}

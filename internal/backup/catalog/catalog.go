// Package catalog is the backups in a store of objects. They are numbered from 1, in the order of their cuts.
//
//	heads/N                   whose store it is, and which of the following it has
//	backups/N.begun           a claim to the number, and to the files of earlier backups that it may share
//	backups/N.ended           its record: the manifest, and the objects of each file. Or else, that it was abandoned
//	backups/N.whole           says that the record has existed, so that its loss is noticed
//	files/N-PARTITION-NAME-RANDOM.PIECE   a piece of a file that backup N has written
//	pins/MARK-N               keeps backup N from being pruned, since it is a base of the archive
//
// Other groups in the store are left alone.
//
// Nothing is locked, and nothing that is safe depends on a clock. Only one of a backup and a prune can create N.ended, so a backup
// whose objects are taken for leftovers never ends whole. journal/design/buckets.md has the argument.
package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"regexp"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

const (
	recordsGroup, filesGroup = "backups", "files"
	begun, ended, whole      = "begun", "ended", "whole"

	// version is that of the names and the records. Whatever a later one changes, it keeps a record's sum and this field.
	version = 1
	// maxRecordBytes is enough for millions of files.
	maxRecordBytes = 1 << 30
	maxFileBytes   = 1 << 50
	// maxUnheaded bounds the numbers that are asked for beyond those of the head.
	maxUnheaded = 1 << 20
)

var recordName = regexp.MustCompile(`^` + recordsGroup + `/(\d{6,9})\.(begun|ended|whole)$`)

func nameOf(number int, kind string) string {
	return fmt.Sprintf("%s/%06d.%s", recordsGroup, number, kind)
}

// ErrNoBackup is about a store that lacks the backup which is asked for.
var ErrNoBackup = errors.New("has no whole backup")

// errPruned is about a record that was listed, and has gone since.
var errPruned = errors.New("it has been pruned meanwhile")

// record is a claim, or the end of a backup.
type record struct {
	Version int `json:"version"`
	Number  int `json:"number"`
	// ID tells apart the claims of two backups that race for a number.
	ID uint64 `json:"id,omitempty,string"`
	// Shares are the stems of the files that a claim keeps from being pruned.
	Shares []string `json:"shares,omitempty"`

	// Manifest is an api.Manifest, and is absent if the backup was abandoned.
	Manifest json.RawMessage `json:"manifest,omitempty"`
	// Side is 0 or 1. Backups share objects only with their own side, and the sides take turns, as they do among bases.
	Side int `json:"side,omitempty"`
	// Full keeps later backups from building on earlier ones.
	Full bool `json:"full,omitempty"`
	// Files are by partition and name.
	Files map[uint32]map[string]place `json:"files,omitempty"`
}

func (r record) encode() []byte {
	r.Version = version
	return EncodeRecord(r)
}

// EncodeRecord gives a line with the SHA-256 of the rest, and then a value as JSON. That has a "version".
func EncodeRecord(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // The manifest is the only thing that could be wrong, and has just been encoded.
	}
	return fmt.Appendf(nil, "%x\n%s", sha256.Sum256(text), text)
}

// DecodeRecord fails with archive.ErrDamaged, unless the record only has a higher version than the known one.
func DecodeRecord(where string, data []byte, known int, into any) error {
	sum, text, _ := bytes.Cut(data, []byte("\n"))
	if string(sum) != fmt.Sprintf("%x", sha256.Sum256(text)) {
		return archive.Damaged("%s does not match its checksum", where)
	}
	var head struct{ Version int }
	if _ = json.Unmarshal(text, &head); head.Version > known { // An error shows again below.
		return fmt.Errorf("%s has version %d, and this program knows %d: use the keelson that made it, or a newer one", where, head.Version, known)
	}
	if err := json.Unmarshal(text, into); err != nil {
		return archive.Damaged("%s is malformed: %v", where, err)
	}
	return nil
}

func decodeRecord(where string, number int, data []byte) (r record, err error) {
	if err = DecodeRecord(where, data, version, &r); err == nil && r.Number != number {
		err = archive.Damaged("%s is not the record of backup %d", where, number)
	}
	return r, err
}

func readRecord(ctx context.Context, store objects.Store, number int, object objects.Info) (record, error) {
	where := fmt.Sprintf("%s/%s", store, object.Name)
	if object.Size == 0 || object.Size > maxRecordBytes {
		return record{}, archive.Damaged("%s has %d bytes", where, object.Size)
	}
	data := make([]byte, object.Size)
	if err := store.Read(ctx, object.Name, 0, data); errors.Is(err, objects.ErrMissing) {
		return record{}, fmt.Errorf("backup %d: %w", number, errPruned)
	} else if errors.Is(err, objects.ErrShort) { // A claim to a number that was stale may have made way for another.
		return record{}, archive.Damaged("%v", err)
	} else if err != nil {
		return record{}, err
	}
	return decodeRecord(where, number, data)
}

// Backup is one that has ended whole.
type Backup struct {
	Number   int
	Manifest *api.Manifest
	// Side is 0 or 1. Backups of different sides share no object.
	Side int

	store objects.Store
	full  bool
	files map[uint32]map[string]place
}

// read gives nil for a backup that is unfinished or was abandoned.
func (e entry) read(ctx context.Context, store objects.Store) (*Backup, error) {
	where := fmt.Sprintf("%s/%s", store, nameOf(e.number, ended))
	if e.isUnfinished() {
		return nil, nil
	} else if e.ended.Name == "" {
		return nil, archive.Damaged("%s is missing", where)
	}
	r, err := readRecord(ctx, store, e.number, e.ended)
	if err != nil || r.Manifest == nil {
		return nil, err
	}
	manifest, err := archive.ParseManifest(where, r.Manifest)
	if err != nil {
		return nil, err
	}
	b := &Backup{e.number, manifest, r.Side, store, r.Full, r.Files}
	for file := range b.Files() {
		if writer, _ := parsePiece(file.piece(0)); writer == 0 || file.Size < 0 || file.Size > maxFileBytes {
			return nil, archive.Damaged("%s has no place or no size for %s", where, file)
		}
	}
	return b, nil
}

// backupsOf reads one record at a time. It yields an error for each that cannot be read, and passes over those that have been pruned.
func backupsOf(ctx context.Context, store objects.Store, entries []entry) iter.Seq2[*Backup, error] {
	return func(yield func(*Backup, error) bool) {
		for _, e := range entries {
			if b, err := e.read(ctx, store); (b != nil || err != nil && !errors.Is(err, errPruned)) && !yield(b, err) {
				return
			}
		}
	}
}

// Backups yields a store's backups, the newest first. It can go on after an archive.ErrDamaged, which stands for one of them.
func Backups(ctx context.Context, store objects.Store) iter.Seq2[*Backup, error] {
	c, err := readContents(ctx, store)
	if err != nil {
		return func(yield func(*Backup, error) bool) { yield(nil, err) }
	}
	return backupsOf(ctx, store, c.entries)
}

// Open gives the backup with a number, or for 0 the newest, once all of its objects have been found.
// It never takes an older one for a newest that is damaged.
func Open(ctx context.Context, store objects.Store, number int) (*Backup, error) {
	c, err := readContents(ctx, store)
	if err != nil {
		return nil, err
	}
	for _, e := range c.entries {
		if number != 0 && e.number != number {
			continue
		}
		switch b, err := e.read(ctx, store); {
		case err != nil:
			return nil, err
		case b != nil:
			return b, b.blame(ctx, b.checkPresent(ctx))
		}
	}
	if number != 0 {
		return nil, fmt.Errorf(`%s %w %d: "keelson backup ls" lists those that it has`, store, ErrNoBackup, number)
	}
	return nil, fmt.Errorf("%s %w", store, ErrNoBackup)
}

// blame tells a prune from damage.
func (b *Backup) blame(ctx context.Context, err error) error {
	if errors.Is(err, archive.ErrDamaged) && errors.Is(findEnd(ctx, b.store, b.Number), objects.ErrMissing) {
		return fmt.Errorf("backup %d: %w", b.Number, errPruned)
	}
	return err
}

// findEnd fails with objects.ErrMissing if a backup has not ended, or has been pruned.
func findEnd(ctx context.Context, store objects.Store, number int) error {
	return store.Read(ctx, nameOf(number, ended), 0, make([]byte, 1))
}

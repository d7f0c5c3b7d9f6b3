package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

// PieceBytes is the size of each object of a file but the last. It is part of the version.
const PieceBytes = 8 << 20

// place says where a file's pieces are.
type place struct {
	// Stem begins their names.
	Stem string `json:"stem"`
	// Tag sums up the store's tags of them, as they were when the backup ended.
	Tag string `json:"tag"`
}

// newStem is random, since a partition that begins again from another node has other files of the same names.
func newStem(number int, partition uint32, name string) string {
	return fmt.Sprintf("%s/%06d-%d-%s-%08x", filesGroup, number, partition, name, rand.Uint32())
}

var pieceName = regexp.MustCompile(`^(` + filesGroup + `/(\d{6,9})-\d+-[\w.-]+-[0-9a-f]{8})\.\d+(?:\.draft-\d+)?$`)

// parsePiece gives the number of the backup that has written an object, or 0 if it is none of this package's.
func parsePiece(name string) (writer int, stem string) {
	match := pieceName.FindStringSubmatch(name)
	if match == nil {
		return 0, ""
	}
	writer, _ = strconv.Atoi(match[2]) // It has at most nine digits.
	return writer, match[1]
}

// File is one of a copy's, and its place in a store.
type File struct {
	*api.CopyFile
	Partition uint32
	place
}

// Pieces is the number of the file's objects. An empty file has none.
func (f File) Pieces() int { return int((f.Size + PieceBytes - 1) / PieceBytes) }

// PieceSize is that of one of them.
func (f File) PieceSize(i int) int64 { return min(PieceBytes, f.Size-int64(i)*PieceBytes) }

func (f File) piece(i int) string { return fmt.Sprint(f.Stem, ".", i) }

func (f File) String() string { return fmt.Sprintf("%s of partition %d", f.Name, f.Partition) }

// readPiece is Store.Read that blames the backup for a piece that is missing or short.
func (f File) readPiece(ctx context.Context, store objects.Store, i int, offset int64, into []byte) error {
	err := store.Read(ctx, f.piece(i), offset, into)
	if errors.Is(err, objects.ErrMissing) || errors.Is(err, objects.ErrShort) {
		return archive.Damaged("%v", err)
	}
	return err
}

// stream gives each piece in turn, in a buffer that it uses again. It checks the file's sum before it gives the last.
func (f File) stream(ctx context.Context, store objects.Store, take func(piece []byte) error) error {
	room, sum := make([]byte, f.PieceSize(0)), sha256.New()
	for i := range f.Pieces() {
		piece := room[:f.PieceSize(i)]
		if err := f.readPiece(ctx, store, i, 0, piece); err != nil {
			return err
		}
		sum.Write(piece)
		if i == f.Pieces()-1 && hex.EncodeToString(sum.Sum(nil)) != f.Sha256 {
			return archive.Damaged("%s does not match its checksum, in %s/%s.*", f, store, f.Stem)
		}
		if err := take(piece); err != nil {
			return err
		}
	}
	return nil
}

// listing spares a request for each object of the files. Those that it lacks are asked for by their names.
type listing struct {
	store   objects.Store
	objects map[string]objects.Info
}

func listFiles(ctx context.Context, store objects.Store) (listing, error) {
	listed, err := store.List(ctx, filesGroup)
	found := listing{store, make(map[string]objects.Info, len(listed))}
	for _, object := range listed {
		found.objects[object.Name] = object
	}
	return found, err
}

// pieces fails unless all of a file's are there with their sizes. It gives them, and the sum of their tags.
func (l listing) pieces(ctx context.Context, f File) (pieces []objects.Info, tag string, _ error) {
	sum := sha256.New()
	for i := range f.Pieces() {
		object, listed := l.objects[f.piece(i)]
		if !listed {
			var err error
			if object, err = l.store.Stat(ctx, f.piece(i)); errors.Is(err, objects.ErrMissing) {
				return nil, "", archive.Damaged("%s/%s is missing", l.store, f.piece(i))
			} else if err != nil {
				return nil, "", err
			}
		}
		if object.Size != f.PieceSize(i) {
			return nil, "", archive.Damaged("%s/%s has %d bytes, and should have %d", l.store, object.Name, object.Size, f.PieceSize(i))
		}
		pieces = append(pieces, object)
		fmt.Fprintln(sum, object.Tag)
	}
	return pieces, hex.EncodeToString(sum.Sum(nil)[:8]), nil
}

// checkUnchanged is as much as can be known of a file without reading it.
func (l listing) checkUnchanged(ctx context.Context, f File) error {
	pieces, tag, err := l.pieces(ctx, f)
	if i := slices.IndexFunc(pieces, func(piece objects.Info) bool { return piece.Cold }); i >= 0 {
		return fmt.Errorf("%s/%s: %w", l.store, pieces[i].Name, objects.ErrCold)
	}
	if err == nil && tag != f.Tag {
		return archive.Damaged("%s/%s.* has been written again", l.store, f.Stem)
	}
	return err
}

// IsUnusable tells an error that is about a backup from one that is about its store.
func IsUnusable(err error) bool {
	return errors.Is(err, archive.ErrDamaged) || errors.Is(err, objects.ErrCold)
}

// each checks several of a backup's files at a time.
func (b *Backup) each(ctx context.Context, check func(context.Context, File) error) error {
	_, err := objects.AskEach(ctx, slices.Collect(b.Files()), func(ctx context.Context, f File) (struct{}, error) { return struct{}{}, check(ctx, f) })
	return err
}

// Files yields those of all copies.
func (b *Backup) Files() iter.Seq[File] {
	return func(yield func(File) bool) {
		for _, c := range b.Manifest.Copies {
			for _, file := range c.Files {
				if !yield(b.file(c.Partition, file)) {
					return
				}
			}
		}
	}
}

func (b *Backup) file(partition uint32, file *api.CopyFile) File {
	return File{file, partition, b.files[partition][file.Name]}
}

// checkPresent ignores the tags, which differ in a store that has been copied as a whole.
func (b *Backup) checkPresent(ctx context.Context) error {
	listed, err := listFiles(ctx, b.store)
	if err != nil {
		return err
	}
	return b.each(ctx, func(ctx context.Context, f File) error {
		_, _, err := listed.pieces(ctx, f)
		return err
	})
}

// Read gives a file's bytes in order, but not all of them unless its sum is right. They are valid only during each call.
func (b *Backup) Read(ctx context.Context, partition uint32, file *api.CopyFile, take func([]byte) error) error {
	return b.blame(ctx, b.file(partition, file).stream(ctx, b.store, take))
}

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

// listing has the objects of all files, by name.
type listing map[string]objects.Info

func listFiles(ctx context.Context, store objects.Store) (listing, error) {
	listed, err := store.List(ctx, filesGroup)
	found := make(listing, len(listed))
	for _, object := range listed {
		found[object.Name] = object
	}
	return found, err
}

// tagOf fails unless all of a file's pieces are listed with their sizes.
func (l listing) tagOf(store objects.Store, f File) (string, error) {
	sum := sha256.New()
	for i := range f.Pieces() {
		switch object, listed := l[f.piece(i)]; {
		case !listed:
			return "", archive.Damaged("%s/%s is missing", store, f.piece(i))
		case object.Size != f.PieceSize(i):
			return "", archive.Damaged("%s/%s has %d bytes, and should have %d", store, object.Name, object.Size, f.PieceSize(i))
		default:
			fmt.Fprintln(sum, object.Tag)
		}
	}
	return hex.EncodeToString(sum.Sum(nil)[:8]), nil
}

// checkUnchanged is as much as can be known of a file without reading it.
func (l listing) checkUnchanged(store objects.Store, f File) error {
	tag, err := l.tagOf(store, f)
	if err == nil && tag != f.Tag {
		return archive.Damaged("%s/%s.* has been written again", store, f.Stem)
	}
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

// checkListed ignores the tags, which differ in a store that has been copied as a whole.
func (b *Backup) checkListed(ctx context.Context) error {
	listed, err := listFiles(ctx, b.store)
	if err != nil {
		return err
	}
	for file := range b.Files() {
		if _, err := listed.tagOf(b.store, file); err != nil {
			return err
		}
	}
	return nil
}

// Read gives a file's bytes in order, but not all of them unless its sum is right. They are valid only during each call.
func (b *Backup) Read(ctx context.Context, partition uint32, file *api.CopyFile, take func([]byte) error) error {
	return b.blame(ctx, b.file(partition, file).stream(ctx, b.store, take))
}

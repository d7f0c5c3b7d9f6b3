package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/store"
)

// abandonTime is how long a backup that has failed tries to delete its objects. A prune deletes the rest.
const abandonTime = 10 * time.Second

// toStore streams each file from its node into a store, and checks it on the way.
type toStore struct {
	*taking
	draft   *catalog.Draft
	holders map[origin][]catalog.Held
	turns   turns

	mu sync.Mutex
	// files are those of the partitions that are whole.
	files []catalog.File
}

func (s *toStore) prepare(ctx context.Context) (err error) {
	s.number, err = catalog.Next(ctx, s.Store)
	return err
}

func (s *toStore) begin(ctx context.Context) (err error) {
	if s.base == nil { // A shipper has done this at its start, and never makes its store anew.
		if _, err := catalog.Claim(ctx, s.Store, s.manifest.Layout); err != nil {
			return err
		}
	}
	plan := catalog.Plan{Number: s.number, Manifest: s.manifest, Earlier: maxEarlier, Mark: s.mark}
	if s.Full {
		plan.Earlier = 0
	}
	if s.draft, err = catalog.Begin(ctx, s.Store, plan, s.copied.warn); err != nil {
		return err
	}
	s.holders, s.turns = map[origin][]catalog.Held{}, s.newTurns()
	for _, b := range s.draft.Earlier {
		for file := range b.Files() {
			if file.WrittenNs != 0 {
				from := originOf(file.Partition, file.CopyFile)
				s.holders[from] = append(s.holders[from], catalog.Held{File: file, By: b})
				s.sources[file.Partition] = cmp.Or(s.sources[file.Partition], file.Node)
			}
		}
	}
	return nil
}

// transfer leaves the objects of an attempt that fails to the next prune.
func (s *toStore) transfer(ctx context.Context, f *fetch) error {
	return s.transferSharing(ctx, f, s.holders)
}

func (s *toStore) transferSharing(ctx context.Context, f *fetch, holders map[origin][]catalog.Held) error {
	var mu sync.Mutex
	var files []catalog.File
	heldBy := func(listed *api.CopyFile) []catalog.Held { return holders[originOf(f.copy.Partition, listed)] }
	err := eachInTurn(ctx, s.turns, f.files, func(ctx context.Context, listed *api.CopyFile) error {
		file, err := s.transferFile(ctx, f, listed, heldBy(listed))
		mu.Lock()
		defer mu.Unlock()
		files = append(files, file)
		return err
	})
	if err != nil {
		return err
	}
	view, err := s.draft.View(ctx, files)
	if err != nil {
		return err
	}
	err = replica.VerifyCopyIndex(view, archive.CopyDir(view, view.Dir, f.copy.Partition), f.copy.Index)
	if view.Err() == nil && err != nil && slices.ContainsFunc(f.files, func(listed *api.CopyFile) bool { return heldBy(listed) != nil }) {
		s.copied.warn(fmt.Errorf("partition %d is fetched whole, since an earlier backup's files may be damaged: %w", f.copy.Partition, err))
		s.copied.add(-f.received.Swap(0), 0)
		return s.transferSharing(ctx, f, nil)
	}
	if view.Err() != nil {
		return view.Err()
	} else if err != nil { // The node is at fault only if the store has kept what it was given.
		return cmp.Or(eachInTurn(ctx, s.turns, files, s.draft.Check), err)
	}
	slices.SortFunc(files, func(a, b catalog.File) int { return strings.Compare(a.Name, b.Name) })
	for _, file := range files {
		f.copy.Files = append(f.copy.Files, file.CopyFile)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files = append(s.files, files...)
	return nil
}

func (s *toStore) transferFile(ctx context.Context, f *fetch, listed *api.CopyFile, holders []catalog.Held) (catalog.File, error) {
	if len(holders) > 0 {
		file, err := s.draft.Share(ctx, holders)
		if err == nil {
			f.count(file.Size)
			return file, nil
		} else if ctx.Err() != nil {
			return file, ctx.Err()
		}
		s.copied.warn(fmt.Errorf("a file is fetched again, since an earlier backup cannot give it: %w", err))
	}
	u := &upload{fetch: f, draft: s.draft, file: s.draft.NewFile(f.copy.Partition, listed), held: map[int][]byte{}, sum: sha256.New()}
	return u.file, u.run(ctx)
}

func (s *toStore) finish(ctx context.Context) error {
	return s.draft.Finish(ctx, s.files, s.copied.warn)
}

func (s *toStore) end(ctx context.Context, failure error) error {
	if failure == nil || s.draft == nil {
		return failure
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTime)
	defer cancel()
	failure = s.draft.Explain(ctx, failure)
	if s.draft.Abandon(ctx) != nil {
		return fmt.Errorf("%w\nA prune will delete what it has left in the store", failure)
	}
	return failure
}

// upload passes one file through memory, once. The check of its blocks drives it: that reads the index at the file's end,
// and then all from the start. Each piece is stored once those before it are, and forgotten once the check has passed it.
type upload struct {
	*fetch
	draft *catalog.Draft
	file  catalog.File
	held  map[int][]byte
	// stored counts the pieces that are in the store, and in the sum.
	stored int
	sum    hash.Hash
}

func (u *upload) run(ctx context.Context) error {
	if store.HoldsRows(u.file.Name) {
		view := catalog.NewView("copy")
		path, err := view.Add(u.file, func() catalog.Window {
			return func(offset int64) ([]byte, error) {
				piece, err := u.piece(ctx, int(offset/catalog.PieceBytes))
				if err != nil {
					return nil, err
				}
				return piece[offset%catalog.PieceBytes:], nil
			}
		})
		if err != nil {
			return err
		}
		if err := store.VerifyAlone(view, path); err != nil { // With no failure to read it, the file is at fault.
			return cmp.Or(view.Err(), fmt.Errorf("%w: %s: %w", store.ErrDamaged, u.file.Name, err))
		}
	}
	for u.stored < u.file.Pieces() {
		if _, err := u.piece(ctx, u.stored); err != nil {
			return err
		}
	}
	u.file.Sha256 = hex.EncodeToString(u.sum.Sum(nil))
	return nil
}

func (u *upload) piece(ctx context.Context, i int) ([]byte, error) {
	if piece := u.held[i]; piece != nil {
		return piece, nil
	}
	maps.DeleteFunc(u.held, func(j int, _ []byte) bool { return j < min(i, u.stored) })
	piece := make([]byte, u.file.PieceSize(i))
	if u.held[i] = piece; i < u.stored { // The check has turned back, and must see the bytes that the backup has.
		return piece, u.draft.ReadPiece(ctx, u.file, i, piece)
	}
	for at := 0; at < len(piece); at += api.ChunkBytes {
		chunk, err := u.readChunk(ctx, u.file.CopyFile, int64(i)*catalog.PieceBytes+int64(at))
		if err != nil {
			return nil, err
		}
		if want := min(len(piece)-at, api.ChunkBytes); copy(piece[at:], chunk) != want {
			return nil, &nodeError{u.source, fmt.Errorf("%s is shorter than it was listed", u.file)}
		}
	}
	for ; u.held[u.stored] != nil; u.stored++ {
		u.sum.Write(u.held[u.stored])
		if err := u.draft.WritePiece(ctx, u.file, u.stored, u.held[u.stored]); err != nil {
			return nil, err
		}
	}
	return piece, nil
}

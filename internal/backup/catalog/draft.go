package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

// ErrMayBeWhole is the failure of the write that ends a backup, which the store may have kept.
var ErrMayBeWhole = &api.Error{Code: api.Code_CODE_UNAVAILABLE, OutcomeUnknown: true, Message: `may be whole: see "keelson backup ls"`}

// ErrOvertaken means that a backup must begin again from Next, with a new cut.
var ErrOvertaken = errors.New("another backup has taken its number")

// Draft is a backup on its way into a store. Any goroutine may write its files.
type Draft struct {
	Number int
	// Earlier are the cluster's latest backups, the newest first. No prune takes their files until the draft has ended.
	Earlier []*Backup

	store    objects.Store
	manifest *api.Manifest
	mark     int
	side     int
	full     atomic.Bool
	listed   listing
	// mayBeWhole is set once the record has been sent.
	mayBeWhole bool
}

// Next gives the number for a backup whose cut is yet to be made. So a later number always has a later cut.
func Next(ctx context.Context, store objects.Store) (int, error) {
	c, err := readContents(ctx, store)
	return c.newest() + 1, err
}

// Plan is what a backup is to be.
type Plan struct {
	// Number was Next before the cut.
	Number   int
	Manifest *api.Manifest
	// Earlier is the most backups that it builds on. With none, it is full.
	Earlier int
	// Mark is that at its cut, if it is a base of the archive. That and its pin must exist before it finishes.
	Mark int
}

// Begin claims a number, in a store that the cluster has a Claim to. It warns of each damaged record that it passes over.
func Begin(ctx context.Context, store objects.Store, plan Plan, warn func(error)) (*Draft, error) {
	d := &Draft{Number: plan.Number, store: store, manifest: plan.Manifest, mark: plan.Mark}
	d.full.Store(plan.Earlier == 0)
	c, err := readContents(ctx, store)
	if err != nil {
		return nil, err
	}
	if c.newest() >= d.Number {
		return nil, ErrOvertaken
	}
	if err := d.checkOwner(ctx, c); err != nil {
		return nil, err
	}
	if err := d.findEarlier(ctx, c.entries, plan.Earlier, warn); err != nil {
		return nil, err
	}
	if err := d.faceLastBase(ctx, c); err != nil {
		return nil, err
	}
	entries, err := d.claim(ctx)
	if err != nil {
		return nil, err
	}
	// A prune that deletes one of these from now on sees the claim afterwards.
	d.Earlier = slices.DeleteFunc(d.Earlier, func(b *Backup) bool {
		return !slices.ContainsFunc(entries, func(e entry) bool { return e.number == b.Number && e.ended.Name != "" })
	})
	if len(d.Earlier) > 0 {
		if d.listed, err = listFiles(ctx, store); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func (d *Draft) checkOwner(ctx context.Context, c contents) error {
	if c.head.Number == 0 {
		return fmt.Errorf("%s has lost its head: it has been emptied, or its volume or its server is away", d.store)
	}
	return c.checkOwner(ctx, d.store, d.manifest.Layout.ClusterId)
}

// faceLastBase gives a base the side that the one before it does not have, whatever backups lie between them.
func (d *Draft) faceLastBase(ctx context.Context, c contents) error {
	if d.mark == 0 {
		return nil
	}
	pinned, err := c.readPinned(ctx, d.store)
	for _, p := range pinned {
		if p.Whole != nil {
			d.side = 1 - p.Whole.Side
		}
	}
	return err
}

func (d *Draft) findEarlier(ctx context.Context, entries []entry, most int, warn func(error)) error {
	for b, err := range backupsOf(ctx, d.store, entries) {
		if errors.Is(err, archive.ErrDamaged) {
			warn(fmt.Errorf("an earlier backup is passed over: %w", err))
			continue
		} else if err != nil {
			return err
		}
		if len(d.Earlier) == 0 {
			d.side = 1 - b.Side
		}
		if len(d.Earlier) == most || b.Manifest.Layout.ClusterId != d.manifest.Layout.ClusterId {
			break
		}
		if d.Earlier = append(d.Earlier, b); b.full {
			break
		}
	}
	return nil
}

// claim takes the number unless a backup has had it, and gives the entries as they were afterwards.
func (d *Draft) claim(ctx context.Context) ([]entry, error) {
	claim := record{Number: d.Number, ID: d.manifest.Backup}
	for _, b := range d.Earlier {
		for file := range b.Files() {
			claim.Shares = append(claim.Shares, file.Stem)
		}
	}
	slices.Sort(claim.Shares)
	claim.Shares = slices.Compact(claim.Shares)
	name, data := nameOf(d.Number, begun), claim.encode()
	if err := objects.Put(ctx, d.store, name, data); errors.Is(err, objects.ErrExists) {
		return nil, ErrOvertaken
	} else if err != nil {
		return nil, err
	}
	again := d.store.Create(ctx, name, data)
	if again != nil && !errors.Is(again, objects.ErrExists) {
		return nil, again
	}
	c, err := readContents(ctx, d.store)
	if err != nil {
		return nil, err
	}
	// Another backup may have had the number since the last listing. Then its end is there, or a later one that has let it be pruned.
	isStale := slices.ContainsFunc(c.entries, func(e entry) bool { return e.number >= d.Number && !e.isUnfinished() })
	if !isStale && again != nil {
		return c.entries, nil
	}
	if err := d.store.Delete(ctx, name); err != nil {
		return nil, err
	}
	if isStale {
		return nil, ErrOvertaken
	}
	return nil, fmt.Errorf("%s lets an object be created twice, so backups could overwrite each other: use a server that obeys If-None-Match", d.store)
}

// NewFile gives a place for a file's pieces. The caller writes them, and sets its sum.
func (d *Draft) NewFile(partition uint32, file *api.CopyFile) File {
	return File{proto.CloneOf(file), partition, place{Stem: newStem(d.Number, partition, file.Name)}}
}

// WritePiece stores a part of a NewFile.
func (d *Draft) WritePiece(ctx context.Context, f File, i int, data []byte) error {
	return objects.Put(ctx, d.store, f.piece(i), data)
}

// ReadPiece gives back what WritePiece has stored.
func (d *Draft) ReadPiece(ctx context.Context, f File, i int, into []byte) error {
	return f.readPiece(ctx, d.store, i, 0, into)
}

// Held is a file of an Earlier backup.
type Held struct {
	File
	By *Backup
}

// Share gives the draft a file that some Earlier hold, the newest first. It takes the very objects of one on its own side,
// or else has the store copy those of another. So damage to an object spares all backups of one side.
func (d *Draft) Share(ctx context.Context, holders []Held) (File, error) {
	var unchanged []File
	var reason error
	for _, held := range holders {
		if err := d.checkShareable(ctx, held.File); err != nil {
			reason = err
		} else if held.By.Side == d.side {
			return held.File, nil
		} else {
			unchanged = append(unchanged, held.File)
		}
	}
	if len(unchanged) == 0 {
		return File{}, reason
	}
	to := d.NewFile(unchanged[0].Partition, unchanged[0].CopyFile)
	err := d.copy(ctx, unchanged[0], to)
	if errors.Is(err, archive.ErrDamaged) { // No listing shows this, so the next backup would share the objects.
		d.full.Store(true)
	}
	return to, err
}

// checkShareable also asks for the file's first piece, since a bucket that moves objects by their use lists none as cold.
func (d *Draft) checkShareable(ctx context.Context, f File) error {
	if err := d.listed.checkUnchanged(ctx, f); err != nil || f.Pieces() == 0 {
		return err
	}
	_, err := d.store.Stat(ctx, f.piece(0))
	return err
}

// copy checks the sum, since a server may copy rotten bytes, and then both sides would have them.
func (d *Draft) copy(ctx context.Context, from, to File) error {
	copier, canCopy := d.store.(objects.Copier)
	if !canCopy {
		i := -1
		return from.stream(ctx, d.store, func(piece []byte) error {
			i++
			return d.WritePiece(ctx, to, i, piece)
		})
	}
	for i := range from.Pieces() {
		if err := copier.Copy(ctx, from.piece(i), to.piece(i)); err != nil {
			return err
		}
	}
	if err := d.Check(ctx, to); err != nil {
		return fmt.Errorf("the copy of %s/%s.*: %w", d.store, from.Stem, err)
	}
	return nil
}

// Check reads a file that has been written or shared, and fails unless its sum is right.
func (d *Draft) Check(ctx context.Context, f File) error {
	return f.stream(ctx, d.store, func([]byte) error { return nil })
}

// View reads files that have been written or shared.
func (d *Draft) View(ctx context.Context, files []File) (*View, error) {
	return newView(ctx, d.store, d.Number, files)
}

// Finish makes the backup whole. The manifest must list just these files.
func (d *Draft) Finish(ctx context.Context, files []File, warn func(error)) error {
	end := record{Number: d.Number, Side: d.side, Full: d.full.Load(), Files: map[uint32]map[string]place{}}
	listed, err := listFiles(ctx, d.store)
	if err != nil {
		return err
	}
	tags, err := objects.AskEach(ctx, files, func(ctx context.Context, file File) (string, error) {
		if file.Tag != "" {
			return file.Tag, listed.checkUnchanged(ctx, file)
		}
		_, tag, err := listed.pieces(ctx, file)
		return tag, err
	})
	if err != nil {
		return err
	}
	for i, file := range files {
		if end.Files[file.Partition] == nil {
			end.Files[file.Partition] = map[string]place{}
		}
		end.Files[file.Partition][file.Name] = place{file.Stem, tags[i]}
	}
	if end.Manifest, err = api.EncodeJSON(d.manifest); err != nil {
		return err
	}
	var own []Pin
	if d.mark != 0 {
		own = append(own, Pin{d.mark, d.Number})
	}
	if _, err := writeHead(ctx, d.store, d.manifest.Layout, func(c contents) (bool, error) { return true, d.checkOwner(ctx, c) }, own...); err != nil {
		return err
	}
	d.mayBeWhole = true
	if err := objects.Put(ctx, d.store, nameOf(d.Number, ended), end.encode()); errors.Is(err, objects.ErrExists) {
		return d.errAbandoned()
	} else if err != nil {
		return fmt.Errorf("backup %d %w, after: %w", d.Number, ErrMayBeWhole, err)
	}
	if err := d.markWhole(ctx); err != nil {
		warn(fmt.Errorf("the backup is whole, but: %w", err))
	}
	return nil
}

func (d *Draft) markWhole(ctx context.Context) error {
	if err := objects.Put(ctx, d.store, nameOf(d.Number, whole), []byte("\n")); err != nil {
		return err
	}
	if errors.Is(findEnd(ctx, d.store, d.Number), objects.ErrMissing) { // Later backups and a prune have overtaken this.
		return d.store.Delete(ctx, nameOf(d.Number, whole))
	}
	return d.store.Delete(ctx, nameOf(d.Number, begun))
}

func (d *Draft) errAbandoned() error {
	return fmt.Errorf("a prune has taken backup %d for abandoned, since it wrote nothing for too long", d.Number)
}

// Abandon deletes what a draft has written, unless it may be whole. It makes room first, since the store may be full.
func (d *Draft) Abandon(ctx context.Context) error {
	if d.mayBeWhole {
		return nil
	}
	listed, err := listFiles(ctx, d.store)
	if err != nil {
		return err
	}
	var own []string
	for name := range listed.objects {
		if writer, _ := parsePiece(name); writer == d.Number {
			own = append(own, name)
		}
	}
	if err := objects.DeleteAll(ctx, d.store, own); err != nil {
		return err
	}
	return abandon(ctx, d.store, d.Number)
}

// Explain gives the reason behind a failure, if a prune has ended the draft and so deleted its objects.
func (d *Draft) Explain(ctx context.Context, err error) error {
	if errors.Is(err, archive.ErrDamaged) && findEnd(ctx, d.store, d.Number) == nil {
		return d.errAbandoned()
	}
	return err
}

// abandon ends a backup, unless it has ended. That record is never deleted, since the backup's command may only be frozen.
func abandon(ctx context.Context, store objects.Store, number int) error {
	if err := store.Create(ctx, nameOf(number, ended), record{Number: number}.encode()); err != nil && !errors.Is(err, objects.ErrExists) {
		return err
	}
	return store.Delete(ctx, nameOf(number, begun))
}

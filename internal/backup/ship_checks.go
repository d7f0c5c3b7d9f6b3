package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
)

const (
	// checksPerBase is how often the store is read back in the time between two bases, as far as the budget allows.
	checksPerBase = 24
	// checkShare is the part of the bases' rate that reading back may take.
	checkShare = 25
	// requestBytes is what each object counts for on top of its size, since requests are billed too.
	requestBytes = 32 << 10
)

// errNewBase ends the reading of what no restore of the newest mark needs any more.
var errNewBase = errors.New("there is a newer base")

// checkHead fails if the store has gone, or has passed to another cluster.
func (s *Shipper) checkHead(ctx context.Context) error {
	isNewest, lost := s.head.IsNewest(ctx, s.job.Store)
	if isNewest && lost == nil {
		return nil
	}
	head, err := catalog.ReadHead(ctx, s.job.Store)
	if err != nil {
		return err
	} else if head.Number == 0 {
		return lost
	}
	return s.followHead(head)
}

// followHead takes up a head, unless it is another cluster's.
func (s *Shipper) followHead(head catalog.Head) error {
	err := s.refuseStranger(head)
	if err == nil {
		s.head = head
	}
	return err
}

func (s *Shipper) refuseStranger(head catalog.Head) error {
	if id := s.currentJob().source.id; head.Cluster != "" && id != "" && head.Cluster != id {
		return fatal{catalog.Stranger(s.job.Store, head.Cluster, id)}
	}
	return nil
}

// checkEnd comes before each mark is stored. It gives errGap if the store has lost the mark before.
//
// A free number may be one that a prune has freed, as when the store was away at the start or this shipper was frozen.
// So without the mark before, only a new look tells where the archive ends.
func (s *Shipper) checkEnd(ctx context.Context) (gap, _ error) {
	newest := 0
	err := s.insist(ctx, func() error {
		gap = nil
		there, err := marks.Exists(ctx, s.job.Store, s.number)
		if err != nil {
			return err
		} else if err := s.checkHead(ctx); err != nil || there {
			return err
		}
		if s.last != nil {
			gap = fmt.Errorf("%w: the store has lost mark %d", errGap, s.number)
		}
		survey, err := marks.Look(ctx, s.job.Store)
		if err == nil {
			newest = survey.Newest
		}
		return err
	})
	if newest = max(newest, s.head.Mark); err == nil && newest > s.number {
		err = s.errTaken(newest)
	}
	return gap, err
}

// keepChecking reads back all that a restore of the newest mark would read, again and again.
func (s *Shipper) keepChecking(ctx context.Context) error {
	budget := rate.NewLimiter(rate.Limit(s.BytesPerS/checkShare), catalog.PieceBytes)
	for {
		due := time.Now().Add(max(s.BaseEvery/checksPerBase, s.MarkEvery))
		if err := s.check(ctx, budget); err != nil && ctx.Err() == nil && !errors.Is(err, errNewBase) {
			s.Logger.Warn("the archive was not read back", "error", err)
		}
		if err := sleep(ctx, time.Until(due)); err != nil {
			return err
		}
	}
}

// readBack is one pass over a base and the marks after it.
type readBack struct {
	*Shipper
	base   marks.Base
	budget *rate.Limiter
}

func (s *Shipper) check(ctx context.Context, budget *rate.Limiter) error {
	r := readBack{Shipper: s, budget: budget}
	var last *marks.Mark
	s.locked(func() {
		if s.isBased() {
			r.base, last = s.base, s.last
		}
	})
	if last == nil {
		return nil
	}
	both, ctx := errgroup.WithContext(ctx) // Neither waits for the other, which may take days.
	both.Go(func() error { return r.readBase(ctx) })
	both.Go(func() error { return r.readMarks(ctx, last.Number) })
	return both.Wait()
}

// spend follows each read.
func (r readBack) spend(ctx context.Context, bytes int64) (err error) {
	r.locked(func() {
		if r.shipped.CheckedBytes += bytes; r.Shipper.base != r.base {
			err = errNewBase
		}
	})
	for left := bytes + requestBytes; left > 0 && err == nil; left -= catalog.PieceBytes {
		err = r.budget.WaitN(ctx, int(min(left, catalog.PieceBytes)))
	}
	return err
}

func (r readBack) readBase(ctx context.Context) error {
	b, err := catalog.Open(ctx, r.job.Store, r.base.Backup)
	if err == nil {
		for _, file := range slices.Collect(b.Files()) {
			if err = b.Read(ctx, file.Partition, file.CopyFile, func(piece []byte) error { return r.spend(ctx, int64(len(piece))) }); err != nil {
				break
			}
		}
	}
	if !catalog.IsUnusable(err) && !errors.Is(err, catalog.ErrNoBackup) {
		return err
	}
	defer r.dropBase(time.Time{}, true, err) // That ends the pass, so the note comes first.
	if !errors.Is(err, archive.ErrDamaged) {
		return nil
	}
	return r.base.NoteSpoiled(ctx, r.job.Store)
}

func (r readBack) readMarks(ctx context.Context, last int) error {
	var sound time.Time
	for number := r.base.Mark.Number; number <= last; number++ {
		m, err := r.readMark(ctx, number)
		if catalog.IsUnusable(err) {
			if stale := r.spend(ctx, 0); stale != nil { // A prune may have taken the mark.
				return stale
			}
			defer r.dropBase(sound, false, err)
			if !errors.Is(err, archive.ErrDamaged) {
				return nil
			}
			return marks.NoteSpoiled(ctx, r.job.Store, number)
		} else if err != nil {
			return err
		}
		sound = m.Time()
	}
	return nil
}

func (r readBack) readMark(ctx context.Context, number int) (*marks.Mark, error) {
	m, err := marks.Read(ctx, r.job.Store, number)
	if err != nil {
		return nil, err
	}
	if number > r.base.Mark.Number {
		for _, pack := range m.Packs {
			if err := pack.Check(ctx, r.job.Store, number); err != nil {
				return nil, err
			}
			if err := r.spend(ctx, pack.Size); err != nil {
				return nil, err
			}
		}
	}
	return m, r.spend(ctx, 0)
}

// dropBase asks for a new base, unless this one has been replaced. Until that is whole, nothing after an instant counts as restorable.
func (r readBack) dropBase(sound time.Time, isItsOwn bool, damage error) {
	r.locked(func() {
		if r.Shipper.base == r.base {
			r.Logger.Warn("the archive is damaged, so a new base follows", "error", damage)
			r.Shipper.base, r.needsFull, r.shipped.Restorable = marks.Base{}, isItsOwn, sound
			r.shipped.Damages++
		}
	})
}

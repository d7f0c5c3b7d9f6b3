package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
)

const (
	// maxBaseRest is the longest wait after a base that has failed. The wait begins as that between marks, and doubles.
	maxBaseRest = 5 * time.Minute
	// pruneEvery is how often a prune comes besides those after a base.
	pruneEvery = time.Hour
)

// cutWish asks for the cut of the backup with a number.
type cutWish struct {
	backup int
	// cut has room for its one outcome.
	cut chan outcome
	// stored hears when the mark is in the store, or never will be.
	stored func(*marks.Mark, error)
}

type outcome struct {
	mark *marks.Mark
	err  error
}

// isBased tells whether the last mark can be restored. The caller holds mu.
func (s *Shipper) isBased() bool {
	return s.base.Mark != nil && s.last != nil && s.base.Mark.Since == s.last.Since
}

// whyBase is empty unless a base is due.
func (s *Shipper) whyBase() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !s.isBased():
		return "the newest marks have none"
	case s.base.Mark.Manifest.Format != s.last.Manifest.Format:
		return "the format was raised"
	case s.last.Time().Sub(s.base.Mark.Time()) >= s.BaseEvery:
		return "the last is old"
	}
	return ""
}

// keepBasing takes one base at a time, while the marks go on.
func (s *Shipper) keepBasing(ctx context.Context) error {
	for rest := s.MarkEvery; ; {
		select {
		case <-s.wakeBases:
		case <-ctx.Done():
			return ctx.Err()
		}
		reason := s.whyBase()
		if reason == "" {
			continue
		}
		s.Logger.Info("taking a base", "reason", reason)
		err := s.takeBase(ctx)
		wake(s.wakePrunes) // After a failure too, since the store may be full.
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, catalog.ErrStranger):
			return err
		case err == nil:
			rest = s.MarkEvery
			continue
		}
		s.locked(func() { s.shipped.FailedBases++ })
		s.Logger.Warn("the base has failed", "error", err, "retry", rest)
		if err := sleep(ctx, rest); err != nil {
			return err
		}
		rest = min(2*rest, maxBaseRest)
	}
}

func (s *Shipper) takeBase(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var stored chan *marks.Mark // of the last cut
	var base *marks.Mark
	j := s.currentJob()
	s.locked(func() { j.Full, s.isBasing = s.needsFull, true })
	defer s.locked(func() { s.isBasing = false })
	survey, err := marks.Look(ctx, j.Store) // An earlier shipper may have found the damage.
	if err != nil {
		return err
	}
	j.Full = j.Full || len(survey.Bases) > 0 && survey.Bases[len(survey.Bases)-1].Spoiled
	j.Progress = func(p Progress) {
		if p.Warning != nil {
			s.Logger.Warn("the base has met trouble", "error", p.Warning)
		}
	}
	j.base = &basing{
		cut: func(ctx context.Context, backup int) (*api.Manifest, int, error) {
			own := make(chan *marks.Mark, 1)
			stored = own
			wish := cutWish{backup, make(chan outcome, 1), func(m *marks.Mark, err error) {
				if err != nil {
					fail(err)
				} else {
					own <- m
				}
			}}
			select {
			case s.cuts <- wish:
			case <-ctx.Done():
				return nil, 0, ctx.Err()
			}
			cut := <-wish.cut
			if cut.err != nil {
				return nil, 0, cut.err
			}
			return proto.CloneOf(cut.mark.Manifest), cut.mark.Number, nil
		},
		awaitMark: func() error {
			select {
			case base = <-stored:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		},
	}
	taken, err := j.Take(ctx, s.BytesPerS)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	s.Logger.Info("the base is whole", "backup", taken.Number, "mark", base.Number)
	s.locked(func() {
		s.base, s.shipped.Based = marks.Base{Backup: taken.Number, Mark: base}, base.Time()
		s.needsFull = s.needsFull && !j.Full
		if s.shipped.Bases++; s.isBased() {
			s.shipped.Restorable = s.last.Time()
		} else if s.shipped.Restorable.Before(base.Time()) {
			s.shipped.Restorable = base.Time()
		}
	})
	return nil
}

// basing makes a backup the base of an archive.
type basing struct {
	// cut takes the place of the backup's own, and gives the number of its mark too.
	cut func(ctx context.Context, backup int) (*api.Manifest, int, error)
	// awaitMark comes before the backup is made whole.
	awaitMark func() error
}

// keepPruning does not wait for a mark to be stored, since a full store may take none before a prune.
func (s *Shipper) keepPruning(ctx context.Context) error {
	select {
	case <-s.owns:
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := s.prune(ctx); errors.As(err, new(fatal)) || ctx.Err() != nil {
			return err
		} else if err != nil {
			s.Logger.Warn("the archive was not pruned", "error", err)
		}
		select {
		case <-s.wakePrunes:
		case <-time.After(pruneEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// prune counts back from the newest mark, so that an archive which has fallen behind does not shrink. It also finds a base or a mark that has gone.
func (s *Shipper) prune(ctx context.Context) error {
	var last *marks.Mark
	var base marks.Base
	if s.locked(func() { last, base = s.last, s.base }); last == nil {
		return nil
	}
	survey, err := marks.Look(ctx, s.job.Store)
	if err != nil {
		return err
	}
	if err := s.checkOwner(ctx); err != nil {
		return err
	}
	found, err := survey.BaseOf(ctx, last)
	if err != nil {
		return err
	}
	if found.Mark == nil && base.Mark != nil && base.Mark.Since == last.Since {
		readBack{Shipper: s, base: base}.dropBase(time.Time{}, false, errors.New("the store has lost a base or a mark"))
	}
	now := min(time.Now().UnixMilli(), last.Manifest.TimeMs) // One wrong clock deletes nothing.
	return survey.Prune(ctx, time.UnixMilli(now).Add(-s.Keep), func(err error) { s.Logger.Warn("a prune has found damage", "error", err) })
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
)

// LossError says what a restore would give up. With Job.AcceptLoss it is only a warning.
type LossError struct{ error }

// instant is what a restore takes from a store: a mark, or else the backup with a number.
type instant struct {
	survey *marks.Survey
	target marks.Target
	backup int
}

// giveUp lets a restore go on only if the operator has accepted the loss.
func (j Job) giveUp(format string, args ...any) error {
	loss := fmt.Errorf(format, args...)
	if !j.AcceptLoss {
		return LossError{loss}
	}
	j.meter("", 0).warn(loss)
	return nil
}

// findInstant gives the newest mark or backup up to At.
func (j Job) findInstant(ctx context.Context) (instant, error) {
	if j.Number != 0 && j.At.IsZero() {
		return instant{backup: j.Number}, j.checkBareBase(ctx)
	}
	survey, err := marks.Look(ctx, j.Store)
	if err != nil {
		return instant{}, err
	}
	target, noMark := survey.Find(ctx, j.At, j.Number)
	if noMark != nil && (j.Number != 0 || !errors.Is(noMark, marks.ErrNoInstant)) {
		return instant{}, blameReplay(noMark)
	}
	backup, err := j.newestBackup(ctx)
	if err != nil && survey.Newest > 0 {
		return instant{}, blameReplay(err)
	} else if err != nil {
		return instant{}, err
	}
	found, owner := instant{survey: survey, target: target}, survey.Head.Cluster
	var restored time.Time
	var cluster string
	switch {
	case backup != nil && (noMark != nil || outdates(backup, target, owner)):
		found, restored, cluster = instant{backup: backup.Number}, time.UnixMilli(backup.Manifest.TimeMs), backup.Manifest.Layout.ClusterId
	case noMark == nil:
		restored, cluster = target.Mark.Time(), target.Mark.Cluster()
	case j.At.IsZero():
		return instant{}, fmt.Errorf("%s has no whole backup", j.Store)
	default:
		return instant{}, noMark
	}
	if later := target.Later; later != nil && later.Time().After(restored) && (later.Cluster() == cluster || later.Cluster() == cmp.Or(owner, later.Cluster())) {
		return found, j.giveUp("the archive has a gap, and no whole base after it: it would restore %s, and give up the %v until its mark of %s",
			marks.Stamp(restored), later.Time().Sub(restored), marks.Stamp(later.Time()))
	}
	if early := j.At.Sub(restored); !j.At.IsZero() && early > marks.LongPause(found.target.Mark) {
		return found, j.giveUp("%s falls into a gap, or after the store's end: it would restore %s, and give up the %v between them",
			marks.Stamp(j.At), marks.Stamp(restored), early)
	}
	return found, nil
}

// outdates tells whether a backup is to be preferred. A cluster that has lost the store may have made marks since.
func outdates(backup *catalog.Backup, target marks.Target, owner string) bool {
	cluster := target.Mark.Cluster()
	hasLostStore := cluster != owner && cluster != backup.Manifest.Layout.ClusterId && backup.Number > target.Base.Backup
	return hasLostStore || backup.Manifest.TimeMs > target.Mark.Manifest.TimeMs
}

// newestBackup gives the last up to At, or nil. Without At, it never takes an older one for a newest that is damaged.
func (j Job) newestBackup(ctx context.Context) (*catalog.Backup, error) {
	if j.Number != 0 {
		return nil, nil
	}
	for b, err := range catalog.Backups(ctx, j.Store) {
		switch {
		case errors.Is(err, archive.ErrDamaged) && !j.At.IsZero():
		case err != nil, j.At.IsZero(), b.Manifest.TimeMs <= j.At.UnixMilli():
			return b, err
		}
	}
	return nil, nil
}

// checkBareBase stops an operator who names a base, and means the marks after it.
func (j Job) checkBareBase(ctx context.Context) error {
	survey, err := marks.Look(ctx, j.Store)
	if err != nil {
		return err
	}
	for _, base := range survey.Bases {
		if base.Backup == j.Number && base.Mark.Number < survey.Newest {
			return j.giveUp("backup %d is a base of the archive, and without --at none of the %d marks after it is replayed: it would restore %s",
				j.Number, survey.Newest-base.Mark.Number, marks.Stamp(base.Mark.Time()))
		}
	}
	return nil
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
)

// LossError says what a restore would give up. With Job.AcceptLoss it is only a warning.
type LossError struct{ error }

// ErrGivenBack is about a store that has returned to a cluster, and whose newest instant is still the other's.
var ErrGivenBack = errors.New(`name an instant with --at or --backup: "keelson archive status" and "keelson backup ls" show whose each is`)

// instant is what a restore takes from a store: a mark, or else the backup with a number.
type instant struct {
	survey *marks.Survey
	target marks.Target
	backup int
}

// giveUp lets a restore go on only if the operator has accepted the loss.
func (j Job) giveUp(loss error) error {
	if loss == nil {
		return nil
	} else if !j.AcceptLoss {
		return LossError{loss}
	}
	j.meter("", 0).warn(loss)
	return nil
}

// findInstant gives the newest mark or backup up to At.
func (j Job) findInstant(ctx context.Context) (instant, error) {
	if err := catalog.FindWitness(ctx, j.Store); err != nil {
		return instant{}, err
	}
	if j.Number != 0 && j.At.IsZero() {
		return instant{backup: j.Number}, j.checkBareBase(ctx)
	}
	survey, err := marks.Look(ctx, j.Store)
	if err != nil {
		return instant{}, err
	}
	target, noMark := survey.Find(ctx, j.At, j.Number)
	isDamaged := errors.Is(noMark, archive.ErrDamaged)
	if noMark != nil && (j.Number != 0 || !isDamaged && !errors.Is(noMark, marks.ErrNoInstant)) {
		return instant{}, blameReplay(noMark)
	}
	backup, err := j.newestBackup(ctx)
	if err != nil && survey.Newest > 0 {
		return instant{}, blameReplay(err)
	} else if err != nil {
		return instant{}, err
	}
	if isDamaged { // That matters, unless the backup is known to be newer than the marks.
		if last, err := survey.Search(ctx, j.At); err != nil || backup == nil || backup.Manifest.TimeMs <= last.Manifest.TimeMs {
			return instant{}, blameReplay(noMark)
		}
		target = marks.Target{}
	}
	found := instant{survey: survey, target: target}
	if noMark == nil && backup != nil {
		if isOutdated, err := j.outdates(ctx, backup, found); err != nil {
			return instant{}, err
		} else if !isOutdated {
			backup = nil
		}
	}
	switch {
	case backup != nil:
		return instant{backup: backup.Number}, j.checkLoss(ctx, found, backup.Manifest, backup.Number)
	case noMark == nil:
		return found, j.checkLoss(ctx, found, target.Mark.Manifest, target.Base.Backup)
	case j.At.IsZero():
		return instant{}, fmt.Errorf("%s has no whole backup", j.Store)
	}
	return instant{}, noMark
}

// outdates tells whether a backup is to be preferred. A cluster that has lost the store may have made marks since.
func (j Job) outdates(ctx context.Context, backup *catalog.Backup, found instant) (bool, error) {
	mark := found.target.Mark
	if backup.Manifest.TimeMs > mark.Manifest.TimeMs {
		return true, nil
	} else if mark.Cluster() == backup.Manifest.Layout.ClusterId || backup.Number <= found.target.Base.Backup {
		return false, nil
	}
	hasOwned, err := found.survey.Head.HasOwnedSince(ctx, j.Store, mark.Cluster(), backup.Number)
	return !hasOwned, err
}

// checkLoss compares what is wanted with what would be restored, which rests on the backup with a number.
func (j Job) checkLoss(ctx context.Context, found instant, manifest *api.Manifest, backup int) error {
	restored, head := time.UnixMilli(manifest.TimeMs), found.survey.Head
	loss, err := j.findLoss(ctx, found, manifest, backup)
	if err != nil || loss == nil && !j.At.IsZero() {
		return err
	}
	// The operator has not named this instant, so it must not be that of a cluster from which the store was taken back.
	if cluster := manifest.Layout.ClusterId; j.Number == 0 && head.WasTakenBackFrom(cluster) {
		return fmt.Errorf("%s has been given back, is now of cluster %s, and this would restore %s of cluster %s: %w",
			j.Store, head.Cluster, marks.Stamp(restored), cluster, ErrGivenBack)
	}
	return j.giveUp(loss)
}

func (j Job) findLoss(ctx context.Context, found instant, manifest *api.Manifest, backup int) (loss, err error) {
	restored, head := time.UnixMilli(manifest.TimeMs), found.survey.Head
	if later := found.target.Later; later != nil && later.Time().After(restored) {
		counts := head.Cluster == "" || later.Cluster() == manifest.Layout.ClusterId
		if !counts {
			if counts, err = head.HasOwnedSince(ctx, j.Store, later.Cluster(), backup); err != nil {
				return nil, err
			}
		}
		if counts {
			return fmt.Errorf("the archive has a gap, and no whole base after it: it would restore %s, and give up the %v until its mark of %s",
				marks.Stamp(restored), later.Time().Sub(restored), marks.Stamp(later.Time())), nil
		}
	}
	if !j.At.After(restored) {
		return nil, nil
	}
	mark, early := found.target.Mark, j.At.Sub(restored)
	isGap := early > marks.LongPause(mark)
	if !isGap && mark != nil {
		if isGap, err = found.survey.IsGapAfter(ctx, mark); err != nil {
			return nil, blameReplay(err)
		}
	}
	if isGap {
		return fmt.Errorf("%s falls into a gap, or after the store's end: it would restore %s, and give up the %v between them",
			marks.Stamp(j.At), marks.Stamp(restored), early), nil
	}
	return nil, nil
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
			return j.giveUp(fmt.Errorf("backup %d is a base of the archive, and without --at none of the %d marks after it is replayed: it would restore %s",
				j.Number, survey.Newest-base.Mark.Number, marks.Stamp(base.Mark.Time())))
		}
	}
	return nil
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
)

// maxPulse is the longest between the signs of a shipper's life, however far apart its marks are.
const maxPulse = 5 * time.Second

// A shipper beats once a sign is a quarter late, and is taken for dead once the beat is twice as late as that.
func beatAfter(markEvery time.Duration) time.Duration { return min(markEvery, maxPulse) * 5 / 4 }

func deadAfter(markEvery time.Duration) time.Duration { return 2 * beatAfter(markEvery) }

// keepBeating tells spares that this shipper is at work, though its next mark is late or not due.
// One that fails to read the logs or to store them falls silent, since a spare may do better.
// So does one that gets no mark from the cluster, unless it has a base under way.
func (s *Shipper) keepBeating(ctx context.Context) error {
	var pulse marks.Pulse
	for every := beatAfter(s.MarkEvery); ; {
		var mark int
		var signAt time.Time
		var isAtWork bool
		s.locked(func() {
			mark, signAt, isAtWork = s.number, s.signAt, (s.isMarking || s.isBasing) && !s.isStuck && s.failedWrites == 0
		})
		wait := every - time.Since(signAt)
		if wait <= 0 {
			if mark != pulse.Mark {
				pulse = marks.Pulse{Mark: mark}
			}
			if wait = every; isAtWork && mark > 0 {
				pulse, _ = s.beat(ctx, pulse) // The marks tell of a store that fails.
			}
		}
		if err := sleep(ctx, wait); err != nil {
			return err
		}
	}
}

// beat comes after the last that there is, which an earlier shipper may have left.
func (s *Shipper) beat(ctx context.Context, after marks.Pulse) (marks.Pulse, error) {
	head, err := catalog.ReadHead(ctx, s.job.Store)
	if err := cmp.Or(err, s.refuseStranger(head)); err != nil { // It would keep out the new owner's shipper.
		return after, err
	}
	latest, err := after.Latest(ctx, s.job.Store)
	if err != nil || latest.Mark != after.Mark {
		return after, err
	}
	return latest.Beat(ctx, s.job.Store)
}

// isStalled tries a beat. A server that has just started may answer reads and hold up writes, which silences a shipper that lives.
func (s *Shipper) isStalled(ctx context.Context, pulse *marks.Pulse) bool {
	began := time.Now()
	var err error
	*pulse, err = pulse.Beat(ctx, s.job.Store)
	return err != nil || time.Since(began) > retryRest
}

// awaitTurn returns once the store has answered for a while, and shown no sign of another shipper's life.
// It tells whether there have been any marks since the last that this one knows.
func (s *Shipper) awaitTurn(ctx context.Context, isSpare bool) (hasMoved bool, _ error) {
	patience, other := deadAfter(s.MarkEvery), "unknown"
	if s.last != nil {
		patience, other = deadAfter(s.last.Every()), s.last.Shipper
	}
	waitAsSpare := func() {
		patience = cmp.Or(s.SpareAfter, deadAfter(maxPulse))
		s.locked(func() { s.shipped.IsSpare = true })
		s.Logger.Info("another shipper is writing to the archive, so this one waits as a spare", "other", other, "takes_over_after", patience)
	}
	defer s.locked(func() { s.shipped.IsSpare = false })
	if isSpare {
		waitAsSpare()
	}
	pulse, isFirst, wasStalled := marks.Pulse{Mark: s.number}, true, false
	for since := time.Now(); ; isFirst = false {
		asked := time.Now()
		latest, err := pulse.Latest(ctx, s.job.Store)
		if err == nil {
			err = s.checkHead(ctx)
		}
		switch {
		case errors.Is(err, catalog.ErrStranger), ctx.Err() != nil:
			return false, err
		case err != nil:
			s.Logger.Warn("the store has failed", "error", err)
			since = time.Now()
		case latest != pulse:
			if !isSpare && (!isFirst || latest.Mark != pulse.Mark) { // The beats that are there at first may be old.
				isSpare = true
				waitAsSpare()
			}
			pulse, since, wasStalled = latest, time.Now(), false
		case asked.Sub(since) < patience:
		case isSpare && !wasStalled && s.isStalled(ctx, &pulse): // Only once, since a full store needs a shipper to prune it.
			wasStalled, since = true, time.Now()
		default:
			return max(pulse.Mark, s.head.Mark) != s.number, nil
		}
		if err := sleep(ctx, min(retryRest, patience/8)); err != nil {
			return false, err
		}
	}
}

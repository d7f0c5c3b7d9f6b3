package marks

import (
	"context"
	"errors"

	"keelson.dev/keelson/internal/backup/archive"
)

// Span is marks in a row, with no long pause between them, that can all be restored as far as is known.
type Span struct {
	First, Last *Mark
	// Backups has the numbers of the bases from which they are replayed.
	Backups []int
}

// Spans gives the newest first. It passes over marks that are missing or damaged, and tells of them.
func (s *Survey) Spans(ctx context.Context) (spans []Span, damage []error, err error) {
	for {
		spans, damage, err = s.findSpans(ctx)
		if len(damage) == 0 || !s.IsPruned(ctx, s.Bases[0]) { // A prune gives up the oldest base before any mark.
			return spans, damage, err
		}
		if s, err = Look(ctx, s.store); err != nil {
			return nil, nil, err
		}
	}
}

// IsGapAfter tells whether a later mark begins another span.
func (s *Survey) IsGapAfter(ctx context.Context, m *Mark) (bool, error) {
	if m.Number == s.Newest {
		return false, nil
	}
	next, err := s.Read(ctx, m.Number+1)
	if err != nil {
		return false, err
	}
	return next.Since > m.Number || next.Time().Sub(m.Time()) > LongPause(m), nil
}

func (s *Survey) findSpans(ctx context.Context) (spans []Span, damage []error, err error) {
	if len(s.Bases) == 0 {
		return nil, nil, nil
	}
	for _, base := range s.Bases {
		if base.Spoiled {
			damage = append(damage, archive.Damaged("a shipper has found backup %d in %s, which is a base, unreadable", base.Backup, s.store))
		}
	}
	oldest := s.Bases[0].Mark.Number
	missing, err := s.missing(ctx, oldest, s.Newest)
	if err != nil {
		return nil, nil, err
	}
	for number := s.Newest; number >= oldest; number-- {
		last, err := s.Read(ctx, number)
		if err == nil && s.spoiled[number] {
			err = archive.Damaged("a shipper has found mark %d in %s, or its log, unreadable", number, s.store)
		}
		if errors.Is(err, archive.ErrDamaged) {
			for damage = append(damage, err); missing[number-1]; {
				number--
			}
			continue
		} else if err != nil {
			return nil, nil, err
		}
		reach := number // Nothing is lacking from this mark on.
		for reach > max(last.Since, oldest) && !missing[reach-1] && !s.spoiled[reach-1] {
			reach--
		}
		number = max(reach, last.Steady)
		span, first := Span{Last: last}, 0
		for _, base := range s.soundBases() {
			switch n := base.Mark.Number; {
			case n < reach || n > last.Number:
			case n <= number || first == 0:
				span.Backups, first = []int{base.Backup}, max(n, number)
			default:
				span.Backups = append(span.Backups, base.Backup)
			}
		}
		if first == 0 {
			continue
		}
		if span.First, err = s.Read(ctx, first); errors.Is(err, archive.ErrDamaged) {
			damage = append(damage, err)
		} else if err != nil {
			return nil, nil, err
		} else {
			spans = append(spans, span)
		}
	}
	return spans, damage, nil
}

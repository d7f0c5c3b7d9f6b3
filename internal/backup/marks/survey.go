package marks

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
)

// Survey is an archive as a listing has shown it. Any goroutine may use it.
type Survey struct {
	// Newest is the highest number of a mark, or 0.
	Newest int
	// Bases are those that are whole, the oldest first.
	Bases []Base
	// Damage has a reason for each base whose record or mark cannot be read.
	Damage []error

	store objects.Store
	sizes map[int]int64
	pins  []catalog.Pin
	// damagedBases has the same as Damage, by the number of the base's mark.
	damagedBases map[int]error
}

// Base is a backup and the mark at its cut.
type Base struct {
	Backup int
	Mark   *Mark
}

// Look lists the marks, and reads the records and the marks of the bases.
func Look(ctx context.Context, store objects.Store) (*Survey, error) {
	s := &Survey{store: store, sizes: map[int]int64{}, damagedBases: map[int]error{}}
	listed, err := store.List(ctx, marksGroup)
	if err != nil {
		return nil, err
	}
	for _, object := range listed {
		if number := numberOf(object.Name); number != 0 && object.Name == nameOf(number) {
			s.sizes[number], s.Newest = object.Size, max(s.Newest, number)
		}
	}
	if s.pins, err = catalog.Pins(ctx, store); err != nil {
		return nil, err
	}
	for pin, err := range catalog.ReadPinned(ctx, store, s.pins) {
		var mark *Mark
		if err == nil && pin.Mark <= s.Newest { // Otherwise its mark is yet to be stored.
			mark, err = s.Read(ctx, pin.Mark)
		}
		switch {
		case errors.Is(err, archive.ErrDamaged):
			s.Damage, s.damagedBases[pin.Mark] = append(s.Damage, err), err
		case err != nil:
			return nil, err
		case mark != nil && mark.Manifest.Backup == pin.ID: // A shipper that has failed may leave a pin whose numbers others take.
			s.Bases = append(s.Bases, Base{pin.Backup, mark})
		}
	}
	if err := s.findUnpinned(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

// findUnpinned adds the newest bases if their pins are lost. They would pass for plain backups, and a restore would stop at them.
// Older ones without a pin are what a prune has given up.
func (s *Survey) findUnpinned(ctx context.Context) error {
	if s.Newest == 0 {
		return nil
	}
	pinned := len(s.Bases)
	for b, err := range catalog.Backups(ctx, s.store) {
		if errors.Is(err, archive.ErrDamaged) {
			continue
		} else if err != nil {
			return err
		} else if pinned > 0 && b.Number <= s.Bases[pinned-1].Backup {
			break
		}
		mark, err := s.lastUpTo(ctx, time.UnixMilli(b.Manifest.TimeMs))
		if err != nil {
			return err
		} else if mark != nil && mark.Manifest.Backup == b.Manifest.Backup {
			s.Bases = slices.Insert(s.Bases, pinned, Base{b.Number, mark})
		}
	}
	return nil
}

// Read gives a mark that should exist.
func (s *Survey) Read(ctx context.Context, number int) (*Mark, error) {
	where := fmt.Sprintf("%s/%s", s.store, nameOf(number))
	size, listed := s.sizes[number]
	if !listed {
		return nil, archive.Damaged("%s is missing", where)
	} else if size == 0 || size > maxMarkBytes {
		return nil, archive.Damaged("%s has %d bytes", where, size)
	}
	data, err := readWhole(ctx, s.store, nameOf(number), size)
	if err != nil {
		return nil, err
	}
	return decode(where, number, data)
}

// BaseOf gives the latest base from which the listed marks lead to one, if there is any.
func (s *Survey) BaseOf(m *Mark) (Base, bool) {
	first := s.firstBefore(m)
	for _, base := range slices.Backward(s.Bases) {
		if first <= base.Mark.Number && base.Mark.Number <= m.Number {
			return base, true
		}
	}
	return Base{}, false
}

// firstBefore is the number of the first mark in a stretch from which all are listed, up to m.
func (s *Survey) firstBefore(m *Mark) int {
	first := m.Number
	for first > m.Since && s.sizes[first-1] != 0 {
		first--
	}
	return first
}

// Span is marks in a row that can all be restored, as far as a listing shows.
type Span struct {
	First, Last *Mark
	// Backups has the numbers of its bases.
	Backups []int
}

// Spans gives the newest first. It passes over marks that are missing or cannot be read, and tells of them.
func (s *Survey) Spans(ctx context.Context) (spans []Span, damage []error, err error) {
	for number := s.Newest; len(s.Bases) > 0 && number >= s.Bases[0].Mark.Number; number-- {
		last, err := s.Read(ctx, number)
		if errors.Is(err, archive.ErrDamaged) {
			for damage = append(damage, err); number > s.Bases[0].Mark.Number && s.sizes[number-1] == 0; {
				number--
			}
			continue
		} else if err != nil {
			return nil, nil, err
		}
		number = s.firstBefore(last)
		span := Span{Last: last}
		for _, base := range s.Bases {
			if number <= base.Mark.Number && base.Mark.Number <= last.Number {
				if span.Backups = append(span.Backups, base.Backup); span.First == nil {
					span.First = base.Mark
				}
			}
		}
		if span.First != nil {
			spans = append(spans, span)
		}
	}
	return spans, damage, nil
}

// Target is a mark, and the base to replay it from.
type Target struct {
	Mark *Mark
	Base Base
	// Later is set if that mark was asked for, but follows a gap and has no whole base.
	Later *Mark
}

// Find gives the last mark at or before a time, or with the zero time the newest. Unless backup is 0, it names the base.
// Find passes over marks that have never had a base, and says so. It never passes over damage.
func (s *Survey) Find(ctx context.Context, at time.Time, backup int) (t Target, err error) {
	if len(s.Bases) == 0 {
		return t, errors.Join(append(s.Damage, fmt.Errorf(`%s has no archive with a whole base: see "keelson backup ls"`, s.store))...)
	}
	wanted, err := s.search(ctx, at)
	if err != nil {
		return t, err
	}
	for t.Mark = wanted; ; t.Later = wanted {
		bases := slices.DeleteFunc(slices.Clone(s.Bases), func(b Base) bool { return b.Mark.Number > t.Mark.Number || backup != 0 && b.Backup != backup })
		if len(bases) > 0 && bases[len(bases)-1].Mark.Number >= t.Mark.Since {
			if t.Base = bases[len(bases)-1]; s.firstBefore(t.Mark) > t.Base.Mark.Number {
				_, err = s.Read(ctx, s.firstBefore(t.Mark)-1)
			}
			return t, err
		}
		if backup != 0 {
			return t, fmt.Errorf(`backup %d is no base for the mark of %s: see "keelson archive status"`, backup, stamp(t.Mark.Time()))
		}
		for number, err := range s.damagedBases {
			if t.Mark.Since <= number && number <= t.Mark.Number {
				return t, err
			}
		}
		if len(bases) == 0 {
			return t, s.errTooEarly(at)
		}
		if t.Mark, err = s.Read(ctx, t.Mark.Since-1); err != nil {
			return t, err
		}
	}
}

// search reads few marks, and minds a damaged one only if that may be the answer.
func (s *Survey) search(ctx context.Context, at time.Time) (found *Mark, err error) {
	if at.IsZero() {
		return s.Read(ctx, s.Newest)
	}
	if found, err = s.lastUpTo(ctx, at); err != nil {
		return nil, err
	}
	if found == nil {
		return nil, errors.Join(append(s.Damage, s.errTooEarly(at))...)
	}
	if found.Number < s.Newest && found.Time().Before(at) {
		if _, err := s.Read(ctx, found.Number+1); err != nil {
			return nil, fmt.Errorf("%w\nThe mark before it is of %s", err, stamp(found.Time()))
		}
	}
	return found, nil
}

// lastUpTo passes over damaged marks, and gives nil if all others are later.
func (s *Survey) lastUpTo(ctx context.Context, at time.Time) (found *Mark, _ error) {
	for numbers := slices.Sorted(maps.Keys(s.sizes)); len(numbers) > 0; {
		i := len(numbers) / 2
		switch m, err := s.Read(ctx, numbers[i]); {
		case errors.Is(err, archive.ErrDamaged):
			numbers = slices.Delete(numbers, i, i+1)
		case err != nil:
			return nil, err
		case m.Time().After(at):
			numbers = numbers[:i]
		default:
			found, numbers = m, numbers[i+1:]
		}
	}
	return found, nil
}

func (s *Survey) errTooEarly(at time.Time) error {
	return fmt.Errorf("%s begins at %s, which is after %s", s.store, stamp(s.Bases[0].Mark.Time()), stamp(at))
}

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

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

// ErrNoInstant means that an archive has nothing to restore up to a time, and that no damage is the reason.
var ErrNoInstant = errors.New(`see "keelson archive status" and "keelson backup ls"`)

// Survey is an archive at one time. Any goroutine may use it.
type Survey struct {
	Head catalog.Head
	// Newest is the highest number of a mark, or 0.
	Newest int
	// Bases are those that are whole, the oldest first.
	Bases []Base
	// Damage has a reason for each base whose record or mark cannot be read.
	Damage []error

	store objects.Store
	// sizes and spoiled are what a list has shown of the marks.
	sizes   map[int]int64
	spoiled map[int]bool
	pins    []catalog.Pinned
	// damagedBases has the same as Damage, by the number of the base's mark.
	damagedBases map[int]error
}

// Base is a backup and the mark at its cut.
type Base struct {
	Backup, Side int
	Mark         *Mark
	// Spoiled is set if a shipper has found it damaged. Only a restore that has no other, or is told to, still tries it.
	Spoiled bool
}

func (s *Survey) soundBases() []Base {
	return slices.DeleteFunc(slices.Clone(s.Bases), func(b Base) bool { return b.Spoiled })
}

// Look reads the records and the marks of the bases, and follows the marks to their end.
func Look(ctx context.Context, store objects.Store) (*Survey, error) {
	s, err := lookOnce(ctx, store)
	if err == nil && s.Head.Number == 0 && s.Newest > 0 { // The store may have been away at first, before anything could bear witness.
		return lookOnce(ctx, store)
	}
	return s, err
}

func lookOnce(ctx context.Context, store objects.Store) (_ *Survey, err error) {
	s := &Survey{store: store, sizes: map[int]int64{}, spoiled: map[int]bool{}, damagedBases: map[int]error{}}
	if s.Head, s.pins, err = catalog.ReadPinned(ctx, store); err != nil {
		return nil, err
	}
	if err := s.findNewest(ctx); err != nil {
		return nil, err
	}
	for _, pin := range s.pins {
		if err := s.addBase(ctx, pin); err != nil {
			return nil, err
		}
	}
	if err := s.findUnpinned(ctx); err != nil {
		return nil, err
	}
	for i, base := range s.Bases {
		if s.Bases[i].Spoiled, err = objects.Exists(ctx, store, nameOf(base.Mark.Number)+rottenSuffix); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Survey) findNewest(ctx context.Context) error {
	listed, err := s.store.List(ctx, marksGroup)
	if err != nil {
		return err
	}
	s.Newest = s.Head.Mark
	for _, object := range listed {
		switch number := numberOf(object.Name); object.Name {
		case nameOf(number):
			s.sizes[number], s.Newest = object.Size, max(s.Newest, number)
		case nameOf(number) + spoiledSuffix:
			s.spoiled[number] = true
		}
	}
	for _, pin := range s.pins {
		if pin.Mark <= s.Newest {
			continue
		}
		if there, err := Exists(ctx, s.store, pin.Mark); err != nil {
			return err
		} else if there {
			s.Newest = pin.Mark
		}
	}
	s.Newest, err = objects.LastAfter(ctx, s.store, s.Newest, nameOf)
	return err
}

func (s *Survey) addBase(ctx context.Context, pin catalog.Pinned) error {
	var mark *Mark
	err := pin.Damage
	if pin.Whole != nil && pin.Mark <= s.Newest { // Otherwise its mark is yet to be stored.
		mark, err = s.Read(ctx, pin.Mark)
	}
	switch {
	case errors.Is(err, archive.ErrDamaged):
		isKept, unknown := pin.Exists(ctx, s.store) // A prune may have given it up meanwhile.
		if isKept {
			s.Damage, s.damagedBases[pin.Mark] = append(s.Damage, err), err
		}
		return unknown
	case mark != nil && mark.Manifest.Backup == pin.Whole.Manifest.Backup: // A shipper that has failed may leave a pin whose numbers others take.
		s.Bases = append(s.Bases, Base{Backup: pin.Backup, Side: pin.Whole.Side, Mark: mark})
	}
	return err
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
			s.Bases = slices.Insert(s.Bases, pinned, Base{Backup: b.Number, Side: b.Side, Mark: mark})
		}
	}
	return nil
}

// Read gives a mark that should exist.
func (s *Survey) Read(ctx context.Context, number int) (*Mark, error) {
	size := s.sizes[number]
	if size == 0 || size > maxMarkBytes {
		return Read(ctx, s.store, number)
	}
	data, err := readWhole(ctx, s.store, nameOf(number), size)
	if err != nil {
		return nil, err
	}
	return decode(fmt.Sprintf("%s/%s", s.store, nameOf(number)), number, data)
}

// missing asks for each mark in a range that the list has lacked.
func (s *Survey) missing(ctx context.Context, first, last int) (map[int]bool, error) {
	var unlisted []int
	for number := first; number <= last; number++ {
		if s.sizes[number] == 0 {
			unlisted = append(unlisted, number)
		}
	}
	there, err := objects.AskEach(ctx, unlisted, func(ctx context.Context, number int) (bool, error) { return Exists(ctx, s.store, number) })
	missing := map[int]bool{}
	for i, number := range unlisted {
		if !there[i] {
			missing[number] = true
		}
	}
	return missing, err
}

// checkChain fails with archive.ErrDamaged if a mark between a base and another is missing.
func (s *Survey) checkChain(ctx context.Context, base Base, m *Mark) error {
	missing, err := s.missing(ctx, base.Mark.Number, m.Number)
	if err == nil && len(missing) > 0 {
		return archive.Damaged("%s/%s is missing", s.store, nameOf(slices.Max(slices.Collect(maps.Keys(missing)))))
	}
	return err
}

// BaseOf gives the latest base from which the marks lead to one. It is the zero Base if there is none, or if that is spoiled.
func (s *Survey) BaseOf(ctx context.Context, m *Mark) (Base, error) {
	for _, base := range slices.Backward(s.Bases) {
		if base.Mark.Number > m.Number || base.Mark.Number < m.Since {
			continue
		} else if base.Spoiled {
			break
		}
		for number := range s.spoiled {
			if base.Mark.Number <= number && number <= m.Number {
				return Base{}, nil
			}
		}
		if err := s.checkChain(ctx, base, m); !errors.Is(err, archive.ErrDamaged) {
			return base, err
		}
		break
	}
	return Base{}, nil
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
		if len(s.Damage) == 0 && s.Newest > 0 {
			if t.Later, err = s.Search(ctx, at); err != nil && !errors.Is(err, ErrNoInstant) {
				return t, err
			}
		}
		return t, s.errNoInstant(at)
	}
	wanted, err := s.Search(ctx, at)
	if err != nil {
		return t, err
	}
	for t.Mark = wanted; ; t.Later = wanted {
		bases := slices.DeleteFunc(slices.Clone(s.Bases), func(b Base) bool { return b.Mark.Number > t.Mark.Number || backup != 0 && b.Backup != backup })
		if len(bases) > 0 && bases[len(bases)-1].Mark.Number >= t.Mark.Since {
			t.Base = bases[len(bases)-1]
			for _, base := range slices.Backward(bases) {
				if t.Base.Spoiled && !base.Spoiled && base.Mark.Number >= t.Mark.Since {
					t.Base = base
				}
			}
			return t, s.checkChain(ctx, t.Base, t.Mark)
		}
		if backup != 0 {
			return t, fmt.Errorf(`backup %d is no base for the mark of %s: see "keelson archive status"`, backup, Stamp(t.Mark.Time()))
		}
		for number, err := range s.damagedBases {
			if t.Mark.Since <= number && number <= t.Mark.Number {
				return t, err
			}
		}
		if len(bases) == 0 {
			return Target{Later: wanted}, s.errNoInstant(at)
		}
		if t.Mark, err = s.Read(ctx, t.Mark.Since-1); err != nil {
			return t, err
		}
	}
}

// Search gives the last mark up to a time, whether or not it has a base. It minds a damaged one only if that may be the answer.
func (s *Survey) Search(ctx context.Context, at time.Time) (found *Mark, err error) {
	if at.IsZero() {
		return s.Read(ctx, s.Newest)
	}
	if found, err = s.lastUpTo(ctx, at); err != nil {
		return nil, err
	}
	if found == nil {
		return nil, s.errNoInstant(at)
	}
	if found.Number < s.Newest && found.Time().Before(at) {
		if _, err := s.Read(ctx, found.Number+1); err != nil {
			return nil, fmt.Errorf("%w\nThe mark before it is of %s", err, Stamp(found.Time()))
		}
	}
	return found, nil
}

// lastUpTo passes over damaged marks, and gives nil if all others are later.
func (s *Survey) lastUpTo(ctx context.Context, at time.Time) (found *Mark, _ error) {
	for numbers := s.candidates(); len(numbers) > 0; {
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

func (s *Survey) errNoInstant(at time.Time) error {
	switch {
	case len(s.Damage) > 0:
		return errors.Join(s.Damage...)
	case len(s.Bases) == 0:
		return fmt.Errorf("%s has no archive with a whole base: %w", s.store, ErrNoInstant)
	}
	return fmt.Errorf("%s begins at %s, which is after %s: %w", s.store, Stamp(s.Bases[0].Mark.Time()), Stamp(at), ErrNoInstant)
}

// candidates are the numbers of the marks that a list has shown, and of all since the oldest base.
func (s *Survey) candidates() []int {
	numbers, first := slices.Collect(maps.Keys(s.sizes)), s.Newest
	for _, pin := range s.pins {
		first = min(first, pin.Mark)
	}
	for number := max(first, 1); number <= s.Newest; number++ {
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// IsPruned tells whether a prune has given up a base since the survey.
func (s *Survey) IsPruned(ctx context.Context, base Base) bool {
	pin := catalog.Pin{Mark: base.Mark.Number, Backup: base.Backup}
	if !slices.ContainsFunc(s.pins, func(p catalog.Pinned) bool { return p.Pin == pin }) {
		return false
	}
	isKept, err := pin.Exists(ctx, s.store)
	return err == nil && !isKept
}

package state

import (
	"cmp"
	"math"
	"slices"
)

// A watch that reads the change log by itself is as slow as all its namespace's writers together, and thousands never catch up.
// So each watched key or prefix knows where its changes lie. It hears of new ones as they are made, and of older ones from whichever
// watch reads that part of the log first. When all watches come to a new leader, their gap is thus read about once.

const (
	// Each key or prefix may have freeSpans. Up to maxSpans, it borrows the room of the replica's objects, of which all together get
	// that divided by borrowedShare, and at most maxBorrowedBytes.
	freeSpans        = 8
	maxSpans         = 4096
	spanBytes        = 16
	borrowedShare    = 2
	maxBorrowedBytes = 8 << 20
	// Changes that are up to nearVersions apart share a span, since the rows between them cost no more than a seek.
	nearVersions = 8
	// A namespace keeps spareReadings, and one for each key or prefix, since each may be at a place of its own.
	spareReadings = 256

	never = math.MaxUint64
)

// versions are a span of them, with both ends.
type versions struct{ first, last uint64 }

func (s versions) endsAt(version uint64) int { return cmp.Compare(s.last, version) }

// Watched is a key or a prefix. It knows of a change above floor and up to ceiling if that is also above from, or lies in a reading
// that was made since it has begun.
type Watched struct {
	Topic Topic
	in    *watchedNamespace
	// spans are in order, and hold all changes that it knows of, perhaps with others that were undone.
	spans                []versions
	floor, from, ceiling uint64
	// begun is its place among the beginnings of Watches.
	begun uint64
	// least is the lowest position that it has been asked about since it last let go of spans.
	least uint64
}

// begin makes it useful to a watch at a position, and lets it count on no earlier reading.
func (w *Watched) begin(position, from uint64) {
	ws := w.in.all
	ws.beginnings++
	w.floor, w.from, w.begun = position, from, ws.beginnings
}

// resize gives the spans another capacity.
func (w *Watched) resize(spans []versions, capacity int) {
	w.in.all.borrowed += (max(capacity, freeSpans) - max(cap(w.spans), freeSpans)) * spanBytes
	w.spans = append(make([]versions, 0, capacity), spans...)
}

// dropSeen lets go of the spans that all its watches have passed.
func (w *Watched) dropSeen() {
	if w.least == never {
		return
	}
	if seen, _ := slices.BinarySearchFunc(w.spans, w.least+1, versions.endsAt); seen > 0 {
		w.floor = max(w.floor, w.spans[seen-1].last)
		w.spans = slices.Delete(w.spans, 0, seen)
	}
	w.least = never
}

// makeRoom is for one more span. If there is none to be had, it gives up its last, which its watches will need last.
func (w *Watched) makeRoom() {
	w.dropSeen()
	ws, n := w.in.all, len(w.spans)
	switch more := max(2*n, freeSpans/2); {
	case n < cap(w.spans):
	case more <= freeSpans, more <= maxSpans && ws.borrowed+n*spanBytes <= ws.room:
		w.resize(w.spans, more)
	default:
		w.ceiling, w.spans = min(w.ceiling, w.spans[n-1].first-1), w.spans[:n-1]
	}
}

func (w *Watched) add(version uint64) {
	for w.floor < version && version <= w.ceiling {
		i, _ := slices.BinarySearchFunc(w.spans, version, versions.endsAt)
		switch {
		case i < len(w.spans) && w.spans[i].first <= version+nearVersions:
			w.spans[i].first = min(w.spans[i].first, version)
		case i > 0 && version <= w.spans[i-1].last+nearVersions:
			w.spans[i-1].last = version
		case len(w.spans) < cap(w.spans):
			w.spans = slices.Insert(w.spans, i, versions{version, version})
		default:
			w.makeRoom()
			continue
		}
		return
	}
}

// Stretch is some versions of the namespace's change log that a watch must read. There are none if First is above Last.
type Stretch struct {
	First, Last uint64
	// Fresh says that its Watched has only just begun. So may those of the watches in line behind it, to which a reading is of use
	// only after that.
	Fresh bool
	// shared is set if the other watches learn from this reading.
	shared *watchedNamespace
}

// Next gives the first stretch after a position that may have a change for it. present is the newest version. A nil Watched knows nothing.
func (w *Watched) Next(position, present uint64) Stretch {
	if w == nil {
		return Stretch{First: position + 1, Last: present}
	}
	for {
		if position >= w.ceiling {
			w.resize(nil, 0)
			w.ceiling = never
			w.begin(min(position, present), present)
		} else if position < w.floor {
			w.begin(position, max(w.from, w.floor))
		}
		if position >= present {
			return Stretch{First: position + 1, Last: present}
		}
		known := present
		if position < w.from {
			r := w.in.readings.at(position + 1)
			if known = min(r.last, w.from); r.after < w.begun {
				return Stretch{First: position + 1, Last: known, Fresh: w.begun > w.in.all.asked, shared: w.in}
			}
		}
		known = min(known, w.ceiling)
		if i, _ := slices.BinarySearchFunc(w.spans, position+1, versions.endsAt); i < len(w.spans) && w.spans[i].first <= known {
			return Stretch{First: max(w.spans[i].first, position+1), Last: min(w.spans[i].last, present)}
		}
		position = known
	}
}

// See is for each change in the stretch that the watch comes to.
func (s *Stretch) See(key string, version uint64) {
	if s.shared != nil {
		s.shared.match(key, func(w *Watched) { w.add(version) })
	}
}

// End says that the watch has come to all changes of the stretch up to a version.
func (s *Stretch) End(last uint64) {
	if n := s.shared; n != nil && last >= s.First {
		n.readings.add(reading{versions{s.First, last}, n.all.beginnings}, spareReadings+len(n.keys)+len(n.prefixes))
	}
}

// reading is a part of the change log that was read after so many beginnings.
type reading struct {
	versions
	after uint64
}

// readings are in order, and do not overlap.
type readings []reading

// at gives the one that has a version, or else the hole up to the next, as if that had been read before anything began.
func (rs readings) at(version uint64) reading {
	switch i, _ := slices.BinarySearchFunc(rs, version, reading.endsAt); {
	case i == len(rs):
		return reading{versions: versions{version, never}}
	case rs[i].first > version:
		return reading{versions: versions{version, rs[i].first - 1}}
	default:
		return rs[i]
	}
}

// add takes one that begins within what at gives for its first version, and ends there too. It keeps no more than most.
func (rs *readings) add(r reading, most int) {
	i, _ := slices.BinarySearchFunc(*rs, r.first, reading.endsAt)
	parts, end := []reading{r}, i
	if i < len(*rs) && (*rs)[i].first <= r.first {
		older := (*rs)[i]
		parts, end = []reading{{versions{older.first, r.first - 1}, older.after}, r, {versions{r.last + 1, older.last}, older.after}}, i+1
		parts = slices.DeleteFunc(parts, func(r reading) bool { return r.first > r.last })
	}
	*rs = slices.Replace(*rs, i, end, parts...)
	rs.join(max(i-1, 0), min(i+len(parts)+1, len(*rs)), func(_ int, a, b reading) bool { return a.after == b.after && a.last+1 == b.first })
	if len(*rs) > most {
		rs.join(0, len(*rs), func(i int, _, _ reading) bool { return i%2 == 1 })
	}
}

// join makes one of some readings in a range and the ones before them. That is as old as the older, or is the longer if they do not touch.
func (rs *readings) join(from, to int, joins func(i int, before, r reading) bool) {
	kept := (*rs)[:from+1]
	for i, r := range (*rs)[from+1 : to] {
		switch before := &kept[len(kept)-1]; {
		case !joins(i+1, *before, r):
			kept = append(kept, r)
		case before.last+1 == r.first:
			before.last, before.after = r.last, min(before.after, r.after)
		case r.last-r.first > before.last-before.first:
			*before = r
		}
	}
	*rs = slices.Delete(*rs, len(kept), to)
}

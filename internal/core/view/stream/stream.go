// Package stream is the view of streams: records at gapless offsets, their retention, and consumer groups.
package stream

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"sort"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// The view's tables. Rows of Heads, Defaults and Groups come due.
const (
	Heads = state.StreamTables + iota
	records
	Defaults
	Groups
)

// stream is a stream's head row. One that was never written is simply empty, and one that was keeps
// its head for ever, so that its offsets go on.
//
// Each record has its two times and the size of all the records before it. These only rise with the
// offset, so a binary search finds a time, or where retention by age or by size begins.
type stream struct {
	*viewpb.StreamHead
	object *state.Object[viewpb.StreamHead]
	name   string
	slot   uint32
}

var heads = state.NewKind(Heads, state.ByName, sumOfHead)

// sumOfHead leaves OwnRetention to the row's size, which the digest also has.
func sumOfHead(h, before *viewpb.StreamHead) state.Sum {
	sum := state.Sum(h.Stored).Of(h.First, h.End, h.TotalBytes, h.FirstBytesBefore, h.MaxBytes, h.Term, h.TermFrom, h.TermBefore,
		uint64(h.FirstTimeMs), uint64(h.FirstAgingMs), uint64(h.FirstUncertainUpToMs), uint64(h.MaxAgeMs), uint64(h.ScheduledMs))
	for _, epoch := range h.Epochs[len(before.Epochs):] {
		sum = sum.Of(epoch.Epoch, epoch.Offset)
	}
	if h.ErasedBelow != 0 {
		sum = sum.Of(h.ErasedBelow)
	}
	return sum
}

func load(tx *state.Tx, name string) stream {
	o := heads.Get(tx, tx.ID(name))
	return stream{StreamHead: &o.Value, object: o, name: name, slot: o.Key().Slot()}
}

// save ends an edit of the head.
func (s *stream) save(tx *state.Tx) {
	s.planTrim(tx)
	s.object.Save()
}

// Judge says why a condition does not hold, if it does not.
func Judge(tx *state.Tx, c *api.StreamCondition) *api.Error {
	s := load(tx, c.Stream)
	return s.expect(&c.End)
}

// End is a stream's next offset.
func End(tx *state.Tx, name string) uint64 { return load(tx, name).End }

func (s *stream) expect(end *uint64) *api.Error {
	if end == nil || *end == s.End {
		return nil
	}
	err := api.Errorf(api.Code_CODE_CONFLICT, "the stream %q ends at offset %d, not %d", s.name, s.End, *end)
	err.Offset = s.End
	return err
}

// Append adds records, if the stream ends where the append expects.
func Append(tx *state.Tx, a *api.Append) (*api.AppendResult, *api.Error) {
	s := load(tx, a.Stream)
	if err := s.expect(a.IfEnd); err != nil {
		return nil, err
	}
	s.object.Edit()
	if s.First == s.End {
		s.markFirst(s.markAt(tx, s.End))
	}
	if last := s.provenance(tx); last.Term != tx.Term() {
		s.Term, s.TermFrom, s.TermBefore = tx.Term(), s.End, last.Term
	}
	if !s.hasBegunEpoch(tx) {
		s.Epochs = append(s.Epochs, &viewpb.StreamEpoch{Epoch: tx.LastLoss(), Offset: s.End})
	}
	first := s.End
	record := state.Borrow[viewpb.StreamRecord](tx)
	record.TimeMs, record.AgingMs, record.UncertainUpToMs = tx.Now, tx.Aging(), tx.UncertainUpTo()
	for _, data := range a.Records {
		record.BytesBefore, record.Data = s.TotalBytes, data
		tx.Append(s.recordKey(tx, s.End), namesOfStream, tx.Encode(record))
		s.End++
		s.TotalBytes += uint64(len(data))
	}
	s.save(tx)
	tx.Wake(s.topic(tx))
	return state.Lend(tx, api.AppendResult{FirstOffset: first, End: s.End}), nil
}

// hasBegunEpoch is false from a loss until the next append.
func (s *stream) hasBegunEpoch(tx *state.Tx) bool {
	n := len(s.Epochs)
	return tx.LastLoss() == 0 || n > 0 && s.Epochs[n-1].Epoch == tx.LastLoss()
}

// provenance leaves out earlier epochs, since a restore begins the terms anew.
func (s *stream) provenance(tx *state.Tx) api.Provenance {
	if !s.hasBegunEpoch(tx) {
		return api.Provenance{}
	}
	return api.Provenance{Term: s.Term, From: s.TermFrom, Before: s.TermBefore}
}

// Read returns a page of records. If there are none yet, it gives the topic to wait on.
func Read(tx *state.Tx, q *api.Read, consistency api.Consistency) (*api.ReadResult, state.Topic, *api.Error) {
	s := load(tx, q.Stream)
	from, err := s.start(tx, q)
	if err != nil {
		return nil, 0, err
	}
	result := &api.ReadResult{NextOffset: from, End: s.End, Epoch: tx.LastLoss(), Provenance: s.provenance(tx).String()}
	seen, _ := api.ParseProvenance(q.Provenance) // The query has passed its Check.
	// A replica that has yet to reach the reader's term may hold a deposed leader's records, whose epoch a vouch is about to end.
	missesTerm := consistency == api.Consistency_CONSISTENCY_STALE && seen.Term > tx.Term()
	if (from > s.End || missesTerm) && q.GetEpoch() == result.Epoch { // This replica is behind the reader.
		result.End, result.Provenance = min(s.End, from), q.Provenance
	}
	// This may be such a replica, so it must not vouch for what a reader without a provenance has seen before.
	if consistency == api.Consistency_CONSISTENCY_STALE && q.Provenance == "" && q.GetOffset() > s.startOfEpoch(result.Epoch) {
		result.Provenance = ""
	}
	if from >= result.End {
		return result, s.topic(tx), nil
	}
	page := tx.Page(q.Limit)
	for value := range s.recordsFrom(tx, from) {
		if !page.Consider(true, len(value)) {
			break
		}
		var record viewpb.StreamRecord
		state.Decode(value, &record)
		result.Records = append(result.Records, &api.Record{Offset: result.NextOffset, TimeMs: record.TimeMs, Data: record.Data})
		result.NextOffset++
	}
	return result, 0, nil
}

// recordsFrom yields stored records, which may be kept. A reader at the end of the stream finds its
// few in memory by key, where a scan would have to look on disk as well.
func (s *stream) recordsFrom(tx *state.Tx, from uint64) iter.Seq[[]byte] {
	const few = 32
	return func(yield func([]byte) bool) {
		if s.End-from > few {
			for _, value := range tx.Browse(s.recordKey(tx, from), s.recordKey(tx, s.End)) {
				if !yield(bytes.Clone(value)) {
					return
				}
			}
			return
		}
		for offset := from; offset < s.End && tx.Cold(); offset++ {
			tx.Lacks(s.recordKey(tx, offset)) // One fetch brings them all.
		}
		for offset := from; offset < s.End; offset++ {
			if value, _ := tx.Get(s.recordKey(tx, offset)); !yield(value) {
				return
			}
		}
	}
}

// everyEpoch is in no answer. With it, a reader says that it wants whatever has the offset now.
const everyEpoch = math.MaxUint64

// start is the offset at which a read begins.
func (s *stream) start(tx *state.Tx, q *api.Read) (uint64, *api.Error) {
	bound := s.retention(tx)
	if _, byOffset := q.From.(*api.Read_Offset); !byOffset {
		bound.timeMs = q.GetTimeMs()
		return s.search(tx, bound), nil
	}
	offset := q.GetOffset()
	if epoch := q.GetEpoch(); epoch != everyEpoch && !tx.HadLoss(epoch) {
		// Nothing here tells where that history left this one.
		if first := s.search(tx, bound); offset > first {
			err := api.Errorf(api.Code_CODE_TRUNCATED, "the stream %q never had the epoch %d, so offset %d is from a history that a recovery, a restore or "+
				"a vouch has given up: go back to the first offset kept, which is %d, with the epoch %d", s.name, epoch, offset, first, tx.LastLoss())
			err.Offset, err.Epoch = first, tx.LastLoss()
			return 0, err
		}
	} else if end := s.sharedWith(tx, q); q.Epoch != nil && *q.Epoch < tx.LastLoss() && offset > end {
		err := api.Errorf(api.Code_CODE_TRUNCATED, "the stream %q may have lost its records from offset %d on in a recovery, and gives "+
			"their offsets out again: go back there from offset %d", s.name, end, offset)
		err.Offset, err.Epoch = end, tx.LastLoss()
		return 0, err
	}
	if q.Epoch == nil && tx.LastLoss() != 0 {
		// The offset may be of any epoch. From the first record kept, a reader skips none that it could still get.
		if safe := max(s.sharedWith(tx, q), s.search(tx, bound)); offset > safe {
			err := api.Errorf(api.Code_CODE_TRUNCATED, "a recovery, a restore or a vouch may have cut the stream %q, so offset %d needs the epoch that "+
				"came with it: give the epoch %d if the offset is from after the last of those, and otherwise go back to offset %d", s.name, offset, tx.LastLoss(), safe)
			err.Offset, err.Epoch = safe, tx.LastLoss()
			return 0, err
		}
	}
	if offset >= s.First && s.reaches(tx, offset, bound) {
		return offset, nil
	}
	first := s.search(tx, bound)
	err := api.Errorf(api.Code_CODE_TRUNCATED, "the stream %q no longer keeps offset %d: the first offset kept is %d",
		s.name, offset, first)
	if first == s.ErasedBelow {
		err.Message, err.Erased = fmt.Sprintf("the stream %q has had its records below offset %d erased: go on from there", s.name, first), true
	}
	err.Offset, err.Epoch = first, tx.LastLoss()
	return 0, err
}

// endOfEpoch is the offset up to which the stream still has what it had in an earlier epoch.
func (s *stream) endOfEpoch(epoch uint64) uint64 {
	for _, later := range s.Epochs {
		if later.Epoch > epoch {
			return later.Offset
		}
	}
	return s.End
}

// sharedWith is the offset up to which the stream has the records that a reader of an earlier epoch has seen, or no longer keeps any others.
// That is where the epoch ended, unless it ended with a deposed leader's records and the reader has seen those of a later leader.
// journal/bugs/W5-a-deposed-leaders-records-are-skipped.md has the argument.
func (s *stream) sharedWith(tx *state.Tx, q *api.Read) uint64 {
	end, tail := s.endOfEpoch(q.GetEpoch()), tx.TailOf(q.GetEpoch())
	if tail == nil {
		return end
	}
	seen, _ := api.ParseProvenance(q.Provenance) // The query has passed its Check.
	told := q.Provenance != ""
	if told && seen.Term <= tail.Term {
		return end
	}
	bound := s.retention(tx)
	if told && seen.Before <= tail.Term {
		return min(end, max(seen.From, s.search(tx, bound)))
	}
	// The reader has seen several later leaders, or does not say whom it has seen. So the histories may part anywhere in the tail.
	bound.timeMs = tail.FromMs
	return min(end, max(s.startOfEpoch(q.GetEpoch()), s.search(tx, bound)))
}

func (s *stream) startOfEpoch(epoch uint64) uint64 {
	if epoch == 0 {
		return 0
	}
	return s.endOfEpoch(epoch - 1)
}

// Describe tells what a stream keeps, and by which limits.
func Describe(tx *state.Tx, q *api.DescribeStream) *api.StreamInfo {
	s := load(tx, q.Stream)
	first := s.search(tx, s.retention(tx))
	return &api.StreamInfo{
		Stream: s.name, FirstOffset: first, End: s.End, Bytes: s.TotalBytes - s.markAt(tx, first).bytesBefore,
		MaxAgeMs: s.maxAge(tx), MaxBytes: s.MaxBytes, Epoch: tx.LastLoss(), Provenance: s.provenance(tx).String(),
	}
}

// mark is a point in a stream by each of its measures.
type mark struct {
	timeMs      int64
	agingMs     int64
	bytesBefore uint64
	// uncertainUpToMs is 0 in a bound.
	uncertainUpToMs int64
}

// markAt is the mark of an offset from First to End.
func (s *stream) markAt(tx *state.Tx, offset uint64) mark {
	switch offset {
	case s.End:
		return mark{tx.Now, tx.Aging(), s.TotalBytes, tx.UncertainUpTo()}
	case s.First:
		return mark{s.FirstTimeMs, s.FirstAgingMs, s.FirstBytesBefore, s.FirstUncertainUpToMs}
	}
	var record viewpb.StreamRecord
	tx.Load(s.recordKey(tx, offset), &record)
	return mark{record.TimeMs, record.AgingMs, record.BytesBefore, record.UncertainUpToMs}
}

func (s *stream) markFirst(at mark) {
	s.FirstTimeMs, s.FirstAgingMs, s.FirstBytesBefore = at.timeMs, at.agingMs, at.bytesBefore
	s.FirstUncertainUpToMs = at.uncertainUpToMs
}

// reaches tells whether an offset from First on is at or beyond a bound, as the end always is.
//
// A record that was appended while the time was uncertain counts as of the latest time that it can have. Such times need not rise with
// the offset. But a search ends just after a record that is surely too old, so it passes over none that is not.
func (s *stream) reaches(tx *state.Tx, offset uint64, bound mark) bool {
	if offset >= s.End || bound == (mark{}) {
		return true
	}
	at := s.markAt(tx, offset)
	if at.uncertainUpToMs != 0 {
		at.timeMs = max(at.timeMs, tx.NoLaterThan(at.uncertainUpToMs, at.agingMs))
	}
	return at.timeMs >= bound.timeMs && at.agingMs >= bound.agingMs && at.bytesBefore >= bound.bytesBefore
}

// search finds the least offset from First on that reaches a bound. That is usually near First, so
// it doubles its stride from there before it halves.
func (s *stream) search(tx *state.Tx, bound mark) uint64 {
	low, stride := s.First, uint64(1)
	for !s.reaches(tx, low+stride-1, bound) {
		low, stride = low+stride, 2*stride
	}
	return low + uint64(sort.Search(int(stride-1), func(i int) bool { return s.reaches(tx, low+uint64(i), bound) }))
}

func (s *stream) topic(tx *state.Tx) state.Topic { return state.TopicOf(Heads, tx.Namespace, s.name) }

// namesOfStream are its namespace and its own name, with which the keys of its records begin.
const namesOfStream = 2

func (s *stream) recordKey(tx *state.Tx, offset uint64) state.Key {
	return tx.Key(records).Name(s.name).Uint(offset).In(s.slot)
}

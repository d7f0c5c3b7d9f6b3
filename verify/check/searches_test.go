package check

import (
	"slices"
	"strings"

	"keelson.dev/keelson/verify/record"
)

const someBatch = "batch"

func (s *story) side(kind record.Kind, id, side string) {
	s.then(record.Op{Kind: kind, Name: id, Key: someBatch, Value: side})
}

// batch leaves a and c on the chosen side.
func (s *story) batch() {
	s.side(record.Enlist, "a", record.Chosen)
	s.side(record.Enlist, "b", record.Chosen)
	s.side(record.Enlist, "c", "")
	s.side(record.Retag, "b", "")
	s.side(record.Retag, "c", record.Chosen)
}

func (s *story) searched(ids string) {
	s.batch()
	search := s.then(record.Op{Kind: record.Search, Key: someBatch})
	for _, id := range ids {
		search.Items = append(search.Items, record.Item{Name: string(id)})
	}
}

// treated has an action after whose call d is started.
func (s *story) treated(ids, status string, count int64) {
	s.batch()
	s.then(record.Op{Kind: record.Bulk, Key: someBatch})
	s.side(record.Enlist, "d", record.Chosen)
	s.then(record.Op{Kind: record.Ending, Key: someBatch, Result: status, Number: count})
	for _, id := range "abcd" {
		s.ended(string(id), "completed", slices.Repeat(items(someBatch), strings.Count(ids, string(id)))...).Key = record.Sleeper
	}
}

var searchForgeries = []forgery{
	{"a search misses a tag that a step has set", searchesFindWhatMatches, func(s *story) { s.searched(either(s, "ac", "a")) }},
	{"a search finds a tag that a step has changed", searchesFindWhatMatches, func(s *story) { s.searched(either(s, "ac", "abc")) }},
	{"a search finds a run twice", searchesFindWhatMatches, func(s *story) { s.searched(either(s, "ac", "aca")) }},
	{"a count is too high", searchesFindWhatMatches, func(s *story) {
		s.batch()
		s.then(record.Op{Kind: record.Tally, Key: someBatch, Number: either[int64](s, 2, 3)})
	}},
	{"a run is treated twice", bulkActionsTreatEachMatchOnce, func(s *story) { s.treated(either(s, "ac", "aa"), "stopped", 2) }},
	{"a run is treated that no longer matches", bulkActionsTreatEachMatchOnce, func(s *story) { s.treated(either(s, "a", "b"), "stopped", 1) }},
	{"a run is treated that began after the call", bulkActionsTreatEachMatchOnce, func(s *story) { s.treated(either(s, "a", "d"), "stopped", 1) }},
	{"a run is passed over", bulkActionsTreatEachMatchOnce, func(s *story) { s.treated("a", either(s, "stopped", "completed"), 1) }},
	{"a run is treated after a stop", bulkActionsTreatEachMatchOnce, func(s *story) { s.treated(either(s, "a", "ac"), "stopped", 1) }},
	{"a count has the other half's runs and does not say so", countsAreExactOrSaySo, func(s *story) {
		s.then(record.Op{Kind: record.Census, Number: record.Statues + 1, Result: either(s, record.Overcounted, "")})
	}},
	{"a split deducts too much", countsAreExactOrSaySo, func(s *story) {
		s.then(record.Op{Kind: record.Census, Number: record.Statues - either[int64](s, 0, 1), Result: record.Overcounted})
	}},
}

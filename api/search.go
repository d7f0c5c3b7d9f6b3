package api

import (
	"maps"
	"slices"
)

// SearchSince is the first format with tags, bulk actions, and the filters for which ListRuns.NeedsSearch is true.
const SearchSince = 9

// OwedSince is the first format that marks the runs which owe a compensation, and so can find them.
const OwedSince = 13

// TagsOf puts tags in the order of their names, so that equal requests have equal bytes.
func TagsOf(values map[string]string) (tags []*Tag) {
	if len(values) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		tags = append(tags, &Tag{Name: name, Value: values[name]})
	}
	return tags
}

// Text is the tag as people see it.
func (t *Tag) Text() string { return t.GetName() + "=" + t.GetValue() }

// NeedsSearch tells whether a node with a format before SearchSince would pass over a part of the list's request.
func (l *ListRuns) NeedsSearch() bool {
	return l != nil && (l.IdPrefix != "" || len(l.Tags) > 0 || l.WaitingFor != 0 || l.AwaitedSignal != "" || l.Unfinished || l.CountOnly)
}

// CheckFormat refuses a query that the views of this format would answer wrongly.
func (q *Query) CheckFormat(format uint32) *Error {
	var needed uint32
	if q.GetListRuns().GetOwesCompensation() {
		needed = OwedSince
	} else if q.GetListBulks() != nil || q.GetListRuns().NeedsSearch() {
		needed = SearchSince
	}
	if format >= needed {
		return nil
	}
	refusal := Errorf(Code_CODE_INVALID, "the query uses something of format %d, and the cluster has format %d: see `keelson cluster upgrade`", needed, format)
	refusal.NeedsFormat = needed
	return refusal
}

// OfTroubled tells whether the list has only runs that are failing or paused, owe a compensation, or have ended badly.
func (l *ListRuns) OfTroubled() bool {
	return l.Failing || l.Stuck || l.OwesCompensation || l.Status == RunStatus_RUN_STATUS_PAUSED || l.Status > RunStatus_RUN_STATUS_COMPLETED
}

// OfUnfinished tells whether the list has only runs that have not ended.
func (l *ListRuns) OfUnfinished() bool {
	return l.Unfinished || l.Failing || l.Stuck || l.WaitingFor != 0 || l.AwaitedSignal != "" || l.Status != 0 && !l.Status.Ended()
}

// ByID tells whether the list is in the order of the ids, and not newest first.
func (l *ListRuns) ByID() bool { return l.IdPrefix != "" && len(l.Tags) == 0 && !l.OfTroubled() }

func (k *checker) tag(t *Tag) {
	k.size("tag's name", len(t.GetName()), MaxTagNameBytes)
	k.size("tag's value", len(t.GetValue()), MaxTagValueBytes)
	k.name("tag's name", t.GetName())
	k.optionalName("tag's value", t.GetValue())
	if slices.Contains([]byte(t.GetName()), '=') {
		k.fail(Code_CODE_INVALID, "the tag's name %.80q cannot have \"=\" in it", t.GetName())
	}
}

// tags checks those of a start or a filter.
func (k *checker) tags(tags []*Tag) {
	k.atMost("tags", len(tags), MaxTags)
	for i, t := range tags[:min(len(tags), MaxTags)] {
		if k.tag(t); t.GetValue() == "" {
			k.fail(Code_CODE_INVALID, "the tag %.80q has no value", t.GetName())
		}
		if slices.ContainsFunc(tags[:i], func(earlier *Tag) bool { return earlier.GetName() == t.GetName() }) {
			k.fail(Code_CODE_INVALID, "the tag %.80q is given twice, and a run has one value for each name", t.GetName())
		}
	}
}

// CheckFilter refuses the names and tags that Query.Check would.
func (l *ListRuns) CheckFilter() *Error {
	var k checker
	k.filter(l)
	return k.err
}

func (k *checker) listRuns(l *ListRuns) {
	k.filter(l)
	k.atMost("bytes of the page token", len(l.Page), 2*MaxNameBytes)
	k.require(len(l.Page) == 0 || len(l.Page) >= 8, "the page token is not from a list of runs")
	k.time("created_after", l.CreatedAfterMs)
	k.time("created_before", l.CreatedBeforeMs)
}

func (k *checker) filter(l *ListRuns) {
	k.optionalName("workflow", l.Workflow)
	k.optionalName("text to look for", l.IdContains)
	k.optionalName("prefix of the id", l.IdPrefix)
	k.optionalName("signal's name", l.AwaitedSignal)
	k.tags(l.Tags)
	k.require(WaitKind_name[int32(l.WaitingFor)] != "", "a run waits for a signal, a timer, a child, a retry or a limit")
}

func (k *checker) bulk(b *Bulk) {
	k.name("bulk action's id", b.Id)
	k.require(b.Action != 0 && Bulk_Action_name[int32(b.Action)] != "", "the action must be cancel, terminate, pause, resume, signal or delete")
	deletes := b.Action == Bulk_ACTION_DELETE
	k.require(!deletes || b.Filter.SizeVT() > 0, "the deletion's filter is empty: if you mean all runs, give a time before which they were created")
	k.require(b.Filter.SizeVT() > 0, "the bulk action's filter is empty: if you mean all runs, ask for those that are unfinished")
	if f := b.Filter; f != nil {
		k.listRuns(f)
		k.require(len(f.Page) == 0 && f.Limit == 0 && !f.CountOnly, "a bulk action's filter has no page, limit or count_only")
		k.require(deletes || !f.Status.Ended(), "a bulk action other than a deletion is only for runs that have not ended")
		k.require(!deletes || !f.OfUnfinished(), "the filter finds only live runs, and those cannot be deleted: cancel or terminate them first")
	}
	k.require(deletes || b.BegunAtMs == 0, "only a deletion has begun_at_ms")
	k.require(b.BegunAtMs != 0 || b.BegunDigest == 0, "begun_digest needs begun_at_ms")
	k.time("begun_at", b.BegunAtMs)
	k.atMost("uids of a bulk action", len(b.Uids), MaxBulkUIDs)
	for _, uid := range b.Uids[:min(len(b.Uids), MaxBulkUIDs)] {
		k.require(uid != "", "one of the bulk action's uids is empty")
		k.uid(uid)
	}
	k.text("reason", b.Reason)
	k.optionalName("signal's name", b.Signal)
	k.require((b.Action == Bulk_ACTION_SIGNAL) == (b.Signal != ""), "a bulk signal, and no other action, names a signal")
	k.require(b.Signal != "" || len(b.Payload) == 0, "only a bulk signal has a payload")
	k.size("payload of a bulk signal", len(b.Payload), MaxBulkPayloadBytes)
	k.atMost("bytes of the payload's digest", len(b.PayloadDigest), MaxDigestBytes)
	k.atMost("runs a second", int(b.Rate), MaxRate)
}

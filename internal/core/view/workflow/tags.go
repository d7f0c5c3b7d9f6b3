package workflow

import (
	"iter"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
)

// A run with tags has a row in the table tagged for each of its terms. A term is a name and a value, each ended by a zero
// byte. There is one for each tag, and one without a name for each signal that the run waits for. So "this shipper's
// runs that wait for payment" is the meeting of two lists, and a run without tags pays for neither.

func term(name, value string) string { return name + "\x00" + value + "\x00" }

// splitTerms takes apart terms that have been joined.
func splitTerms(joined string) (terms []string) {
	for joined != "" {
		end := strings.IndexByte(joined, 0) + 1
		end += strings.IndexByte(joined[end:], 0) + 1
		terms, joined = append(terms, joined[:end]), joined[end:]
	}
	return terms
}

// withTags changes the tags of a run's row.
func withTags(joined string, changes ...*api.Tag) string {
	if len(changes) == 0 {
		return joined
	}
	terms := splitTerms(joined)
	for _, tag := range changes {
		name := tag.Name + "\x00"
		terms = slices.DeleteFunc(terms, func(t string) bool { return strings.HasPrefix(t, name) })
		if tag.Value != "" {
			terms = append(terms, term(tag.Name, tag.Value))
		}
	}
	slices.Sort(terms)
	return strings.Join(terms, "")
}

func (r *run) tagList() (tags []*api.Tag) {
	for _, t := range splitTerms(r.Tags) {
		name, value, _ := strings.Cut(t[:len(t)-1], "\x00")
		tags = append(tags, &api.Tag{Name: name, Value: value})
	}
	return tags
}

// tagsAfter gives the tags as a step's sent effects would leave them.
func (r *run) tagsAfter(sent []*api.Effect) (string, *api.Error) {
	var changes []*api.Tag
	for _, effect := range sent {
		if tag := effect.GetTag(); tag != nil {
			changes = append(changes, tag)
		}
	}
	if changes == nil {
		return r.Tags, nil
	}
	tags := withTags(r.Tags, changes...)
	if n := len(splitTerms(tags)); n > api.MaxTags {
		return r.Tags, api.Errorf(api.Code_CODE_TOO_LARGE, "run %q would have %d tags, and the limit is %d: remove some", r.id, n, api.MaxTags)
	}
	return tags, nil
}

// setTags is for a step that is being recorded. One that was decided at its site can no longer be refused, so tags that are too many become dead letters.
func (r *run) setTags(sent []*api.Effect) {
	var err *api.Error
	if r.Tags, err = r.tagsAfter(sent); err == nil {
		return
	}
	for _, effect := range sent {
		if effect.GetTag() != nil {
			what := &api.Undelivered{Reason: api.Undelivered_REASON_FAILED, Kind: "tag", Target: r.id, Uid: r.uid()}
			queue.PushUndelivered(r.tx, api.Route(r.id), what, api.Encode(effect), err.Message)
		}
	}
}

// waits yields what the run waits for, and with a signal its name. It may yield the same thing twice.
func (r *run) waits() iter.Seq2[api.WaitKind, string] {
	return func(yield func(api.WaitKind, string) bool) {
		more := true
		add := func(waits bool, kind api.WaitKind, signal string) { more = more && (!waits || yield(kind, signal)) }
		for _, o := range r.Open {
			step, isWait := o.Step, o.Step.Kind == api.StepKind_STEP_KIND_WAIT
			add(step.Signal != "", api.WaitKind_WAIT_KIND_SIGNAL, step.Signal)
			add(step.ChildRunId != "", api.WaitKind_WAIT_KIND_CHILD, "")
			add(isWait && step.Signal == "" && step.ChildRunId == "" && len(step.Sources) == 0, api.WaitKind_WAIT_KIND_TIMER, "")
			add(!isWait && step.Attempts > 0 && step.WakeAtMs != 0 && !awaitsRoom(step), api.WaitKind_WAIT_KIND_RETRY, "")
			for _, source := range step.Sources {
				add(source.Signal != "", api.WaitKind_WAIT_KIND_SIGNAL, source.Signal)
				add(source.ChildRunId != "", api.WaitKind_WAIT_KIND_CHILD, "")
			}
		}
		add(r.atBarrier(), api.WaitKind_WAIT_KIND_CHILD, "")
		add(r.WakeAtMs != 0 && r.Blocks == 0, api.WaitKind_WAIT_KIND_TIMER, "")
		add(limit.Asking(r.Permits), api.WaitKind_WAIT_KIND_LIMIT, "")
	}
}

// terms joins those of a run that has tags, in order. The result does not lie in the draft's memory.
func (r *run) terms() string {
	var awaited []string
	for _, signal := range r.waits() {
		if signal != "" {
			awaited = append(awaited, term("", signal))
		}
	}
	slices.Sort(awaited)
	return strings.Join(slices.Compact(awaited), "") + r.Tags
}

func (r *run) retag(was, now string) {
	before, after := splitTerms(was), splitTerms(now)
	for _, t := range before {
		if _, stays := slices.BinarySearch(after, t); !stays {
			r.tx.Delete(r.listingIn(termList(r.tx, t)))
		}
	}
	for _, t := range after {
		if _, had := slices.BinarySearch(before, t); !had {
			r.tx.Insert(r.listingIn(termList(r.tx, t)), asBytes(r.Workflow))
		}
	}
}

// termList begins the keys of the runs that have a term.
func termList(tx *state.Tx, term string) state.Key { return tx.Key(tagged).Prefix(term) }

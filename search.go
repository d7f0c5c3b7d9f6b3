package keelson

import (
	"context"
	"iter"
	"strings"
	"time"

	"keelson.dev/keelson/api"
)

// Tags are names and values by which runs are found. A run has up to 16, and one value for each name. They are
// never encrypted. Set them with [StartOptions] or [Tx.Tag].
type Tags = map[string]string

// Tag sets a tag of the step's own run, or with an empty value removes it. Searches see that from the log entry that records
// the step, whichever route the step has.
func (tx *Tx) Tag(name, value string) error {
	if !tx.inStep() {
		return tx.fail(invalidf("only a workflow step can set a tag, since that is for its own run"))
	}
	return tx.Outbox().add(write{effect: &api.Effect{Kind: &api.Effect_Tag{Tag: &api.Tag{Name: name, Value: value}}}})
}

func tagsOf(list []*api.Tag) (tags Tags) {
	for _, tag := range list {
		if tags == nil {
			tags = Tags{}
		}
		tags[tag.Name] = tag.Value
	}
	return tags
}

// WaitKind is something that a run can wait for. It may wait for several at once.
type WaitKind string

// A paused run goes on waiting.
const (
	// WaitSignal is for any signal.
	WaitSignal WaitKind = "signal"
	// WaitTimer is a sleep or a delayed start, and not the time-out of another wait.
	WaitTimer WaitKind = "timer"
	// WaitChild is for a child's end.
	WaitChild WaitKind = "child"
	// WaitRetry is for the next attempt at a step that has failed.
	WaitRetry WaitKind = "retry"
	// WaitLimit is for room under a limit.
	WaitLimit WaitKind = "limit"
)

// RunFilter chooses the runs that meet all of its conditions. The zero value is all runs.
type RunFilter struct {
	Workflow                    string
	Status                      RunStatus
	CreatedAfter, CreatedBefore time.Time
	// Failing keeps only runs that are retrying a step, are blocked, or are suspected of crashing their workers.
	Failing bool
	// OwesCompensation keeps only runs that have an [OwedCompensation].
	OwesCompensation bool
	// Unfinished keeps only runs that have not ended.
	Unfinished bool
	Tags       Tags
	IDPrefix   string
	WaitingFor WaitKind
	// AwaitedSignal keeps only runs that wait for the signal with this name.
	AwaitedSignal string
}

func filterOf(filters []RunFilter) (*api.ListRuns, error) {
	filter, err := optionsOf(filters)
	if err != nil {
		return nil, err
	}
	status, known := api.RunStatus_value[runStatusPrefix+strings.ToUpper(string(filter.Status))]
	if !known && filter.Status != "" {
		return nil, invalidf("%q is not a run's status", filter.Status)
	}
	kind := api.WaitKind_value["WAIT_KIND_"+strings.ToUpper(string(filter.WaitingFor))]
	if kind == 0 && filter.WaitingFor != "" {
		return nil, invalidf("%q is no kind of wait: a signal's name goes in AwaitedSignal", filter.WaitingFor)
	}
	list := &api.ListRuns{
		Workflow: filter.Workflow, Status: api.RunStatus(status), Failing: filter.Failing, Unfinished: filter.Unfinished,
		CreatedAfterMs: api.TimeMillis(filter.CreatedAfter), CreatedBeforeMs: api.TimeMillis(filter.CreatedBefore),
		Tags: api.TagsOf(filter.Tags), IdPrefix: filter.IDPrefix, WaitingFor: api.WaitKind(kind), AwaitedSignal: filter.AwaitedSignal,
		OwesCompensation: filter.OwesCompensation,
	}
	if !filter.CreatedBefore.IsZero() {
		list.CreatedBeforeMs = max(list.CreatedBeforeMs, 1) // 0 would mean no bound.
	}
	return list, nil
}

// Runs yields runs from all partitions. An error is the last thing yielded.
//
// The newest come first. But with an IDPrefix they are in the order of their ids, unless the filter has Tags, or asks
// for runs that are failing, paused, failed, canceled or terminated, or owe a compensation.
func (c *Client) Runs(ctx context.Context, filters ...RunFilter) iter.Seq2[RunInfo, error] {
	list, err := filterOf(filters)
	if err != nil {
		return failing[RunInfo](err)
	}
	list.Limit = api.MaxPage
	return converted(c.cluster().Runs(ctx, c.namespace, list), c.sealer.runInfoOf)
}

// CountRuns counts what [Client.Runs] would yield. With Unfinished, that is what a bulk action with the filter would come to now.
func (c *Client) CountRuns(ctx context.Context, filters ...RunFilter) (int, error) {
	list, err := filterOf(filters)
	if err != nil {
		return 0, err
	}
	count, err := c.cluster().CountMatching(ctx, c.namespace, list)
	return int(count), publicError(err)
}

package keelson

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"time"

	"keelson.dev/keelson/api"
)

// BulkOptions apply to a bulk action.
type BulkOptions struct {
	// Rate is the most runs a second. The default is 2,000. Each partition gets a share by its slots.
	Rate int
	// Reason is shown with the runs that are canceled, terminated or paused.
	Reason string
}

// BulkStatus is where a bulk action stands.
type BulkStatus string

// An action that has completed has given each run its order. A canceled run may still be doing its compensations.
const (
	BulkRunning   BulkStatus = "running"
	BulkCompleted BulkStatus = "completed"
	// BulkStopped means that [Client.StopBulk] has ended it before it had come to all runs.
	BulkStopped BulkStatus = "stopped"
)

// BulkInfo is the progress of a bulk action.
type BulkInfo struct {
	ID string
	// Action is "cancel", "terminate", "pause", "resume", "signal" or "delete".
	Action    string
	Status    BulkStatus
	CreatedAt time.Time
	// Treated counts the runs that it has been done to.
	Treated int
	// Refused counts those that have matched but refused it, as one with too many unread signals does. Refusal says why one did.
	Refused int
	Refusal string
}

func bulkInfoOf(b *api.BulkInfo) BulkInfo {
	word := func(name string) string { return strings.ToLower(name[strings.IndexByte(name, '_')+1:]) }
	return BulkInfo{
		ID: b.Bulk.Id, Action: word(b.Bulk.Action.String()), Status: BulkStatus(word(b.Status.String())), CreatedAt: timeOf(b.CreatedAtMs),
		Treated: int(b.Treated), Refused: int(b.Refused), Refusal: b.Refusal,
	}
}

func bulkAnswer(b *api.BulkInfo, err error) (BulkInfo, error) {
	if err != nil {
		return BulkInfo{}, publicError(err)
	}
	return bulkInfoOf(b), nil
}

// CancelRuns begins a bulk action that does [Client.CancelRun] to each unfinished run that a filter finds. The cluster carries
// it out by itself, and treats no run twice. A run must still match in the log entry that treats it, and one that is started
// after this call has returned is left out. [Client.AwaitBulk] waits for the end.
//
// The id is your name for the action. It makes the call safe to repeat, and another action with it fails with [ErrAlreadyExists]
// until the retention of runs has passed since its end. The filter must not be empty: for all runs, set Unfinished.
func (c *Client) CancelRuns(ctx context.Context, id string, filter RunFilter, options ...BulkOptions) (BulkInfo, error) {
	return c.startBulk(ctx, &api.Bulk{Id: id, Action: api.Bulk_ACTION_CANCEL}, filter, options)
}

// TerminateRuns is [Client.CancelRuns] for [Client.TerminateRun].
func (c *Client) TerminateRuns(ctx context.Context, id string, filter RunFilter, options ...BulkOptions) (BulkInfo, error) {
	return c.startBulk(ctx, &api.Bulk{Id: id, Action: api.Bulk_ACTION_TERMINATE}, filter, options)
}

// PauseRuns is [Client.CancelRuns] for [Client.PauseRun].
func (c *Client) PauseRuns(ctx context.Context, id string, filter RunFilter, options ...BulkOptions) (BulkInfo, error) {
	return c.startBulk(ctx, &api.Bulk{Id: id, Action: api.Bulk_ACTION_PAUSE}, filter, options)
}

// ResumeRuns is [Client.CancelRuns] for [Client.ResumeRun].
func (c *Client) ResumeRuns(ctx context.Context, id string, filter RunFilter, options ...BulkOptions) (BulkInfo, error) {
	return c.startBulk(ctx, &api.Bulk{Id: id, Action: api.Bulk_ACTION_RESUME}, filter, options)
}

// DeleteRuns begins a bulk action, as [Client.CancelRuns] does, that deletes each ended run which a filter finds, and frees its id.
// It takes replaced runs too. It counts in [BulkInfo.Refused] a run that is live, that a parent or a fork still needs, or that owes a
// compensation, unless the filter asks for those. docs/guides/deleting.md says which copies stay, and for how long.
func (c *Client) DeleteRuns(ctx context.Context, id string, filter RunFilter, options ...BulkOptions) (BulkInfo, error) {
	return c.startBulk(ctx, &api.Bulk{Id: id, Action: api.Bulk_ACTION_DELETE}, filter, options)
}

// SendToRuns is [Client.CancelRuns] for [Signal.Send]. The payload may have up to 16 KiB.
func (sig Signal[T]) SendToRuns(ctx context.Context, c *Client, id string, filter RunFilter, payload T, options ...BulkOptions) (BulkInfo, error) {
	data, err := encode(payload)
	if err != nil {
		return BulkInfo{}, err
	}
	bulk := &api.Bulk{Id: id, Action: api.Bulk_ACTION_SIGNAL, Signal: sig.name, PayloadDigest: c.sealer.inputDigest(id, data)}
	if bulk.Payload, err = c.sealer.seal(data); err != nil {
		return BulkInfo{}, err
	}
	return c.startBulk(ctx, bulk, filter, options)
}

func (c *Client) startBulk(ctx context.Context, bulk *api.Bulk, filter RunFilter, options []BulkOptions) (BulkInfo, error) {
	opts, badOptions := optionsOf(options)
	list, badFilter := filterOf([]RunFilter{filter})
	if err := cmp.Or(badOptions, badFilter, checkCount("Rate", opts.Rate), checkOutsideTx(ctx)); err != nil {
		return BulkInfo{}, err
	}
	bulk.Filter, bulk.Reason, bulk.Rate = list, opts.Reason, uint32(opts.Rate)
	return bulkAnswer(c.cluster().StartBulk(ctx, c.namespace, bulk))
}

// DescribeBulk gives the progress of a bulk action, or fails with [ErrNotFound].
func (c *Client) DescribeBulk(ctx context.Context, id string) (BulkInfo, error) {
	return bulkAnswer(c.cluster().DescribeBulk(ctx, c.namespace, id))
}

// AwaitBulk is DescribeBulk, once the action has completed or was stopped.
func (c *Client) AwaitBulk(ctx context.Context, id string) (BulkInfo, error) {
	return bulkAnswer(c.cluster().AwaitBulk(ctx, c.namespace, id))
}

// StopBulk ends a bulk action early, and undoes nothing. Once it has returned, no further run is treated.
func (c *Client) StopBulk(ctx context.Context, id string) (BulkInfo, error) {
	if err := checkOutsideTx(ctx); err != nil {
		return BulkInfo{}, err
	}
	return bulkAnswer(c.cluster().StopBulk(ctx, c.namespace, id))
}

// Bulks yields the bulk actions in the order of their ids. An error is the last thing yielded.
func (c *Client) Bulks(ctx context.Context) iter.Seq2[BulkInfo, error] {
	return converted(c.cluster().Bulks(ctx, c.namespace), bulkInfoOf)
}

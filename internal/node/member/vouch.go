package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/hosting"
)

// Vouch passes on an operator's word for the disk of one replica, or of all if partition is nil.
// The latter also ends a halt. The replicas then start as they do after a restart.
// It refuses the word for a partition that is overtaken or may be, and for all if a clock is wrong.
// With salvage it does not wait for silent homes.
func (m *Member) Vouch(ctx context.Context, partition *uint32, salvage bool, operator OperatorClock) error {
	if m.replaced.Load() {
		return api.Errorf(api.Code_CODE_CONFLICT, whyReplaced)
	}
	if partition == nil && m.Halted() != "" {
		m.cfg.Logger.Warn("an operator has chosen this node's history")
		return m.setHalted("")
	}
	all := m.Replicas.All() // The directory comes first.
	if partition != nil {
		hosted, err := m.Replica(*partition)
		if err != nil {
			return err
		}
		all = []*hosting.Hosted{hosted}
	}
	for _, hosted := range all {
		hosted.AwaitStart(ctx) // Until then it does not show what it holds.
	}
	layout := m.Layout()
	findings := m.AskAllAndRecall(ctx, layout, true)
	if ctx.Err() != nil {
		return errOutOfTime
	}
	if salvage {
		if refusal := placement.CheckSalvage(layout, findings.Statuses); refusal != nil {
			return refusal
		}
		clear(findings.silentHomes)
	}
	var allowed, overtaken []uint32
	var refusals []string
	for _, hosted := range all {
		switch id := hosted.Partition(); {
		case slices.Contains(findings.overtaken, id):
			overtaken = append(overtaken, id)
		case len(findings.silentHomes[id]) > 0:
			refusals = append(refusals, placement.AwaitsHomes(id, findings.silentHomes[id]))
		default:
			allowed = append(allowed, id)
		}
	}
	if len(overtaken) > 0 {
		refusals = append(refusals, fmt.Sprintf("for partitions %v, %s", overtaken, placement.Overtaken))
	}
	if _, err := m.AwaitLeaps(ctx, operator, layout, findings.Statuses.MayLeap(layout, allowed)); err != nil {
		return err
	}
	for _, end := range placement.UnprovenEnds(layout, findings.Statuses, true) {
		if salvage && slices.Contains(allowed, end.Partition) {
			m.tails.salvage(end)
		}
	}
	m.lone.vouching.Add(1)
	defer m.lone.vouching.Add(-1)
	var failed error
	for _, id := range allowed {
		failed = errors.Join(failed, m.VouchUnchecked(ctx, id))
	}
	if failed == nil && len(refusals) > 0 {
		return api.Errorf(api.Code_CODE_CONFLICT, "the vouch is refused for these partitions, and for no others: %s", strings.Join(refusals, "; "))
	}
	return failed
}

// VouchUnchecked is Vouch for a caller that has asked about later leaders, and has checked the clocks.
func (m *Member) VouchUnchecked(ctx context.Context, partition uint32) error {
	hosted, err := m.Replica(partition)
	if err != nil {
		return err
	}
	if partition != directory.ID {
		return hosted.Vouch(ctx)
	}
	alone := mayHaveOneVoter(m.Layout().Partition(directory.ID))
	if alone {
		m.lone.vouched.Store(true)
	}
	m.mustBranch.Store(true) // After a kill, the replica would not tell that it had been vouched for.
	if err := m.SaveLayout(); err != nil {
		return fmt.Errorf("save that the directory is vouched for: %w", err)
	}
	if err := hosted.Vouch(ctx); err != nil {
		return err
	}
	if alone {
		return m.confirm(ctx) // No partition may take a write before the new timeline has begun.
	}
	signal(m.vouches)
	return nil
}

// Replica is this node's own of a partition.
func (m *Member) Replica(partition uint32) (*hosting.Hosted, error) {
	if hosted := m.Replicas.Get(partition); hosted != nil {
		return hosted, nil
	}
	return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "node %d has no replica of partition %d", m.ID, partition)
}

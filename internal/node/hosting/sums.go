package hosting

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/store"
)

// SumRows reads a copy of the state beside the loop.
func (h *Hosted) SumRows(ctx context.Context) (*api.RowSums, error) {
	id := rand.Uint64()
	if err := h.call(ctx, func(l *loop) { l.partition.CopyAtComparison(id) }); err != nil {
		return nil, err
	}
	dir, err := h.awaitCopy(ctx, id)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go h.holdCopy(ctx, id)
	files := h.cfg.Replica.Store.FileCache
	endTurn, err := files.ScanTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	copied, err := store.OpenSurvey(h.cfg.Replica.FS, dir, files)
	if err != nil {
		return nil, err
	}
	defer copied.Close()
	state, err := replica.ReadState(copied)
	if err != nil {
		return nil, err
	}
	sums, err := copied.Sums(ctx)
	all := &api.RowSums{Index: state.GetApplied().GetIndex()}
	for _, t := range sums {
		all.Tables = append(all.Tables, &api.TableSum{Table: uint32(t.Table), Rows: t.Rows, Sum: t.Sum})
	}
	return all, err
}

func (h *Hosted) awaitCopy(ctx context.Context, id uint64) (dir string, err error) {
	for began := time.Now(); time.Since(began) < replica.CopyLife; time.Sleep(replica.TickInterval) {
		if dir, err = h.KeepCopy(ctx, id, math.MaxUint64, replica.CopyLife); !errors.Is(err, replica.ErrCopyNotYet) {
			return dir, err
		}
	}
	return "", fmt.Errorf("the replica has made no copy of its rows in %v: ask the partition's leader at the same time", replica.CopyLife)
}

// holdCopy keeps a copy until ctx ends, and then lets it go. If that fails, the copy expires, and its reader gets an error.
func (h *Hosted) holdCopy(ctx context.Context, id uint64) {
	for life := replica.CopyLife; life > 0; {
		select {
		case <-time.After(replica.CopyLife / 4):
		case <-ctx.Done():
			life = 0
		}
		_, _ = h.KeepCopy(context.WithoutCancel(ctx), id, 0, life)
	}
}

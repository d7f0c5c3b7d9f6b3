package marks

import (
	"context"
	"errors"
	"fmt"

	"keelson.dev/keelson/internal/backup/objects"
)

// Pulse is the last sign of life that shippers have left: a mark, and the beats after it.
type Pulse struct{ Mark, Beats int }

func (p Pulse) nameOfBeat(beat int) string { return fmt.Sprintf("%s.beat-%d", nameOf(p.Mark), beat) }

// Beat leaves the next sign. It is as good if another has.
func (p Pulse) Beat(ctx context.Context, store objects.Store) (Pulse, error) {
	if err := store.Create(ctx, p.nameOfBeat(p.Beats+1), []byte("\n")); err != nil && !errors.Is(err, objects.ErrExists) {
		return p, err
	}
	return Pulse{p.Mark, p.Beats + 1}, nil
}

// Latest gives the newest sign from this one on.
func (p Pulse) Latest(ctx context.Context, store objects.Store) (Pulse, error) {
	mark, err := objects.LastAfter(ctx, store, p.Mark, nameOf)
	if err != nil {
		return p, err
	} else if mark != p.Mark {
		p = Pulse{Mark: mark}
	}
	beats, err := objects.LastAfter(ctx, store, p.Beats, p.nameOfBeat)
	return Pulse{p.Mark, max(p.Beats, beats)}, err
}

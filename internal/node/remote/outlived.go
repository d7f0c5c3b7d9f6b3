package remote

import (
	"context"
	"strings"
	"sync"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
)

// maxOutlived is how many runs a process may tell of at once.
const maxOutlived = 2048

func (w *Worker) noteOutlived(hold *api.Hold) {
	if len(hold.RunId) <= api.MaxNameBytes {
		select {
		case w.outlived <- &api.Hold{RunId: strings.Clone(hold.RunId), Epoch: hold.Epoch}:
		default:
		}
	}
}

// handBackOutlived hands back the runs that the process has lost with an earlier link. They then need not wait for their leases to
// run out, and their homes count no crash. While there is room they go side by side, since some partition may be down.
func (w *Worker) handBackOutlived(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for {
		select {
		case hold := <-w.outlived:
			if free := w.take(branchBytes); free == nil {
				w.handBack(ctx, hold)
			} else {
				sending.Go(func() {
					defer contain.Panic(w.link.HangUp)
					defer free()
					w.handBack(ctx, hold)
				})
			}
		case <-ctx.Done():
			return
		}
	}
}

func (w *Worker) handBack(ctx context.Context, hold *api.Hold) {
	handBack := &api.Effect{Kind: &api.Effect_Yield{Yield: &api.Yield{Hold: hold, Reason: &api.Yield_HandBack{HandBack: true}}}}
	takeBack := &api.Effect{Kind: &api.Effect_Probation{Probation: &api.Probation{Hold: hold, Stage: &api.Probation_Begin{Begin: false}}}}
	for _, effect := range []*api.Effect{handBack, takeBack} { // The first is for a lease that still lives, and the second for one that has expired.
		if _, err := w.driver.Do(ctx, &api.Command{Namespace: w.link.Namespace, Effects: []*api.Effect{effect}}); err == nil {
			return
		}
	}
}

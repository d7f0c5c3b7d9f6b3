//go:build open

package member

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// lossyLink has every ping wait for a packet that is sent again.
type lossyLink struct{}

func (lossyLink) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(200 * time.Millisecond)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// A leader hands over only if it has measured the loss.
func TestAStarvedNodeSeesThatItsLinksAreLossy(t *testing.T) {
	m := measured{new(Member)}
	m.layout.Store(&api.Layout{Nodes: []*api.Node{{Id: 2, Addr: "peer"}}})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var rivals sync.WaitGroup
	defer rivals.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 4 {
		rivals.Go(func() {
			for ctx.Err() == nil {
				_ = time.Now()
			}
		})
	}
	if m.meanResend(ctx, &http.Client{Transport: lossyLink{}}, 2, 0) == 0 {
		t.Error("every ping has waited for a lost packet, and the node has measured no loss")
	}
}

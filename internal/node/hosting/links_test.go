package hosting

import (
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/node/gateway"
)

// lingeringLink still delivers calls after Close, as a link does whose closing has yet to be scheduled.
type lingeringLink struct {
	calls    chan *api.Call
	answered atomic.Int32
}

func (l *lingeringLink) Receive() ([]*api.Call, error) {
	if call, ok := <-l.calls; ok {
		return []*api.Call{call}, nil
	}
	return nil, io.EOF
}

func (l *lingeringLink) Rest(*beat.Readers, func([]*api.Call) bool) {}

func (l *lingeringLink) Answer(answers []*api.Answer) { l.answered.Add(int32(len(answers))) }
func (l *lingeringLink) Close() error                 { return nil }

// A revocation is reported as done once CloseLinks has returned, so a node that has missed it must get no further call in.
func TestNoCallComesThroughALinkFromBeforeCloseLinks(t *testing.T) {
	for when, want := range map[string]int32{"before the grant": 1, "during the grant": 0, "after the grant": 0} {
		t.Run(when, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cfg := replica.Config{Group: 1, Node: 1, FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler)}
				if err := replica.Found(cfg.FS, cfg.Dir, 1, []uint32{1}, format.Newest); err != nil {
					t.Fatal(err)
				}
				layout, _ := directory.Plan(&api.Init{Addrs: []string{"node:1"}})
				h := Start(Config{Replica: cfg, Now: time.Now, Waiting: new(WaitingBudget)}, layout)
				defer h.Close()
				h.await(t.Context(), func(l *loop) bool { return l != nil && l.leading })
				link := &lingeringLink{calls: make(chan *api.Call, 1)}
				defer close(link.calls)
				reach := func(moment string) {
					if moment == when {
						h.CloseLinks()
					}
				}

				reach("before the grant")
				if err := h.Link(t.Context(), gateway.Target{}, func() (gateway.ReplicaEnd, error) { reach("during the grant"); return link, nil }); err != nil {
					t.Fatal(err)
				}
				reach("after the grant")
				link.calls <- &api.Call{Tag: 1, Query: api.Encode(&api.Query{Namespace: "default"})}
				time.Sleep(time.Minute) // of the bubble's clock
				if got := link.answered.Load(); got != want {
					t.Errorf("%d calls were answered, and not %d", got, want)
				}
			})
		})
	}
}

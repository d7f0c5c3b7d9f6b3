package backup

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// slowChunk is ten times what another host has for one. So on a link that is thin for all, the source and its shared files stay.
const slowChunk = 10 * questionTime

// transferUnlessFrozen leaves a source that has fallen silent while another host has its copy, or that is far slower than another.
func (f *fetch) transferUnlessFrozen(ctx context.Context) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer giveUp(nil)
	watching.Go(func() {
		canStepIn := func(addr string) bool {
			if addr == f.source {
				return false
			}
			_, err := call(ctx, f.Job, addr, questionTime, apiconnect.BackupsClient.ListCopy, f.copy)
			return err == nil
		}
		for heard := f.heard.bytes[f.source]; ctx.Err() == nil; {
			f.awaitSilence(ctx, f.source)
			// On a narrow link the answers only wait behind chunks.
			if before := heard.Load(); !f.answers(ctx, f.source) && slices.ContainsFunc(f.hosts, canStepIn) && heard.Load() == before {
				giveUp(&nodeError{f.source, errors.New("it has fallen silent")})
			}
		}
	})
	watching.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-f.overdue:
			}
			if slices.ContainsFunc(f.hosts, func(addr string) bool { return addr != f.source && f.isQuick(ctx, addr) }) {
				giveUp(&nodeError{f.source, errors.New("it is far slower than another node")})
			}
		}
	})
	err := f.transfer(ctx)
	if errors.Is(err, context.Canceled) {
		return cmp.Or(context.Cause(ctx), err)
	}
	return err
}

// isQuick tells whether a host gives the first chunk of its largest file in the time of a question.
func (f *fetch) isQuick(ctx context.Context, addr string) bool {
	listed, err := call(ctx, f.Job, addr, questionTime, apiconnect.BackupsClient.ListCopy, f.copy)
	if err != nil || len(listed.Files) == 0 {
		return false
	}
	largest := slices.MaxFunc(listed.Files, func(a, b *api.CopyFile) int { return cmp.Compare(a.Size, b.Size) })
	ask := &api.Chunk{Backup: f.copy.Backup, Partition: f.copy.Partition, Name: largest.Name}
	_, err = call(ctx, f.Job, addr, questionTime, apiconnect.BackupsClient.ReadCopy, ask)
	return err == nil
}

// hearing counts the bytes of each node's answers as they come.
type hearing struct {
	next  http.RoundTripper
	bytes map[string]*atomic.Int64 // by address
}

func (t *taking) listen() {
	t.heard = &hearing{t.Client.Transport, map[string]*atomic.Int64{}}
	for _, node := range t.manifest.Layout.Nodes {
		t.heard.bytes[node.Addr] = new(atomic.Int64)
	}
	t.Client = new(*t.Client)
	t.Client.Transport = t.heard
}

func (h *hearing) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := h.next.RoundTrip(request)
	if bytes := h.bytes[request.URL.Host]; err == nil && bytes != nil {
		response.Body = countedBody{response.Body, func(n int) { bytes.Add(int64(n)) }}
	}
	return response, err
}

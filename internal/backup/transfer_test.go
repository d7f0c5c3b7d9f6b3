package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/marks"
)

// thinLink takes a request and answers with the same bytes. Each read waits for less than chunkSilence, until its bytes are used up.
type thinLink struct {
	random *rand.Rand
	left   int
}

type thinBody struct {
	io.Reader
	*thinLink
	done <-chan struct{}
}

func (b thinBody) Read(into []byte) (int, error) {
	pause := time.Duration(b.random.Int64N(int64(chunkSilence / 2)))
	if b.left <= 0 {
		pause = time.Hour
	}
	select {
	case <-time.After(pause):
	case <-b.done:
		return 0, context.Canceled
	}
	n, err := b.Reader.Read(into[:min(len(into), 1+b.random.IntN(2000))])
	b.left -= n
	return n, err
}

func (l *thinLink) RoundTrip(r *http.Request) (*http.Response, error) {
	sent, err := io.ReadAll(thinBody{io.LimitReader(r.Body, r.ContentLength), l, r.Context().Done()})
	if err != nil {
		return nil, err
	}
	answer := io.MultiReader(bytes.NewReader(sent[:1]), thinBody{bytes.NewReader(sent[1:]), l, r.Context().Done()})
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": r.Header["Content-Type"]}, Body: io.NopCloser(answer)}, nil
}

func TestATransferFailsOnlyOnceNoByteMoves(t *testing.T) {
	const size = 50_000
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, freezes := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
			link := &thinLink{random, 3 * size}
			if freezes {
				link.left = random.IntN(2*size - 2000)
			}
			j := Job{Client: &http.Client{Transport: link}}
			chunk, err := transfer(t.Context(), j, "node:1", chunkSilence, apiconnect.BackupsClient.ReadCopy, &api.Chunk{Data: make([]byte, size)})
			if freezes && (!errors.Is(err, errSilent) || !isRetryable(err) || link.left > 0) || !freezes && len(chunk.GetData()) != size {
				t.Errorf("seed %d: with %d bytes left on the link, the transfer gives %v", seed, link.left, err)
			}
		})
	}
}

// unfairLink gives partition 1 its entry slowly, and none to partition 2 until then. With stallsAt, it gives only so many bytes.
type unfairLink struct {
	freeAt   time.Time
	stallsAt int
}

func (l unfairLink) RoundTrip(r *http.Request) (*http.Response, error) {
	asked, _ := io.ReadAll(r.Body)
	wanted := new(api.LogRange)
	answer, err := (&api.LogEntries{Entries: []*api.LogEntry{{Data: make([]byte, 60)}}}).MarshalVT()
	if err := errors.Join(err, wanted.UnmarshalVT(asked)); err != nil {
		return nil, err
	}
	body, link := io.Pipe()
	context.AfterFunc(r.Context(), func() { link.CloseWithError(context.Canceled) })
	go func() {
		for i := range answer {
			if sleep(r.Context(), time.Second) != nil || i+1 == l.stallsAt || wanted.Partition == 2 && time.Now().Before(l.freeAt) {
				return
			}
			_, _ = link.Write(answer[i : i+1])
		}
		_ = link.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": r.Header["Content-Type"]}, Body: body}, nil
}

func TestAStarvedReadOfALogWaitsOnlyWhileAnotherMakesProgress(t *testing.T) {
	for link, want := range map[unfairLink]error{{}: nil, {stallsAt: 10}: errSilent} {
		synctest.Test(t, func(t *testing.T) {
			if want == nil {
				link.freeAt = time.Now().Add(time.Minute)
			}
			layout := &api.Layout{
				Nodes: []*api.Node{{Id: 1, Addr: "node:1"}}, Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1}}, {Id: 2, Nodes: []uint32{1}}},
			}
			sh := &shipment{Shipper: Job{Client: &http.Client{Transport: link}}.Shipper(Shipping{}), to: &marks.Mark{Manifest: &api.Manifest{Layout: layout}}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			err := each(ctx, []uint32{1, 2}, func(ctx context.Context, partition uint32) error {
				_, err := sh.readLog(ctx, &api.LogRange{Partition: partition})
				return err
			})
			if !errors.Is(err, want) {
				t.Errorf("the reads give %v, and not %v", err, want)
			}
		})
	}
}

// nodeLinks has a way to each node by its address.
type nodeLinks map[string]http.RoundTripper

func (l nodeLinks) RoundTrip(r *http.Request) (*http.Response, error) {
	return l[r.URL.Host].RoundTrip(r)
}

// quickLink gives an entry at once, or is down.
type quickLink struct{ isDown bool }

func (l quickLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if l.isDown {
		return nil, io.ErrUnexpectedEOF
	}
	answer, err := (&api.LogEntries{Entries: []*api.LogEntry{{Index: 1}}}).MarshalVT()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": r.Header["Content-Type"]}, Body: io.NopCloser(bytes.NewReader(answer))}, err
}

func TestASlowNodeIsWaitedForOnlyIfNoOtherGivesTheLog(t *testing.T) {
	kinds := []http.RoundTripper{quickLink{}, unfairLink{}, quickLink{isDown: true}}
	for mix := range 3*3*3 - 1 { // In the last, all are down.
		synctest.Test(t, func(t *testing.T) {
			links, layout, hasQuick := nodeLinks{}, &api.Layout{Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1, 2, 3}}}}, false
			for i, kind := range []int{mix % 3, mix / 3 % 3, mix / 9} {
				node := &api.Node{Id: uint32(i + 1), Addr: fmt.Sprintf("node:%d", i+1)}
				links[node.Addr], layout.Nodes, hasQuick = kinds[kind], append(layout.Nodes, node), hasQuick || kind == 0
			}
			sh := &shipment{Shipper: Job{Client: &http.Client{Transport: links}}.Shipper(Shipping{}), to: &marks.Mark{Manifest: &api.Manifest{Layout: layout}}}
			began := time.Now()
			for range 5 {
				if _, err := sh.readLog(t.Context(), &api.LogRange{Partition: 1}); err != nil {
					t.Fatalf("with %v, a read gives %v", links, err)
				}
			}
			if took := time.Since(began); hasQuick && took > 2*logTurn {
				t.Errorf("with %v, five reads take %v", links, took)
			}
		})
	}
}

// starving takes no request before a time.
type starving struct{ until time.Time }

func (s starving) RoundTrip(r *http.Request) (*http.Response, error) {
	if time.Now().Before(s.until) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return freezing{}.RoundTrip(r)
}

func TestAStarvedChunkOfARestoreIsRepeatedOnlyWhileAnotherMakesProgress(t *testing.T) {
	for starved, want := range map[time.Duration]error{2 * time.Minute: nil, 24 * time.Hour: errSilent} {
		synctest.Test(t, func(t *testing.T) {
			links := nodeLinks{"busy:1": &thinLink{rand.New(rand.NewPCG(1, 0)), 1 << 20}, "starved:1": starving{time.Now().Add(starved)}}
			d := delivery{Job: Job{Client: &http.Client{Transport: links}}, progress: new(headway)}
			err := each(t.Context(), []string{"busy:1", "starved:1"}, func(ctx context.Context, addr string) error {
				return d.sendChunk(ctx, addr, &api.Chunk{Data: make([]byte, 50_000)})
			})
			if !errors.Is(err, want) {
				t.Errorf("the chunks give %v, and not %v", err, want)
			}
		})
	}
}

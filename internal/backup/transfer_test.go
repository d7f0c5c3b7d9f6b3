package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// ErrSilent is for the tests outside the package.
var ErrSilent = errSilent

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

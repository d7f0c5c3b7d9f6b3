package backup_test

import (
	"context"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node/nodetest"
)

// muter leaves the questions to a backup's first source unanswered. That node's chunks never come, or else trickle for a while.
type muter struct {
	next     http.RoundTripper
	trickles bool

	source    atomic.Pointer[string]
	questions atomic.Int32
	// left counts the chunks that were given up with their silent source, and otherEnds those that were for another reason.
	left, otherEnds atomic.Int32
}

func (m *muter) RoundTrip(r *http.Request) (*http.Response, error) {
	isChunk := path.Base(r.URL.Path) == "ReadCopy"
	if isChunk {
		m.source.CompareAndSwap(nil, &r.URL.Host)
	}
	if source := m.source.Load(); source == nil || *source != r.URL.Host || m.trickles && m.isOver() {
		return m.next.RoundTrip(r)
	}
	if isChunk && m.trickles {
		response, err := m.next.RoundTrip(r)
		if err == nil {
			response.Body = trickle{response.Body, m, r}
		}
		return response, err
	}
	<-r.Context().Done()
	if isChunk {
		return nil, m.noteEnd(r)
	}
	m.questions.Add(1)
	return nil, r.Context().Err()
}

func (m *muter) isOver() bool { return m.questions.Load() > 6 }

func (m *muter) noteEnd(chunk *http.Request) error {
	err := chunk.Context().Err()
	if strings.Contains(context.Cause(chunk.Context()).Error(), "it has fallen silent") {
		m.left.Add(1)
	} else {
		m.otherEnds.Add(1)
	}
	return err
}

type trickle struct {
	io.ReadCloser
	*muter
	request *http.Request
}

func (t trickle) Read(into []byte) (int, error) {
	if !t.isOver() {
		select {
		case <-time.After(200 * time.Millisecond):
			into = into[:min(len(into), 1)]
		case <-t.request.Context().Done():
			return 0, t.noteEnd(t.request)
		}
	}
	return t.ReadCloser.Read(into)
}

func takeMuted(t *testing.T, trickles bool) *muter {
	s := start(t, nodetest.Options{Nodes: 3, Partitions: 1}).putParcels()
	job := s.job(newFolder(t))
	m := &muter{next: job.Client.Transport, trickles: trickles}
	job.Client.Transport = m
	s.check(errorOf(job.Take(t.Context(), unpaced)))
	s.check(errorOf(job.Verify(t.Context())))
	return m
}

func TestABackupLeavesANodeThatFreezesInATransfer(t *testing.T) {
	t.Parallel()
	if m := takeMuted(t, false); m.left.Load() == 0 || m.otherEnds.Load() > 0 {
		t.Errorf("%d chunks were left with their node, and %d have waited for another end", m.left.Load(), m.otherEnds.Load())
	}
}

func TestABackupStaysWithANodeWhoseAnswersWaitBehindChunks(t *testing.T) {
	t.Parallel()
	if m := takeMuted(t, true); m.left.Load()+m.otherEnds.Load() > 0 {
		t.Error("the backup has left a node that was sending")
	}
}

package lobby

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

// countedBody reserves the memory for a body before it is read. If it can, it reserves for the whole at once,
// since requests that each had a part, and waited for the rest, could fill the pool and never finish.
type countedBody struct {
	io.ReadCloser
	of      *http.Request
	request *Request
	// allowed is how many bytes memory has been reserved for.
	read, allowed int
	envelope      [envelopeBytes]byte
	// ahead has what was taken from the connection and is yet to be read, and then aheadErr follows.
	ahead    []byte
	aheadErr error
}

func (b *countedBody) Read(p []byte) (int, error) {
	if b.read == b.allowed {
		if err := b.reserve(); err != nil {
			return 0, err
		}
	}
	n, err := b.take(p[:min(len(p), b.allowed-b.read)])
	if b.read < envelopeBytes {
		copy(b.envelope[b.read:], p[:n])
	}
	b.read += n
	b.request.socket.seen()
	if errors.Is(err, io.EOF) {
		b.request.mu.Lock()
		defer b.request.mu.Unlock()
		b.request.bodyRead = true
	} else if err != nil && errors.Is(context.Cause(b.of.Context()), errStalled) {
		err = errStalled
	}
	return n, err
}

// take begins with what was read ahead.
func (b *countedBody) take(p []byte) (n int, err error) {
	if len(b.ahead) == 0 && b.aheadErr == nil {
		return b.ReadCloser.Read(p)
	}
	n = copy(p, b.ahead)
	if b.ahead = b.ahead[n:]; len(b.ahead) == 0 {
		b.ahead, err = nil, b.aheadErr
	}
	return n, err
}

// expected is the best guess at the length of a body of which so much has come, and a byte more for the read that finds its end.
func (b *countedBody) expected(come int) int {
	if b.of.ContentLength >= int64(come) {
		return int(min(b.of.ContentLength, int64(come+maxStep))) + 1
	}
	if end := b.messageEnd(); come >= envelopeBytes && end >= come {
		return end + 1
	}
	return max(2*come, firstStep)
}

// messageEnd is where the first message ends by what has come of its envelope, or -1 if the body has no envelopes.
func (b *countedBody) messageEnd() int {
	if kind := b.of.Header.Get("Content-Type"); strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect") {
		return envelopeBytes + int(binary.BigEndian.Uint32(b.envelope[1:]))
	}
	return -1
}

// reserve allows the next step.
func (b *countedBody) reserve() error {
	r := b.request
	r.mu.Lock()
	stranger := r.stranger
	r.mu.Unlock()
	if stranger { // Its few bytes are part of requestBytes.
		if b.allowed > 0 || b.of.ContentLength > strangersBodyBytes {
			return errStrangersBody
		}
		r.guest.lobby.awaitBudget()
		b.allowed = strangersBodyBytes + 1
		return nil
	}
	step := min(b.expected(b.read)-b.read, maxStep)
	if !r.tryReserveForBody(step * bodyCopies) {
		if r.cut != nil && len(b.ahead) == 0 && b.aheadErr == nil {
			annexed, err := b.readAhead()
			defer r.guest.holdInAnnex(-annexed)
			if err != nil {
				return err
			}
			step = len(b.ahead) + 1
		}
		if r.reserve(b.of.Context(), step*bodyCopies, &r.forBody) != nil {
			return errNoRoom
		}
	}
	b.allowed += step
	return nil
}

func (r *Request) tryReserveForBody(bytes int) bool {
	r.guest.lobby.awaitBudget()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended || !r.tryAnnex(bytes) && !r.guest.TryReserve(bytes) {
		return false
	}
	r.forBody, r.movedAt = r.forBody+bytes, time.Now()
	return true
}

// readAhead comes before an HTTP/2 request waits for memory. Its unread body would take the connection's window from the requests that
// could finish. So that is read into the annex, where it is only once. If there is no room even for that, the request is refused.
func (b *countedBody) readAhead() (annexed int, _ error) {
	g := b.request.guest
	for b.aheadErr == nil {
		come := b.read + len(b.ahead)
		want := b.expected(come) - come
		if end := b.messageEnd(); come == end && len(b.ahead) > 0 { // A stream's next message may be long in coming.
			break
		} else if end > come {
			want = end - come
			if come < envelopeBytes {
				want = envelopeBytes - come
			}
		}
		// Small bodies have a little more than the annex, which extra calls may have filled.
		if len(b.ahead)+want > maxStep || !g.tryReserveInAnnex(want, g.lobby.annex()+g.lobby.pool/16) {
			return annexed, errNoRoom
		}
		annexed += want
		b.ahead = slices.Grow(b.ahead, want)
		for full := len(b.ahead) + want; len(b.ahead) < full && b.aheadErr == nil; b.request.socket.seen() {
			var n int
			n, b.aheadErr = b.ReadCloser.Read(b.ahead[len(b.ahead):full])
			b.ahead = b.ahead[:len(b.ahead)+n]
		}
		if b.read < envelopeBytes {
			copy(b.envelope[b.read:], b.ahead)
		}
	}
	return annexed, nil
}

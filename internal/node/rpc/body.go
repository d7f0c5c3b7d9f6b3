package rpc

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"

	"keelson.dev/keelson/api"
)

// envelopeBytes stand before a message in gRPC, and in any stream. They are a byte of flags, and its length.
const envelopeBytes = 5

var (
	errFlags       = api.Errorf(api.Code_CODE_INVALID, "a request may hold only plain messages, and no compressed ones, trailers or ends of streams")
	errTwoMessages = api.Errorf(api.Code_CODE_INVALID, "the method takes only one message")
)

func hasEnvelopes(r *http.Request) bool {
	kind := strings.ToLower(strings.TrimSpace(r.Header.Get("Content-Type")))
	return strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect")
}

// checkedBody gives the RPC library only what a codec will decode, and so count. The library would decode an envelope
// with flags by itself, into fifty times its size. A refusal, be it the lobby's, gets the form that the library passes on.
type checkedBody struct {
	io.ReadCloser
	enveloped, oneMessage bool
	// envelope has so many bytes as filled says. left is what remains of the message after the last whole one.
	envelope               [envelopeBytes]byte
	filled, left, messages int
	refusal                error
}

func checkBody(r *http.Request) io.ReadCloser {
	return &checkedBody{ReadCloser: r.Body, enveloped: hasEnvelopes(r), oneMessage: !strings.HasPrefix(r.URL.Path, "/grpc.reflection.")}
}

func (b *checkedBody) Read(p []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	n, err := b.ReadCloser.Read(p)
	refusal, _ := errors.AsType[*api.Error](err)
	if refusal == nil && b.enveloped {
		refusal = b.check(p[:n])
	}
	if refusal != nil {
		b.refusal = wireError(refusal)
		return 0, b.refusal
	}
	return n, err
}

// check follows the envelopes through the next bytes.
func (b *checkedBody) check(data []byte) *api.Error {
	for len(data) > 0 {
		if b.left > 0 {
			n := min(b.left, len(data))
			b.left, data = b.left-n, data[n:]
			continue
		}
		n := copy(b.envelope[b.filled:], data)
		b.filled, data = b.filled+n, data[n:]
		switch {
		case b.envelope[0] != 0:
			return errFlags
		case b.oneMessage && b.messages > 0:
			return errTwoMessages
		case b.filled == envelopeBytes:
			b.filled, b.left, b.messages = 0, int(binary.BigEndian.Uint32(b.envelope[1:])), b.messages+1
		}
	}
	return nil
}

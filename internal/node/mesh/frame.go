package mesh

import (
	"encoding/binary"
	"errors"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/wire/transport"
)

type frameKind byte

const (
	// raftFrame has a replicapb.Message.
	raftFrame frameKind = 1 + iota
	// absentFrame has no body, and says that the sender has no open replica of the partition.
	absentFrame
	// relayFrame has an api.Call with a relay batch, and receiptFrame the api.Answer to one.
	relayFrame
	receiptFrame
)

// headerBytes are the kind and the partition.
const headerBytes = 1 + 4

var errBadFrame = errors.New("the peer sent a malformed frame")

// frame is one message on a link.
type frame struct {
	kind      frameKind
	partition uint32
	body      body
}

type body interface {
	transport.Message
	UnmarshalVTUnsafe([]byte) error
}

func (f *frame) SizeVT() int {
	if f.body == nil {
		return headerBytes
	}
	return headerBytes + f.body.SizeVT()
}

func (f *frame) MarshalToSizedBufferVT(buf []byte) (n int, err error) {
	buf[0] = byte(f.kind)
	binary.LittleEndian.PutUint32(buf[1:], f.partition)
	if f.body != nil {
		n, err = f.body.MarshalToSizedBufferVT(buf[headerBytes:])
	}
	return headerBytes + n, err
}

// parseFrame gives a body that points into data.
func parseFrame(data []byte) (f frame, err error) {
	if len(data) < headerBytes {
		return f, errBadFrame
	}
	f.kind, f.partition = frameKind(data[0]), binary.LittleEndian.Uint32(data[1:])
	switch f.kind {
	case raftFrame:
		f.body = new(replicapb.Message)
	case relayFrame:
		f.body = new(api.Call)
	case receiptFrame:
		f.body = new(api.Answer)
	case absentFrame:
		return f, nil
	default:
		return f, errBadFrame
	}
	return f, f.body.UnmarshalVTUnsafe(data[headerBytes:])
}

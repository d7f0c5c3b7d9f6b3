package marks

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

const (
	// PackBytes is the size at which a pack is full, before it is compressed.
	PackBytes = 8 << 20
	// maxPackBytes leaves room for a last piece with the largest entry.
	maxPackBytes = 128 << 20
)

// Neither fails with these options.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4))
		return z
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPackBytes))
		return z
	})
)

// Pack is pieces of logs. Each is a partition's id as a varint, and then api.LogEntries behind their length.
type Pack []byte

// Add appends a piece.
func (p *Pack) Add(partition uint32, entries *api.LogEntries) {
	*p = protowire.AppendBytes(protowire.AppendVarint(*p, uint64(partition)), api.Encode(entries))
}

// Piece is consecutive entries of one partition.
type Piece struct {
	Partition uint32
	Entries   []*api.LogEntry
}

func (p Pack) pieces() (all []Piece, err error) {
	for len(p) > 0 {
		partition, n := protowire.ConsumeVarint(p)
		if n < 0 || partition > math.MaxUint32 {
			return nil, errors.New("a piece names no partition")
		}
		body, m := protowire.ConsumeBytes(p[n:])
		if m < 0 {
			return nil, protowire.ParseError(m)
		}
		var entries api.LogEntries
		if err := entries.UnmarshalVT(body); err != nil {
			return nil, err
		}
		all, p = append(all, Piece{uint32(partition), entries.Entries}), p[n+m:]
	}
	return all, nil
}

// PackName is what a mark knows of a pack. Both are of the compressed bytes.
type PackName struct {
	Size   int64  `json:"size"`
	Sha256 string `json:"sha256"`
}

func packNameOf(compressed []byte) PackName {
	return PackName{int64(len(compressed)), fmt.Sprintf("%x", sha256.Sum256(compressed))}
}

func (n PackName) isMalformed() bool {
	sum, err := hex.DecodeString(n.Sha256)
	return err != nil || len(sum) != sha256.Size || n.Size < 1 || n.Size > maxPackBytes
}

func (n PackName) object(mark int) string {
	return fmt.Sprintf("%s/%010d-%s", logsGroup, mark, n.Sha256)
}

// Store writes a pack for the mark with a number, and is safe to repeat.
func (p Pack) Store(ctx context.Context, store objects.Store, mark int) (PackName, error) {
	compressed := encoder().EncodeAll(p, make([]byte, 0, len(p)/2))
	name := packNameOf(compressed)
	return name, objects.Put(ctx, store, name.object(mark), compressed)
}

func (n PackName) fetch(ctx context.Context, store objects.Store, mark int) ([]byte, error) {
	compressed, err := readWhole(ctx, store, n.object(mark), n.Size)
	if err == nil && packNameOf(compressed) != n {
		return nil, archive.Damaged("%s/%s does not match its checksum", store, n.object(mark))
	}
	return compressed, err
}

// Check is Read that unpacks nothing.
func (n PackName) Check(ctx context.Context, store objects.Store, mark int) error {
	_, err := n.fetch(ctx, store, mark)
	return err
}

// Read gives the pieces of a pack of the mark with a number, if its sum is right.
func (n PackName) Read(ctx context.Context, store objects.Store, mark int) ([]Piece, error) {
	compressed, err := n.fetch(ctx, store, mark)
	if err != nil {
		return nil, err
	}
	pieces, err := unpack(compressed)
	if err != nil {
		return nil, archive.Damaged("%s/%s: %v", store, n.object(mark), err)
	}
	return pieces, nil
}

func unpack(compressed []byte) ([]Piece, error) {
	pack, err := decoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	return Pack(pack).pieces()
}

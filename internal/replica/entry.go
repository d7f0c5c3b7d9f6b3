package replica

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/replica/replicapb"
)

// An entry is: format, kind, time, steady, lag, ceiling (8 bytes each), body.
const headerBytes = 2 + 4*8

type kind byte

const (
	kindProposal kind = iota // the body is the Machine's
	kindMembers              // the body is the new table
	kindDigest               // replicas compare their state here
	kindFork                 // the body is a child's id, and then the Machine's
	kindCopy                 // the body says who copies the state here, and then is the Machine's
)

func appendEntry(b []byte, format uint32, k kind, at stamp, body []byte) []byte {
	b = append(b, byte(format), byte(k))
	b = binary.BigEndian.AppendUint64(b, uint64(at.time))
	b = binary.BigEndian.AppendUint64(b, uint64(at.steady))
	b = binary.BigEndian.AppendUint64(b, uint64(at.lag))
	b = binary.BigEndian.AppendUint64(b, uint64(at.ceiling))
	return append(b, body...)
}

func parseEntry(b []byte, knows uint32) (k kind, at stamp, body []byte, err error) {
	if err := format.CheckUpTo(knows, "the entry", uint32(b[0])); err != nil {
		return 0, at, nil, err
	}
	if len(b) < headerBytes || kind(b[1]) > kindCopy {
		return 0, at, nil, fmt.Errorf("%w: malformed entry", errDamaged)
	}
	at.time = int64(binary.BigEndian.Uint64(b[2:]))
	at.steady = int64(binary.BigEndian.Uint64(b[10:]))
	at.lag = int64(binary.BigEndian.Uint64(b[18:]))
	at.ceiling = int64(binary.BigEndian.Uint64(b[26:]))
	return kind(b[1]), at, b[headerBytes:], nil
}

func entryData(e *raftpb.Entry) ([]byte, error) {
	if e.GetType() != raftpb.EntryConfChangeV2 {
		return e.Data, nil
	}
	var change raftpb.ConfChangeV2
	err := proto.Unmarshal(e.Data, &change)
	return change.Context, err
}

// Entry is one of a log that no replica runs on.
type Entry struct {
	Kind   string
	Format uint32
	Stamp  Stamp
	// Members is the table of an entry that changes it, and Data is what a Machine is given, if anything.
	Members *replicapb.Members
	Data    []byte
}

var kindNames = [...]string{kindProposal: "proposal", kindMembers: "members", kindDigest: "digest", kindFork: "fork", kindCopy: "copy"}

// ReadEntry takes an entry apart.
func ReadEntry(e *raftpb.Entry) (Entry, error) {
	data, err := entryData(e)
	if len(data) == 0 {
		return Entry{Kind: "election"}, err
	}
	k, at, body, err := parseEntry(data, format.Newest)
	entry := Entry{Kind: kindNames[k], Format: uint32(data[0]), Stamp: at.inTerm(e.GetTerm())}
	switch {
	case err != nil:
	case k == kindMembers:
		entry.Members = new(replicapb.Members)
		err = entry.Members.UnmarshalVT(body)
	case k == kindProposal:
		entry.Data = body
	case k == kindFork:
		entry.Data = body[forkHeaderBytes:]
	case k == kindCopy:
		entry.Data = body[copyHeaderBytes:]
	}
	return entry, err
}

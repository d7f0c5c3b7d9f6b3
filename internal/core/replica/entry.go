package replica

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

const (
	// An entry is its format and its kind (1 byte each), the four numbers of its stamp (8 bytes each), and a body.
	headerBytes = 2 + 4*8
	// The body of a fork begins with the child's id.
	forkHeaderBytes = 4
	// The body of a copy begins with its id, and the node that is spared from making it.
	copyHeaderBytes = 8 + 4
)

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

// changesOnlyMemory is true of an entry whose effects a restart forgets, as long as they have not been flushed.
func changesOnlyMemory(e *raftpb.Entry) bool {
	if e.GetType() != raftpb.EntryNormal {
		return false
	}
	return len(e.Data) < headerBytes || kind(e.Data[1]) == kindProposal || kind(e.Data[1]) == kindDigest
}

// machineData is the part of an entry's body that the Machine is given, if any.
func machineData(k kind, body []byte) []byte {
	switch k {
	case kindProposal:
		return body
	case kindFork:
		return body[forkHeaderBytes:]
	case kindCopy:
		return body[copyHeaderBytes:]
	}
	return nil
}

// entryData is what appendEntry made. Raft wraps that in a ConfChangeV2 if it changes the members.
func entryData(e *raftpb.Entry) ([]byte, error) {
	if e.GetType() != raftpb.EntryConfChangeV2 {
		return e.Data, nil
	}
	var change raftpb.ConfChangeV2
	err := proto.Unmarshal(e.Data, &change)
	return change.Context, err
}

// Entry is a log entry taken apart, for tools that read a log on which no replica runs.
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
	if err != nil {
		return entry, err
	}
	entry.Data = machineData(k, body)
	if k == kindMembers {
		entry.Members = new(replicapb.Members)
		err = entry.Members.UnmarshalVT(body)
	}
	return entry, err
}

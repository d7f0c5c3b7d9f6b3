package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/store"
)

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

// ReadState gives the replica's own row of a store.
func ReadState(s *store.Survey) (*replicapb.State, error) {
	value, err := s.Get(stateKey)
	if err != nil {
		return nil, err
	}
	return decodeState(value, format.Newest)
}

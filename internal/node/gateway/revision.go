package gateway

import (
	"bytes"
	"crypto/rand"
	"time"

	"keelson.dev/keelson/api"
)

// markBytes of a session's id tell which connection's greeting it comes from. Beside a token's prefix, that leaves 8 at random.
const markBytes = 4

// NeedsRevision tells whether a cluster refuses every client that states no revision. Until then, a probe refuses the oldest.
func NeedsRevision(layout *api.Layout) bool { return layout.GetFormat() >= 12 }

// ErrOldSDK is what such a client is told.
var ErrOldSDK = api.Errorf(api.Code_CODE_INVALID,
	"this SDK is too old for the cluster, and would misread its runs: build the program with the SDK of the nodes' release")

// revisionProbe tells apart the two revisions of the protocol whose clients do not state theirs. Their handshakes are the same.
// But a client of revision 2 whose first greeting has a wrong time asks for the right one, by a command sent at api.LongAgoMs,
// and one of revision 1 does not. So the greeting gets a wrong time, and the first command decides.
//
// A client takes the time and the prefix of its sessions only from its first greeting. A mark in that prefix shows whether
// this was it. If not, the client has been let in before, and passes. So does one whose first command comes after aloneFor,
// since it may have learned the time on another link, and from another node.
type revisionProbe struct {
	// prefix is nil once the client has been judged.
	prefix    []byte
	greetedAt time.Time
	tooOld    bool
}

// aloneFor is how long an SDK of revision 2 is sure to have no second link. It opens them at its sweeps, of which the first
// comes 250 ms after the greeting.
const aloneFor = 200 * time.Millisecond

// begin changes the greeting.
func (p *revisionProbe) begin(greeting *api.Answer) {
	mark := make([]byte, markBytes)
	rand.Read(mark)
	greeting.SessionPrefix, greeting.TimeMs = append(greeting.SessionPrefix, mark...), api.MaxTimeMs
	p.prefix, p.greetedAt = greeting.SessionPrefix, time.Now()
}

// check refuses all of an old client's calls, from its first command on.
func (p *revisionProbe) check(call *api.Call) *api.Error {
	if len(call.Command) > 0 && p.prefix != nil {
		var id api.RequestId
		malformed := id.UnmarshalVTUnsafe(bytesField(call.Command, commandID)) != nil // The leader will say so.
		p.tooOld = !malformed && bytes.HasPrefix(id.Session, p.prefix) && id.FirstSentMs != api.LongAgoMs && time.Since(p.greetedAt) < aloneFor
		p.prefix = nil
	}
	if p.tooOld {
		return ErrOldSDK
	}
	return nil
}

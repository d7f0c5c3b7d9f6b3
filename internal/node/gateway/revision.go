package gateway

import (
	"bytes"
	"crypto/rand"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
)

// markBytes of a session's id tell which connection's greeting it comes from. Beside a token's prefix, that leaves 8 at random.
const markBytes = 4

var errOldSDK = api.Errorf(api.Code_CODE_INVALID,
	"this SDK is too old for the cluster, and would misread its runs: build the program with the SDK of the nodes' release")

// revisionProbe tells apart the two revisions of the protocol whose clients do not state theirs. Their handshakes are the same.
// But a client of revision 2 whose first greeting has a wrong time asks for the right one, by a command sent at api.LongAgoMs,
// and one of revision 1 does not. So the greeting gets a wrong time, and the first command decides.
//
// A client takes the time and the prefix of its sessions only from its first greeting. A mark in that prefix shows whether
// this was it. If not, the client has been let in before, and passes. It may also ask for the time on its lease link, which
// leads to the same address, before its first connection has had any command. That decides for both.
type revisionProbe struct {
	prefix []byte
	all    *sync.Map
	// undecided is read by those who answer. tooOld belongs to the goroutine that receives.
	undecided atomic.Bool
	tooOld    bool
}

// begin changes the greeting.
func (p *revisionProbe) begin(greeting *api.Answer, all *sync.Map) {
	mark := make([]byte, markBytes)
	rand.Read(mark)
	greeting.SessionPrefix, greeting.TimeMs = append(greeting.SessionPrefix, mark...), api.MaxTimeMs
	p.prefix, p.all = greeting.SessionPrefix, all
	p.undecided.Store(true)
	all.Store(string(p.prefix), p)
}

func (p *revisionProbe) end() {
	if p.all != nil {
		p.all.CompareAndDelete(string(p.prefix), p)
	}
}

// check refuses all of an old client's calls, from its first command on.
func (p *revisionProbe) check(call *api.Call) *api.Error {
	if len(call.Command) > 0 && p.undecided.Load() {
		var id api.RequestId
		malformed := id.UnmarshalVTUnsafe(bytesField(call.Command, commandID)) != nil // The leader will say so.
		p.tooOld = !malformed && bytes.HasPrefix(id.Session, p.prefix) && id.FirstSentMs != api.LongAgoMs
		p.undecided.Store(false)
		if first, ok := p.all.Load(string(id.Session[:min(len(p.prefix), len(id.Session))])); ok && id.FirstSentMs == api.LongAgoMs {
			first.(*revisionProbe).undecided.Store(false)
		}
	}
	if p.tooOld {
		return errOldSDK
	}
	return nil
}

// hideLeaders keeps the client from opening direct links until it has been judged. It might learn the time through one.
func (p *revisionProbe) hideLeaders(answers []*api.Answer) {
	if p.undecided.Load() {
		for _, answer := range answers {
			answer.Leader = 0
		}
	}
}

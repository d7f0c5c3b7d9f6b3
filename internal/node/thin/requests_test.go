package thin_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/node/thin"
)

type link struct {
	net.Conn
	t      *testing.T
	timeMs int64
}

func (l *link) check(_ int, err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func dial(t *testing.T, addr string) *link {
	socket, err := net.Dial("tcp", addr)
	l := &link{Conn: socket, t: t, timeMs: api.LongAgoMs}
	l.check(0, err)
	t.Cleanup(func() { socket.Close() })
	l.check(fmt.Fprintf(l, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\n\r\n", thin.Path, addr))
	for head, next := "", []byte{0}; !strings.HasSuffix(head, "\r\n\r\n"); head += string(next) {
		l.check(l.Read(next))
	}
	return l
}

// call repeats a request as a client must.
func (l *link) call(r *api.ThinRequest) *api.Reply {
	for r.Tag, r.TimeoutMs = 1, 60_000; ; r.Id.FirstSentMs = l.timeMs {
		l.check(l.Write(append(binary.BigEndian.AppendUint32(nil, uint32(r.SizeVT())), api.Encode(r)...)))
		response := new(api.ThinResponse)
		for response.Tag == 0 {
			var length uint32
			l.check(0, binary.Read(l, binary.BigEndian, &length))
			data := make([]byte, length)
			l.check(io.ReadFull(l, data))
			l.check(0, response.UnmarshalVT(data))
		}
		if l.timeMs = response.TimeMs; response.Reply.GetError().GetCode() != api.Code_CODE_TOO_OLD {
			return response.Reply
		}
	}
}

func write(effect *api.Effect) *api.ThinRequest {
	id := &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 1, FirstSentMs: api.LongAgoMs}
	return &api.ThinRequest{Id: id, Kind: &api.ThinRequest_Command{Command: &api.Command{Effects: []*api.Effect{effect}}}}
}

func TestAPushWithoutARouteIsOneJobThroughEveryNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 2})
	push := &api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q"}}}
	alone, transaction := write(push), write(push)
	transaction.Kind, transaction.Id.Session[0] = &api.ThinRequest_Transaction{Transaction: transaction.GetCommand()}, 1
	// A copy that is given another route still meets the first one's record half of the time.
	for number := range uint64(8) {
		for _, request := range []*api.ThinRequest{alone, transaction} {
			var ids []string
			for i, addr := range c.Addrs() {
				request.Id.Number, request.InDoubt = number+1, i > 0
				for _, result := range dial(t, addr).call(request).GetResults() {
					ids = append(ids, result.GetPush().JobId)
				}
			}
			if len(ids) != len(c.Nodes) || slices.Min(ids) != slices.Max(ids) {
				t.Fatalf("the copies of %v have made the jobs %v", request, ids)
			}
		}
	}
}

func TestAMistakeIsRefusedAndTheLinkStays(t *testing.T) {
	t.Parallel()
	l := dial(t, clustertest.Start(t, cluster.Options{Nodes: 1}).Nodes[0].Addr)
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}}
	noID, newer, farSlot, scan := write(put), write(put), write(&api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q"}}}), new(api.Scan)
	noID.Id, farSlot.GetCommand().Slot = nil, api.DirectorySlot
	newer.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
	scan.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
	for name, request := range map[string]*api.ThinRequest{
		"no id": noID, "a newer field": newer, "the directory's slot": farSlot, "an empty effect": write(&api.Effect{}),
		"a claim":        write(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{}}}),
		"an empty query": {Kind: &api.ThinRequest_Query{Query: &api.Query{}}},
		"a newer filter": {Kind: &api.ThinRequest_Query{Query: &api.Query{Kind: &api.Query_Scan{Scan: scan}}}},
	} {
		if refusal := l.call(request).GetError(); refusal.GetCode() != api.Code_CODE_INVALID || refusal.OutcomeUnknown {
			t.Errorf("a request with %s got %v", name, refusal)
		}
	}
	long := write(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: make([][]byte, api.MaxFields)}}})
	if refusal := l.call(long).GetError(); refusal.GetCode() != api.Code_CODE_TOO_LARGE {
		t.Errorf("too many records got %v", refusal)
	}
}

func TestAUsedIdIsRefusedForOtherEffects(t *testing.T) {
	t.Parallel()
	l := dial(t, clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1}).Nodes[0].Addr)
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}}
	pop := &api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q", Route: "k"}}}
	transact := func(effects ...*api.Effect) *api.Error {
		request := write(nil)
		request.Kind = &api.ThinRequest_Transaction{Transaction: &api.Command{Effects: effects}}
		return l.call(request).GetError()
	}
	if refusal := transact(put, put); refusal != nil {
		t.Fatal(refusal)
	}
	for _, effects := range [][]*api.Effect{{pop}, {pop, pop}, {put, put, put}} {
		if refusal := transact(effects...); refusal.GetCode() != api.Code_CODE_IDEMPOTENCY_MISMATCH {
			t.Errorf("%v got %v", effects, refusal)
		}
	}
}

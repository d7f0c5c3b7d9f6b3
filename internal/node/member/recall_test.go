package member

import (
	"context"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
)

type openingNode struct {
	nodepbconnect.UnimplementedSuccessionHandler
	opening []uint32
}

func (n openingNode) Recall(context.Context, *nodepb.Standpoint) (*nodepb.Recollection, error) {
	return &nodepb.Recollection{Pending: true, Silent: n.opening}, nil
}

func TestANodeThatNamesThePendingReplicasAnswersForItsOthers(t *testing.T) {
	t.Parallel()
	for _, opening := range [][]uint32{{7}, nil} {
		answer := askNode(t, openingNode{opening: opening}, make([]placement.LogEnd, 1))
		if silent, denies := answer.denials[1]; denies != (opening != nil) || !slices.Equal(silent, opening) {
			t.Errorf("with %v opening, the denials are %v", opening, answer.denials)
		}
	}
}

func askNode(t *testing.T, node nodepbconnect.SuccessionHandler, ends []placement.LogEnd) recollections {
	_, handler := nodepbconnect.NewSuccessionHandler(node)
	server, m := httptest.NewServer(handler), new(Member)
	t.Cleanup(server.Close)
	m.layout.Store(new(api.Layout))
	m.detours = detour.New(t.Context(), detour.Config{Ping: func(context.Context, uint32, detour.Way) error { return nil }})
	return m.askAbout(t.Context(), []*api.Node{{Id: 1, Addr: server.Listener.Addr().String()}}, ends, time.Now())
}

// oddNode has heard from later leaders of the odd partitions.
type oddNode struct {
	nodepbconnect.UnimplementedSuccessionHandler
	format9 bool
	calls   atomic.Int32
}

func (n *oddNode) Recall(_ context.Context, at *nodepb.Standpoint) (*nodepb.Recollection, error) {
	n.calls.Add(1)
	answer := &nodepb.Recollection{Overtaken: at.Partition%2 == 1}
	for _, at := range at.More {
		if !n.format9 {
			answer.MoreOvertaken = append(answer.MoreOvertaken, at.Partition%2 == 1)
		}
	}
	return answer, nil
}

func TestANodeIsAskedOnceAboutAllLogsUnlessItIsOfFormat9(t *testing.T) {
	t.Parallel()
	ends := []placement.LogEnd{{Partition: 1}, {Partition: 2}, {Partition: 3}, {Partition: 4}}
	for node, calls := range map[*oddNode]int32{{}: 1, {format9: true}: 4} {
		answer := askNode(t, node, ends)
		for _, end := range ends {
			if answer.overtakes(end) != (end.Partition%2 == 1) || node.calls.Load() != calls {
				t.Errorf("after %d calls, these are overtaken: %v", node.calls.Load(), answer.overtaken)
			}
		}
	}
}

func TestALogWaitsAWhileForAPartitionThatIsOpening(t *testing.T) {
	t.Parallel()
	layout := &api.Layout{Partitions: []*api.Partition{{Id: 7, Nodes: []uint32{1, 2, 3}}}}
	end := placement.LogEnd{Partition: 1}
	answer := askNode(t, openingNode{opening: []uint32{7}}, []placement.LogEnd{end})
	waits := func(began time.Time) bool {
		return new(tails).objection(hearing{began: began}, end, answer, nil, answer.mostlyOpening(layout)) != ""
	}
	answer.denials[2] = nil
	if !waits(time.Now()) || waits(time.Now().Add(-recallTimeout)) {
		t.Error("with one denial of three, the log must wait, but not for ever")
	}
	if answer.denials[3] = nil; waits(time.Now()) {
		t.Error("the log waits though a majority has denied")
	}
}

package member

import (
	"context"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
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
		_, handler := nodepbconnect.NewSuccessionHandler(openingNode{opening: opening})
		server, m := httptest.NewServer(handler), new(Member)
		t.Cleanup(server.Close)
		m.layout.Store(new(api.Layout))
		answer := m.askAbout(t.Context(), []*api.Node{{Id: 1, Addr: server.Listener.Addr().String()}}, placement.LogEnd{}, time.Now())
		if silent, denies := answer.denials[1]; denies != (opening != nil) || !slices.Equal(silent, opening) {
			t.Errorf("with %v opening, the denials are %v", opening, answer.denials)
		}
	}
}

package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// forgetful accepts a split, and then has a layout without it, as after a recovery without the directory.
type forgetful struct {
	apiconnect.UnimplementedClusterHandler
	layout *api.Layout
}

func (f forgetful) GetLayout(context.Context, *api.Empty) (*api.Layout, error) { return f.layout, nil }

func (f forgetful) Split(_ context.Context, wish *api.Split) (*api.Layout, error) {
	wished := proto.CloneOf(f.layout)
	wished.Partition(wish.Partition).SplitAt = wish.At
	return wished, nil
}

func (f forgetful) ListOperations(context.Context, *api.Empty) (*api.Operations, error) {
	return &api.Operations{LayoutVersion: f.layout.Version}, nil
}

func TestASplitThatIsDroppedIsNotReportedAsDone(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewClusterHandler(forgetful{layout: &api.Layout{Version: 1, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}}}))
	server := httptest.NewServer(mux)
	defer server.Close()
	err := runCluster(t.Context(), "split", "1", "--at", "100", "--addr", server.Listener.Addr().String())
	if err == nil || !strings.Contains(err.Error(), "called off") {
		t.Fatalf("got %v", err)
	}
}

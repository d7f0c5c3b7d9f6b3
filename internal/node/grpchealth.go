package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"golang.org/x/sync/singleflight"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/rpc"
)

// healthEvery separates the looks at a node that is being watched. It is under finishTime, so watchers hear of a stop.
const healthEvery = 400 * time.Millisecond

// health tells a gRPC client whether to send its requests here. Unlike readiness it is taken back,
// while none of the node's partitions has a leader: then the node is cut off, or its peers are down.
//
// Anybody may ask, so all checks share one look, and all watches share one goroutine that looks.
type health struct {
	node    *Node
	looking singleflight.Group

	mu sync.Mutex
	// last is what the latest look found. Watchers are told whenever it changes, and then check for themselves.
	last     grpchealth.Status
	watchers map[*func()]struct{}
	stopPoll context.CancelFunc
}

func newHealth(n *Node) *health { return &health{node: n, watchers: map[*func()]struct{}{}} }

// statusServiceUnknown is the protocol's SERVICE_UNKNOWN, for which the library has no name.
const statusServiceUnknown grpchealth.Status = 3

func (h *health) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service == "" || slices.Contains(rpc.Services, request.Service) {
		return &grpchealth.CheckResponse{Status: h.look()}, nil
	}
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && call.Spec().StreamType == connect.StreamTypeServer {
		return &grpchealth.CheckResponse{Status: statusServiceUnknown}, nil // A watch must stay open.
	}
	return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "there is no service %.100q: leave the name empty to ask about the node", request.Service)
}

func (h *health) Watch(_ context.Context, _ *grpchealth.CheckRequest, onChange func()) (stop func(), err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.watchers) == 0 {
		var ctx context.Context
		ctx, h.stopPoll = context.WithCancel(h.node.ctx)
		go h.poll(ctx)
	}
	h.watchers[&onChange] = struct{}{}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if delete(h.watchers, &onChange); len(h.watchers) == 0 {
			h.stopPoll()
		}
	}, nil
}

func (h *health) poll(ctx context.Context) {
	for tick := time.Tick(healthEvery); ; {
		select {
		case <-tick:
			h.look()
		case <-ctx.Done():
			return
		}
	}
}

func (h *health) look() grpchealth.Status {
	status, _, _ := h.looking.Do("", func() (any, error) {
		status := grpchealth.StatusNotServing
		if n := h.node; n.Layout() != nil && !n.stopping.Load() && n.hearsLeader() {
			status = grpchealth.StatusServing
		}
		h.publish(status)
		return status, nil
	})
	return status.(grpchealth.Status)
}

func (h *health) publish(status grpchealth.Status) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if status != h.last {
		h.last = status
		for onChange := range h.watchers {
			(*onChange)()
		}
	}
}

// hearsLeader is also true of a node without replicas, which has no way to tell.
func (n *Node) hearsLeader() bool {
	ctx, cancel := context.WithTimeout(n.ctx, probeTime)
	defer cancel()
	status := n.status(ctx)
	if status.Error != "" {
		return false
	}
	return len(status.Replicas) == 0 || slices.ContainsFunc(status.Replicas, func(r *api.ReplicaStatus) bool { return r.Leader != 0 })
}

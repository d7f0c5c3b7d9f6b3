// Package admin is what operators ask of a cluster: the Cluster, Tokens and Backups services.
//
// Any node answers for the whole cluster, and keeps nothing of a request. Most are an edit of the layout (change),
// perhaps after a survey of the nodes, and the groups then bring themselves to where the layout says.
//
//	cluster.go    statuses, settings, moves, splits and upgrades
//	once.go       keeping a second copy of a change from applying
//	founding.go   making a cluster of empty nodes; restore.go begins one from a backup
//	recovery.go   going on without a majority
//	backup.go     reading the copies that a cut (cut.go) has left on the replicas
//	tokens.go     making and revoking tokens; current.go makes sure that a caller's is not revoked
package admin

import (
	"context"
	"log/slog"
	"path"
	"slices"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/folder"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/node/rpc"
)

// changeTime bounds a change of the layout whose caller named no deadline.
const changeTime = 30 * time.Second

// Node is the one that serves an operator.
type Node struct {
	// Life ends when the node is closed.
	Life   context.Context
	Addr   string
	Folder folder.Folder
	Peers  peers.Client
	Now    func() time.Time
	Logger *slog.Logger
	// Member fails while the node belongs to no cluster. OwnStatus works even then.
	Member    func() (*member.Member, error)
	OwnStatus func(context.Context) *api.NodeStatus
}

// Register mounts the services.
func Register(mux *access.Mux, n *Node) {
	const monitor, admin = access.Monitor, access.ClusterAdmin
	options := connect.WithHandlerOptions(rpc.Options(), connect.WithInterceptors(rpc.KnownFields{}, refuseIdempotencyKey))
	mux.Service(access.Methods{
		"Status": monitor, "LocalStatus": monitor, "GetLayout": monitor, "ListOperations": monitor,
		"Init": admin, "Configure": admin, "Vouch": admin, "HandOver": admin, "SetDuty": admin,
		"SetReplicas": admin, "Split": admin, "Upgrade": admin, "Recover": admin, "Refuse": admin, "Reopen": admin,
		"Scrub": admin, "SumRows": admin, "VouchAll": admin,
	})(apiconnect.NewClusterHandler(clusterService{n}, options, connect.WithInterceptors(hideTokens)))
	mux.Service(access.Methods{
		"WhoAmI": access.AnyToken, "Create": admin, "List": admin, "Revoke": admin, "Reinstate": admin,
	})(apiconnect.NewTokensHandler(tokenService{n}, options))
	mux.Service(access.Methods{
		"Cut": admin, "KeepCopies": admin, "ListCopy": admin, "ReadCopy": admin,
		"Record": admin, "Restore": admin, "StageCopy": admin, "WriteCopy": admin, "Mark": admin, "ReadLog": admin,
		"KeepLogs": admin,
	})(n.naming(awaitingChunks(apiconnect.NewBackupsHandler(backupService{n, newStagingLocks()}, options))))
}

// refuseIdempotencyKey keeps a caller from counting on a key, which no method here remembers. A read is safe to repeat without one.
var refuseIdempotencyKey connect.UnaryInterceptorFunc = func(next connect.UnaryFunc) connect.UnaryFunc {
	reads := []string{"Status", "LocalStatus", "GetLayout", "ListOperations", "WhoAmI", "List", "ListCopy", "ReadCopy", "ReadLog"}
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if request.Header().Get(rpc.IdempotencyHeader) != "" && !slices.Contains(reads, path.Base(request.Spec().Procedure)) {
			return nil, api.Errorf(api.Code_CODE_INVALID, "an operator's method takes no idempotency key: "+
				"look at what has applied before you repeat it, and give a split ifSlotEnd")
		}
		return next(ctx, request)
	}
}

// change is Member.ChangeLayout with a time-out, and an error that an operator can act on.
func (n *Node) change(ctx context.Context, edit func(*api.Layout) *api.Error) (*api.Layout, error) {
	var refusal *api.Error
	layout, err := n.withDirectory(ctx, func(ctx context.Context, m *member.Member) (*api.Layout, error) {
		return m.ChangeLayout(ctx, entitled(ctx, func(layout *api.Layout) *api.Error {
			refusal = edit(layout)
			return refusal
		}))
	})
	if err != nil && refusal.GetCode() == api.Code_CODE_UNAVAILABLE && !driver.Refusal(err).GetOutcomeUnknown() {
		return nil, refusal // The directory has answered.
	}
	return layout, err
}

// entitled refuses an edit of a layout in which the caller's token or certificate has ended. This node may have let the request in before it had heard of that.
func entitled(ctx context.Context, edit func(*api.Layout) *api.Error) func(*api.Layout) *api.Error {
	caller := access.CallerOf(ctx)
	return func(layout *api.Layout) *api.Error {
		if refusal := caller.EndedIn(layout, time.Now()); refusal != nil {
			return refusal
		}
		return edit(layout)
	}
}

// withDirectory is change for work that needs more of the directory than one edit.
func (n *Node) withDirectory(ctx context.Context, work func(context.Context, *member.Member) (*api.Layout, error)) (*api.Layout, error) {
	m, err := n.Member()
	if err != nil {
		return nil, err
	}
	patience := changeTime
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)*4/5) // so that the caller still hears why
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	layout, err := work(ctx, m)
	if refusal := driver.Refusal(err); refusal.GetCode() == api.Code_CODE_UNAVAILABLE {
		explained := api.Errorf(refusal.Code, "this needs a majority of the directory's replicas, on nodes %v, "+
			"and node %d cannot reach one: see `keelson cluster status`", m.Layout().Partition(directory.ID).Nodes, m.ID)
		explained.OutcomeUnknown = refusal.OutcomeUnknown
		return nil, explained
	}
	return layout, err
}

// replica is this node's own of a partition.
func (n *Node) replica(partition uint32) (*hosting.Hosted, error) {
	m, err := n.Member()
	if err != nil {
		return nil, err
	}
	return m.Replica(partition)
}

// brokeOff is the error of work that is partly done.
func brokeOff(format string, args ...any) error {
	refusal := api.Errorf(api.Code_CODE_UNAVAILABLE, format, args...)
	refusal.OutcomeUnknown = true
	return refusal
}

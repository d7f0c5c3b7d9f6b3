// Package rpc is the API for clients without an SDK: gRPC, and JSON over HTTP. Each call becomes
// requests of the node's own driver, so it gets the same retries and guarantees as one from an SDK.
//
// Each service has a file of its name. A call first passes explain.go, body.go, bulky.go, codecs.go and unknown.go, which
// refuse what is malformed or takes too much memory, and caller.go, which reads its headers. errors.go puts a failure on the wire.
package rpc

import (
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/access"
)

// maxRequestBytes leaves room for the largest command in JSON, where bytes grow by a third.
const maxRequestBytes = 2 * api.MaxCommandBytes

// Services are the gRPC services that a node offers to clients.
var Services = []string{
	apiconnect.KeysName, apiconnect.StreamsName, apiconnect.QueuesName, apiconnect.TransactionsName, apiconnect.WorkflowsName,
	apiconnect.BulksName, apiconnect.LimitsName, apiconnect.ClusterName, apiconnect.TokensName, grpchealth.HealthV1ServiceName,
}

// Register mounts the services, and gRPC reflection. d fails while the node belongs to no cluster.
func Register(mux *access.Mux, d func() (*driver.Driver, error)) {
	const read, write, admin = access.Read, access.Write, access.Admin
	options := []connect.HandlerOption{Options(), connect.WithCodec(boundedProto{}), connect.WithInterceptors(KnownFields{}, callers(d))}
	room := newBulkRoom()
	service := func(methods access.Methods) func(string, http.Handler) {
		return func(path string, handler http.Handler) { mux.Service(methods)(path, room.guard(handler)) }
	}
	service(access.Methods{
		"Get": read, "Scan": read, "Poll": read, "Watch": read, "Put": write, "Delete": write, "Add": write,
	})(apiconnect.NewKeysHandler(keys{}, options...))
	service(access.Methods{
		"Read": read, "Follow": read, "Describe": read, "DescribeGroup": read, "List": read, "ListGroups": read,
		"Append": write, "SyncGroup": write, "Retain": admin, "Erase": admin,
	})(apiconnect.NewStreamsHandler(streams{}, options...))
	service(access.Methods{
		"List": read, "Describe": read, "ListDead": read, "ListLeased": read,
		"Push": write, "Pop": write, "Ack": write, "Extend": write, "Release": write, "Redrive": admin, "EndLease": admin,
	})(apiconnect.NewQueuesHandler(queues{}, options...))
	service(access.Methods{"Commit": write})(apiconnect.NewTransactionsHandler(transactions{}, options...))
	service(access.Methods{
		"Describe": read, "Await": read, "History": read, "List": read, "Count": read, "ListSchedules": read,
		"Start": write, "Signal": write, "Update": write, "Cancel": write, "Schedule": write,
		"Terminate": admin, "Pause": admin, "Resume": admin, "StopWaiting": admin, "Fork": admin,
	})(apiconnect.NewWorkflowsHandler(workflows{}, options...))
	service(access.Methods{"Describe": read, "List": read, "Start": admin, "Stop": admin})(apiconnect.NewBulksHandler(bulks{}, options...))
	service(access.Methods{"List": read, "Usage": read, "Set": admin, "Remove": admin})(apiconnect.NewLimitsHandler(limits{}, options...))

	reflector := grpcreflect.NewStaticReflector(Services...)
	reflection := mux.Service(access.Methods{"ServerReflectionInfo": access.AnyToken})
	reflection(grpcreflect.NewHandlerV1(reflector, Options()))
	reflection(grpcreflect.NewHandlerV1Alpha(reflector, Options()))
}

// Options give any service a bound on its requests, strict JSON, and errors with proper codes.
func Options() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestBytes),
		// The lobby counts a request as it is on the wire, and gzip would make it a thousand times that.
		connect.WithCompression("gzip", nil, nil),
		connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithInterceptors(errorCodes{}),
	)
}

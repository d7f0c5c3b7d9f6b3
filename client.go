// Package keelson is the Go SDK: keys, streams, work queues and durable workflows over one connection.
//
// Connect once, and share the Client. Declare a typed handle for each kind of thing that you store,
// and call its methods with the Client:
//
//	var Capacity = keelson.NewKeys[int]("capacity/")
//
//	client, err := keelson.Connect(ctx, keelson.Options{})
//	...
//	_, err = Capacity.Put(client.With(ctx), "truck-7", 24)
//
// Every call is retried, through any node, until its context ends, and applies at most once. See
// [Error] for what a failure tells you.
package keelson

import (
	"cmp"
	"context"
	"os"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/worker"
)

// Options say where to connect. The zero value finds `keelson dev` on this machine.
type Options struct {
	// Addr is the host:port of a node, or of several with commas between them. One is enough: the
	// Client learns of the others. The default is $KEELSON_ADDR, or else localhost:7420.
	Addr string
	// Namespace keeps this Client's names apart from those of others. The default is "default". In
	// one whose name has braces, such as "{billing}", all names share one route.
	Namespace string
}

// Client is a connection to a cluster. It is safe for concurrent use, and one is enough for a process.
type Client struct {
	driver    *driver.Driver
	namespace string
	harness   *worker.Harness // nil outside keelsontest
}

// Connect returns once it has reached a node. It keeps trying until ctx ends, or for ten seconds
// if ctx has no deadline. The Client outlives ctx.
func Connect(ctx context.Context, opts Options) (*Client, error) {
	addrs := driver.ParseAddrs(cmp.Or(opts.Addr, os.Getenv("KEELSON_ADDR"), api.DefaultAddr))
	d, err := driver.Connect(ctx, driver.Options{Addrs: addrs})
	if err != nil {
		return nil, publicError(err)
	}
	return &Client{driver: d, namespace: cmp.Or(opts.Namespace, api.DefaultNamespace), harness: worker.HarnessOf(ctx)}, nil
}

// Close ends the connection. Calls that are under way fail.
func (c *Client) Close() error { return c.driver.Close() }

// do applies a command in the Client's namespace.
func (c *Client) do(ctx context.Context, cmd *api.Command) (*api.Reply, error) {
	cmd.Namespace = c.namespace
	reply, err := c.driver.Do(ctx, cmd)
	return reply, publicError(err)
}

// ask answers a query in the Client's namespace.
func (c *Client) ask(ctx context.Context, q *api.Query) (*api.Reply, error) {
	q.Namespace = c.namespace
	reply, err := c.driver.Ask(ctx, q)
	return reply, publicError(err)
}

// Package peers calls the services of other nodes.
package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// AskTime bounds one question to another node, or to the directory.
	AskTime = 2 * time.Second
	// surveyedAtOnce is enough for an answer in 8 s when all of 1,000 nodes are silent.
	surveyedAtOnce = 256
)

// Client reaches each service by a node's address. It keeps no connection between calls.
type Client struct {
	trust.Client
	addressee string
}

// addresseeHeader names the only node that may answer.
const addresseeHeader = "Keelson-Addressee"

func addressee(layout *api.Layout, node uint32) string {
	return fmt.Sprintf("%s/%d", layout.GetClusterId(), node)
}

// Only gives a client whose calls any other node refuses, since an address may lead to the wrong one.
func (c Client) Only(layout *api.Layout, node uint32) Client {
	c.addressee = addressee(layout, node)
	return c
}

// IsFor tells whether a node may answer a request.
func IsFor(r *http.Request, layout *api.Layout, node uint32) bool {
	to := r.Header.Get(addresseeHeader)
	return to == "" || to == addressee(layout, node)
}

func (c Client) at(addr string) (connect.HTTPClient, string, connect.ClientOption) {
	client, url := c.At(addr)
	return client, url, connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if c.addressee != "" {
				request.Header().Set(addresseeHeader, c.addressee)
			}
			return next(ctx, request)
		}
	}))
}

func (c Client) Cluster(addr string) apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(c.at(addr))
}

func (c Client) Founding(addr string) nodepbconnect.FoundingClient {
	return nodepbconnect.NewFoundingClient(c.at(addr))
}

func (c Client) Admission(addr string) nodepbconnect.AdmissionClient {
	return nodepbconnect.NewAdmissionClient(c.at(addr))
}

func (c Client) Gossip(addr string) nodepbconnect.GossipClient {
	return nodepbconnect.NewGossipClient(c.at(addr))
}

func (c Client) Fitness(addr string) nodepbconnect.FitnessClient {
	return nodepbconnect.NewFitnessClient(c.at(addr))
}

func (c Client) Succession(addr string) nodepbconnect.SuccessionClient {
	return nodepbconnect.NewSuccessionClient(c.at(addr))
}

// Survey asks many nodes at once, and gives the answers in the nodes' order. ask must have a time-out.
func Survey[Node, Answer any](nodes []Node, ask func(Node) Answer) []Answer {
	answers := make([]Answer, len(nodes))
	var all errgroup.Group
	all.SetLimit(surveyedAtOnce)
	for i, node := range nodes {
		all.Go(func() error {
			answers[i] = ask(node)
			return nil
		})
	}
	_ = all.Wait() // a failure is part of its answer
	return answers
}

// WithoutCode drops the gRPC code from the error of a call, for a message that people read.
func WithoutCode(err error) error { return cmp.Or(errors.Unwrap(err), err) }

// Package samerows compares the rows of a running cluster's replicas. Their digests cannot stand in for that,
// since a follower that takes its leader's rows takes the digest too.
package samerows

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// A partition is asked so many times, since an election or a snapshot can leave its replicas with copies of different entries.
const (
	tries      = 6
	retryAfter = time.Second
)

// ErrDiffer is among Check's errors if two replicas have different rows at one index.
var ErrDiffer = errors.New("replicas have different rows")

// Check has every replica of a layout read all of its rows. at gives a client of the node with an address.
func Check(ctx context.Context, layout *api.Layout, at func(addr string) apiconnect.ClusterClient) error {
	errs := make([]error, len(layout.Partitions))
	_ = parallel.Count(len(errs), partitionsAtOnce, func(i int) error {
		p := layout.Partitions[i]
		for range tries {
			if errs[i] = compare(ctx, layout, p, at); errs[i] == nil || errors.Is(errs[i], ErrDiffer) {
				break
			}
			wait.For(ctx, retryAfter)
		}
		return nil
	})
	return errors.Join(errs...)
}

const partitionsAtOnce = 16

func compare(ctx context.Context, layout *api.Layout, p *api.Partition, at func(addr string) apiconnect.ClusterClient) error {
	if len(p.Nodes) < 2 {
		return nil
	}
	sums := make([]*api.RowSums, len(p.Nodes))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_ = parallel.Count(len(sums), len(sums), func(i int) (err error) {
		if sums[i], err = at(layout.Addr(p.Nodes[i])).SumRows(ctx, &api.SumRows{Partition: p.Id}); err != nil {
			cancel(err)
		}
		return nil
	})
	if err := context.Cause(ctx); connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil // An earlier build. Its digests are its own.
	} else if err != nil {
		return fmt.Errorf("sum the rows of partition %d: %w", p.Id, err)
	}
	for i, other := range sums {
		if other.Index != sums[0].Index {
			return fmt.Errorf("the replicas of partition %d have summed their rows at the indexes %d and %d", p.Id, sums[0].Index, other.Index)
		}
		if !proto.Equal(other, sums[0]) {
			return fmt.Errorf("%w: at index %d of partition %d, node %d has %v, and node %d has %v",
				ErrDiffer, other.Index, p.Id, p.Nodes[0], without(sums[0], other), p.Nodes[i], without(other, sums[0]))
		}
	}
	return nil
}

// without gives the tables of some sums that the others lack.
func without(some, others *api.RowSums) []*api.TableSum {
	return slices.DeleteFunc(slices.Clone(some.Tables), func(t *api.TableSum) bool {
		return slices.ContainsFunc(others.Tables, func(u *api.TableSum) bool { return proto.Equal(t, u) })
	})
}

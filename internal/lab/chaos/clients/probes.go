package clients

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// The probes ask one node over HTTP, since the SDK would move on to another.

// KeyIn finds a name with the given prefix that lives in a partition.
func KeyIn(p *api.Partition, prefix string) string { return keyBetween(p.Slot, p.SlotEnd, prefix) }

func keyBetween(first, end uint32, prefix string) string {
	for i := 0; ; i++ {
		key := fmt.Sprint(prefix, i)
		if slot := api.NameSlot(api.DefaultNamespace, key); first <= slot && slot < end {
			return key
		}
	}
}

// PlantCanaries writes a new key in each partition, and returns those that were acknowledged in time.
// Each holds its own name.
func (l *Load) PlantCanaries(ctx context.Context, layout *api.Layout, patience time.Duration) []string {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	partitions := layout.DataPartitions()
	planted := make([]string, len(partitions))
	_ = parallel.Each(partitions, func(p *api.Partition) error {
		key := KeyIn(p, "canary/"+l.token()+"/")
		if plainKeys.Put(ctx, l.newActor().client, key, key) == nil {
			planted[slices.Index(partitions, p)] = key
		}
		return nil
	})
	return slices.DeleteFunc(planted, func(key string) bool { return key == "" })
}

// ProbeComeback asks a node for the canaries. It may fail to answer, but must not answer wrongly.
func (l *Load) ProbeComeback(ctx context.Context, node *cluster.Node, canaries []string, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = parallel.Each(canaries, func(key string) error {
		op := history.Op{Kind: history.Comeback, Name: node.Name, Expect: key, Call: history.Now()}
		read, err := l.keysOf(node).Get(ctx, &api.Get{Key: key})
		op.Value = string(read.GetValue())
		l.Record(probed(op, err))
		return nil
	})
}

// ProbeIsolated asks a node that is cut off to write, and to read linearizably, in whatever partitions.
func (l *Load) ProbeIsolated(ctx context.Context, node *cluster.Node, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = parallel.Each(slices.Repeat([]string{"put", "get"}, 8), func(verb string) (err error) {
		op := history.Op{Kind: history.Isolated, Name: node.Name, Value: verb, Call: history.Now()}
		key := "probe/" + l.token()
		if verb == "put" {
			_, err = l.keysOf(node).Put(ctx, &api.Put{Key: key})
		} else {
			_, err = l.keysOf(node).Get(ctx, &api.Get{Key: key})
		}
		l.Record(probed(op, err))
		return nil
	})
}

var plainKeys = keelson.NewKeys[string]("")

// keysOf keeps no connections, which a restart of their node would leave dead.
func (l *Load) keysOf(node *cluster.Node) apiconnect.KeysClient {
	return apiconnect.NewKeysClient(l.reach.At(node.Addr))
}

// probed takes "not found" for an answer like any other.
func probed(op history.Op, err error) history.Op {
	op = history.DoneNow(op)
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		op.Outcome = history.Unknown
	}
	return op
}

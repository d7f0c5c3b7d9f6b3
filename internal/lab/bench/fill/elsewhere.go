package fill

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/node/folder"
)

// A cluster on other machines is filled in two stages, between which its operator stops all nodes. Clones are a function of
// their patterns alone, so replicas that each write their own end with the same rows.

// Patterns is the first stage. It leaves them in the store of every replica.
func Patterns(ctx context.Context, credentials cluster.Credentials, addrs string, s *workload.Schedule) error {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	reach, err := credentials.Client()
	if err != nil {
		return err
	}
	if err := runPatternsAt(ctx, credentials, addrs, s); err != nil {
		return err
	}
	return flushAll(ctx, reach, driver.ParseAddrs(addrs)[0])
}

// Folder is the second, for one node. It gives the size of its stores.
func Folder(ctx context.Context, dir string, s *workload.Schedule) (bytes uint64, err error) {
	data := folder.Folder{FS: vfs.Default, Dir: dir}
	identity, err := data.LoadIdentity()
	if err != nil || identity.GetLayout() == nil {
		return 0, errors.Join(fmt.Errorf("%s is not the data folder of a cluster's node", dir), err)
	}
	lock, err := data.Lock()
	if err != nil {
		return 0, fmt.Errorf("stop the node first: %w", err)
	}
	defer lock.Close()
	own := slices.DeleteFunc(slices.Clone(identity.Layout.DataPartitions()), func(p *api.Partition) bool { return !slices.Contains(p.Nodes, identity.Node) })
	sizes := make([]uint64, len(own))
	err = parallel.Count(len(own), len(own), func(i int) error {
		state, err := stateIn(dir, own[i].Id)
		if err == nil {
			sizes[i], err = clone(ctx, state, s, own[i])
		}
		return err
	})
	for _, size := range sizes {
		bytes += size
	}
	return bytes, err
}

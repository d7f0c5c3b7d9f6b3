package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodepb"
)

// A data folder holds these two files, a folder for each replica, an empty one that is named for the
// cluster, and for a while those of replicas that are being deleted or restored.
const (
	lockFile      = "lock"
	identityFile  = "identity"
	replicaPrefix = "partition-"
	clusterPrefix = "cluster-"
	trashPrefix   = "deleted-"
)

var errDamagedIdentity = errors.New("the identity file is damaged")

func lockFolder(disk vfs.FS, dir string) (io.Closer, error) {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	lock, err := disk.Lock(disk.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("the data folder %s is in use by another process: stop that, or choose another folder (%w)", dir, err)
	}
	return lock, nil
}

func replicaDir(disk vfs.FS, dir string, partition uint32) string {
	return disk.PathJoin(dir, fmt.Sprint(replicaPrefix, partition))
}

// listReplicas gives the partitions that have a folder.
func listReplicas(disk vfs.FS, dir string) (partitions []uint32, err error) {
	names, err := disk.List(dir)
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, replicaPrefix); ok && parseID(digits) != noID {
			partitions = append(partitions, parseID(digits))
		}
	}
	return partitions, err
}

func hasReplicas(disk vfs.FS, dir string) (bool, error) {
	partitions, err := listReplicas(disk, dir)
	return len(partitions) > 0, err
}

// trashReplica takes a replica's folder away in one durable step, so that no half of one is ever opened.
func trashReplica(disk vfs.FS, dir string, partition uint32) error {
	if err := disk.Rename(replicaDir(disk, dir, partition), disk.PathJoin(dir, fmt.Sprint(trashPrefix, partition))); err != nil {
		return err
	}
	return syncUpward(disk, dir)
}

func emptyTrash(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, trashPrefix) {
			// The process may have been killed between the rename and its sync.
			if err := syncUpward(disk, dir); err != nil {
				return err
			}
			err = errors.Join(err, disk.RemoveAll(disk.PathJoin(dir, name)))
		}
	}
	return err
}

// claimFolder keeps the replicas of one cluster out of another, also once the identity file is
// gone: Raft could not tell their logs apart. saveIdentity makes the claim durable.
func claimFolder(disk vfs.FS, dir, cluster string) error {
	if strings.ContainsAny(cluster, `/\`) {
		return fmt.Errorf("%.40q is not a cluster id", cluster)
	}
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		other, ok := strings.CutPrefix(name, clusterPrefix)
		if !ok || other == cluster {
			continue
		}
		if used, err := hasReplicas(disk, dir); used || err != nil {
			return errors.Join(fmt.Errorf("%s holds replicas of cluster %s, not %s: start the node on another folder", dir, other, cluster), err)
		}
		if err := disk.Remove(disk.PathJoin(dir, name)); err != nil {
			return err
		}
	}
	return disk.MkdirAll(disk.PathJoin(dir, clusterPrefix+cluster), 0o700)
}

// loadIdentity returns nil for an empty folder.
func loadIdentity(disk vfs.FS, dir string) (*nodepb.Identity, error) {
	file, err := disk.Open(disk.PathJoin(dir, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	identity := new(nodepb.Identity)
	if len(data) <= 4 || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]) || identity.UnmarshalVT(data[4:]) != nil {
		return nil, errDamagedIdentity
	}
	return identity, nil
}

// saveIdentity is atomic and durable. Every format must keep the checksum, and the layout's id and format,
// where they are, or an older program would take a newer folder for a damaged one.
func saveIdentity(disk vfs.FS, dir string, identity *nodepb.Identity) error {
	body := api.Encode(identity)
	path := disk.PathJoin(dir, identityFile)
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	return syncUpward(disk, dir)
}

// syncUpward makes a folder durable, and the names that lead to it, which may be just as new.
func syncUpward(disk vfs.FS, dir string) error {
	for first := true; ; first = false {
		folder, err := disk.OpenDir(dir)
		if err == nil {
			err = errors.Join(folder.Sync(), folder.Close())
		}
		// A parent that we may not read was not made by us.
		if err != nil && (first || !errors.Is(err, fs.ErrPermission)) {
			return err
		}
		parent := disk.PathDir(dir)
		if parent == dir {
			return nil
		}
		dir = parent
	}
}

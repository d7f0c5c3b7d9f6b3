// Package folder is a node's data folder. It holds:
//
//	lock           held by the one process that uses the folder
//	identity       the node's id and its copy of the layout (identity.go)
//	cluster-ID     empty, and says whose replicas these are
//	archives       those for which the replicas keep log (archives.go)
//	probe          written to find out whether the disk works
//	reserve-N      room for saving the identity on a full disk (reserve.go)
//	ballast        room for opening the replicas on a full disk (room.go)
//	log            the newest writes of the replicas' logs, which share their syncs there
//	damaged-log    the last such log in which damage was found; earlier ones are damaged-log-N
//	partition-N    a replica, whose contents are package replica's business
//	deleted-N      a replica that is being deleted
//	diverged-...   a replica or a member that may have writes which its group lacks; only an operator deletes it
//	restoring-ID   the copies of a backup that is being restored (staging.go)
package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/durable"
)

const (
	lockFile       = "lock"
	probeFile      = "probe"
	ballastFile    = "ballast"
	identityFile   = "identity"
	logDir         = "log"
	reservePrefix  = "reserve-"
	clusterPrefix  = "cluster-"
	replicaPrefix  = "partition-"
	trashPrefix    = "deleted-"
	keptPrefix     = "diverged-partition-"
	divergedPrefix = "diverged-"
	stagingPrefix  = "restoring-"
)

// Folder keeps nothing in memory.
type Folder struct {
	FS  vfs.FS
	Dir string
}

func (f Folder) path(name string) string { return f.FS.PathJoin(f.Dir, name) }

// Lock makes the folder if there is none, and keeps other processes out until the lock is closed.
func (f Folder) Lock() (io.Closer, error) {
	if err := f.FS.MkdirAll(f.Dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	lock, err := f.FS.Lock(f.path(lockFile))
	if err != nil {
		return nil, fmt.Errorf("the data folder %s is in use by another process: stop that, or choose another folder (%w)", f.Dir, err)
	}
	return lock, nil
}

// ReplicaDir is where a partition's replica is, or would be.
func (f Folder) ReplicaDir(partition uint32) string {
	return f.path(fmt.Sprint(replicaPrefix, partition))
}

// LogDir is where the node's log is, or would be.
func (f Folder) LogDir() string { return f.path(logDir) }

// Replicas lists the partitions that have a folder.
func (f Folder) Replicas() (partitions []uint32, err error) {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		if id, ok := numbered(name, replicaPrefix); ok {
			partitions = append(partitions, id)
		}
	}
	return partitions, err
}

// numbered takes only the very names that a node makes.
func numbered(name, prefix string) (partition uint32, ok bool) {
	id, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 32)
	return uint32(id), err == nil && name == fmt.Sprint(prefix, id)
}

// HasReplicas tells whether any partition has a folder.
func (f Folder) HasReplicas() (bool, error) {
	partitions, err := f.Replicas()
	return len(partitions) > 0, err
}

// Trash takes a replica's folder away in one durable step, so that no half of one is ever opened.
// What the replica has kept for an operator is moved out of it first.
func (f Folder) Trash(partition uint32) error {
	dir := f.ReplicaDir(partition)
	names, err := f.FS.List(dir)
	for _, name := range names {
		if rest, kept := strings.CutPrefix(name, divergedPrefix); kept && err == nil {
			err = durable.Rename(f.FS, f.FS.PathJoin(dir, name), f.path(fmt.Sprint(divergedPrefix, partition, "-", rest)))
		}
	}
	if err != nil {
		return err
	}
	if err := f.FS.Rename(f.ReplicaDir(partition), f.path(fmt.Sprint(trashPrefix, partition))); err != nil {
		return err
	}
	return syncUpward(f.FS, f.Dir)
}

// SetAside takes a replica's folder away, and leaves it to an operator. The mark tells it from others of that partition.
func (f Folder) SetAside(partition uint32, mark uint64) error {
	if err := f.FS.Rename(f.ReplicaDir(partition), f.path(fmt.Sprint(keptPrefix, partition, "-", mark))); err != nil {
		return err
	}
	return syncUpward(f.FS, f.Dir)
}

// KeepSide takes over a replica's copy of its side of a tie, and leaves it to an operator.
func (f Folder) KeepSide(partition uint32, dir string) error {
	return durable.Rename(f.FS, dir, f.path(fmt.Sprint(keptPrefix, partition, "-", f.FS.PathBase(dir))))
}

// FirstSetAside names one of the folders that SetAside or KeepSide has left, or is empty.
func (f Folder) FirstSetAside() (string, error) {
	names, err := f.FS.List(f.Dir)
	slices.Sort(names)
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, keptPrefix) }); i >= 0 {
		return names[i], err
	}
	return "", err
}

// EmptyTrash deletes what Trash has taken away.
func (f Folder) EmptyTrash() error {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		if _, ok := numbered(name, trashPrefix); ok || strings.HasPrefix(name, trashPrefix+stagingPrefix) {
			// The process may have been killed between the rename and its sync.
			if err := syncUpward(f.FS, f.Dir); err != nil {
				return err
			}
			err = errors.Join(err, f.FS.RemoveAll(f.path(name)))
		}
	}
	return err
}

// Claim keeps the replicas of one cluster out of another, also once the identity file is
// gone: Raft could not tell their logs apart. SaveIdentity makes the claim durable.
func (f Folder) Claim(cluster string) error {
	if strings.ContainsAny(cluster, `/\`) {
		return fmt.Errorf("%.40q is not a cluster id", cluster)
	}
	names, err := f.FS.List(f.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		other, ok := strings.CutPrefix(name, clusterPrefix)
		if !ok || other == cluster {
			continue
		}
		if used, err := f.HasReplicas(); used || err != nil {
			return errors.Join(fmt.Errorf("%s holds replicas of cluster %s, not %s: start the node on another folder", f.Dir, other, cluster), err)
		}
		if err := f.FS.Remove(f.path(name)); err != nil {
			return err
		}
	}
	return f.FS.MkdirAll(f.path(clusterPrefix+cluster), 0o700)
}

// syncUpward makes a folder durable, and the names that lead to it, which may be just as new.
func syncUpward(disk vfs.FS, dir string) (err error) {
	var syncs durable.Batch
	defer func() { err = errors.Join(err, syncs.Sync()) }()
	disk = syncs.FS(disk)
	if err := durable.SyncDir(disk, dir); err != nil {
		return err
	}
	for disk.PathDir(dir) != dir {
		dir = disk.PathDir(dir)
		// A parent that we may not read was not made by us.
		if err := durable.SyncDir(disk, dir); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// Probe writes a small file, syncs it and removes it.
func (f Folder) Probe() error {
	file, err := f.FS.Create(f.path(probeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write([]byte(probeFile)); err == nil {
		err = file.Sync()
	}
	return cmp.Or(err, file.Close(), f.FS.Remove(f.path(probeFile)))
}

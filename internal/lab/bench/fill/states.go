package fill

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/node/folder"
)

// replicaStates are the folders of the stores of a partition's replicas, whose nodes are down.
type replicaStates struct {
	// newest has applied the most of the log.
	newest string
	others []string
}

func findStates(c *cluster.Cluster, partition uint32) (states replicaStates, _ error) {
	var applied uint64
	for _, n := range c.Hosts(partition) {
		dir, err := stateIn(n.Dir, partition)
		if err != nil {
			return states, err
		}
		index, err := appliedIn(dir)
		if err != nil {
			return states, err
		}
		if states.others = append(states.others, dir); index >= applied {
			states.newest, applied = dir, index
		}
	}
	states.others = slices.DeleteFunc(states.others, func(dir string) bool { return dir == states.newest })
	return states, nil
}

// stateIn finds a partition's store in a node's data folder.
func stateIn(data string, partition uint32) (string, error) {
	home := folder.Folder{FS: vfs.Default, Dir: data}.ReplicaDir(partition)
	dirs, err := filepath.Glob(filepath.Join(home, "member-*", "state-*"))
	if err != nil || len(dirs) == 0 {
		return "", errors.Join(fmt.Errorf("%s holds no state", home), err)
	}
	return slices.Max(dirs), nil
}

func appliedIn(dir string) (uint64, error) {
	survey, err := openSurvey(dir)
	if err != nil {
		return 0, err
	}
	own, err := replica.ReadState(survey)
	return own.GetApplied().GetIndex(), errors.Join(err, survey.Close())
}

// spread gives the others the newest state, as a snapshot would. They get copies and not links, or one node's read would warm another's.
func (s replicaStates) spread() error {
	files, err := os.ReadDir(s.newest)
	if err != nil {
		return err
	}
	return parallel.Each(s.others, func(dir string) error {
		err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700))
		for i := 0; i < len(files) && err == nil; i++ {
			err = copySynced(filepath.Join(s.newest, files[i].Name()), filepath.Join(dir, files[i].Name()))
		}
		return err
	})
}

// copySynced syncs since only clean pages can be dropped from the page cache.
func copySynced(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}

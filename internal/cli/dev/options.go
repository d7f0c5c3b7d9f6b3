package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/textfile"
	"keelson.dev/keelson/internal/directory"
)

// Options left at zero are those that the folder was first started with, or else the defaults.
type Options struct {
	Dir                               string `json:"-"`
	Nodes, Partitions, Replicas, Port int
}

const (
	// optionsFile is written once the cluster has been founded.
	optionsFile = "cluster.json"
	defaultPort = 7420
)

// complete fills in the options, and reports whether the folder has a cluster.
func (o *Options) complete() (founded bool, err error) {
	saved := Options{Nodes: 1, Partitions: 1, Port: defaultPort}
	data, err := textfile.Read(filepath.Join(o.Dir, optionsFile))
	founded = err == nil
	if founded {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("read %s: %w", optionsFile, err)
	}
	o.Nodes, o.Partitions = cmp.Or(o.Nodes, saved.Nodes), cmp.Or(o.Partitions, saved.Partitions)
	o.Replicas, o.Port = cmp.Or(o.Replicas, saved.Replicas), cmp.Or(o.Port, saved.Port)
	if min(o.Nodes, o.Partitions, o.Port) < 1 || o.Replicas < 0 || o.Nodes > 1<<16-o.Port {
		return false, errors.New("--nodes, --partitions and --port must be above 0, and every node's port below 65536")
	}
	if !founded { // One that is may have a shape which only an older format allows.
		layout, refusal := directory.Plan(o.init())
		if refusal != nil {
			return false, errors.New(refusal.Message)
		}
		o.Replicas = int(layout.Replicas)
	}
	saved.Dir = o.Dir
	if saved.Nodes == 1 { // Nodes know each other by address, but a lone node can move.
		saved.Port = o.Port
	}
	if founded && *o != saved {
		return false, fmt.Errorf("%s holds a cluster with --nodes %d --partitions %d --replicas %d --port %d: "+
			"leave those flags out, or choose another folder with --dir", o.Dir, saved.Nodes, saved.Partitions, saved.Replicas, saved.Port)
	}
	return founded, nil
}

func (o Options) init() *api.Init {
	init := &api.Init{Partitions: uint32(o.Partitions), Replicas: uint32(o.Replicas)}
	for i := range o.Nodes {
		init.Addrs = append(init.Addrs, fmt.Sprint("127.0.0.1:", o.Port+i))
	}
	return init
}

// save is atomic. If a power cut loses the file, the next start finds the cluster all the same.
func (o Options) save() error {
	data, _ := json.Marshal(o) // cannot fail
	path := filepath.Join(o.Dir, optionsFile)
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

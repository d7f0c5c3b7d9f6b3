package dev

import "testing"

func TestOnlyAnOldFolderMayHaveOneReplicaOnSeveralNodes(t *testing.T) {
	old := Options{Dir: t.TempDir(), Nodes: 2, Partitions: 2, Replicas: 1, Port: defaultPort}
	if _, err := new(old).complete(); err == nil {
		t.Error("a new cluster was allowed")
	}
	if err := old.save(); err != nil {
		t.Fatal(err)
	}
	opts := Options{Dir: old.Dir}
	if founded, err := opts.complete(); !founded || opts != old {
		t.Errorf("got %+v, and %v", opts, err)
	}
}

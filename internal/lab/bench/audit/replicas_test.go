package audit

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestReplicasAreComparedAtOneIndex(t *testing.T) {
	// A look has the index and the digest of each of three replicas. The index 0 stands for a node that is down.
	type look [3][2]uint64
	for name, c := range map[string]struct {
		looks []look
		agree bool
	}{
		"the same":                      {[]look{{{5, 50}, {5, 50}, {5, 50}}}, true},
		"the same, at different looks":  {[]look{{{6, 60}, {5, 50}, {5, 50}}, {{7, 70}, {6, 60}, {6, 60}}}, true},
		"one differs":                   {[]look{{{5, 50}, {5, 50}, {5, 51}}}, false},
		"one differs once it caught up": {[]look{{{6, 60}, {6, 60}, {5, 50}}, {{7, 70}, {7, 70}, {6, 61}}}, false},
		"one stays behind":              {[]look{{{6, 60}, {6, 60}, {5, 50}}, {{6, 60}, {6, 60}, {5, 50}}}, false},
		"one stays down":                {[]look{{{6, 60}, {6, 60}, {}}}, false},
	} {
		a, so := New(newStory(t, 0).Schedule), comparison{}
		for i, look := range c.looks {
			status := &api.ClusterStatus{Layout: &api.Layout{Partitions: []*api.Partition{{Id: 1, Nodes: []uint32{1, 2, 3}}}}}
			for node, r := range look {
				n := &api.NodeStatus{Node: &api.Node{Id: uint32(node + 1)}}
				if r[0] != 0 {
					n.Replicas = []*api.ReplicaStatus{{Partition: 1, Role: "follower", AppliedIndex: r[0], Digest: r[1]}}
				}
				status.Nodes = append(status.Nodes, n)
			}
			if last := i == len(c.looks)-1; a.compareReplicas(so, status, last) != last {
				t.Errorf("%s: whether it is settled after look %d is %t", name, i+1, !last)
			}
		}
		if (a.breaches[replicasAgree] == nil) != c.agree {
			t.Errorf("%s: the verdict is %s", name, a.Verdict())
		}
	}
}

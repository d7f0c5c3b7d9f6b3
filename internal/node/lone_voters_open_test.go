//go:build open

package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAReplacedOneOfTwoNodesLosesNoWriteThatItTakesWhileCutOff(t *testing.T) {
	c := newLoneCluster(t, 2)
	c.cutAll(true)
	successor := filepath.Join(t.TempDir(), "successor")
	c.Await("a copy of its disk", func() bool {
		return errors.Join(os.RemoveAll(successor), os.CopyFS(successor, os.DirFS(c.Dir(c.host)))) == nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "key", Value: []byte("acknowledged")}}}
	if _, err := c.client.Do(ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}); err != nil {
		return
	}
	c.cutPower(c.host)
	check(t, os.RemoveAll(c.Dir(c.host)), os.Rename(successor, c.Dir(c.host)))
	c.cutAll(false)
	c.Restart(c.host)
	connect(t, c.Addrs[1-c.host]).expect(linearizable, "key", "acknowledged")
}

func TestALoneReplicaOutlivesBothOtherNodes(t *testing.T) {
	c := newLoneCluster(t, 3)
	for _, i := range []int{(c.host + 1) % 3, (c.host + 2) % 3} {
		c.Stop(i)
		c.severed(c.Addrs[i]).Store(true)
	}
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if problem := c.replica(c.host, 1).Problem; strings.Contains(problem, "may have been replaced") {
			t.Fatalf("nothing has replaced the node, and its replica says: %s", problem)
		}
	}
	c.client.put("key", "after")
}

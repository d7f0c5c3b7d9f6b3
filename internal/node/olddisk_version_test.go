package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Partitions and clients ignore a layout whose version is no higher than one that they know.
func TestAVouchPassesTheVersionsOfTheVouchesThatItGivesUp(t *testing.T) {
	t.Parallel()
	o := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{})}
	vouch := func() *api.Layout {
		before := o.Node(0).Layout().Configured
		o.Await("the vouch", func() bool {
			_, err := o.admin(0).Vouch(t.Context(), &api.Vouch{OperatorTimeMs: nowMs()})
			return err == nil
		})
		o.Await("the leap", func() bool { return o.Node(0).Layout().Configured > before })
		return o.Node(0).Layout()
	}
	old := filepath.Join(t.TempDir(), "old")
	o.Stop(0)
	check(t, os.CopyFS(old, os.DirFS(o.Dir(0))))
	o.Restart(0)
	vouch()
	sure(o.admin(0).Configure(t.Context(), &api.Configure{BalanceAfterMs: new(int64(0))}))
	lost := o.Node(0).Layout()

	o.cutPower(0)
	check(t, errors.Join(os.RemoveAll(o.Dir(0)), os.Rename(old, o.Dir(0))))
	o.Restart(0)
	if layout := vouch(); layout.Configured <= lost.Version {
		t.Errorf("the settings are of version %d, and the lost ones of %d", layout.Configured, lost.Version)
	}
}

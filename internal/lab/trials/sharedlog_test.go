package trials

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/storage/raftlog"
)

// killWhileSharing kills a busy node at a moment when only its shared log has the last entry of partition 1, and returns that index.
func (t *trial) killWhileSharing(n *cluster.Node) (last uint64) {
	t.Helper()
	t.await(n.Name+" has entries in its shared log", func() bool {
		t.check(n.Pause())
		own, ownErr := raftlog.NewSurvey(vfs.Default, t.files(n, "log")[0])
		if shared, err := raftlog.NewSurvey(vfs.Default, filepath.Join(n.Dir, "log")); err == nil && ownErr == nil {
			if filed := own.Last; own.AddShared(shared) && own.Last > filed {
				last = own.Last
				return true
			}
		}
		t.check(n.Resume())
		return false
	})
	t.check(n.Kill())
	return last
}

func TestANodeWhoseSharedLogIsDamagedIsRebuilt(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Partitions: 3})
	load, n := t.startLoad(clients.Keys), t.Nodes[0]
	t.check(t.AwaitCaughtUp(t.ctx))
	before := t.replica(n)

	last := t.killWhileSharing(n)
	printed := t.keelson("debug", "log", n.Dir, "--partition", "1", "--from", fmt.Sprint(last), "--to", fmt.Sprint(last))
	if _, entries, _ := strings.Cut(string(printed), "\n"); !strings.Contains(entries, fmt.Sprint(" ", last, " ")) {
		t.Fatalf("entry %d is not in:\n%s", last, printed)
	}
	t.check(n.Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	if t.replica(n).GetMemberId() != before.MemberId {
		t.Fatal("a kill has cost a rebuild")
	}

	manifest := filepath.Join(n.Dir, "log", "manifest")
	t.killWhileSharing(n)
	t.check(os.Truncate(manifest, 20), n.Start(t.ctx), t.AwaitCaughtUp(t.ctx))
	if t.replica(n).GetMemberId() != before.MemberId {
		t.Fatal("a damaged manifest with a sound copy has cost a rebuild")
	}

	t.killWhileSharing(n)
	t.check(os.Truncate(manifest, 20), os.Truncate(manifest+".copy", 20), n.Start(t.ctx))
	t.awaitRebuilt(n, before)
	t.judge(load, history.Durable, history.Linearizable)
}

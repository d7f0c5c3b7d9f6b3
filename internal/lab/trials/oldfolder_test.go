package trials

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

func (t *trial) put(n *cluster.Node, value string) {
	t.Helper()
	t.check(texts.Put(t.ctx, t.connect(n), "k", value))
}

// outgrow copies the folder of a cluster's only node, and has the cluster grow to three replicas and take a write.
// It then stops every node, and starts the first again from the copy, as after a reboot.
func (t *trial) outgrow(first *cluster.Node) (others []*cluster.Node) {
	t.Helper()
	t.put(first, "old")
	old, err := first.Backup()
	t.check(err)
	t.addNodes(2)
	t.operate("replicas", 3)
	t.awaitNoOperation()
	t.put(first, "true")
	for _, n := range t.Members() {
		if t.check(n.Kill()); n != first {
			others = append(others, n)
		}
	}
	t.check(first.Rewind(old), first.Reboot(), first.Start(t.ctx))
	return others
}

func (t *trial) startAll(nodes []*cluster.Node) {
	t.Helper()
	t.check(parallel.Each(nodes, func(n *cluster.Node) error { return n.Start(t.ctx) }))
}

func (t *trial) requireSilence(n *cluster.Node) {
	t.Helper()
	if answer := t.ask(n, "k", false) + t.ask(n, "k", true); answer != "" {
		t.Fatalf("%s has answered %q", n.Name, answer)
	}
}

func (t *trial) awaitValue(n *cluster.Node, value string) {
	t.Helper()
	t.await(n.Name+" answers", func() bool {
		answer := t.ask(n, "k", false)
		if answer != "" && answer != value || n.Ended() {
			t.Fatalf("%s has answered %q and not %q, or has ended", n.Name, answer, value)
		}
		return answer == value
	})
}

func (t *trial) awaitStatus(n *cluster.Node, words string) {
	t.Helper()
	t.await(fmt.Sprintf("the status at %s says %q", n.Name, words), func() bool {
		if n.Ended() {
			t.Fatalf("%s has ended", n.Name)
		}
		return t.says(t.command("status", "--addr", n.Addr), words)
	})
}

func (t *trial) metrics(n *cluster.Node) string {
	t.Helper()
	response, err := http.Get("http://" + n.Addr + "/metrics")
	t.check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	t.check(err)
	return string(text)
}

func TestAFolderFromTheDaysOfOneNodeWaitsForTheNodesThatItWasToldOf(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 1, WillGrow: true})
	first := t.Nodes[0]
	others := t.outgrow(first)
	t.requireSilence(first)
	t.awaitStatus(first, "waiting to hear from 127.")
	t.startAll(others)
	t.awaitValue(first, "true")
	t.check(t.AwaitCaughtUp(t.ctx))
}

func TestAFolderThatWasCopiedAfterARecoveryWaits(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{})
	heir := t.Nodes[2]
	t.check(t.Nodes[0].Kill(), t.Nodes[1].Kill())
	t.recoverWithout(t.Nodes[0], t.Nodes[1])
	others := t.outgrow(heir)
	t.requireSilence(heir)

	// Now not even its flags name another node.
	heir.Alone = true
	t.check(heir.Kill(), heir.Start(t.ctx))
	t.requireSilence(heir)
	t.awaitStatus(heir, "the cluster has had other nodes")
	t.startAll(others)
	t.awaitValue(heir, "true")
	t.check(t.AwaitCaughtUp(t.ctx))
}

// The old folder runs because its node has forgotten its flags too, or because an operator is wrong about it.
func TestANodeWithAnotherHistoryStopsAndHarmsNoOther(t *testing.T) {
	t.Parallel()
	for _, changes := range []int{0, 30} {
		for _, vouched := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d changes, vouched %v", changes, vouched), func(tt *testing.T) {
				t := newTrialOf(tt, cluster.Options{Nodes: 1, WillGrow: true})
				stray := t.Nodes[0]
				stray.Alone = !vouched
				others := t.outgrow(stray)
				if vouched {
					t.awaitStatus(stray, "waiting to hear from 127.")
					t.operate("vouch", "--addr", stray.Addr, "--force")
				}
				client, err := keelson.Connect(t.ctx, keelson.Options{Addr: stray.Addr + "," + others[0].Addr})
				t.check(err)
				defer client.Close()
				t.check(texts.Put(t.ctx, client, "k", "astray"))
				for i := range changes {
					_, err := stray.Admin.Configure(t.ctx, &api.Configure{WatchWindowMs: new(int64(5000 + i))})
					t.check(err)
				}
				folders, err := filepath.Glob(filepath.Join(stray.Dir, "partition-*", "member-*"))
				t.check(err)

				t.startAll(others)
				t.awaitStatus(stray, "two histories")
				for _, n := range others {
					t.awaitStatus(n, "two histories")
					t.await("the metric says so", func() bool { return strings.Contains(t.metrics(n), "\nkeelson_layout_diverged 1") })
				}
				t.requireSilence(stray)

				// The disks of the other two are proven, so they are a majority.
				if value, err := texts.Get(t.ctx, client, "k"); value != "true" {
					t.Fatalf("a client of the node that has stopped gets %q: %v", value, err)
				}
				t.check(client.Close())
				t.check(others[0].Kill(), others[1].Kill(), stray.Kill(), stray.Start(t.ctx))
				t.requireSilence(stray)
				for _, folder := range folders {
					_, err := os.Stat(folder)
					t.check(err)
				}
				for _, n := range t.All() {
					log, err := os.ReadFile(n.Log)
					if t.check(err); !strings.Contains(string(log), "two histories") || strings.Contains(string(log), "To come back as a new node") {
						t.Fatalf("%s has logged: %s", n.Name, log)
					}
				}

				// As the runbook says.
				stray.Alone = false
				t.check(stray.Kill(), os.Rename(stray.Dir, stray.Dir+".aside"))
				t.startAll(append(others, stray))
				t.awaitValue(stray, "true")
				t.check(t.AwaitCaughtUp(t.ctx))
				for _, n := range others {
					t.await("the alert ends", func() bool { return strings.Contains(t.metrics(n), "\nkeelson_layout_diverged 0") })
				}
			})
		}
	}
}

// No node can know that this folder is old, but a client that has seen the cluster grow can.
func TestAClientThatKnowsOfMoreNodesDoesNotUseAnOldFolder(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 1, WillGrow: true})
	stray := t.Nodes[0]
	t.put(stray, "old")
	old, err := stray.Backup()
	t.check(err)
	t.addNodes(2)
	t.operate("replicas", 3)
	t.awaitNoOperation()
	client, others := t.connect(stray), t.Members()[1:]
	t.check(texts.Put(t.ctx, client, "k", "true"))
	for _, n := range t.Members() {
		t.check(n.Kill())
	}
	stray.Alone = true
	t.check(stray.Rewind(old), stray.Reboot(), stray.Start(t.ctx))
	t.awaitValue(stray, "old")

	ctx, cancel := context.WithTimeout(t.ctx, 3*time.Second) // It dials several times in that.
	defer cancel()
	if value, err := texts.Get(ctx, client, "k"); err == nil {
		t.Fatalf("the client has written %q, and now reads %q", "true", value)
	}
	t.startAll(others)
	if value, err := texts.Get(t.ctx, client, "k"); value != "true" {
		t.Fatalf("the client reads %q: %v", value, err)
	}
}

package trials

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster/process"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// command is `keelson cluster ARGS`, which begins at the first of the cluster's nodes.
func (t *trial) command(args ...any) *exec.Cmd {
	t.Helper()
	program, err := process.Program(process.Keelson)
	t.check(err)
	words := strings.Fields(fmt.Sprintln(args...))
	cmd := exec.CommandContext(t.ctx, program, slices.Concat([]string{"cluster", "--addr", strings.Join(t.Addrs(), ",")}, words)...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	t.Log("keelson cluster", strings.Join(words, " "))
	return cmd
}

func (t *trial) operate(args ...any) {
	t.Helper()
	t.check(t.command(args...).Run())
}

func (t *trial) status() *api.ClusterStatus {
	t.Helper()
	var status *api.ClusterStatus
	t.await("a node gives the status", func() bool {
		for _, n := range t.Members() {
			var err error
			if status, err = n.Admin.Status(t.ctx, &api.Empty{}); err == nil && status.Layout.Version >= t.NewestLayout(t.ctx).Version {
				return true
			}
		}
		return false
	})
	return status
}

func (t *trial) awaitNoOperation() {
	t.Helper()
	t.await("no operation is under way", func() bool { return len(t.status().Operations) == 0 })
}

func (t *trial) requireShape(nodes, partitions int) {
	t.Helper()
	layout := t.NewestLayout(t.ctx)
	if len(layout.Nodes) != nodes || len(layout.DataPartitions()) != partitions ||
		slices.ContainsFunc(layout.Partitions, func(p *api.Partition) bool { return len(p.Nodes) != 3 }) {
		t.Fatalf("want %d nodes and %d partitions of three replicas: %v", nodes, partitions, layout)
	}
	t.check(t.AwaitHealthy(t.ctx))
}

// says runs a command, and tells whether its output has the words.
func (t *trial) says(cmd *exec.Cmd, words string) bool {
	cmd.Stdout, cmd.Stderr = nil, nil
	output, _ := cmd.CombinedOutput()
	t.Logf("%s", output)
	return strings.Contains(string(output), words)
}

func (t *trial) requireSays(cmd *exec.Cmd, words string) {
	t.Helper()
	if !t.says(cmd, words) {
		t.Fatalf("%v did not say %q", cmd.Args[1:], words)
	}
}

func (t *trial) addNodes(n int) {
	t.Helper()
	t.check(parallel.Count(n, n, func(int) error {
		_, err := t.AddNode(t.ctx, "")
		return err
	}))
}

func (t *trial) keelson(args ...string) []byte {
	t.Helper()
	program, err := process.Program(process.Keelson)
	t.check(err)
	cmd := exec.CommandContext(t.ctx, program, args...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	t.check(err)
	return out
}

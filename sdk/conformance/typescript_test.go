package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// node runs programs of Node's in a folder, with a cluster at $KEELSON_ADDR.
type node struct {
	t         *testing.T
	dir, addr string
}

func (n node) run(name string, args ...string) string {
	n.t.Helper()
	cmd := exec.CommandContext(n.t.Context(), name, args...)
	cmd.Dir, cmd.Env = n.dir, append(os.Environ(), "KEELSON_ADDR="+n.addr)
	output, err := cmd.CombinedOutput()
	if err != nil {
		n.t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
	return string(output)
}

func inTypeScript(t *testing.T, opts cluster.Options) node {
	t.Parallel()
	sdk, err := process.TypeScript()
	check(t, err)
	return node{t, sdk, clustertest.Start(t, opts).Nodes[0].Addr}
}

func TestTypeScriptsOwnTests(t *testing.T) {
	sdk := inTypeScript(t, cluster.Options{Partitions: 2})
	files, _ := filepath.Glob(filepath.Join(sdk.dir, "dist", "test", "*.test.js"))
	if len(files) == 0 {
		t.Fatal("there are no tests")
	}
	// Node would run a file on each core. Several keep a key as busy as they can, and all share one cluster.
	for some := range slices.Chunk(files, 4) {
		sdk.run("node", append([]string{"--test", "--test-reporter=spec"}, some...)...)
	}
}

func TestNodesEnvironmentCannotSwitchOffTheCheckOfCertificates(t *testing.T) {
	sdk := inTypeScript(t, cluster.Options{Nodes: 1, Secure: true})
	stranger := clustertest.Start(t, cluster.Options{Nodes: 1, Secure: true})
	said := sdk.run("env", "NODE_TLS_REJECT_UNAUTHORIZED=0", "node", "--input-type=module", "--eval",
		`import { connect } from "keelson"; await connect({ token: "secret", ca: process.argv[1] }).catch(console.log)`, stranger.Credentials.CA)
	if !strings.Contains(said, "is not to be trusted") {
		t.Errorf("the token went to a stranger:\n%s", said)
	}
}

// The project gets the SDK's one dependency from the SDK's own copy, so the test needs no network. It has no types for Node.
func TestThePackageServesAnEmptyProject(t *testing.T) {
	sdk := inTypeScript(t, cluster.Options{Nodes: 1})
	project := node{t, t.TempDir(), sdk.addr}
	sdk.run("npm", "pack", "--ignore-scripts", "--pack-destination", project.dir, ".", "./node_modules/@bufbuild/protobuf")
	packages, _ := filepath.Glob(filepath.Join(project.dir, "*.tgz"))
	check(t, os.WriteFile(filepath.Join(project.dir, "package.json"), []byte(`{"type": "module"}`), 0o600))
	project.run("npm", append([]string{"install", "--offline", "--no-audit"}, packages...)...)
	sdk.run("cp", "examples/hello.ts", "examples/data.ts", "test/types.ts", project.dir)
	project.run(filepath.Join(sdk.dir, "node_modules", ".bin", "tsc"), "--strict", "--module", "nodenext", "--target", "es2022", "hello.ts", "data.ts", "types.ts")
	for example, want := range map[string]string{
		"hello.js": "Hello, world! This is visit 1.\n", "data.js": "{anvil} is down to 7\n0 { sold: 3 }\n",
	} {
		if said := project.run("node", example); said != want {
			t.Errorf("%s said %q, want %q", example, said, want)
		}
	}
}

// Go takes the partitions one after the other. TypeScript takes them at once, so one can refuse while another's command is on its way.
func TestARedriveOfAllIsNotCalledUnappliedWhileAPartOfItIsInDoubt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	var firstSlot atomic.Pointer[uint32]
	p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
	p.answer.Store(new(func(cmd *api.Command, query *api.Query) *api.Reply {
		if query.GetDescribeQueue() != nil {
			return &api.Reply{Kind: &api.Reply_Queue{Queue: &api.QueueInfo{Dead: 1}}}
		}
		if cmd.Id != nil && !firstSlot.CompareAndSwap(nil, &cmd.Slot) && *firstSlot.Load() != cmd.Slot {
			return &api.Reply{Error: api.Errorf(api.Code_CODE_INTERNAL, "it has met a bug")}
		}
		return nil
	}))
	p.withhold.Store(new(func(*api.Command) bool { return true }))
	user := client{startSubject(t, "typescript"), t, with(newPlace(c), "addr", p.addr)}
	user.begin("redrive").want(`error {"unknown": true}`)
}

// A call that awaits keeps its lease through an outage, whose time does not count. A stall of the machine can cost any lease, so it has three tries.
func TestACallThatBlocksKeepsItsLeaseThroughAnOutage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	for range 3 {
		user := client{startSubject(t, "typescript"), t, newPlace(c)}
		user.begin(`start {"run": "r", "steps": [{"op": "call", "name": "block", "blocksMs": 15000}]}`).value()
		worker := user.begin("work")
		worker.awaitEvent("called block")
		check(t, c.Nodes[0].Terminate())
		time.Sleep(6500 * time.Millisecond) // The last renewal within the lease is tried for another lease.
		check(t, c.Nodes[0].Start(t.Context()))
		var lost bool
		awaitRun(t, c, user, "the call's end", func(run *keelson.RunInfo) bool {
			lost = run.LostLeases > 0
			return lost || run.Status == keelson.RunCompleted
		})
		if !lost {
			return
		}
	}
	t.Error("the lease was lost every time")
}

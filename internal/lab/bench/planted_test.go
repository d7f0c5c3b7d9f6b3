package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/storage/store"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// setUpRun begins a run, so that a test can do harm between its stages.
func setUpRun(t *testing.T, opts Options) (context.Context, *run) {
	t.Helper()
	r := &run{Options: opts, schedule: opts.Workload.Schedule()}
	ctx, abort := context.WithCancelCause(t.Context())
	r.abort = abort
	t.Cleanup(func() { _ = r.close(true) })
	must(t, r.setUp(ctx))
	return ctx, r
}

func wantBroken(ctx context.Context, t *testing.T, r *run, promise string) {
	t.Helper()
	result, err := r.conclude(ctx)
	must(t, err)
	if !strings.Contains(result.Audit, promise) {
		t.Errorf("the verdict has nothing on %q: %s", promise, result.Audit)
	}
	if result.Summary() != "summary audit=FAILED" {
		t.Errorf("the last line is %q", result.Summary())
	}
}

func TestTheAuditFindsAChangedManifest(t *testing.T) {
	t.Parallel()
	ctx, r := setUpRun(t, options(t, small+`}`))
	order := part.OrderOf(r.schedule, time.Now(), 0)
	order.Manifest[len(order.Manifest)-1] ^= 1
	must(t, errorOf(tidewell.Place(ctx, r.source.Client, order)), r.play(ctx))
	wantBroken(ctx, t, r, "1 against it: booking 0 had a manifest with the checksum")
}

// The replica differs in a row that no client can ask for, so only its digest can tell.
func TestTheAuditFindsAReplicaThatDiffers(t *testing.T) {
	t.Parallel()
	ctx, r := setUpRun(t, options(t, small+`}`))
	must(t, r.play(ctx))
	n, err := r.cluster.Follower(ctx, 1)
	must(t, err)
	must(t, n.Terminate())
	dirs, err := filepath.Glob(filepath.Join(n.Dir, "partition-1", "member-*", "state-*"))
	must(t, err)
	state, err := store.Open(vfs.Default, dirs[len(dirs)-1], store.Options{})
	must(t, err)
	state.Put([]byte("\x1fplanted"), []byte("row"))
	must(t, state.Freeze().Write(), state.Close(), n.Start(ctx))
	wantBroken(ctx, t, r, "ended with the same state")
}

// The row is written as an overlay would, which leaves the digest alone. So the replica is like one that took wrong rows.
func TestTheAuditFindsARowThatNoDigestShows(t *testing.T) {
	t.Parallel()
	ctx, r := setUpRun(t, options(t, small+`}`))
	must(t, r.play(ctx))
	n, err := r.cluster.Follower(ctx, 1)
	must(t, err)
	must(t, n.Terminate())
	dirs, err := filepath.Glob(filepath.Join(n.Dir, "partition-1", "member-*", "state-*"))
	must(t, err)
	state, err := store.Open(vfs.Default, dirs[len(dirs)-1], store.Options{})
	must(t, err)
	state.WriteBack([]byte("\x1fplanted"), []byte("row"), false, true)
	must(t, state.Freeze().Write(), state.Close(), n.Start(ctx))
	wantBroken(ctx, t, r, "replicas have different rows")
}

func TestTheAuditPassesAfterAPowerCut(t *testing.T) {
	t.Parallel()
	opts := options(t, small+`}`)
	opts.PowerCut = true
	pass(t, opts)
}

// Each node comes back with its disk as it was before the first booking, as if no sync since had worked.
func TestTheAuditFindsWhatAPowerCutLoses(t *testing.T) {
	t.Parallel()
	opts := options(t, small+`}`)
	opts.PowerCut = true
	ctx, r := setUpRun(t, opts)
	backups := map[*cluster.Node]string{}
	for _, n := range r.cluster.Nodes {
		backup, err := n.Backup()
		must(t, err)
		backups[n] = backup
	}
	r.inPowerCut = func() error {
		return parallel.Each(r.cluster.Nodes, func(n *cluster.Node) error { return n.Rewind(backups[n]) })
	}
	must(t, r.play(ctx))
	wantBroken(ctx, t, r, "each job became exactly one booking")
}

func TestWorkersDoNotInheritSettingsOfTheRuntime(t *testing.T) {
	t.Setenv("GOGC", "400")
	_, r := setUpRun(t, options(t, small+`}`))
	env := strings.Join(r.crew.workers[0].Env, "\n")
	if strings.Contains(env, "GOGC=") || !strings.Contains(env, "PATH="+os.Getenv("PATH")) {
		t.Error("a worker should get the environment, but for GOGC")
	}
}

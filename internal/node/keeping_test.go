package node_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// inject gives a node a real disk whose operations pass through fail.
func inject(cfg *node.Config, fail func(errorfs.Op) error) {
	cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(fail))
}

func TestAHalfOfAnOldSplitStartsThoughItsParentIsClosed(t *testing.T) {
	var closed atomic.Bool
	c := operate(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		inject(cfg, func(op errorfs.Op) error {
			if i == 2 && closed.Load() && strings.Contains(op.Path, "partition-1") {
				return syscall.EACCES
			}
			return nil
		})
	}})
	c.Split(1)
	c.awaitSameLayout(2, 0)
	c.Stop(2)
	c.check(os.RemoveAll(filepath.Join(c.Dir(2), "partition-2")))
	closed.Store(true)
	c.Restart(2)
	c.Await("the new half", func() bool {
		return slices.ContainsFunc(c.status(2).Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == 2 && r.TakesPart() })
	})
}

// listening is a log that notes whether a text has been written to it.
type listening struct {
	text  string
	heard atomic.Bool
}

func (l *listening) Write(line []byte) (int, error) {
	l.heard.CompareAndSwap(false, strings.Contains(string(line), l.text))
	return len(line), nil
}

// Node 4 has missed the removal of node 5, and reaches only the empty node that now has that address.
func TestAnEmptyNodeDoesNotTakeUpThePlaceOfOneThatWasRemoved(t *testing.T) {
	var addrs atomic.Pointer[[]string]
	log := &listening{text: "has been removed: a new node needs --join"}
	c := operate(t, nodetest.Options{Nodes: 5, Replicas: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if all := addrs.Load(); all != nil && i != 4 && addr != (*all)[4] && (i == 3 || addr == (*all)[3]) {
				return nil, errors.New("no route")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
		if i == 4 {
			cfg.Logger = slog.New(slog.NewTextHandler(log, nil))
		}
	}})
	c.Stop(3)
	addrs.Store(&c.Addrs)
	_, err := c.admin(0).SetDuty(t.Context(), &api.SetDuty{Node: 5, Duty: api.Duty_DUTY_REMOVE})
	c.check(err)
	c.Await("the removal", func() bool {
		_, _ = c.admin(4).Status(t.Context(), &api.Empty{}) // Nobody tells a node that has been removed.
		return c.Node(4).Err() != nil
	})
	c.Stop(4)
	c.check(os.RemoveAll(c.Dir(4)))
	c.Restart(4)
	c.Restart(3)
	c.Await("node 4 to call", func() bool { return log.heard.Load() || c.Node(4).Layout() != nil })
	if c.Node(4).Layout() != nil {
		t.Fatal("the empty node has become node 5, and will exit at every start")
	}
}

func TestAQuotaOrALackOfFileHandlesIsNoFailedDisk(t *testing.T) {
	t.Parallel()
	for errno, failed := range map[syscall.Errno]bool{syscall.EDQUOT: false, syscall.EMFILE: false, syscall.ENFILE: false, syscall.EROFS: true} {
		t.Run(errno.Error(), func(t *testing.T) {
			var failing atomic.Bool
			var probes atomic.Int32
			c := operate(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
				inject(cfg, func(op errorfs.Op) error {
					probe := filepath.Base(op.Path) == "probe"
					if !failing.Load() || !probe && !strings.Contains(op.Path, "partition-1") {
						return nil
					}
					if probe {
						probes.Add(1)
					}
					return errno
				})
			}})
			c.Stop(0)
			failing.Store(true)
			c.Restart(0)
			c.Await("a probe to have ended", func() bool { return c.status(0) != nil && probes.Load() >= 2 })
			if failure := c.status(0).DiskFailure; (failure != "") != failed {
				t.Errorf("the failure is %q", failure)
			}
		})
	}
}

func TestALogWhoseManifestComesBackIsNotDamagedForGood(t *testing.T) {
	var missing atomic.Bool
	c := operate(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.ScrubEvery = 200 * time.Millisecond
		inject(cfg, func(op errorfs.Op) error {
			if missing.Load() && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, "log/manifest") {
				return syscall.ENOENT
			}
			return nil
		})
	}})
	connect(t, c.Addrs...).put("key", "value")
	missing.Store(true)
	c.Await("the damage", func() bool { return scrubbed(t.Context(), c.Cluster).GetDamage() != "" })
	missing.Store(false)
	c.Await("the damage to be taken back", func() bool { return scrubbed(t.Context(), c.Cluster).GetDamage() == "" })
	if damage := awaitScrub(t.Context(), c.Cluster); damage != "" {
		t.Fatal(damage)
	}
}

// get gives the status and the body of an answer of node i.
func (c *operated) get(i int, path string) (int, string) {
	request := sure(http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://"+c.Addrs[i]+path, nil))
	request.Close = true
	response := sure(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.StatusCode, string(sure(io.ReadAll(response.Body)))
}

// The node is away for four days, and then no scrub can end.
func TestTheAgeOfAScrubOutlastsARestart(t *testing.T) {
	var ahead atomic.Int64
	c := operate(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		var opened atomic.Int32
		inject(cfg, func(op errorfs.Op) error {
			// The replica's opening reads the manifest once, and then only scrubs do.
			if ahead.Load() != 0 && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, "partition-1/log/manifest") && opened.Add(1) > 1 {
				return syscall.EMFILE
			}
			return nil
		})
	}})
	awaitScrub(t.Context(), c.Cluster)
	c.Stop(0)
	ahead.Store(int64(96 * time.Hour))
	c.Restart(0)
	age := regexp.MustCompile(`keelson_scrub_age_seconds{[^}]*partition="1"[^}]*} (\S+)`)
	c.Await("an age of four days", func() bool {
		_, metrics := c.get(0, "/metrics")
		found := age.FindStringSubmatch(metrics)
		return found != nil && sure(strconv.ParseFloat(found[1], 64)) >= 96*3600
	})
}

// The last node has no replica. The next one to be restarted could be the one that has them all.
func TestANodeIsNotReadyWhileAGroupHasYetToGrow(t *testing.T) {
	var full atomic.Bool
	c := operate(t, nodetest.Options{Configure: func(i int, cfg *node.Config) {
		inject(cfg, func(op errorfs.Op) error {
			if i > 0 && full.Load() && strings.Contains(op.Path, "partition-") {
				return syscall.ENOSPC
			}
			return nil
		})
	}})
	full.Store(true)
	c.AddNode()
	c.AddNode()
	_, err := c.admin(0).SetReplicas(t.Context(), &api.SetReplicas{Replicas: 3})
	c.check(err)
	c.Await("the moves to begin", func() bool {
		return !slices.ContainsFunc(c.Node(0).Layout().Partitions, func(p *api.Partition) bool { return len(p.Nodes) < 3 })
	})
	last := c.AddNode()
	if status, _ := c.get(last, "/readyz"); status == http.StatusOK {
		t.Fatal("it is ready while each group has one replica")
	}
	full.Store(false)
	c.Await("readiness", func() bool {
		status, _ := c.get(last, "/readyz")
		return status == http.StatusOK
	})
}

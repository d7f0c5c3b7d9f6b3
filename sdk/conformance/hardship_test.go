package conformance

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

const (
	smallMemoryMB = 512
	// deadSlot is all that the dead partition owns, so that no story's name falls there.
	deadSlot = api.Slots - 1
)

// needsEveryPartition matches the requests that list, count or set something in all of them.
var needsEveryPartition = regexp.MustCompile(`(?m)^(other |meanwhile )?(count|dead|limit|runs|scan|schedules|scheduleInfos|search|undelivered)\b`)

// playAll plays stories side by side with one subject, each in the namespace of its own name.
func playAll(t *testing.T, c *cluster.Cluster, s *subject, stories []string, before func(client)) {
	if len(stories) == 0 {
		t.Fatal("there are no stories")
	}
	var plays all
	defer plays.Wait()
	for _, story := range stories {
		plays.run(t, filepath.Base(story), func(t *testing.T) {
			user := client{s, t, placeOf(c, story)}
			before(user)
			play(t, story, user, user)
		})
	}
}

func placeOf(c *cluster.Cluster, story string) object {
	return with(newPlace(c), "namespace", filepath.Base(story))
}

func TestStoriesOnSmallNodesLeaveNothingHeld(t *testing.T) {
	t.Parallel()
	stories, _ := filepath.Glob("testdata/stories/*")
	eachSDK(t, func(t *testing.T, sdk string) {
		c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 3, MemoryMB: smallMemoryMB})
		s := startSubject(t, sdk)
		playAll(t, c, s, stories, func(client) {})
		for _, story := range stories {
			client{s, t, placeOf(c, story)}.begin("close").value()
		}
		awaitNothingHeld(t, c)
	})
}

// Each story's client and worker also have requests, steps, a message and a child that wait for the dead partition.
func TestStoriesBesideADeadPartitionLeaveNothingHeld(t *testing.T) {
	t.Parallel()
	stories, _ := filepath.Glob("testdata/stories/*")
	stories = slices.DeleteFunc(stories, func(file string) bool { return needsEveryPartition.MatchString(readStory(t, file)) })
	stuck := []string{
		`{"op": "add", "name": "stuck", "key": "DEAD", "by": 1}`,
		`{"op": "commit", "name": "stuck", "steps": [{"op": "swap", "key": "DEAD"}]}`,
		`{"op": "commit", "name": "stuck", "branches": [[{"op": "add", "key": "DEAD", "by": 1}]]}`,
		`{"op": "child", "name": "stuck", "run": "DEAD", "steps": [{"op": "add", "name": "stuck", "key": "DEAD", "by": 1}]}`,
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		c, dead := startBesideADeadPartition(t)
		s := startSubject(t, sdk)
		playAll(t, c, s, stories, func(user client) {
			user.begin(`add {"key": %q, "by": 1}`, deadName(user))
			user.begin(`transact {"steps": [{"op": "swap", "key": %q}]}`, deadName(user))
			for i, step := range stuck {
				user.begin(`start {"run": "stuck%d", "steps": [%s]}`, i, strings.ReplaceAll(step, "DEAD", deadName(user))).value()
			}
		})
		for _, n := range dead {
			check(t, n.Start(t.Context()))
		}
		var ends all
		for _, story := range stories {
			ends.run(t, filepath.Base(story)+", afterwards", func(t *testing.T) {
				user := client{s, t, placeOf(c, story)}
				worker := user.begin(`work {"edition": 100}`) // No story's worker is newer.
				for i := range stuck {
					user.begin(`result {"run": "stuck%d"}`, i).value()
				}
				worker.stop()
				playText(t, fmt.Sprintf(`get {"key": %q} ~> "%d"`, deadName(user), 2+len(stuck)), user, user)
				user.begin("close").value()
			})
		}
		ends.Wait()
		awaitNothingHeld(t, c)
	})
}

func deadName(user client) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("dead", i); api.NameSlot(user.options["namespace"].(string), name) == deadSlot {
			return name
		}
	}
}

// startBesideADeadPartition splits the slot off, and drains a node so that each group gets one of its own.
// It then kills that of the new partition, and one that all share.
func startBesideADeadPartition(t *testing.T) (c *cluster.Cluster, dead []*cluster.Node) {
	ctx := t.Context()
	c = clustertest.Start(t, cluster.Options{Nodes: 6, Partitions: 1, MemoryMB: smallMemoryMB})
	first := c.Hosts(1)[0]
	_, err := first.Admin.Split(ctx, &api.Split{Partition: 1, At: deadSlot})
	check(t, err)
	eventually(t, "the split", func() bool { return len(c.NewestLayout(ctx).DataPartitions()) == 2 })
	check(t, c.AwaitAtRest(ctx))
	_, err = first.Admin.SetDuty(ctx, &api.SetDuty{Node: first.ID(), Duty: api.Duty_DUTY_DRAIN})
	check(t, err)
	eventually(t, "the drain", func() bool {
		c.NewestLayout(ctx)
		return !slices.Contains(slices.Concat(c.Hosts(0), c.Hosts(1), c.Hosts(2)), first)
	})
	check(t, c.AwaitAtRest(ctx))
	hosts, others := c.Hosts(2), slices.Concat(c.Hosts(0), c.Hosts(1))
	own := slices.IndexFunc(hosts, func(n *cluster.Node) bool { return !slices.Contains(others, n) })
	if own < 0 {
		t.Fatalf("the new partition shares all of its nodes: %v", c.NewestLayout(ctx))
	}
	dead = []*cluster.Node{hosts[own], hosts[(own+1)%len(hosts)]}
	for _, n := range dead {
		check(t, n.Kill())
	}
	return c, dead
}

var sharedThing = regexp.MustCompile(`(?m)^keelson_(client_connections|client_memory_bytes|client_memory_waits|backlog_requests|parked_requests|relay_messages)(\{.*\})? (\S+)$`)

// awaitNothingHeld is for when every client has been closed, while its process lives on.
func awaitNothingHeld(t *testing.T, c *cluster.Cluster) {
	for began := time.Now(); !t.Failed(); time.Sleep(100 * time.Millisecond) {
		var held []string
		kinds := map[string]bool{}
		for _, n := range c.Nodes {
			response, err := http.Get("http://" + n.Addr + "/metrics")
			check(t, err)
			page, err := io.ReadAll(response.Body)
			check(t, err)
			check(t, response.Body.Close())
			for _, series := range sharedThing.FindAllStringSubmatch(string(page), -1) {
				count, err := strconv.ParseFloat(series[3], 64)
				check(t, err)
				if kinds[series[1]] = true; count < 0 || count > nodesOwn(series[1]+series[2], len(c.Nodes)) {
					held = append(held, n.Name+": "+series[0])
				}
			}
		}
		if len(held) == 0 && len(kinds) == 6 {
			return
		}
		if time.Since(began) > giveUp {
			t.Fatalf("of %v, the nodes still have:\n%s", kinds, strings.Join(held, "\n"))
		}
	}
}

// nodesOwn bounds what a node holds with no client. One that is alone has two connections to itself, and waits on one for the next
// layout. Their memory leaves no room for another call. How many connections several nodes have among them is not fixed.
func nodesOwn(series string, nodes int) float64 {
	own := map[string]float64{"client_connections": 2, "client_memory_bytes": 96 << 10, `parked_requests{partition="0"}`: 1}[series]
	if own > 0 && nodes > 1 {
		return math.Inf(1)
	}
	return own
}

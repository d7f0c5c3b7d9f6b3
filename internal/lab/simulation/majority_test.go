package simulation

import (
	"flag"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
)

var recoveries = flag.Uint64("recoveries", 6, "how many seeds, from the first, TestARecoveryThatLosesNothingBreaksNoPromise plays")

// One node of three dies, and once the other two have committed without it, so does a second. The last has
// every write, so the leaps, the void leases and the rechecks must cost nothing but time.
func TestARecoveryThatLosesNothingBreaksNoPromise(t *testing.T) {
	for seed := *first; seed < *first+*recoveries; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		// On three nodes both partitions are recovered, and on six only one.
		s := shape{nodes: 3 + 3*int(seed%2), partitions: 2, replicas: 3, sizes: []int{3}, flushBytes: 128 << 10}
		c := newCluster(newWorld(seed), s, io.Discard)
		err := c.play(func() {
			c.runWhile(c.unwell)
			c.startLoad()
			n := newNemesis(c)
			n.loseMajority(c.layout.Partition(1).Nodes)
			c.clients[firstUserID].spawn((*task).keepReleasing)
			n.runController()
			n.awaitWishes()
			c.Run(time.Second)
			c.windDown()
			c.audit()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// override notes a recovery, or the vouch for one node, which do carries out. The doubt that it casts ends once every
// partition has proven replicas, a leader in their highest term, and then a commit.
func (c *cluster) override(do func()) {
	c.overrides++
	c.doubtEnds = math.MaxInt64
	do()
	number, before := c.overrides, map[uint32]uint64{}
	var look func()
	look = func() {
		over := true
		for _, p := range c.layout.DataPartitions() {
			committed := c.groups[p.Id].committed
			if _, noted := before[p.Id]; !noted && c.hasSettled(p) {
				before[p.Id] = committed
			}
			then, noted := before[p.Id]
			over = over && noted && committed > then
		}
		if !over {
			c.After(replica.TickInterval, look)
		} else if number == c.overrides {
			c.doubtEnds = c.Now()
		}
	}
	look()
}

func (c *cluster) hasSettled(p *api.Partition) bool {
	leader := c.leader(p.Id)
	return leader != nil && !slices.ContainsFunc(p.Nodes, func(id uint32) bool {
		h := c.replica(id, p.Id)
		return h != nil && (h.partition.Status().Role == replica.RoleUnproven || h.partition.Status().Term > leader.partition.Status().Term)
	})
}

// keepReleasing is an operator who resumes the runs whose idempotency keys a recovery or a vouch has put in doubt.
// That must hide nothing, so each of those may hold a run only once for each reason, and none that began after it.
func (t *task) keepReleasing() {
	c, overOldKeys, overNewKeys := t.c, map[*run]int{}, map[*run]int{}
	for ended := map[*run]bool{}; ; t.sleep(100 * time.Millisecond) {
		for _, r := range c.runs.all {
			if ended[r] {
				continue
			}
			info := t.ask(&api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: r.id}}}, api.Code_CODE_NOT_FOUND).GetRun()
			if ended[r] = info.GetStatus().Ended(); info.HasKeyInDoubt() || info.MayHaveNewKey() {
				holds := overOldKeys
				if info.MayHaveNewKey() {
					holds = overNewKeys
					c.require(info.Generation > 0, progress, "%s is held over a new key, and has not continued as new", r.id)
				}
				holds[r]++
				c.require(holds[r] <= c.overrides, progress, "%s is held %d times for %d vouches or recoveries", r.id, holds[r], c.overrides)
				c.require(r.planned <= c.doubtEnds, progress, "%s is held, and began %v after the last vouch or recovery", r.id, r.planned-c.doubtEnds)
				t.control(r, api.Control_ACTION_RESUME)
			}
		}
	}
}

func (n *nemesis) loseMajority(nodes []uint32) {
	order := n.Rand.Perm(len(nodes))
	first, second, heir := nodes[order[0]], nodes[order[1]], nodes[order[2]]
	stricken := slices.DeleteFunc(slices.Clone(n.layout.DataPartitions()), func(p *api.Partition) bool { return !slices.Contains(p.Nodes, heir) })
	n.Run(n.upTo(3 * time.Second))
	n.down[first], n.down[second] = true, true
	n.Node(first).PowerCut()
	n.Run(time.Second)
	for _, p := range stricken {
		before := n.groups[p.Id].committed
		n.runWhile(func() string {
			if n.groups[p.Id].committed == before {
				return fmt.Sprint("a commit in partition ", p.Id)
			}
			return ""
		})
	}
	n.Run(n.upTo(time.Second))
	n.Node(second).PowerCut()
	n.Run(n.upTo(5 * time.Second))

	n.join()
	n.join()
	n.publish(func(l *api.Layout) {
		l.Recovered, l.Configured = l.Version, l.Version
		l.Nodes = slices.DeleteFunc(l.Nodes, func(node *api.Node) bool { return node.Id == first || node.Id == second })
		for _, p := range stricken {
			q := l.Partition(p.Id)
			q.Nodes, q.Recoveries, q.Placed = []uint32{heir}, 1, l.Version
		}
	}, "nodes %d and %d are given up", first, second)
	n.override(func() {
		for _, p := range stricken {
			n.runWhile(func() string {
				over := false
				n.replica(heir, p.Id).touch(func(p *partition.Partition) { over = p.Refound(1, false) })
				if !over {
					return fmt.Sprint("the heir of partition ", p.Id)
				}
				return ""
			})
			n.place(n.layout.Partition(p.Id), append(without(n.candidates(), heir)[:2], heir))
		}
	})
}

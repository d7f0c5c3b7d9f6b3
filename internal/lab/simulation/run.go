package simulation

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// Result is what a run came to.
type Result struct {
	// Trace is a hash of every answer that any process got, and of when.
	Trace uint64
	// Counts says how much of each thing was done and checked.
	Counts map[string]int
}

// Run plays one seed in its new world, and returns the first Violation. It tells its story to log, with verbose
// down to each request. Raft draws on crypto/rand, which the caller must have seeded.
func Run(w *virtual.World, seed uint64, log io.Writer, verbose bool) (Result, error) {
	s := drawShape(w)
	s.olderFormat = olderFormatOf(seed)
	s.window, s.pacing = windowOf(seed), pacingOf(seed)
	s.lingeringFlushes = seed/3%2 == 0
	s.filePerTable = seed%8 == 0 // Those cost half as much again.
	s.catalogBytes = []int{1 << 20, 1 << 10, 1 << 20, 0, 256}[seed%5]
	s.aheadRows = []int{0, 1, 4}[seed/2%3]
	s.filterBytes, s.filterPieceKeys = []int{256, 2 << 10, 1 << 20}[seed%3], []int{4, 16, 16, 64, 1024}[seed/2%5]
	s.rows = drawRows(seed)
	c := newCluster(w, s, log)
	c.verbose = verbose
	err := c.play(func() {
		c.runWhile(c.unwell)
		if firstBulkSeed <= seed && seed < firstRaisingSeed {
			c.playBulks()
			return
		}
		c.asAuditor((*task).setLimits)
		c.startLoad()
		n := newNemesis(c)
		if s.olderFormat != 0 {
			n.planRaise()
		}
		n.strikeMany()
		c.runWhile(c.unraised)
		c.windDown()
		c.audit()
	})
	c.counts["events"] = int(w.Played())
	return Result{c.trace.Sum64(), c.counts}, err
}

func drawShape(w *virtual.World) shape {
	of := func(choices ...int) int { return choices[w.Rand.IntN(len(choices))] }
	s := shape{partitions: of(2, 2, 3), replicas: of(1, 3, 3, 3, 3, 3, 5, 5), flushBytes: of(8<<10, 32<<10, 128<<10, 32<<20)}
	s.nodes = s.replicas + w.Rand.IntN(maxServers-s.replicas)
	s.keepLogBytes = int64(of(1, 16<<10, 64<<10, 640<<20))
	s.sizes = []int{s.replicas}
	otherSize := of(1, 3, 3, 3, 5)
	if w.Chance(0.5) {
		s.sizes = append(s.sizes, otherSize)
	}
	s.changeable = float64(of(0, 20, 50, 50)) / 100
	s.wander = float64(of(2, 2, 40)) / 100
	return s
}

// startLoad gives each kind of user a pace of its own, so that some runs are mostly about one thing.
func (c *cluster) startLoad() {
	pace := func(usual time.Duration) time.Duration { return usual * pick(c, []time.Duration{1, 2, 8}) }
	keyGap, streamGap, jobGap, runGap := pace(40*time.Millisecond), pace(60*time.Millisecond), pace(100*time.Millisecond), pace(150*time.Millisecond)
	backupGap := pace(2 * time.Second)
	c.newCarts()
	c.tenders.offers = map[string]*offer{}
	for _, id := range idsFrom(firstUserID, userNodes) {
		user := c.startClient(id)
		user.repeat(runGap/2, (*task).useCart)
		user.repeat(8*runGap, (*task).useTender)
		for range 2 {
			user.repeat(keyGap, (*task).useKey)
		}
		user.repeat(streamGap, (*task).useStream)
		user.repeat(jobGap, (*task).pushJob)
		user.repeat(backupGap, (*task).backUp)
		user.repeat(runGap, (*task).useWorkflows)
		user.forEachPartition(func(p *api.Partition) { user.repeat(jobGap, func(t *task) { t.popJobs(p) }) })
		watch := c.newWatch(pick(c, c.registers()))
		user.repeat(keyGap, func(t *task) { t.readWatch(watch, t.someConsistency(), 500) })
		user.startWaiters(keyGap, jobGap)
		stream, from := streamOf(pick(c, c.routes)), uint64(0)
		user.repeat(streamGap, func(t *task) { from = t.readStream(stream, from, t.someConsistency(), 500).NextOffset })
	}
	c.clients[firstUserID].repeat(4*time.Second, (*task).squeezeLimit)
	c.clients[firstUserID].repeat(time.Second, (*task).archive)
	brief := &briefStream{name: within(pick(c, c.routes), "brief")}
	c.clients[firstUserID].repeat(streamGap, func(t *task) { t.useBriefStream(brief) })
	for _, id := range idsFrom(firstWorkerID, workerNodes) {
		c.startWorker(id)
	}
}

// asAuditor runs code, and waits for it and for all other work.
func (c *cluster) asAuditor(code func(*task)) {
	auditor := c.clients[auditorID]
	if auditor == nil {
		auditor = c.startClient(auditorID)
	}
	auditor.work(code)
	c.runWhile(c.unfinished)
}

func (c *cluster) unfinished() string {
	if c.busy == 0 {
		return ""
	}
	return cmp.Or(c.awaited, fmt.Sprint(c.busy, " clients to finish"))
}

// windDown demands that a healthy cluster gets all of its work done, and falls silent.
func (c *cluster) windDown() {
	c.winding = true
	c.runWhile(c.unfinished)
	c.Run(virtual.StraggleTime) // for requests that were given up
	began := c.Now()
	allowed := c.awaitBacklog()
	c.asAuditor((*task).awaitRuns)
	c.require(c.Now()-began <= allowed, progress, "the runs took %v to end, and had %v", c.Now()-began, allowed)
	c.asAuditor(func(t *task) { t.awaitEnds(slices.Concat(c.carts.ids, c.tenders.ids)) })
	c.asAuditor((*task).drainJobs)
	for _, id := range idsFrom(firstWorkerID, workerNodes) {
		c.Node(id).Kill()
	}
	c.runWhile(c.unwell)
	c.runWhile(c.uncompared)
}

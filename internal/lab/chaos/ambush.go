package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// The stages of a split or a move last for milliseconds, so a random fault hardly ever meets one. An
// ambush lays a tripwire on every node, starts the change, and strikes when the first wire is tripped.

// A moment is found by what a node logs, or does to its files: see cluster.Node.LayTripwire.
type moment struct {
	name     string
	patterns []string
	// repeats is how many more matches of the last pattern may be let by, and after how long the fault then waits at most.
	repeats int
	after   time.Duration
}

// oversleep is longer than a leader keeps its log for a follower that is silent.
const oversleep = 14 * time.Second

const (
	forking  = `msg=forking`
	joint    = `members changed.* were="?\[\d`
	newTable = `members changed`
)

var splitMoments = []moment{
	{name: "while a split gets ready", patterns: []string{`gets ready to split`}, after: 3 * time.Second},
	{name: "at a split's commit point", patterns: []string{`gives slots`}},
	{name: "as the fork is applied", patterns: []string{forking}},
	{name: "in the fork's checkpoint", patterns: []string{`scratch/fork-`}, repeats: 8},
	{name: "as the child's folder is made", patterns: []string{forking, `scratch/member-`}, repeats: 4},
	{name: "with the child's folder in place", patterns: []string{`remove .*/fork-\d+$`}},
	{name: "at the child's first election", patterns: []string{forking, `msg=leading`}},
	{name: "in the sweep", patterns: []string{forking}, after: 700 * time.Millisecond},
}

var moveMoments = []moment{
	{name: "as a move is decided", patterns: []string{` moves (from|to) `}},
	{name: "as a learner is added", patterns: []string{`members changed.* learners="?\[\d`}},
	{name: "in a move's snapshot", patterns: []string{`create .*/incoming/`}, repeats: 3},
	{name: "as a learner's folder is made", patterns: []string{`scratch/member-`}, repeats: 4},
	{name: "as a group becomes joint", patterns: []string{joint}},
	{name: "as old voters are dropped", patterns: []string{joint, newTable}},
	{name: "as a move is reached", patterns: []string{joint, newTable, newTable}},
	{name: "as the layout ends a move", patterns: []string{`has arrived`}},
	{name: "as a folder is deleted", patterns: []string{`/deleted-`}, repeats: 1},
}

// campaigns have the cluster to themselves, since no split or move begins while a replica is unwell.
var campaigns = []card{
	{"ambushes", allNodes, (*strike).ambushes},
	{"ambushes", allNodes, (*strike).ambushes},
	{"ambushes", allNodes, (*strike).ambushes},
	{"sleep through a split", allNodes, (*strike).sleepThroughSplit},
	{"read from a node that missed a split", allNodes, (*strike).missSplit},
	{"down to one replica, and back", allNodes, (*strike).toOneAndBack},
}

// sudden are the faults that strike at once, and lose no disk.
var sudden = cardsNamed("kill", "power loss", "pause", "terminate", "isolate", "mute", "deafen", "cut one link",
	"stalled disk", "full disk", "failed fsync", "kill all", "power loss everywhere")

func cardsNamed(names ...string) []card {
	return slices.DeleteFunc(slices.Clone(faults), func(c card) bool { return !slices.Contains(names, c.name) })
}

func (s *strike) ambushes() error {
	for n := 0; n < 3 && (n == 0 || time.Now().Before(s.until)); n++ {
		if err := s.another(s.node).anyAmbush(); err != nil {
			return err
		}
	}
	return nil
}

// another is a strike that can go on beside this one.
func (s *strike) another(node *cluster.Node) *strike {
	other := *s
	other.Rand, other.node, other.detail = rand.New(rand.NewPCG(s.Uint64(), 0)), node, ""
	return &other
}

func (s *strike) anyAmbush() error {
	defer s.allowTime()()
	cause, moments := s.split, splitMoments
	if s.IntN(2) == 0 || len(s.layout().DataPartitions()) >= mostPartitions {
		if err := s.makeRoom(); err != nil {
			return err
		}
		cause, moments = s.anyMove, moveMoments
	}
	if err := s.cluster.AwaitHealthy(s.ctx); err != nil {
		return err
	}
	if s.IntN(5) < 3 {
		return s.ambush(pick(s.Rand, moments), cause, pick(s.Rand, slices.Concat(sudden, cardsNamed("clock ahead", "clock behind"))))
	}
	if err := s.cleanse(); err != nil {
		return err
	}
	backups, err := s.backUpAll()
	if err != nil {
		return err
	}
	s.canaries = s.load.PlantCanaries(s.ctx, s.layout(), time.Second)
	rewind := func(s *strike) error {
		if backup, ok := backups[s.node.ID()]; ok {
			return s.node.Rewind(backup)
		}
		return s.wipe() // it has only just joined, or been removed
	}
	err = s.ambush(pick(s.Rand, moments), cause, pick(s.Rand, append(cardsNamed("wipe", "corrupt", "spoil one file"),
		card{"rewind", oneDisk, func(s *strike) error { return s.loseDisk(func() error { return rewind(s) }) }},
		card{"rewind", oneDisk, func(s *strike) error { return s.loseDisk(func() error { return rewind(s) }) }},
		card{"power loss everywhere, and a disk wiped", allNodes, func(s *strike) error { return s.blackoutWith(s.wipe) }},
		card{"power loss everywhere, and a disk rewound", allNodes, func(s *strike) error { return s.blackoutWith(func() error { return rewind(s) }) }})))
	return errors.Join(err, s.keepOrDrop(backups))
}

// ambush starts a change, and strikes the node that first comes to the moment, or else another. A
// second node often suffers beside it. It does nothing if the change ends without that moment.
func (s *strike) ambush(m moment, cause func() error, blow card) error {
	defer s.allowTime()()
	tripped, err := s.lieInWait(m, cause)
	if err != nil || tripped == nil {
		return err
	}
	s.node = tripped
	if m.after > 0 || s.IntN(3) == 0 {
		wait.For(s.ctx, s.upTo(m.after+1))
		s.node = pick(s.Rand, s.inside())
	}
	blows := map[*strike]card{s.another(s.node): blow}
	if second := pick(s.Rand, sudden); blow.scope != allNodes && second.scope == oneNode && s.IntN(2) == 0 {
		blows[s.another(s.others()[0])] = second
	}
	var all []func() error
	for one, c := range blows {
		all = append(all, func() error {
			defer one.allowTime()()
			if err := one.do(c, m.name); !errors.Is(err, cluster.ErrMissed) {
				return err
			}
			return nil
		})
	}
	return parallel.All(all...)
}

func (s *strike) lieInWait(m moment, cause func() error) (*cluster.Node, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	patterns := slices.Concat(m.patterns, slices.Repeat(m.patterns[len(m.patterns)-1:], s.IntN(m.repeats+1)))
	first := make(chan *cluster.Node, len(s.claims))
	for _, node := range s.inside() {
		tripped, err := node.LayTripwire(ctx, patterns)
		if err != nil {
			return nil, err
		}
		go func() {
			if tripped() {
				first <- node
			}
		}()
	}
	if err := cause(); err != nil {
		return nil, err
	}
	over := make(chan error, 1)
	go func() {
		err := s.cluster.AwaitAtRest(ctx)
		wait.For(ctx, 300*time.Millisecond) // folders go a little later
		over <- err
	}()
	select {
	case node := <-first:
		return node, nil
	case err := <-over:
		return nil, err
	}
}

// makeRoom sees to it that a node can be spared, or that there can be fewer replicas.
func (s *strike) makeRoom() error {
	if err := errors.Join(s.setDuty(api.Duty_DUTY_DRAIN, api.Duty_DUTY_HOST), s.join()); err != nil {
		return err
	}
	return wait.Until(s.ctx, func() error { return s.cluster.CheckMembers(s.ctx) })
}

// anyMove has replicas leave a node, or changes their number.
func (s *strike) anyMove() error {
	layout := s.layout()
	if hosts := len(s.inside()); hosts <= int(layout.Replicas) || hosts >= 5 && s.IntN(3) == 0 {
		return s.resize()
	}
	return s.setDutyOf(pick(s.Rand, pick(s.Rand, layout.Partitions).Nodes), pick(s.Rand, []api.Duty{api.Duty_DUTY_DRAIN, api.Duty_DUTY_REMOVE}))
}

// cleanse leaves no damage on any disk.
func (s *strike) cleanse() error {
	if s.corrupted == nil {
		return nil
	}
	s.node = s.corrupted
	return s.loseDisk(s.wipe)
}

func (s *strike) blackoutWith(harm func() error) error {
	if err := parallel.Each(s.inside(), s.powerOff); err != nil {
		return err
	}
	if err := errors.Join(harm(), s.start(s.inside()...)); err != nil {
		return err
	}
	s.load.ProbeComeback(s.ctx, s.node, s.canaries, time.Second)
	return s.awaitRebuilt()
}

// backUpAll gives the copies by their nodes' ids.
func (s *strike) backUpAll() (backups map[uint32]string, err error) {
	backups = map[uint32]string{}
	for _, node := range s.cluster.Members() {
		if backups[node.ID()], err = node.Backup(); err != nil {
			return nil, err
		}
	}
	return backups, nil
}

// keepOrDrop keeps a backup for a later rewind, unless its node has an older one, or it has been used.
func (s *strike) keepOrDrop(backups map[uint32]string) (err error) {
	for id, backup := range backups {
		if _, used := os.Stat(backup); used == nil && id != 0 && s.backups[id] == "" {
			s.backups[id] = backup
		} else {
			err = errors.Join(err, os.RemoveAll(backup))
		}
	}
	return err
}

// sleepThroughSplit freezes a node too late for the controller to notice, until a short log has been cut
// behind the fork. It then has to found the child without its state, often when another disk has just been lost.
func (s *strike) sleepThroughSplit() error {
	patience := func(d time.Duration) error { return s.configure(&api.Configure{ReplaceAfterMs: new(d.Milliseconds())}) }
	if err := errors.Join(s.cleanse(), patience(0), s.cluster.AwaitAtRest(s.ctx)); err != nil {
		return err
	}
	defer s.allowTime()()
	if _, err := s.lieInWait(splitMoments[0], s.split); err != nil {
		return err
	}
	partitions := s.layout().Partitions
	if i := slices.IndexFunc(partitions, (*api.Partition).GetSplitting); i >= 0 {
		hosts := s.cluster.Hosts(partitions[i].Id)
		s.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		wait.For(s.ctx, 1500*time.Millisecond)
		if err := s.oversleep(hosts[0], hosts[1]); err != nil {
			return err
		}
	}
	return patience(replaceAfter)
}

func (s *strike) oversleep(sleeper, other *cluster.Node) error {
	if err := sleeper.Pause(); err != nil {
		return err
	}
	wait.For(s.ctx, oversleep)
	wake := sleeper.Resume
	if s.IntN(3) > 0 { // or the fork may be waiting in its sockets
		wake = func() error { return errors.Join(sleeper.Kill(), s.start(sleeper)) }
	}
	s.node = other
	if s.IntN(3) == 0 {
		return wake()
	}
	s.detail += ", and " + other.Name + " is wiped"
	return s.loseDisk(func() error { return errors.Join(s.wipe(), wake()) })
}

// toOneAndBack loses no disk and has no wrong clock, which a group of one cannot survive. But it
// leaves backups from that time, for later.
func (s *strike) toOneAndBack() error {
	if err := errors.Join(s.cleanse(), s.makeRoom(), s.cluster.AwaitAtRest(s.ctx)); err != nil {
		return err
	}
	s.alone = true
	step := func(replicas uint32) error {
		err := s.ambush(pick(s.Rand, moveMoments), func() error { return s.setReplicas(replicas) }, pick(s.Rand, sudden))
		defer s.allowTime()()
		return errors.Join(err, s.cluster.AwaitTidy(s.ctx)) // at a run's end, every node may host every group
	}
	if err := step(1); err != nil {
		return err
	}
	defer s.allowTime()()
	backups, err := s.backUpAll()
	if err != nil {
		return err
	}
	if err := errors.Join(s.keepOrDrop(backups), s.ambush(pick(s.Rand, splitMoments), s.split, pick(s.Rand, sudden))); err != nil {
		return err
	}
	defer s.allowTime()()
	// The wish is refused while nodes count as lost.
	if err := wait.Until(s.ctx, func() error { return s.cluster.CheckMembers(s.ctx) }); err != nil {
		return err
	}
	if err := step(3); err != nil || s.cluster.NewestLayout(s.run).Replicas == 3 {
		return err
	}
	return errors.New("three replicas were refused")
}

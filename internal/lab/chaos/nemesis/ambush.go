package nemesis

import (
	"context"
	"errors"
	"slices"
	"time"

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
	// repeats is the most matches of the last pattern that are let by first.
	repeats int
	// after is the longest that the fault then waits.
	after time.Duration
}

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

// suddenFaults strike at once, and lose no disk.
var suddenFaults = cardsNamed("kill", "power loss", "pause", "terminate", "isolate", "mute", "deafen", "cut one link",
	"stalled disk", "full disk", "failed fsync", "kill all", "power loss everywhere")

func cardsNamed(names ...string) []card {
	return slices.DeleteFunc(slices.Clone(faults), func(c card) bool { return !slices.Contains(names, c.name) })
}

func (s *strike) anyAmbush() error {
	defer s.allowTime()()
	cause, moments := s.split, splitMoments
	if s.IntN(2) == 0 || s.counted(s.layout()) >= mostPartitions {
		if err := s.makeRoom(); err != nil {
			return err
		}
		cause, moments = s.anyMove, moveMoments
	}
	if err := s.cluster.AwaitHealthy(s.ctx); err != nil {
		return err
	}
	if s.IntN(5) < 3 {
		return s.ambush(pick(s.Rand, moments), cause, pick(s.Rand, slices.Concat(suddenFaults, cardsNamed("clock ahead", "clock behind"))))
	}
	return s.ambushADisk(moments, cause)
}

// ambushADisk makes its copies and plants its canaries beforehand, since the blow must not wait for them.
func (s *strike) ambushADisk(moments []moment, cause func() error) error {
	if err := s.wipeCorrupted(); err != nil {
		return err
	}
	backups, err := s.backUpAll()
	if err != nil {
		return err
	}
	s.canaries = s.load.PlantCanaries(s.ctx, s.layout(), time.Second)
	rewindOf := func(s *strike) func() error {
		return func() error {
			if backup, ok := backups[s.node.ID()]; ok {
				return s.node.Rewind(backup)
			}
			return s.wipe() // it has only just joined, or been removed
		}
	}
	rewind := card{"rewind", oneDisk, func(s *strike) error { return s.loseDisk(rewindOf(s)) }}
	blows := append(cardsNamed("wipe", "corrupt", "spoil one file"), rewind, rewind,
		card{"power loss everywhere, and a disk wiped", allNodes, func(s *strike) error { return s.powerOffAllAnd(s.wipe) }},
		card{"power loss everywhere, and a disk rewound", allNodes, func(s *strike) error { return s.powerOffAllAnd(rewindOf(s)) }})
	err = s.ambush(pick(s.Rand, moments), cause, pick(s.Rand, blows))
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
	blows := map[*strike]card{s.sibling(s.node): blow}
	if second := pick(s.Rand, suddenFaults); blow.scope != allNodes && second.scope == oneNode && s.IntN(2) == 0 {
		blows[s.sibling(s.others()[0])] = second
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

// lieInWait starts a change, and returns the first node that comes to the moment, or nil if none does.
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

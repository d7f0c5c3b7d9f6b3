package workflow_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// TestRandomRuns has workers make up their runs' steps as they go, while leases run out, leaders
// change, the relay delays and repeats, and an operator interferes. A worker acts only on what it
// has been told, so a lost wake-up that no timer makes up for shows as a run that never ends.
func TestRandomRuns(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed)
			for i := range 2000 {
				s.disturb()
				s.work()
				if i%20 == 0 {
					s.checkCensus()
					s.checkSearches()
				}
			}
			s.drain()
			s.checkCensus()
			s.checkSearches()
			s.audit()
			s.outlastStrayCalls() // Their ends send messages, which passing time does not relay.
			s.pass(retention + 1)
			s.wantNoRows()
			s.auditSignals()
		})
	}
}

type simulation struct {
	// failed has the incarnations for which mustFail holds, and undoing those for which a worker has sent a compensation.
	failed, undoing []string

	*cluster
	rand     *rand.Rand
	workers  [partitionCount]*worker
	holds    []*hold
	inFlight []*viewpb.RelayBatch
	draining bool

	runs map[string]bool
	// The latest epoch of each run. No earlier one may be accepted.
	epochs map[string]uint64
	// Each attempt at a commit has a name and two keys of its own.
	attempts []attempt
	// What workers were told, by incarnation and place, and the names of the commits that succeeded.
	told      map[string]string
	committed map[string]bool
	// The payloads of the signals that were accepted, and by its place that of each wait which has read one.
	signals []string
	read    map[string]string
	// The places that forks have copied.
	copied map[string]bool
	// The signals on which a cancel has kept a run from acting.
	cutShort map[string]bool
}

type attempt struct{ name, key, sentKey string }

// hold is a claimed run, with how far each of its branches has come.
type hold struct {
	*held
	main *branch
}

type branch struct {
	name  string
	next  uint32
	open  bool
	news  uint64
	inner []*branch
	// The child that its last step started.
	child string
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{
		cluster: newCluster(t), rand: rand.New(rand.NewPCG(seed, 0)),
		runs: map[string]bool{}, epochs: map[string]uint64{}, told: map[string]string{}, committed: map[string]bool{},
		read: map[string]string{}, copied: map[string]bool{}, cutShort: map[string]bool{},
	}
	for p, part := range s.partitions {
		s.replicate(part)
		s.workers[p] = s.worker(p, 20*second)
	}
	return s
}

// replicate gives a partition a follower that flushes and restarts now and then, and must agree with it.
func (s *simulation) replicate(leader *partition) {
	store := newStore(s.t)
	machine := view.New(store)
	leader.follower = func(at state.Time, term uint64, entry []byte, led *view.Applied) {
		applied, err := machine.Apply(at, term, entry)
		if err != nil || !slices.EqualFunc(applied.Commands, led.Commands, bytes.Equal) || store.Digest() != leader.store.Digest() ||
			applied.Work != led.Work {
			s.t.Fatalf("the follower disagrees (error: %v)", err)
		}
		if s.oneIn(150) {
			flush(s.t, store)
			machine = view.New(store)
		}
	}
}

func (s *simulation) oneIn(n int) bool { return s.rand.IntN(n) == 0 }

func (s *simulation) anyPartition() int { return s.rand.IntN(partitionCount) }

func (s *simulation) anyRun() string { return in(s.anyPartition(), fmt.Sprint("b", s.rand.IntN(12))) }

func (s *simulation) disturb() {
	id := s.anyRun()
	if len(s.holds) > 0 && s.oneIn(2) {
		id = s.holds[s.rand.IntN(len(s.holds))].id()
	}
	switch n := s.rand.IntN(200); {
	case n < 4:
		start := &api.Start{RunId: id, Workflow: flow, DelayMs: s.rand.Int64N(2) * second}
		if s.oneIn(3) {
			start.IfRunning, start.IfEnded = api.IdPolicy_ID_POLICY_REPLACE, api.IdPolicy_ID_POLICY_REPLACE
		}
		if reply := s.tryEffect(start); reply.Error != nil {
			s.refused(reply, api.Code_CODE_ALREADY_EXISTS) // A run that was being replaced has the id.
		}
		s.runs[id] = true
	case n < 8:
		s.do(&api.Push{Queue: jobs, RunId: id})
		s.runs[id] = true
	case n < 28:
		s.sendSignal(id)
	case n < 36:
		actions := []api.Control_Action{cancel, terminate, pause, pause, resume, resume, resume, resume}
		s.tryEffect(&api.Control{RunId: id, Action: actions[s.rand.IntN(len(actions))]})
	case n < 38:
		fork := &api.Fork{RunId: id, NewRunId: id + "f", FromStep: s.rand.Uint32N(4)}
		if s.tryEffect(fork).Error == nil {
			s.runs[fork.NewRunId] = true
			history := s.ask(&api.History{RunId: fork.NewRunId}).GetHistory()
			for _, e := range history.Events {
				s.copied[placeIn(history.Incarnation, e)] = true
			}
		}
	case n < 39:
		s.workers[s.anyPartition()].giveUp()
	case n < 40:
		s.term++
	case n < 60:
		s.advance(s.rand.Int64N(second))
	}
}

func (s *simulation) sendSignal(id string) {
	payload := fmt.Sprint("signal ", len(s.signals))
	signal := &api.Signal{RunId: id, Name: "s", Key: fmt.Sprint(s.rand.IntN(5)), Payload: []byte(payload), BeforeStart: true}
	if s.oneIn(4) {
		signal.Start = &api.Start{Workflow: flow}
	}
	switch reply := s.tryEffect(signal); {
	case reply.Error == nil: // No two have one payload, so none may be dropped as a duplicate.
		s.signals = append(s.signals, payload)
	case reply.Error.Code != api.Code_CODE_IDEMPOTENCY_MISMATCH:
		s.refused(reply, api.Code_CODE_RUN_ENDED)
	}
}

func (s *simulation) work() {
	switch n := s.rand.IntN(20); {
	case n < 2:
		s.claim(s.anyPartition())
	case n < 5:
		if batch := s.unsent(s.anyPartition(), s.anyPartition()); len(batch.Messages) > 0 {
			batch.Messages = batch.Messages[:1+s.rand.IntN(len(batch.Messages))]
			s.inFlight = append(s.inFlight, batch)
		}
	case n < 7 && len(s.inFlight) > 0:
		i := s.rand.IntN(len(s.inFlight))
		s.receive(s.inFlight[i])
		if !s.oneIn(3) {
			s.acknowledge(s.inFlight[i])
			s.inFlight = slices.Delete(s.inFlight, i, i+1)
		}
	case len(s.holds) > 0:
		if i := s.rand.IntN(len(s.holds)); !s.move(s.holds[i]) {
			s.holds = slices.Delete(s.holds, i, i+1)
		}
	}
}

func (s *simulation) claim(p int) {
	if (s.draining || s.oneIn(4)) && s.workers[p].renew().Error != nil {
		s.workers[p] = s.worker(p, 20*second)
	}
	for _, result := range s.try(s.workers[p].claimCommand(1 + s.rand.Uint32N(4))).Results {
		for _, a := range result.GetClaim().Runs {
			want(s.t, "claimed with a step out", slices.ContainsFunc(a.OpenSteps, (*api.OpenStep).GetRemote), false)
			s.epochs[a.Hold.RunId] = a.Hold.Epoch
			s.note(a.Incarnation, a.History)
			s.holds = append(s.holds, &hold{&held{s.cluster, a}, replay(a, "")})
		}
	}
}

func placeIn(incarnation []byte, e *api.Event) string {
	return fmt.Sprintf("%x %s%d", incarnation, e.Place.Branch, e.Place.Number)
}

// note checks that a history has no place twice, and nothing but what was told of it before.
func (s *simulation) note(incarnation []byte, events []*api.Event) {
	seen := map[string]bool{}
	for i, e := range events {
		at := placeIn(incarnation, e)
		if before, ok := s.told[at]; seen[at] || ok && before != show(e) {
			s.t.Fatalf("place %s had %s, and now has %s", at, before, show(e))
		}
		seen[at], s.told[at] = true, show(e)
		s.committed[e.Name] = e.Failure == nil
		if e.Name == "s" && e.Failure == nil && !s.copied[at] {
			s.read[at] = string(e.Result)
			s.cutShort[string(e.Result)] = s.cutShort[string(e.Result)] || cancelFollows(e, events[i+1:])
		}
		if e.Kind == api.StepKind_STEP_KIND_SET_ASIDE { // The signal before it must be a dead letter instead.
			if e.Failure.GetKind() != api.Failure_KIND_TERMINATED {
				s.t.Fatalf("place %s sets a signal aside, though the run was not terminated: %s", at, show(e))
			}
			delete(s.read, placeIn(incarnation, &api.Event{Place: &api.Place{Branch: e.Place.Branch, Number: e.Place.Number - 1}}))
		}
	}
}

// cancelFollows tells whether a cancel has stopped an act after a signal, and its branch has neither acted nor waited since.
func cancelFollows(signal *api.Event, later []*api.Event) (stopped bool) {
	for _, e := range later {
		acts := e.Kind == api.StepKind_STEP_KIND_COMMIT || e.Kind == api.StepKind_STEP_KIND_CALL || e.Kind == api.StepKind_STEP_KIND_CHILD
		if !e.Compensating && e.Place.Branch == signal.Place.Branch && (acts && e.Failure == nil || e.Kind == api.StepKind_STEP_KIND_WAIT) {
			return false
		}
		stopped = stopped || acts && e.Failure.GetKind() == api.Failure_KIND_CANCELED
	}
	return stopped
}

func replay(a *api.Activation, name string) *branch {
	b := &branch{name: name, news: a.News}
	var places []*api.Place
	for _, e := range a.History {
		places = append(places, e.Place)
		if e.Place.Branch == name {
			b.next++
		}
	}
	for _, o := range a.OpenSteps {
		places = append(places, o.Place)
		b.open = b.open || o.Place.Branch == name
	}
	if slices.ContainsFunc(places, func(p *api.Place) bool { return strings.HasPrefix(p.Branch, b.at()+".") }) {
		b.inner = []*branch{replay(a, b.at()+".0/"), replay(a, b.at()+".1/")}
	}
	return b
}

func (b *branch) at() string { return fmt.Sprint(b.name, b.next) }

func (b *branch) done() bool { return b.next >= 6 || b.name != "" && b.next >= 2 }

// active lists the branches that are neither done nor waiting for inner ones.
func (b *branch) active() (all []*branch) {
	for _, inner := range b.inner {
		all = append(all, inner.active()...)
	}
	if len(all) == 0 && !b.done() {
		return []*branch{b}
	}
	return all
}

// move does one thing with a run, and tells whether the worker still believes that it holds it.
func (s *simulation) move(h *hold) bool {
	defer s.mustFail(h) // A description shows the block only while nobody holds the run.
	active := h.main.active()
	if len(active) == 0 || s.oneIn(100) {
		return s.leave(h, len(active) == 0)
	}
	if !slices.ContainsFunc(active, func(b *branch) bool { return !b.open }) && s.oneIn(3) {
		news := slices.MinFunc(active, func(a, b *branch) int { return int(a.news) - int(b.news) }).news
		s.accepted(h, s.tryEffect(&api.Yield{Hold: h.Hold, Reason: &api.Yield_Waiting{Waiting: news}}))
		return false
	}
	b := active[s.rand.IntN(len(active))]
	var reply *api.Reply
	if b.open {
		reply = h.await(b.at())
	} else if cmd := s.nextStep(h, b); cmd != nil {
		cmd.Step.Compensating = s.oneIn(10) || s.mustFail(h)
		if cmd.Step.Compensating {
			s.undoing = append(s.undoing, string(h.Incarnation))
		}
		cmd.Step.Yield = len(active) == 1 && s.oneIn(2)
		reply = h.try(b.at(), cmd)
	} else {
		return true
	}
	if !s.accepted(h, reply) {
		return reply.Error.Code != api.Code_CODE_LEASE_LOST
	}
	outcome := reply.GetStep()
	b.news, b.open = outcome.News, outcome.Event == nil && outcome.Refusal == nil && !outcome.RetryNow
	if outcome.Event != nil {
		s.note(h.Incarnation, []*api.Event{outcome.Event})
		b.next, b.inner = b.next+1, nil
	}
	return !outcome.Yielded
}

// mustFail tells whether the run has been blocked for going on after its failure. Workers then have the code that failed.
func (s *simulation) mustFail(h *hold) bool {
	if strings.Contains(s.describe(h.id()).GetFailure().GetMessage(), "has failed and canceled its children") {
		want(s.t, "a run that is blocked past its failure has begun a compensation", slices.Contains(s.undoing, string(h.Incarnation)), true)
		s.failed = append(s.failed, string(h.Incarnation))
	}
	return slices.Contains(s.failed, string(h.Incarnation))
}

func (s *simulation) ending(h *hold) *api.Finish {
	if s.mustFail(h) {
		return &api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Kind: api.Failure_KIND_APPLICATION, Message: "no"}}}
	}
	return h.finishing("")
}

func (s *simulation) accepted(h *hold, reply *api.Reply) bool {
	switch reply.Error.GetCode() {
	case api.Code_CODE_LEASE_LOST:
		if h.handBack().Error == nil {
			want(s.t, "epoch of an accepted yield", h.Hold.Epoch, s.epochs[h.id()])
		}
		return false
	case api.Code_CODE_CONFLICT:
		return false
	}
	s.ok(reply)
	want(s.t, "accepted epoch", h.Hold.Epoch, s.epochs[h.id()])
	return true
}

func (s *simulation) leave(h *hold, done bool) bool {
	switch {
	case done && !s.draining && s.oneIn(2):
		s.accepted(h, s.tryEffect(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte{1}}}))
	case done || s.oneIn(3):
		s.accepted(h, s.tryEffect(s.ending(h)))
	case s.oneIn(2):
		s.accepted(h, s.tryEffect(&api.Yield{Hold: h.Hold, Reason: &api.Yield_Blocked{Blocked: new(api.Failure)}}))
	default:
		s.accepted(h, h.handBack())
	}
	return false
}

// nextStep gives nil if it has only split the branch in two.
func (s *simulation) nextStep(h *hold, b *branch) *api.Command {
	if b.inner != nil {
		return join()
	}
	if id := b.child; id != "" {
		b.child = ""
		return awaitChild(id)
	}
	switch n := s.rand.IntN(20); {
	case n < 3 && strings.Count(b.name, "/") < 2:
		b.inner = []*branch{{name: b.at() + ".0/"}, {name: b.at() + ".1/"}}
		return nil
	case n < 4 && !strings.Contains(h.id(), "child"):
		b.child = in(s.anyPartition(), fmt.Sprint("child", s.rand.IntN(30)))
		return child(b.child)
	case n < 6:
		return call("call", strings.Repeat("r", s.rand.IntN(1500)))
	case n < 8:
		return retry("call", s.rand.Int64N(2*second))
	case n < 12:
		return signalOr("s", s.rand.Int64N(5*second))
	}
	name, p := fmt.Sprint("commit", len(s.attempts)), s.anyPartition()
	a := attempt{name, in(p, name), in(s.anyPartition(), name+" sent")}
	s.attempts = append(s.attempts, a)
	// One in four meets a conflict.
	version := s.rand.Uint64N(4) / 3
	cmd := commit(name, add(a.key), &api.Put{Key: in(p, name+" new"), IfVersion: &version})
	return sending(cmd, add(a.sentKey), &api.Signal{RunId: s.anyRun(), Name: "s", Payload: []byte(name)})
}

// drain lets every run come to its end.
func (s *simulation) drain() {
	s.draining = true
	for range 400 {
		live := s.live()
		for _, id := range live {
			s.tryEffect(&api.Control{RunId: id, Action: resume})
		}
		for p := range partitionCount {
			s.claim(p)
		}
		if len(live) == 0 && len(s.holds) == 0 && s.rows(state.QueueTables, state.QueueTables+1) == len(s.undelivered()) {
			s.settle()
			return
		}
		for range 200 {
			s.work()
		}
		s.settle()
		s.pass(second)
	}
	s.t.Fatalf("runs that never end: %v", s.describe(s.live()[0]))
}

func (s *simulation) live() (ids []string) {
	for _, run := range s.allRuns() {
		if !run.Status.Ended() {
			ids = append(ids, run.RunId)
		}
	}
	return ids
}

func (s *simulation) allRuns() []*api.RunInfo { return s.runsOf(&api.ListRuns{Limit: api.MaxPage}) }

func (s *simulation) runsOf(list *api.ListRuns) (runs []*api.RunInfo) {
	for _, part := range s.partitions {
		q := wrap(&api.Query{Namespace: namespace, Slot: part.config.Slot, SlotEnd: part.config.SlotEnd}, list)
		reply, _ := part.machine.Query(q)
		runs = append(runs, s.ok(reply).GetListRuns().Runs...)
	}
	return runs
}

// checkSearches compares a search for each status with the runs themselves.
func (s *simulation) checkSearches() {
	all := s.allRuns()
	for status := api.RunStatus_RUN_STATUS_READY; status <= api.RunStatus_RUN_STATUS_TERMINATED; status++ {
		have := slices.DeleteFunc(slices.Clone(all), func(run *api.RunInfo) bool { return run.Status != status })
		want(s.t, "runs found as "+status.String(), len(s.runsOf(&api.ListRuns{Status: status, Limit: api.MaxPage})), len(have))
	}
}

// checkCensus compares the census with the runs themselves.
func (s *simulation) checkCensus() {
	var counted, listed workflow.Population
	for _, part := range s.partitions {
		var census view.Census
		for part.machine.TakeCensus(&census, s.at) {
		}
		for _, w := range census.Workflows {
			counted.Add(w.Population)
		}
	}
	byStatus := map[api.RunStatus]*int64{
		api.RunStatus_RUN_STATUS_READY: &listed.Ready, api.RunStatus_RUN_STATUS_RUNNING: &listed.Running,
		api.RunStatus_RUN_STATUS_WAITING: &listed.Waiting, api.RunStatus_RUN_STATUS_PAUSED: &listed.Paused,
	}
	for _, run := range s.runsOf(&api.ListRuns{Limit: api.MaxPage}) {
		if !run.Status.Ended() {
			*byStatus[run.Status]++
		}
	}
	listed.Failing = int64(len(s.runsOf(&api.ListRuns{Limit: api.MaxPage, Failing: true})))
	listed.Stuck = int64(len(s.runsOf(&api.ListRuns{Limit: api.MaxPage, Stuck: true})))
	want(s.t, "the census", counted, listed)
}

// audit checks that every run that was asked for exists, and that effects applied exactly if they were recorded.
func (s *simulation) audit() {
	for _, id := range slices.Sorted(maps.Keys(s.runs)) {
		s.describe(id)
	}
	for _, run := range s.allRuns() {
		for uid := run.Uid; uid != ""; {
			history := s.ok(s.ask(&api.History{RunId: run.RunId, Uid: uid})).GetHistory()
			s.note(history.Incarnation, history.Events)
			uid = history.Run.PreviousUid
		}
	}
	applied := 0
	for _, a := range s.attempts {
		values := ","
		if s.committed[a.name] {
			values = "1,1"
			applied++
			s.signals = append(s.signals, a.name)
		}
		want(s.t, "effects of "+a.name, s.value(a.key)+","+s.value(a.sentKey), values)
	}
	if applied == 0 || applied == len(s.attempts) {
		s.t.Fatalf("%d of %d commits applied, which tests too little", applied, len(s.attempts))
	}
}

// auditSignals checks, once no run is left, that every signal which was accepted was read once or is a dead letter.
func (s *simulation) auditSignals() {
	fates := map[string][]string{}
	for at, payload := range s.read {
		fates[payload] = append(fates[payload], "read at "+at)
	}
	for _, letter := range s.undelivered() {
		if strings.Contains(letter.LastError, "and was canceled before") { // It is no fate, but goes with that of being read.
			want(s.t, letter.LastError+", and its history shows that, once", s.cutShort[string(letter.Payload)], true)
			want(s.t, "its reason", letter.Undelivered.Reason, api.Undelivered_REASON_IN_DOUBT)
			delete(s.cutShort, string(letter.Payload))
		} else if letter.Undelivered.Kind == "signal" {
			fates[string(letter.Payload)] = append(fates[string(letter.Payload)], letter.LastError)
		}
	}
	for _, payload := range s.signals {
		want(s.t, fmt.Sprintf("the fates of %q, which are %q", payload, fates[payload]), len(fates[payload]), 1)
		delete(fates, payload)
	}
	want(s.t, fmt.Sprint("signals that were never accepted, ", fates), len(fates), 0)
}

package simulation

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

const (
	workflow = "planned"
	runQueue = "runs"
)

// runs is the record of the workflows.
type runs struct {
	byID map[string]*run
	all  []*run // parents before their children
}

// run is the code of one run, which is a random plan, and all that has been seen of it.
type run struct {
	// A child has its uid from the event that started it.
	id, uid string
	// A run that has a prologue does that first, and continues as new for its steps.
	prologue, steps []*step
	// undo compensates if the run is canceled. It takes the place after the step that failed.
	undo *step
	// restless is the chance that a worker lets go of the run before a step.
	restless float64
	// queue is empty unless it is started from one.
	queue, key string
	// sent is for a child whose start has been attempted. It is detached if its plan wants that, and the format then allowed it.
	sent, wantsToDetach, detached bool
	// inScope is for any other child, if every copy of its start was sent in a format that has scopes.
	inScope bool
	// mayHaveEnded is set before a worker sends anything that finishes the run.
	mayHaveEnded bool

	// planned is a time before which nobody can have asked for its start.
	planned time.Duration
	// started is set once the run is sure to exist.
	started      bool
	incarnations map[string]string // by input
	// epoch is the highest that a worker has been given.
	epoch uint64
	// These are set once that may have reached the run.
	canceled, terminated bool
	// terminatedAt is a time before which no terminate can have reached it.
	terminatedAt time.Duration
	// livedUntil is a time before which it cannot have ended.
	livedUntil time.Duration
	// signaled holds when each copy of its one signal was known to be accepted.
	signaled []time.Duration
	// A copy was told that it was too late, or that it was a duplicate.
	signaledLate, signaledAgain bool
	// setAside is the wait whose signal became a dead letter after all, when the run was terminated.
	setAside *step
}

type stepKind int

const (
	// reserve swaps a route's counter for one more, marks that route's stream, and sends a mark to another.
	reserve stepKind = iota
	call
	sleep
	awaitSignal
	startChild
	awaitChild
	inParallel
)

type step struct {
	kind         stepKind
	site, sendTo string
	delay        time.Duration
	child        *run
	arms         []*step
	// bulky has a reservation sent as if it were too large for the relay.
	bulky bool
	// alsoReads are further conditions of a reservation, which always hold.
	alsoReads []*api.Condition
	// meanwhile, if set, happens between the first attempt's read and its swap.
	meanwhile func(*task)

	// began is when it was first sent.
	began time.Duration
	// wasOpen is for a wait or a call that home has shown as open. It stays so until it has its event.
	wasOpen bool
	// attempts are the times that its code has run.
	attempts []*execution
	// event is the first that any answer has shown, and seenAt is when.
	event  *api.Event
	seenAt time.Duration
}

type execution struct {
	token string
	at    time.Duration
	fates []*fate
}

func newRuns() runs { return runs{byID: map[string]*run{}} }

func (c *cluster) newRun(home string, steps ...*step) *run {
	r := &run{id: within(home, c.token("run")), steps: steps, planned: c.Now(), incarnations: map[string]string{}, undo: c.reserveAt(pick(c, c.routes))}
	c.runs.byID[r.id], c.runs.all = r, append(c.runs.all, r)
	return r
}

func (c *cluster) reserveAt(site string) *step {
	return &step{kind: reserve, site: site, sendTo: pick(c, c.routes), bulky: c.Chance(0.2)}
}

func (c *cluster) planRun(depth int) *run {
	r := c.newRun(pick(c, c.routes))
	r.restless = 0.02
	// Most steps want one of two keys, so that they conflict.
	reservation := func() *step { return c.reserveAt(pick(c, []string{c.routes[0], c.routes[2], pick(c, c.routes)})) }
	if c.Chance(0.2) {
		r.prologue = []*step{reservation()}
	}
	for range 1 + c.Rand.IntN(5) {
		switch n := c.Rand.IntN(12); {
		case n == 0:
			r.steps = append(r.steps, &step{kind: call})
		case n == 1:
			r.steps = append(r.steps, &step{kind: sleep, delay: time.Millisecond + c.upTo(3*time.Second).Truncate(time.Millisecond)})
		case n <= 3:
			r.steps = append(r.steps, &step{kind: awaitSignal, delay: time.Millisecond + c.upTo(3*time.Second).Truncate(time.Millisecond)})
		case n == 4 && depth < 2:
			child := c.planRun(depth + 1)
			child.wantsToDetach = len(child.steps)%4 == 0
			r.steps = append(r.steps, &step{kind: startChild, child: child}, reservation(), &step{kind: awaitChild, child: child})
		case n == 5:
			r.steps = append(r.steps, &step{kind: inParallel, arms: []*step{reservation(), reservation()}})
		default:
			r.steps = append(r.steps, reservation())
		}
	}
	return r
}

const prologueInput = "prologue"

func (r *run) input() []byte {
	if len(r.prologue) > 0 {
		return []byte(prologueInput)
	}
	return []byte(r.id)
}

func (r *run) start() *api.Effect {
	return &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: r.id, Workflow: workflow, Input: r.input(), FairnessKey: r.key}}}
}

// useWorkflows starts a few runs at once, so that keys get busy.
func (t *task) useWorkflows() {
	if t.c.crowded() {
		return
	}
	for range pick(t.c, []int{1, 1, 1, 1, 6}) {
		t.work((*task).useWorkflow)
	}
}

// useWorkflow starts a run, and leaves tasks behind to signal it and to meddle with it.
func (t *task) useWorkflow() {
	c, r := t.c, t.c.planRun(0)
	for range 2 {
		t.work(func(t *task) { t.signal(r) })
	}
	r.key = pick(c, fairnessKeys)
	if c.Chance(0.5) {
		r.queue = runQueue
		t.do(command(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: runQueue, RunId: r.id, Payload: r.input(), FairnessKey: r.key}}}))
	} else {
		c.require(t.do(command(r.start())).Results[0].GetStart().Created, requestsOnce, "the start of %s met itself", r.id)
	}
	r.started = true
	if c.Chance(0.5) {
		t.work(func(t *task) { t.meddle(r) })
	}
}

func (t *task) signal(r *run) {
	t.sleep(t.c.upTo(3 * time.Second))
	signal := &api.Signal{RunId: r.id, Name: "go", Payload: []byte("signal"), Key: "once", BeforeStart: true}
	switch reply := t.do(command(&api.Effect{Kind: &api.Effect_Signal{Signal: signal}}), api.Code_CODE_RUN_ENDED); {
	case reply.Error != nil:
		r.signaledLate = true
	case reply.Results[0].GetSignal().Accepted:
		r.signaled = append(r.signaled, t.c.Now())
	default:
		r.signaledAgain = true
	}
}

func (t *task) meddle(r *run) {
	t.sleep(t.c.upTo(time.Second))
	switch t.c.Rand.IntN(5) {
	case 0:
		t.cancel(r)
	case 1:
		t.terminate(r)
	case 2: // The terminate often meets the compensation, which is then owed.
		t.cancel(r)
		t.sleep(t.c.upTo(100 * time.Millisecond))
		t.terminate(r)
	default:
		t.control(r, api.Control_ACTION_PAUSE)
		t.sleep(t.c.upTo(time.Second))
		t.control(r, api.Control_ACTION_RESUME)
	}
}

func (t *task) cancel(r *run) {
	for _, reached := range r.tree() {
		reached.canceled = true
	}
	t.control(r, api.Control_ACTION_CANCEL)
}

func (t *task) terminate(r *run) {
	for _, reached := range r.tree() {
		reached.terminated, reached.terminatedAt = true, cmp.Or(reached.terminatedAt, t.c.Now())
		t.c.noteEnding(reached)
	}
	t.control(r, api.Control_ACTION_TERMINATE)
}

func (t *task) control(r *run, action api.Control_Action) {
	control := &api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: r.id, Action: action}}}
	t.do(command(control), api.Code_CODE_NOT_FOUND, api.Code_CODE_WRONG_STATUS)
}

// tree lists the run, and those below it that its cancel or its termination may reach.
func (r *run) tree() []*run {
	all := []*run{r}
	for _, s := range r.steps {
		if s.kind == startChild && !s.child.detached {
			all = append(all, s.child.tree()...)
		}
	}
	return all
}

// everyStep lists the steps in the order that names them.
func (r *run) everyStep() []*step {
	all := append([]*step{r.undo}, r.prologue...)
	for _, s := range r.steps {
		all = append(append(all, s), s.arms...)
	}
	return all
}

func (r *run) nameOf(s *step) string { return strconv.Itoa(slices.Index(r.everyStep(), s)) }

func (r *run) stepNamed(name string) *step {
	i, _ := strconv.Atoi(name) // nameOf wrote it
	return r.everyStep()[i]
}

// sawEvent judges an event that a worker or the audit has been shown.
func (t *task) sawEvent(r *run, event *api.Event) {
	c, s := t.c, r.stepNamed(event.Name)
	if event.Kind == api.StepKind_STEP_KIND_SET_ASIDE {
		// A planned run decodes every signal, so only a terminate can take one back, and only from the run's last step.
		read := s.kind == awaitSignal && s.event != nil && s.event.Failure == nil && event.Place.Number == s.event.Place.Number+1
		c.require(read && r.terminated && (r.setAside == nil || r.setAside == s), signalsOnce, "%s has recorded %v after %v", r.id, event, s.event)
		r.setAside = s
		return
	}
	if s.event != nil {
		c.require(proto.Equal(s.event, event), stepsOnce, "%s has recorded %v, and also %v", r.id, s.event, event)
		return
	}
	s.event, s.seenAt = event, c.Now()
	c.counts["steps"]++
	if s == r.undo && event.Failure.GetKind() != api.Failure_KIND_TERMINATED { // One that a terminate records has done nothing.
		c.checkChildrenEnded(r)
	}
	switch {
	case event.Failure.GetKind() == api.Failure_KIND_TIMEOUT:
		c.require(c.Now() >= s.began+s.delay, timers, "%s's timer of %v fired after %v", r.id, s.delay, c.Now()-s.began)
	case event.Failure != nil:
	case s.kind == startChild:
		s.child.started, s.child.uid = true, event.Effects[0].Uid
	case s.kind == awaitChild:
		c.require(string(event.Result) == s.child.id, stepsOnce, "%s got the result %q from %s", r.id, event.Result, s.child.id)
	case s.kind == reserve:
		// The run cannot wait for this, since the worker may be killed first.
		t.spawn(func(t *task) { t.checkVisible(r, s) })
	}
}

// checkChildrenEnded is for a run whose compensation has been recorded.
func (c *cluster) checkChildrenEnded(r *run) {
	for _, s := range r.steps {
		if s.kind == startChild && s.child.started && s.child.inScope {
			c.counts["children that a compensation has waited for"]++
			c.require(s.child.mayHaveEnded || s.child.terminated, stepsOnce, "%s has compensated while its child %s was still going", r.id, s.child.id)
		}
	}
}

func (t *task) checkVisible(r *run, s *step) {
	event := s.event
	t.c.require(len(event.Effects) == 3, stepsOnce, "%s has recorded a result without its effects: %v", r.id, event)
	page := t.readStream(streamOf(s.site), event.Effects[1].Position, api.Consistency_CONSISTENCY_LINEARIZABLE, 0)
	t.c.require(len(page.Records) > 0 && tokenOf(page.Records[0]) == string(event.Result), stepsOnce,
		"%s shows the result %s, and its effects cannot be seen", r.id, event.Result)
	t.c.counts["visible effects"]++
}

package workflow_test

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

const (
	flow = "booking"
	jobs = "bookings"
	// Longer than any story but those about retention.
	longLease = 50 * minute

	ready      = api.RunStatus_RUN_STATUS_READY
	running    = api.RunStatus_RUN_STATUS_RUNNING
	waiting    = api.RunStatus_RUN_STATUS_WAITING
	paused     = api.RunStatus_RUN_STATUS_PAUSED
	completed  = api.RunStatus_RUN_STATUS_COMPLETED
	failed     = api.RunStatus_RUN_STATUS_FAILED
	canceled   = api.RunStatus_RUN_STATUS_CANCELED
	terminated = api.RunStatus_RUN_STATUS_TERMINATED

	cancel    = api.Control_ACTION_CANCEL
	terminate = api.Control_ACTION_TERMINATE
	pause     = api.Control_ACTION_PAUSE
	resume    = api.Control_ACTION_RESUME
)

// worker is a lease on one partition.
type worker struct {
	c         *cluster
	partition int
	lease     uint64
	length    int64
	version   uint32
	codeID    uint64
	// opensCalls is set for a worker of this release.
	opensCalls bool
}

func (c *cluster) worker(p int, leaseMs int64) *worker {
	c.t.Helper()
	w := &worker{c: c, partition: p, length: leaseMs}
	w.lease = c.ok(w.renew()).Results[0].GetRenew().Lease
	return w
}

func (w *worker) command(kind proto.Message) *api.Command {
	return &api.Command{Slot: w.c.partitions[w.partition].config.Slot, Effects: effects(kind)}
}

func (w *worker) renew() *api.Reply {
	return w.c.try(w.command(&api.Renew{Lease: w.lease, LeaseMs: w.length, Worker: "w", Workflows: []string{flow}, CodeId: w.codeID}))
}

func (w *worker) giveUp() { w.c.ok(w.c.try(w.command(&api.Renew{Lease: w.lease, GiveUp: true}))) }

func (w *worker) claimCommand(limit uint32) *api.Command {
	return w.command(&api.Claim{Lease: w.lease, Limit: limit, OpensCalls: w.opensCalls,
		Sources: []*api.Claim_Source{{Workflow: flow, Queue: jobs, Version: w.version}}})
}

func (w *worker) claim(limit uint32) (runs []*held) {
	w.c.t.Helper()
	for _, a := range w.c.ok(w.c.try(w.claimCommand(limit))).Results[0].GetClaim().Runs {
		runs = append(runs, &held{c: w.c, Activation: a})
	}
	return runs
}

// take claims the one run that is ready.
func (w *worker) take() *held {
	w.c.t.Helper()
	runs := w.claim(10)
	want(w.c.t, "runs claimed", len(runs), 1)
	return runs[0]
}

func (w *worker) findsNothing() {
	w.c.t.Helper()
	want(w.c.t, "runs claimed", len(w.claim(10)), 0)
}

// begin starts a run in the worker's partition, and claims it.
func (w *worker) begin(name string) *held {
	w.c.t.Helper()
	w.c.do(&api.Start{RunId: in(w.partition, name), Workflow: flow, Input: []byte("order")})
	return w.take()
}

// held is a run as the worker that claimed it knows it.
type held struct {
	c *cluster
	*api.Activation
}

func (h *held) id() string { return h.Hold.RunId }

// place reads "3" or "2.1/0".
func place(text string) *api.Place {
	i := strings.LastIndex(text, "/") + 1
	number, err := strconv.ParseUint(text[i:], 10, 32)
	if err != nil {
		panic(err)
	}
	return &api.Place{Branch: text[:i], Number: uint32(number)}
}

func (h *held) try(at string, cmd *api.Command) *api.Reply {
	h.c.t.Helper()
	cmd.Step.Hold, cmd.Step.Place = h.Hold, place(at)
	if w := cmd.Step.Wait; w.GetChildRunId() != "" && w.ChildUid == "" {
		w.ChildUid = h.childUID(w.ChildRunId)
	}
	return h.c.try(cmd)
}

// childUID reads from the history which run the latest start of a child with this id stands for, as an SDK does.
func (h *held) childUID(id string) (uid string) {
	for _, e := range h.c.ask(&api.History{RunId: h.id()}).GetHistory().GetEvents() {
		if e.Kind == api.StepKind_STEP_KIND_CHILD && e.Failure == nil && e.Effects[0].Name == id {
			uid = e.Effects[0].Uid
		}
	}
	return uid
}

func (h *held) step(at string, cmd *api.Command) *api.StepOutcome {
	h.c.t.Helper()
	return h.c.ok(h.try(at, cmd)).GetStep()
}

func (h *held) await(at string) *api.Reply {
	h.c.t.Helper()
	return h.c.ask(&api.AwaitStep{Hold: h.Hold, Place: place(at)})
}

func (h *held) finishing(result string) *api.Finish {
	return &api.Finish{Hold: h.Hold, Outcome: &api.Finish_Result{Result: []byte(result)}}
}

func (h *held) finish(result string) {
	h.c.t.Helper()
	h.c.do(h.finishing(result))
}

func (h *held) continueAsNew(input string) {
	h.c.t.Helper()
	h.c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte(input)}})
}

func (h *held) handBack() *api.Reply {
	return h.c.tryEffect(&api.Yield{Hold: h.Hold, Reason: &api.Yield_HandBack{HandBack: true}})
}

func (h *held) yield(news uint64) {
	h.c.t.Helper()
	h.c.do(&api.Yield{Hold: h.Hold, Reason: &api.Yield_Waiting{Waiting: news}})
}

func commit(name string, kinds ...proto.Message) *api.Command {
	return &api.Command{Step: &api.Step{Name: name, Kind: api.StepKind_STEP_KIND_COMMIT}, Effects: effects(kinds...)}
}

func call(name, result string) *api.Command {
	return &api.Command{Step: &api.Step{Name: name, Kind: api.StepKind_STEP_KIND_CALL, Result: []byte(result)}}
}

func retry(name string, afterMs int64) *api.Command {
	return &api.Command{Step: &api.Step{Name: name, Kind: api.StepKind_STEP_KIND_CALL, Retry: &api.Retry{Error: "503", AfterMs: afterMs}}}
}

func wait(name string, w *api.Wait) *api.Command {
	return &api.Command{Step: &api.Step{Name: name, Kind: api.StepKind_STEP_KIND_WAIT, Wait: w}}
}

func signalOr(name string, timeoutMs int64) *api.Command {
	return wait(name, &api.Wait{Signal: name, ForMs: &timeoutMs})
}

func sleep(ms int64) *api.Command { return wait("sleep", &api.Wait{ForMs: &ms}) }

func child(id string) *api.Command {
	sent := effects(&api.Start{RunId: id, Workflow: flow})
	return &api.Command{Step: &api.Step{Name: "child", Kind: api.StepKind_STEP_KIND_CHILD, Sent: sent}}
}

func awaitChild(id string) *api.Command { return wait("await", &api.Wait{ChildRunId: id}) }

func join() *api.Command {
	return &api.Command{Step: &api.Step{Name: "join", Kind: api.StepKind_STEP_KIND_JOIN}}
}

func sending(cmd *api.Command, kinds ...proto.Message) *api.Command {
	cmd.Step.Sent = effects(kinds...)
	return cmd
}

func yielding(cmd *api.Command) *api.Command {
	cmd.Step.Yield = true
	return cmd
}

func compensating(cmd *api.Command) *api.Command {
	cmd.Step.Compensating = true
	return cmd
}

func add(key string) *api.Add { return &api.Add{Key: key, Delta: 1} }

func (c *cluster) signal(id, name, payload string) bool {
	c.t.Helper()
	return c.do(&api.Signal{RunId: id, Name: name, Payload: []byte(payload)}).GetSignal().Accepted
}

func (c *cluster) control(id string, action api.Control_Action) {
	c.t.Helper()
	c.do(&api.Control{RunId: id, Action: action})
}

func (c *cluster) describe(id string) *api.RunInfo {
	c.t.Helper()
	return c.ok(c.ask(&api.DescribeRun{RunId: id})).GetRun()
}

func (c *cluster) wantStatus(id string, status api.RunStatus) {
	c.t.Helper()
	want(c.t, "status of "+id, c.describe(id).Status, status)
}

func (c *cluster) events(id string) []*api.Event {
	c.t.Helper()
	return c.ok(c.ask(&api.History{RunId: id})).GetHistory().Events
}

func (c *cluster) wantHistory(id, history string) {
	c.t.Helper()
	want(c.t, "history of "+id, show(c.events(id)...), history)
}

// show writes events as in "0:reserve 1:accepted=carrier 2:sleep!timeout".
func show(events ...*api.Event) string {
	var words []string
	for _, e := range events {
		if e == nil {
			continue
		}
		word := fmt.Sprintf("%s%d:%s", e.Place.Branch, e.Place.Number, e.Name)
		if len(e.Result) > 0 {
			word += "=" + string(e.Result)
		}
		if e.Failure != nil {
			word += "!" + strings.ToLower(strings.TrimPrefix(e.Failure.Kind.String(), "KIND_"))
		}
		words = append(words, word)
	}
	return cmp.Or(strings.Join(words, " "), "nothing")
}

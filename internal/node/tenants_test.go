package node_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

// tenant has one of everything, and each is called "x".
type tenant struct {
	client
	namespace string
	// secrets are what only it should know, by the names of the fields that take them.
	secrets map[protoreflect.Name][]any
}

func (n tenant) do(effect *api.Effect) *api.Result {
	n.t.Helper()
	reply, err := n.Do(n.ctx, &api.Command{Namespace: n.namespace, Effects: []*api.Effect{effect}})
	if err != nil {
		n.t.Fatalf("%v: %v", effect, err)
	}
	return reply.Results[0]
}

func (n tenant) furnish() {
	const hour = 3_600_000
	data := []byte("private")
	n.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "x", Value: data}}})
	n.do(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "x", Records: [][]byte{data}}}})
	n.do(&api.Effect{Kind: &api.Effect_SyncGroup{SyncGroup: &api.SyncGroup{Group: "x", Member: "x", AddStreams: []string{"x"}, LeaseMs: hour}}})
	n.do(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: "x", Cron: "@every 1000h", Workflow: "x"}}})
	for range 3 {
		n.do(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "x", Route: "x", Payload: data, MaxAttempts: 1}}})
	}
	jobs := n.do(&api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "x", Limit: 2, LeaseMs: hour}}}).GetPop().Jobs
	n.do(&api.Effect{Kind: &api.Effect_Release{Release: &api.Release{Lease: jobs[0].Lease}}})
	n.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "x", Workflow: "x", Input: data, Tags: []*api.Tag{{Name: "x", Value: "x"}}}}})
	n.do(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "x", Name: "x", UpdateId: "x", Payload: data}}})
	lease := n.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: hour, Worker: "x", Workflows: []string{"x"}}}}).GetRenew().Lease
	run := n.do(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: lease, OpensCalls: true, Sources: []*api.Claim_Source{{Workflow: "x"}}}}}).GetClaim().Runs[0]
	n.do(&api.Effect{Kind: &api.Effect_SetLimit{SetLimit: &api.Limit{Scope: &api.LimitScope{Queue: "other"}, Concurrency: 1}}})
	n.secrets["lease"], n.secrets["job_id"], n.secrets["epoch"] = []any{jobs[1].Lease, lease}, []any{jobs[0].Id}, []any{run.Hold.Epoch}
}

// aim points a message at the tenant's things, with its secrets.
func (n tenant) aim(m protoreflect.Message) {
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		switch f, name := fields.Get(i), string(fields.Get(i).Name()); {
		case f.IsList() && f.Message() != nil:
			n.aim(m.Mutable(f).List().AppendMutable().Message())
		case f.IsList() || strings.Contains("after page cron prefix", name) || name == "awaited_signal":
		case f.Message() != nil:
			n.aim(m.Mutable(f).Message())
		case n.secrets[f.Name()] != nil:
			for _, secret := range n.secrets[f.Name()] {
				if _, text := secret.(string); text == (f.Kind() == protoreflect.StringKind) {
					m.Set(f, protoreflect.ValueOf(secret))
				}
			}
		case name == "give_up":
			m.Set(f, protoreflect.ValueOf(true))
		case name == "action":
			m.Set(f, protoreflect.ValueOf(api.Control_ACTION_TERMINATE.Number()))
		case f.Kind() == protoreflect.StringKind:
			m.Set(f, protoreflect.ValueOf("x"))
		}
	}
}

// survey asks every kind of query about the tenant's things, in some namespace.
func (n tenant) survey(namespace string) map[string]*api.Reply {
	replies := map[string]*api.Reply{}
	for name, q := range eachKind[api.Query]() {
		n.aim(q.ProtoReflect().Mutable(q.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(name))).Message())
		if q.Namespace, q.SlotEnd = namespace, api.Slots; q.GetChanges() != nil {
			q.GetChanges().After = new(uint64)
		}
		reply, err := n.Ask(n.ctx, q)
		if err != nil {
			reply = &api.Reply{Error: driver.Refusal(err)}
		}
		if changes := reply.GetChanges(); changes != nil {
			changes.Position = 0 // All namespaces of a partition count on one counter.
		}
		replies[name] = reply
	}
	return replies
}

func TestANamespaceNeitherSeesNorChangesAnother(t *testing.T) {
	t.Parallel()
	owner := tenant{connect(t, nodetest.Start(t, nodetest.Options{}).Addrs...), "shop", map[protoreflect.Name][]any{}}
	owner.furnish()
	own, empty, seen := owner.survey("shop"), owner.survey("far away"), 0
	for name := range own {
		if !proto.Equal(own[name], empty[name]) {
			seen++
		}
	}
	if seen < len(own)*3/4 {
		t.Fatalf("only %d of %d queries show the owner anything", seen, len(own))
	}

	for _, neighbour := range []string{"sho", "shoo", "shop ", "shopx", "shop/x", "shoq", "{shop}"} {
		for name, reply := range owner.survey(neighbour) {
			if !proto.Equal(reply, empty[name]) || strings.Contains(reply.String(), "private") {
				t.Errorf("%s in %q: %v", name, neighbour, reply)
			}
		}
		for name, effect := range eachKind[api.Effect]() {
			owner.aim(effect.ProtoReflect().Mutable(effect.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(name))).Message())
			reply, _ := owner.Do(owner.ctx, &api.Command{Namespace: neighbour, Effects: []*api.Effect{effect}}) // many are refused
			if strings.Contains(reply.String(), "private") {
				t.Errorf("%s in %q: %v", name, neighbour, reply)
			}
		}
		step := &api.Step{Hold: new(api.Hold), Place: new(api.Place), Name: "x", Kind: api.StepKind_STEP_KIND_VALUE}
		owner.aim(step.Hold.ProtoReflect())
		if _, err := owner.Do(owner.ctx, &api.Command{Namespace: neighbour, Step: step}); driver.Refusal(err).GetCode() != api.Code_CODE_LEASE_LOST {
			t.Errorf("a step in %q, with the owner's hold: %v", neighbour, err)
		}
	}
	for name, reply := range owner.survey("shop") {
		if !proto.Equal(reply, own[name]) {
			t.Errorf("%s has changed from %v to %v", name, own[name], reply)
		}
	}
}

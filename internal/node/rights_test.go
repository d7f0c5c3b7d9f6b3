package node_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
	"keelson.dev/keelson/internal/wire/trust"
)

// The tables in this file say a second time who may do what, so that no slip in the code goes unseen.
// What is walked is found by reflection, and whatever they leave out fails the test.

// routeNeeds has the methods of keelson.v1 without that prefix.
var routeNeeds = map[access.Need]string{
	access.Anyone: `/ /{$} /console/ /livez /readyz /grpc.health.v1.Health/Check /grpc.health.v1.Health/Watch`,
	access.AnyToken: `/keelson.v1/calls /keelson.v1/thin Tokens/WhoAmI
		/grpc.reflection.v1.ServerReflection/ServerReflectionInfo /grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo`,
	access.Read: `Keys/Get Keys/Scan Keys/Poll Keys/Watch
		Streams/Read Streams/Follow Streams/Describe Streams/DescribeGroup Streams/List Streams/ListGroups
		Queues/List Queues/Describe Queues/ListDead Queues/ListLeased Limits/List Limits/Usage
		Workflows/Describe Workflows/Await Workflows/History Workflows/List Workflows/Count Workflows/ListSchedules Bulks/Describe Bulks/List`,
	access.Write: `Keys/Put Keys/Delete Keys/Add Streams/Append Streams/SyncGroup Transactions/Commit
		Queues/Push Queues/Pop Queues/Ack Queues/Extend Queues/Release
		Workflows/Start Workflows/Signal Workflows/Update Workflows/Cancel Workflows/Schedule`,
	access.Admin:   `Streams/Retain Streams/Erase Queues/Redrive Queues/EndLease Limits/Set Limits/Remove Workflows/Terminate Workflows/Pause Workflows/Resume Workflows/StopWaiting Workflows/Fork Bulks/Start Bulks/Stop`,
	access.Monitor: `Cluster/Status Cluster/LocalStatus Cluster/GetLayout Cluster/ListOperations /metrics`,
	access.ClusterAdmin: `Cluster/Init Cluster/Configure Cluster/Vouch Cluster/VouchAll Cluster/Scrub Cluster/SumRows Cluster/HandOver Cluster/SetDuty Cluster/SetReplicas Cluster/Split
		Backups/Cut Backups/KeepCopies Backups/ListCopy Backups/ReadCopy Backups/Record Backups/Restore Backups/StageCopy Backups/WriteCopy
		Backups/Mark Backups/ReadLog Backups/KeepLogs
		Cluster/Refuse Cluster/Reopen Cluster/Recover Cluster/Upgrade Tokens/Create Tokens/List Tokens/Revoke Tokens/Reinstate /debug/pprof/ /debug/pprof/profile /debug/pprof/trace`,
	access.Peer: `/keelson.node/links/{partition}/{purpose} /keelson.node.Founding/Reserve /keelson.node.Founding/Found
		/keelson.node.Admission/Admit /keelson.node.Gossip/Compare /keelson.node.Gossip/Confirm /keelson.node.Gossip/Relink
		/keelson.node.Succession/Bequeath /keelson.node.Succession/Recall /keelson.node/tunnels/{node} /keelson.node.Fitness/Measure`,
}

// kindNeeds has the effects and the queries, by their field names.
var kindNeeds = map[api.Right]string{
	api.Right_RIGHT_READ: `get scan changes read describe_run await_update describe_queue describe_stream describe_group history
		list_dead list_leased list_runs count_runs list_schedules list_queues list_streams list_groups list_limits list_usage list_bulks`,
	api.Right_RIGHT_WRITE:  `put delete add append sync_group push pop ack extend release start signal schedule`,
	api.Right_RIGHT_WORKER: `claim renew yield finish probation await_step answer_update tag`,
	api.Right_RIGHT_ADMIN:  `retain erase redrive end_lease control release_runs fork set_limit bulk stop_bulk`,
}

func lookUp[K comparable](t *testing.T, table map[K]string, name string) (need K) {
	t.Helper()
	for need, names := range table {
		if slices.Contains(strings.Fields(names), strings.TrimPrefix(name, "/keelson.v1.")) {
			return need
		}
	}
	t.Errorf("%s is new: say what it needs in this file's tables", name)
	return need
}

// ours is the namespace that all requests are about.
const ours = "ours"

type visitor struct {
	trust.Client
	name      string
	right     api.Right // unspecified without a good token
	namespace string
	role      trust.Role
}

func (v visitor) has(right api.Right, namespace string) bool {
	return v.right >= right && (v.namespace == namespace || v.namespace == "*")
}

// expects is the code with which the visitor is turned away, or "".
func (v visitor) expects(allowed bool) string {
	switch {
	case allowed:
		return ""
	case v.right == api.Right_RIGHT_UNSPECIFIED:
		return "unauthenticated"
	}
	return "denied"
}

func (v visitor) meets(need access.Need) bool {
	return map[access.Need]bool{
		access.Anyone:       true,
		access.AnyToken:     v.right != api.Right_RIGHT_UNSPECIFIED,
		access.Read:         v.has(api.Right_RIGHT_READ, ours),
		access.Write:        v.has(api.Right_RIGHT_WRITE, ours),
		access.Admin:        v.has(api.Right_RIGHT_ADMIN, ours),
		access.Monitor:      v.has(api.Right_RIGHT_MONITOR, "*"),
		access.ClusterAdmin: v.has(api.Right_RIGHT_ADMIN, "*"),
		access.Peer:         v.role == trust.Node,
	}[need]
}

// visitors has every right in our namespace, in another and in all, both certificates, and every way of having nothing.
func visitors(t *testing.T, c *nodetest.Cluster) (all []visitor) {
	t.Helper()
	for right := api.Right_RIGHT_MONITOR; right <= api.Right_RIGHT_ADMIN; right++ {
		for _, namespace := range []string{ours, ours + "2", "*"} {
			if wish := (&api.CreateToken{Name: right.On(namespace), Right: right, Namespace: namespace}); wish.Check() == nil {
				all = append(all, visitor{c.Token(wish), wish.Name, right, namespace, trust.Stranger})
			}
		}
	}
	revoked := c.Token(&api.CreateToken{Name: "revoked", Right: api.Right_RIGHT_ADMIN, Namespace: "*"})
	if _, err := apiconnect.NewTokensClient(revoked.At(c.Addrs[0])).Revoke(t.Context(), &api.RevokeToken{Name: "revoked"}); err != nil {
		t.Fatal(err)
	}
	weakest, strongest := all[0], all[len(all)-1]
	weakest.name, weakest.Certs = "a weak token with the operator's certificate", c.Client.Certs
	with := func(token string) trust.Client { return trust.Client{Certs: revoked.Certs, Token: token} }
	return append(all, weakest,
		visitor{name: "no token", Client: with("")},
		visitor{name: "a revoked token", Client: revoked},
		visitor{name: "nonsense", Client: with("open sesame")},
		visitor{name: "a good id with another secret", Client: with(strongest.Token + "A")},
		visitor{c.Client, "the operator", api.Right_RIGHT_ADMIN, "*", trust.Operator},
		visitor{trust.Client{Certs: c.Issue(trust.Node, "peer")}, "a node", api.Right_RIGHT_ADMIN, "*", trust.Node},
	)
}

func isRefusal(code string) bool { return code == "unauthenticated" || code == "denied" }

func TestEveryRouteIsOpenToExactlyThoseWhoMeetItsNeed(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Secure: true})
	all, routes, methods := visitors(t, c), map[string]access.Need{}, map[string]bool{}
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := 0; j < service.Methods().Len() && strings.HasPrefix(string(service.FullName()), "keelson."); j++ {
				methods[fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name())] = true
			}
		}
	}
	for pattern, need := range c.Node(0).Needs() {
		if need == 0 { // the rest of a service
			routes[pattern+"Unlisted"] = 0
		} else {
			routes[pattern] = lookUp(t, routeNeeds, pattern)
		}
	}
	for path := range methods {
		routes[path] = lookUp(t, routeNeeds, path)
	}
	hash := base64.StdEncoding.EncodeToString(c.Node(0).Layout().Tokens[0].Hash)

	var walking sync.WaitGroup
	for _, v := range all {
		walking.Go(func() {
			client := v.HTTP(1)
			defer client.CloseIdleConnections()
			for pattern, need := range routes {
				code, body := visit(t, client, c.Addrs[0], pattern, need)
				if want := v.expects(v.meets(need)); code != want && (want != "" || isRefusal(code)) {
					t.Errorf("%s by %s: %q, want %q: %s", pattern, v.name, code, want, body)
				}
				backsUp := pattern == apiconnect.BackupsCutProcedure && v.meets(need) // a backup holds the hashes
				if v.role != trust.Node && !backsUp && strings.Contains(body, hash) || v.Token != "" && strings.Contains(body, v.Token) {
					t.Errorf("%s by %s shows a token or its hash: %s", pattern, v.name, body)
				}
			}
		})
	}
	walking.Wait()
}

// visit sends a request that changes nothing, and gives the code of its refusal, if it has one.
func visit(t *testing.T, client *http.Client, addr, pattern string, need access.Need) (code, body string) {
	method, path, named := strings.Cut(pattern, " ")
	if !named {
		method, path = http.MethodGet, pattern
	}
	if regexp.MustCompile(`^/[\w.]+\.[A-Z]\w*/`).MatchString(path) {
		method, body = http.MethodPost, "{}"
		if (need == access.ClusterAdmin || need == access.Peer) && !strings.HasSuffix(path, "/List") {
			body = "{" // Even an empty wish might come true.
		}
	}
	path = regexp.MustCompile(`\{.*?\}`).ReplaceAllString(strings.TrimSuffix(path, "{$}"), "0")
	if strings.HasPrefix(path, "/debug/") {
		path += "?seconds=1"
	}
	request, err := http.NewRequestWithContext(t.Context(), method, trust.URL(addr)+path, strings.NewReader(body))
	if err != nil {
		t.Error(err)
		return "", ""
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, rpc.NamespaceHeader: {ours}}
	response, err := client.Do(request)
	if err != nil {
		t.Error(err)
		return "", ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // part of it would do
	return response.Header.Get(rpc.CodeHeader), string(text)
}

// eachKind gives a new message for each field of the oneof "kind", with that field set and empty.
func eachKind[T any, M interface {
	*T
	protoreflect.ProtoMessage
}]() map[string]M {
	all, fields := map[string]M{}, M(new(T)).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range fields.Len() {
		m := M(new(T))
		m.ProtoReflect().Mutable(fields.Get(i))
		all[string(fields.Get(i).Name())] = m
	}
	return all
}

type deed struct {
	need    api.Right
	command *api.Command
	query   *api.Query
}

func deeds(t *testing.T) map[string]deed {
	t.Helper()
	const write, worker, admin = api.Right_RIGHT_WRITE, api.Right_RIGHT_WORKER, api.Right_RIGHT_ADMIN
	put, get := eachKind[api.Effect]()["put"], &api.Query_Get{Get: &api.Get{}}
	all := map[string]deed{
		"conditions alone":  {need: write, command: &api.Command{Conditions: []*api.Condition{new(api.KeyValue).Unchanged()}}},
		"a step":            {need: worker, command: &api.Command{Step: &api.Step{}}},
		"a step at a site":  {need: worker, command: &api.Command{Step: &api.Step{AtSite: true}, Effects: []*api.Effect{put}}},
		"taking a turn":     {need: write, query: &api.Query{Turn: api.Turn_TURN_IF_BUSY, Kind: get}},
		"the end of a turn": {need: write, query: &api.Query{EndsTurn: 1, Kind: get}},
	}
	for action, need := range map[api.Control_Action]api.Right{
		api.Control_ACTION_CANCEL: write, api.Control_ACTION_TERMINATE: admin, api.Control_ACTION_PAUSE: admin, api.Control_ACTION_RESUME: admin,
		api.Control_ACTION_STOP_WAITING: admin,
	} {
		control := &api.Effect{Kind: &api.Effect_Control{Control: &api.Control{Action: action}}}
		all[action.String()] = deed{need: need, command: &api.Command{Effects: []*api.Effect{control}}}
	}
	for name, effect := range eachKind[api.Effect]() {
		need, alone := lookUp(t, kindNeeds, name), []*api.Effect{effect}
		all[name] = deed{need: need, command: &api.Command{Effects: alone}}
		all[name+" behind a put"] = deed{need: need, command: &api.Command{Effects: []*api.Effect{put, effect}}}
		all[name+" in a step"] = deed{need: max(need, worker), command: &api.Command{Step: &api.Step{}, Effects: alone}}
		all[name+" sent by a step"] = deed{need: max(need, worker), command: &api.Command{Step: &api.Step{Sent: alone}}}
		if effect.Needs() == api.Right_RIGHT_UNSPECIFIED {
			t.Errorf("Effect.Needs does not list %s, so no token allows it", name)
		}
	}
	for name, query := range eachKind[api.Query]() {
		if all[name] = (deed{need: lookUp(t, kindNeeds, name), query: query}); query.Needs() == api.Right_RIGHT_UNSPECIFIED {
			t.Errorf("Query.Needs does not list %s, so no token allows it", name)
		}
	}
	return all
}

func TestEveryEffectAndQueryIsOpenToExactlyThoseWithItsRight(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Secure: true})
	all := deeds(t)
	for _, v := range visitors(t, c) {
		d, err := driver.Connect(t.Context(), driver.Options{Addrs: c.Addrs, Client: v.Client})
		if v.right == api.Right_RIGHT_UNSPECIFIED {
			if refusal := driver.Refusal(err); refusal.GetCode() != api.Code_CODE_UNAUTHENTICATED || refusal.OutcomeUnknown {
				t.Errorf("connecting with %s: %v", v.name, err)
			}
			continue
		} else if err != nil || len(d.Layout().Tokens) > 0 {
			t.Fatalf("connecting with %s: %v, or the layout has tokens", v.name, err)
		}
		d.Close()
		raw, client := dialRawAs(t, v.Client, c.Addrs[0]), v.HTTP(1)
		for name, deed := range all {
			judge := func(way string, refusal *api.Error) {
				if code, want := refusal.GetCode().Name(), v.expects(v.has(deed.need, ours)); code != want && (want != "" || isRefusal(code)) {
					t.Errorf("%s by %s, %s: %v, want %q", name, v.name, way, refusal, want)
				}
			}
			// The call claims every right for itself.
			call := &api.Call{Tag: 1, Grant: &api.Grant{Right: api.Right_RIGHT_ADMIN, Namespace: "*"}}
			if deed.query != nil {
				deed.query.Namespace = ours
				call.Query = api.Encode(deed.query)
				judge("batched", raw.ask(call).Error)
				call.Stale = true
				judge("batched and stale", raw.ask(call).Error)
				continue
			}
			deed.command.Namespace = ours
			call.Command = api.Encode(deed.command)
			if judge("batched", raw.ask(call).Error); deed.command.Step == nil {
				judge("in a transaction", transact(t, client, c.Addrs[0], deed.command))
			}
		}
		client.CloseIdleConnections()
	}
}

func transact(t *testing.T, client *http.Client, addr string, cmd *api.Command) *api.Error {
	t.Helper()
	ctx, call := connectrpc.NewClientContext(t.Context())
	call.RequestHeader().Set(rpc.NamespaceHeader, cmd.Namespace)
	_, err := apiconnect.NewTransactionsClient(client, trust.URL(addr)).Commit(ctx, &api.Transaction{Conditions: cmd.Conditions, Effects: cmd.Effects})
	return driver.WireRefusal(err)
}

func TestNoClientCanSendWhatOnlyNodesSendEachOther(t *testing.T) {
	t.Parallel()
	raw, fields := dialRaw(t, nodetest.Start(t, nodetest.Options{}).Addrs[0]), new(api.Call).ProtoReflect().Descriptor().Fields()
	get := &api.Query{Namespace: ours, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
	get.Address()
	for i := range fields.Len() {
		if f := fields.Get(i); f.Kind() == protoreflect.BytesKind && f.Name() != "command" && f.Name() != "query" {
			for _, query := range [][]byte{nil, api.Encode(get)} {
				call := &api.Call{Tag: 1, Slot: get.Slot, Query: query}
				call.ProtoReflect().Set(f, protoreflect.ValueOf([]byte{8, 1}))
				mustMention(t, raw.ask(call).Error, "either a command or a query")
			}
		}
	}
}

// A session's id is never shown to anyone. Here it has got out all the same.
func TestASessionIsOfNoUseToAnotherToken(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Secure: true})
	holder := func(name, namespace string) *rawClient {
		return dialRawAs(t, c.Token(&api.CreateToken{Name: name, Right: api.Right_RIGHT_ADMIN, Namespace: namespace}), c.Addrs[0])
	}
	owner := holder("owner", ours)
	session := append(owner.greeting.SessionPrefix, bytes.Repeat([]byte{1}, api.SessionBytes)...)[:api.SessionBytes]
	add := func(by *rawClient, namespace string, number uint64) *api.Reply {
		cmd := &api.Command{
			Id:        &api.RequestId{Session: session, Number: number, DoneBelow: number, FirstSentMs: time.Now().UnixMilli()},
			Namespace: namespace, Slot: api.NameSlot(namespace, "n"),
			Effects: []*api.Effect{{Kind: &api.Effect_Add{Add: &api.Add{Key: "n", Delta: 1}}}},
		}
		return by.ask(&api.Call{Tag: 1, Slot: cmd.Slot, Command: api.Encode(cmd)})
	}
	sum := func(number uint64, want int64) {
		t.Helper()
		if reply := add(owner, ours, number); reply.Error != nil || reply.Results[0].GetAdd().Number != want {
			t.Fatalf("request %d of the owner: %v, want %d", number, reply, want)
		}
	}
	sum(1, 1)
	for namespace, thief := range map[string]*rawClient{ours: holder("colleague", ours), "theirs": holder("stranger", "theirs")} {
		for _, number := range []uint64{1, 2, 1000} { // its reply, its next request, and its mark
			if reply := add(thief, namespace, number); reply.Error.GetCode() != api.Code_CODE_DENIED {
				t.Errorf("request %d by another token, in %s: %v", number, namespace, reply)
			}
		}
	}
	// The operator needs no token, and even so has another session under the same id in another namespace.
	add(dialRawAs(t, c.Client, c.Addrs[0]), "theirs", 1000)
	sum(1, 1)
	sum(2, 2)
}

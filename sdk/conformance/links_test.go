package conformance

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/wire/transport"
	"keelson.dev/keelson/internal/wire/trust"
)

// fronts has a proxy before each node, and layouts name those. So a client can open direct links, and all of them are seen.
// They speak plain HTTP to the client, and pass its token on.
type fronts struct {
	// falseRefusals is how often the fronts with wrong clocks are still to call the token expired. Until then the others are down.
	falseRefusals atomic.Int32

	// addrs has each node's front, by the node's own address. A client is given first.
	addrs map[string]string
	first string
	frontRules
	thin thinLinks

	open, refused, directCalls atomic.Int64
	// lastMain is the index of the node through which the last call came that was not direct.
	lastMain atomic.Int64
}

// frontRules say what the fronts do to a client.
type frontRules struct {
	// wrap, if set, gives the listener that a front uses in place of its own.
	wrap func(net.Listener) net.Listener
	// refuse has all fronts but the first turn connections away, and misdirect has them lead to the first's node.
	refuse, misdirect bool
	// wrongClocks is how many of the first fronts are an hour ahead.
	wrongClocks int
	// balanced has layouts name addresses that lead nowhere, so that the first front is like a load balancer.
	balanced bool
	// narrow has each connection carry only narrowBytesPerSecond toward its node.
	narrow bool
	// narrowBack has each carry only narrowBackBytesPerSecond toward its client.
	narrowBack bool
	// bursty has each stand still after every burstBytes toward its client.
	bursty bool
	// stall has each stand still for so long in the middle of every large write toward its client.
	stall time.Duration
	// onAnswer, if set, may change an answer before the client gets it.
	onAnswer func(*api.Call, *api.Answer) verdict
}

type verdict int

const (
	passOn verdict = iota
	swallow
	hangUp
	// warn passes the answer on, and adds that the node may be cut off.
	warn
)

func startFronts(t *testing.T, c *cluster.Cluster, rules frontRules) *fronts {
	f := &fronts{addrs: map[string]string{}, frontRules: rules}
	var servers []*httptest.Server
	for i, node := range c.Nodes {
		server := httptest.NewUnstartedServer(f.thin.beside(t, func(w http.ResponseWriter, r *http.Request) { f.serve(c, i, w, r) }))
		f.addrs[node.Addr] = server.Listener.Addr().String()
		if rules.narrow {
			server.Listener = narrowListener{server.Listener}
		}
		if rules.bursty {
			server.Listener = burstyListener{server.Listener}
		}
		if rules.wrap != nil {
			server.Listener = rules.wrap(server.Listener)
		}
		if rules.stall > 0 {
			server.Listener = stallingListener{server.Listener, rules.stall}
		}
		if rules.narrowBack {
			server.Listener = narrowBackListener{server.Listener}
		}
		servers = append(servers, server)
	}
	f.first = f.addrs[c.Nodes[0].Addr]
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	return f
}

func (f *fronts) serve(c *cluster.Cluster, index int, w http.ResponseWriter, r *http.Request) {
	if f.falseRefusals.Load() > 0 {
		if index < f.wrongClocks {
			f.falseRefusals.Add(-1)
			w.Header().Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
			http.Error(w, "the token has expired", http.StatusUnauthorized)
		} else {
			http.Error(w, "the node is down", http.StatusServiceUnavailable)
		}
		return
	}
	if index > 0 && (f.refuse || f.misdirect) {
		f.refused.Add(1)
		if index = 0; f.refuse {
			http.Error(w, "there is no way through here", http.StatusServiceUnavailable)
			return
		}
	}
	reach, err := trust.NewClient(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), c.Credentials.CA, "")
	if err != nil {
		return
	}
	node, err := reach.Dial(r.Context(), c.Nodes[index].Addr, api.CallsPath, nil)
	if refusal, ok := errors.AsType[*transport.Refusal](err); ok {
		http.Error(w, refusal.Message, refusal.Status)
	}
	if err != nil {
		return
	}
	defer node.Close()
	client, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	defer client.Close()
	f.open.Add(1)
	defer f.open.Add(-1)
	var calls sync.Map // by tag
	go f.forwardCalls(client, node, index, &calls)
	f.forwardAnswers(node, client, &calls)
}

func (f *fronts) forwardCalls(client, node *transport.Conn, index int, calls *sync.Map) {
	defer node.Close()
	defer client.LingerAfterSilence()() // as a node does
	for messages, err := client.Receive(); err == nil; messages, err = client.Receive() {
		for _, message := range messages {
			call := new(api.Call)
			if call.UnmarshalVT(message) != nil {
				return
			}
			if call.Direct {
				f.directCalls.Add(1)
			} else {
				f.lastMain.Store(int64(index))
			}
			calls.Store(call.Tag, call)
			_ = node.Send(call) // the other direction notices a break
		}
	}
}

func (f *fronts) forwardAnswers(node, client *transport.Conn, calls *sync.Map) {
	for messages, err := node.Receive(); err == nil; messages, err = node.Receive() {
		for _, message := range messages {
			answer, what := new(api.Answer), passOn
			if answer.UnmarshalVT(message) != nil {
				return
			}
			for _, n := range answer.Layout.GetNodes() {
				if n.Addr = f.addrs[n.Addr]; f.balanced {
					n.Addr = fmt.Sprintf("127.0.0.1:%d", n.Id)
				}
			}
			if call, ok := calls.LoadAndDelete(answer.Tag); ok && f.onAnswer != nil {
				what = f.onAnswer(call.(*api.Call), answer)
			}
			switch what {
			case passOn:
				_ = client.Send(answer) // the other direction notices a break
			case warn:
				_, _ = client.Send(answer), client.Send(&api.Answer{CutOff: true})
			case hangUp:
				f.thin.cut()
				return
			case swallow:
			}
		}
	}
}

// spread has its leaders on several nodes, so whichever has the main link, some calls have a shorter way.
var spread = cluster.Options{Partitions: 6}

// adder adds to keys in all partitions, and knows what each sum must be.
type adder struct {
	client
	sum int
}

func newAdder(t *testing.T, s *subject, c *cluster.Cluster, f *fronts) *adder {
	return &adder{client: client{s, t, with(newPlace(c), "addr", f.first)}}
}

// round fails at an add that has been lost or repeated.
func (a *adder) round() {
	a.t.Helper()
	a.sum++
	var calls []call
	for key := range 24 {
		calls = append(calls, a.begin(`add {"key": "k%d", "by": 1}`, key))
	}
	for _, k := range calls {
		k.want(fmt.Sprint(a.sum))
	}
}

func (a *adder) until(what string, happened func() bool) {
	a.t.Helper()
	eventually(a.t, what, func() bool {
		a.round()
		return happened()
	})
}

// Every direct call is applied, and then meets the fault. So only the main link can bring its answer, which must be the first copy's.
func TestACallFallsBackFromADirectLink(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, spread)
	faults := map[string]func(*api.Answer) verdict{
		"cut":    func(*api.Answer) verdict { return hangUp },
		"silent": func(*api.Answer) verdict { return swallow },
		"deposed": func(a *api.Answer) verdict {
			a.Reply, a.Resent, a.Index, a.Leader = api.Errorf(api.Code_CODE_UNAVAILABLE, "it leads no more").Encoded(), true, 0, 0
			return passOn
		},
	}
	eachFullSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var cases all
		defer cases.Wait()
		for name, fault := range faults {
			cases.run(t, name, func(t *testing.T) {
				var struck atomic.Int64
				f := startFronts(t, c, frontRules{onAnswer: func(call *api.Call, a *api.Answer) verdict {
					if !call.Direct {
						return passOn
					}
					struck.Add(1)
					return fault(a)
				}})
				user := newAdder(t, s, c, f)
				for range 3 { // The client tries direct links again.
					before := struck.Load()
					user.until("a direct call", func() bool { return struck.Load() > before })
				}
				user.round()
			})
		}
	})
}

func TestAClientDoesWithoutTheNodesThatItCannotReach(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, spread)
	eachFullSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var cases all
		defer cases.Wait()
		for name, rules := range map[string]frontRules{"refused": {refuse: true}, "behind a load balancer": {misdirect: true}} {
			cases.run(t, name, func(t *testing.T) {
				f := startFronts(t, c, rules)
				newAdder(t, s, c, f).until("some node to be tried again", func() bool { return f.refused.Load() >= int64(len(c.Nodes)) })
				if n := f.directCalls.Load(); n > 0 {
					t.Errorf("%d calls went straight to a node that was not the leader", n)
				}
				eventually(t, "only the main link to be left", func() bool { return f.open.Load() == 1 })
			})
		}
	})
}

func TestTheOptionKeepsAClientToOneConnection(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, spread)
	eachFullSDK(t, func(t *testing.T, sdk string) {
		s, f := startSubject(t, sdk), startFronts(t, c, frontRules{})
		user := newAdder(t, s, c, f)
		user.options = with(user.options, "oneConnection", true)
		for range 3 { // It has as much work, and as much time, as three other clients need in turn to open their links.
			theirs := startFronts(t, c, frontRules{})
			newAdder(t, s, c, theirs).until("another client's direct call", func() bool {
				user.round()
				return theirs.directCalls.Load() > 0
			})
		}
		if n := f.directCalls.Load(); n > 0 {
			t.Errorf("it has made %d direct calls", n)
		}
		user.until("it to have one connection", func() bool { return f.open.Load() == 1 })
	})
}

func TestTheMainLinkMovesToTheClientsZone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Zones: []string{"a", "b", "c"}})
	eachFullSDK(t, func(t *testing.T, sdk string) {
		f := startFronts(t, c, frontRules{})
		user := newAdder(t, startSubject(t, sdk), c, f)
		user.options = with(with(user.options, "oneConnection", true), "zone", "c")
		user.until("its one connection to be in its zone", func() bool { return f.lastMain.Load() == 2 && f.open.Load() == 1 })
	})
}

func TestAClientLeavesANodeThatSaysItIsCutOff(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{})
	eachFullSDK(t, func(t *testing.T, sdk string) {
		var warned atomic.Bool
		f := startFronts(t, c, frontRules{onAnswer: func(*api.Call, *api.Answer) verdict {
			if warned.Swap(true) {
				return passOn
			}
			return warn
		}})
		user := newAdder(t, startSubject(t, sdk), c, f)
		user.options = with(user.options, "oneConnection", true)
		user.until("it to move", func() bool { return f.lastMain.Load() != 0 })
	})
}

func TestARevokedTokenEndsEveryLink(t *testing.T) {
	t.Parallel()
	secure := spread
	secure.Secure = true
	c := clustertest.Start(t, secure)
	reach, err := c.Credentials.Client()
	check(t, err)
	tokens := apiconnect.NewTokensClient(reach.At(c.Nodes[0].Addr))
	eachFullSDK(t, func(t *testing.T, sdk string) {
		f := startFronts(t, c, frontRules{})
		user := newAdder(t, startSubject(t, sdk), c, f)
		token, err := tokens.Create(t.Context(), &api.CreateToken{Name: sdk, Right: api.Right_RIGHT_WORKER, Namespace: user.options["namespace"].(string)})
		check(t, err)
		user.options = with(user.options, "token", token.Secret)
		worker := user.begin("work")
		user.until("a direct call", func() bool { return f.directCalls.Load() > 0 })

		_, err = tokens.Revoke(t.Context(), &api.RevokeToken{Name: sdk})
		check(t, err)
		worker.want(`error {"code": "unauthenticated"}`)
		eventually(t, "all links to end", func() bool { return f.open.Load() == 0 })
		for key := range 24 {
			user.begin(`add {"key": "k%d", "by": 1}`, key).want(`error {"code": "unauthenticated", "unknown": false}`)
		}
	})
}

// After a power cut, the first node to come back has a clock that is far ahead.
func TestOneNodeThatCallsTheTokenExpiredDoesNotCloseAClient(t *testing.T) {
	outlastsWrongClocks(t, cluster.Options{}, frontRules{wrongClocks: 1})
}

func TestTwoNodesOfFiveThatCallTheTokenExpiredDoNotCloseAClient(t *testing.T) {
	outlastsWrongClocks(t, cluster.Options{Nodes: 5}, frontRules{wrongClocks: 2})
}

func TestOneWrongClockDoesNotCloseAClientBehindALoadBalancer(t *testing.T) {
	outlastsWrongClocks(t, cluster.Options{}, frontRules{wrongClocks: 1, balanced: true})
}

func outlastsWrongClocks(t *testing.T, opts cluster.Options, rules frontRules) {
	t.Parallel()
	c := clustertest.Start(t, opts)
	eachSDK(t, func(t *testing.T, sdk string) {
		var cut atomic.Pointer[fronts]
		rules := rules
		rules.onAnswer = func(*api.Call, *api.Answer) verdict {
			if f := cut.Load(); f != nil && f.falseRefusals.Load() > 0 {
				return hangUp
			}
			return passOn
		}
		f := startFronts(t, c, rules)
		user := client{startSubject(t, sdk), t, with(newPlace(c), "addr", f.first)}
		user.begin(`add {"key": "k", "by": 1}`).want("1")
		f.falseRefusals.Store(int32(3 * rules.wrongClocks))
		cut.Store(f)
		user.begin(`add {"key": "k", "by": 1}`).want("2")
	})
}

func TestARevokedTokenClosesAClientBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Secure: true})
	reach, err := c.Credentials.Client()
	check(t, err)
	tokens := apiconnect.NewTokensClient(reach.At(c.Nodes[0].Addr))
	eachSDK(t, func(t *testing.T, sdk string) {
		f := startFronts(t, c, frontRules{balanced: true})
		user := newAdder(t, startSubject(t, sdk), c, f)
		token, err := tokens.Create(t.Context(), &api.CreateToken{Name: sdk, Right: api.Right_RIGHT_WORKER, Namespace: user.options["namespace"].(string)})
		check(t, err)
		user.options = with(user.options, "token", token.Secret)
		user.begin(`add {"key": "k", "by": 1}`).want("1")
		worker, following := user.begin("work"), user.begin(`follow {"name": "s"}`)
		_, err = tokens.Revoke(t.Context(), &api.RevokeToken{Name: sdk})
		check(t, err)
		following.want(`error {"code": "unauthenticated"}`)
		worker.want(`error {"code": "unauthenticated"}`)
	})
}

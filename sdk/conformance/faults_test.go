package conformance

import (
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// everyKind has a step of every kind, at home and elsewhere. Each of its writes adds to something, so that a second would show.
const everyKind = `start {"run": "{r}/1", "steps": [
	{"op": "now"},
	{"op": "commit", "name": "home", "steps": [{"op": "swap", "key": "{r}/n"}], "branches": [[{"op": "add", "key": "sent", "by": 1}]]},
	{"op": "parallel", "name": "both", "branches": [
		[{"op": "add", "name": "away", "key": "away", "by": 1}], [{"op": "call", "name": "charge"}]]},
	{"op": "wait", "ms": 300},
	{"op": "child", "name": "kid", "run": "kid", "steps": [{"op": "add", "name": "chore", "key": "chore", "by": 1}]},
	{"op": "compensate", "steps": [{"op": "add", "name": "undo", "key": "undone", "by": 1}]},
	{"op": "call", "name": "decline", "permanent": true}]}`

func checkWrites(c client) {
	c.t.Helper()
	c.begin(`result {"run": "{r}/1"}`).want(`error {"is": "boom"}`)
	eventually(c.t, "the sent add", func() bool { return c.begin(`get {"key": "sent"}`).value() != nil })
	for _, key := range []string{"{r}/n", "sent", "away", "chore", "undone"} {
		c.begin(`get {"key": %q}`, key).want(`"1"`)
	}
}

// checkEveryKind is given the run's workers, in the order in which they had it.
func checkEveryKind(c client, workers ...call) {
	c.t.Helper()
	checkWrites(c)
	recorded, keys := map[string]bool{}, map[string]string{}
	for _, w := range workers {
		for _, l := range w.told() {
			switch what, step, _ := strings.Cut(l.Event, " "); {
			case what == "recorded":
				recorded[step] = true
			case recorded[step] && what == "starting":
				c.t.Errorf("the step %q ran again after it was recorded", step)
			case what == "called" && keys[step] != "" && keys[step] != l.Key:
				c.t.Errorf("the call %q had the keys %s and %s", step, keys[step], l.Key)
			case what == "called":
				keys[step] = l.Key
			}
		}
	}
	if len(keys) != 2 || keys["charge"] == keys["decline"] {
		c.t.Errorf("the calls had the keys %v", keys)
	}
}

// starting keeps new processes from starving each other.
var starting = make(chan struct{}, runtime.GOMAXPROCS(0))

// harm starts everyKind, and returns a worker in a new process once that has come to harm at a point.
func harm(c client, sdk, how, point string) call {
	starting <- struct{}{}
	defer func() { <-starting }()
	c.begin(everyKind).value()
	worker := client{startSubject(c.t, sdk), c.t, c.options}.begin(`work {"name": %q, "stop": %q}`, point, how)
	worker.awaitEvent(point)
	return worker
}

func TestAWorkerIsKilledAtEveryStep(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 3})
	heirs := map[string]*subject{}
	for sdk := range sdks {
		heirs[sdk] = startSubject(t, sdk)
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		rehearsal := client{heirs[sdk], t, newPlace(c)}
		worker := rehearsal.begin("work")
		rehearsal.begin(everyKind).value()
		checkEveryKind(rehearsal, worker)
		worker.stop()
		points := map[string]bool{}
		for _, l := range worker.told() {
			points[l.Event] = true
		}
		if delete(points, "waiting kid"); len(points) < 19 { // a child may end before its parent waits
			t.Fatalf("the run passes only %v", points)
		}
		var deaths all
		defer deaths.Wait()
		for point := range points {
			for heirSDK, heir := range heirs {
				if !isPair(sdk, heirSDK) {
					continue
				}
				deaths.run(t, point+"/"+heirSDK, func(t *testing.T) {
					heir := client{heir, t, newPlace(c)}
					defer closeAll(heir)
					first := harm(heir, sdk, "kill", point)
					<-first.exited
					second := heir.begin("work")
					checkEveryKind(heir, first, second)
					second.stop()
				})
			}
		}
	})
}

func TestAFrozenWorkerIsFenced(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 3})
	eachSDK(t, func(t *testing.T, sdk string) {
		heir := startSubject(t, sdk)
		var naps all
		defer naps.Wait()
		for _, point := range []string{"starting home", "starting away", "called charge", "recorded home", "starting undo"} {
			naps.run(t, point, func(t *testing.T) {
				heir := client{heir, t, newPlace(c)}
				first := harm(heir, sdk, "freeze", point)
				second := heir.begin("work")
				checkEveryKind(heir, first, second)
				second.stop()

				// Once it has done another run, it has done all that it will with the old one.
				before := len(first.told())
				check(t, first.Signal(syscall.SIGCONT))
				heir.begin(`execute {"run": "next", "steps": [{"op": "sleep", "name": "next", "ms": 300}]}`).value()
				first.stop()
				for _, l := range first.told()[before:] {
					// It may have checked its lease for the other branch just before it froze.
					sibling := map[string]string{"starting away": "starting charge", "called charge": "starting away"}[point]
					if strings.HasPrefix(l.Event, "starting") && l.Event != sibling {
						t.Errorf("after it had lost its lease: %s", l.Event)
					}
				}
				checkWrites(heir)
			})
		}
	})
}

func TestFailoverAndSplit(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		const rounds, width = 4, 25
		c := clustertest.Start(t, cluster.Options{Partitions: 2})
		leader, err := c.Leader(t.Context(), 1)
		check(t, err)
		user := client{startSubject(t, sdk), t, with(newPlace(c), "addr", leader.Addr)}
		worker := user.begin("work")
		cursor := user.begin(`watch {"prefix": "n/"}`).value().(object)["cursor"]
		watch := user.begin(`watch {"prefix": "n/", "cursor": %q, "count": %d}`, cursor, rounds*width)
		consumer := user.begin(`consume {"count": %d}`, rounds*width)

		var changes, payloads []string
		for round, change := range [rounds]func(){func() {}, func() { check(t, leader.Kill()) }, func() { split(t, c, leader) }, func() {}} {
			var calls []call
			for i := range width {
				changes, payloads = append(changes, fmt.Sprintf(`"n/%d=%d"`, i, round+1)), append(payloads, fmt.Sprintf(`"%d.%d"`, round, i))
				calls = append(calls,
					user.begin(`add {"key": "n/%d", "by": 1}`, i),
					user.begin(`push {"value": "%d.%d"}`, round, i),
					user.begin(`transact {"steps": [{"op": "swap", "key": "busy"}]}`),
					user.begin(`execute {"run": "%d.%d", "steps": [{"op": "commit", "name": "swap", "steps": [{"op": "swap", "key": "busy"}]},
						{"op": "sleep", "name": "nap", "ms": 200}, {"op": "add", "name": "add", "key": "runs", "by": 1}]}`, round, i))
			}
			calls[0].value() // the others are under way
			change()
			for _, k := range calls[1:] {
				k.value()
			}
		}
		user.begin(`get {"key": "busy"}`).want(fmt.Sprintf(`"%d"`, 2*rounds*width))
		user.begin(`get {"key": "runs", "stale": true}`).want(fmt.Sprintf(`"%d"`, rounds*width))
		user.begin(`runs {"status": "completed"}`).want("any order [" + strings.Join(payloads, ",") + "]")
		consumer.want("any order [" + strings.Join(payloads, ",") + "]")
		if seen := (line{Value: watch.value().(object)["changes"]}); !(captures{}).fit(t, "any order ["+strings.Join(changes, ",")+"]", seen) {
			t.Errorf("the watch saw %v", seen.Value)
		}
		worker.stop()
	})
}

// split brings a dead node back, and returns once there is one more partition.
func split(t *testing.T, c *cluster.Cluster, dead *cluster.Node) {
	check(t, dead.Start(t.Context()))
	check(t, c.AwaitHealthy(t.Context()))
	_, err := dead.Admin.Split(t.Context(), &api.Split{Partition: 1})
	check(t, err)
	eventually(t, "the split", func() bool { return len(c.NewestLayout(t.Context()).DataPartitions()) == 3 })
}

func TestTokensAndTLS(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Secure: true})
	reach, err := c.Credentials.Client()
	check(t, err)
	tokens := apiconnect.NewTokensClient(reach.At(c.Nodes[0].Addr))
	stranger := clustertest.Start(t, cluster.Options{Nodes: 1, Secure: true})
	eachSDK(t, func(t *testing.T, sdk string) {
		s, plain := startSubject(t, sdk), newPlace(c)
		secure := with(plain, "ca", c.Credentials.CA)
		holder := func(right api.Right) client {
			token, err := tokens.Create(t.Context(), &api.CreateToken{Name: sdk + right.String(), Right: right, Namespace: plain["namespace"].(string)})
			check(t, err)
			return client{s, t, with(secure, "token", token.Secret)}
		}
		for why, options := range map[string]object{
			"needs TLS": plain, "is not to be trusted": with(plain, "ca", stranger.Credentials.CA), "token": secure, "": with(secure, "token", "guess"),
		} {
			client{s, t, options}.begin(`get {"key": "k"}`).want(`error {"code": "unauthenticated", "unknown": false, "message": "~` + why + `"}`)
		}
		reader, working := holder(api.Right_RIGHT_READ), holder(api.Right_RIGHT_WORKER)
		reader.begin(`put {"key": "k", "value": "v"}`).want(`error {"code": "denied", "unknown": false}`)
		reader.begin("work").want(`error {"code": "denied"}`)

		worker, following := working.begin("work"), working.begin(`follow {"name": "s"}`)
		working.begin(`execute {"run": "r", "steps": [{"op": "add", "name": "a", "key": "k", "by": 1}]}`).want(`"1"`)
		reader.begin(`get {"key": "k"}`).want(`"1"`)
		_, err := tokens.Revoke(t.Context(), &api.RevokeToken{Name: sdk + api.Right_RIGHT_WORKER.String()})
		check(t, err)
		worker.want(`error {"code": "unauthenticated"}`)
		following.want(`error {"code": "unauthenticated"}`)
		working.begin(`put {"key": "k", "value": "v"}`).want(`error {"code": "unauthenticated", "unknown": false}`)
	})
}

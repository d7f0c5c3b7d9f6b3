//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/verify/record"
)

// emptyAll stops all nodes, and starts them on empty folders.
func (s *script) emptyAll() {
	stop(s.nodes...)
	for _, n := range s.nodes {
		s.must(os.RemoveAll(n.disk), os.RemoveAll(n.witness))
	}
	s.start(s.nodes...)
}

func spoiledBackups(s *script) {
	s.serves("before the backup")
	sound, failed := filepath.Join(s.Dir, "sound"), filepath.Join(s.Dir, "failed")
	s.operate("backup", sound)
	stop(s.nodes[1:]...)
	s.find("whether a backup without a majority succeeds", s.succeeds("backup", failed, "--timeout 3s"), false)
	for _, left := range need(filepath.Glob(failed + "*")) {
		s.find("whether what it left passes", s.succeeds("backup verify", left), false)
	}
	s.emptyAll()
	s.eventually("the empty nodes answer", func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return s.send(request{to: n, path: "/livez"}).status != http.StatusOK })
	})
	refused := func(what string) {
		s.find("whether verify takes a backup with "+what, s.succeeds("backup verify", sound), false)
		s.find("whether restore takes it", s.succeeds("restore", sound), false)
	}
	var names []string
	s.must(filepath.WalkDir(sound, func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	}))
	for _, name := range names {
		if need(os.Stat(name)).IsDir() {
			extra := filepath.Join(name, "extra")
			s.must(os.WriteFile(extra, []byte("x"), 0o600))
			refused(extra)
			s.must(os.Remove(extra))
			continue
		}
		content := need(os.ReadFile(name))
		s.must(os.Remove(name))
		refused("no " + name)
		if len(content) > 2 { // the last bytes of a text may be white space
			changed := slices.Clone(content)
			changed[s.IntN(len(changed)-2)] ^= 1
			for what, spoiled := range map[string][]byte{"a changed bit in ": changed, "half of ": content[:len(content)/2]} {
				s.must(os.WriteFile(name, spoiled, 0o600))
				refused(what + name)
			}
		}
		s.must(os.WriteFile(name, content, 0o600))
	}
	s.operate("backup verify", sound)
	s.must(s.Found("restore", sound))
	s.find("the keys of the sound backup", count(s, texts.Scan(s.soon(), s.connect())), 2)
}

// anotherCluster restores a backup at the same addresses.
func anotherCluster(s *script) {
	old, folder := s.connect(), filepath.Join(s.Dir, "backup")
	s.must(texts.Put(s.soon(), old, "k", "saved"))
	cursor := need(texts.Watch(s.soon(), old)).Cursor()
	get := request{path: "/keelson.v1.Keys/Get", body: `{"key":"k"}`, headers: map[string]string{"Keelson-Session": "new", "Keelson-Stale": "true"}}
	get.headers["Keelson-Session"] = s.send(get).header.Get("Keelson-Session")
	s.find("the session in its own cluster", s.send(get).status, http.StatusOK)
	s.operate("backup", folder)
	s.emptyAll()
	s.must(s.Found("restore", folder))
	s.find("whether the old client can write", texts.Put(s.within(5*time.Second), old, "k", "from the old client") == nil, false)
	s.find("whether it can read", errorOf(texts.Get(s.within(2*time.Second), old, "k", keelson.GetOptions{Stale: true})) == nil, false)
	client := s.connect()
	s.find("the key", s.textAt(client, "k"), "saved")
	s.must(texts.Put(s.soon(), client, "k", "restored"))
	watch, err := texts.Watch(s.soon(), client, keelson.WatchOptions{Cursor: cursor})
	if err == nil {
		for _, err = range watch.Changes(s.soon()) {
			break
		}
	}
	s.find("the old cursor", codeOf(err), "invalid", "truncated")
	s.find("the old session", s.send(get).status, http.StatusBadRequest)
}

// twoApart finds two of a group's nodes that another group, which it returns, can do without.
func (s *script) twoApart(layout *api.Layout, group *api.Partition) (two []*node, third *node, other *api.Partition) {
	for _, other := range layout.DataPartitions() {
		for i, spared := range group.Nodes {
			if ids := slices.Delete(slices.Clone(group.Nodes), i, i+1); !other.IsOn(ids[0]) || !other.IsOn(ids[1]) {
				return []*node{s.nodeOf(layout, ids[0]), s.nodeOf(layout, ids[1])}, s.nodeOf(layout, spared), other
			}
		}
	}
	s.must(errors.New("all groups have the same nodes"))
	return nil, nil, nil
}

func directoryDown(s *script) {
	reader, layout := strings.TrimSpace(s.operate("token create reader --right read")), s.layout()
	revoked := strings.TrimSpace(s.operate("token create revoked --right admin"))
	s.operate("token revoke revoked")
	two, _, served := s.twoApart(layout, layout.Partition(0))
	stop(two...)
	s.find("whether the directory still makes tokens", s.succeeds("token create late --right read --timeout 3s"), false)
	key := routeIn(served)
	for _, n := range s.nodes {
		if slices.Contains(two, n) {
			continue
		}
		s.must(s.bounce(syscall.SIGKILL, nil, &n.process))
		s.eventually("the node is back", func() bool { return s.send(request{to: n, path: "/livez"}).status == http.StatusOK })
		client := s.connectWith(func(o *keelson.Options) { o.Addr = n.addr })
		s.must(texts.Put(s.soon(), client, key, n.addr))
		s.find("a read", s.textAt(client, key), n.addr)
		body := fmt.Sprintf(`{"key":%q}`, key)
		s.find("a reader's read", s.send(request{to: n, path: "/keelson.v1.Keys/Get", body: body, token: reader}).status, http.StatusOK)
		s.find("a reader's write", s.send(request{to: n, path: "/keelson.v1.Keys/Delete", body: body, token: reader}).status, http.StatusForbidden)
		s.find("a revoked token's read", s.send(request{to: n, path: "/keelson.v1.Keys/Get", body: body, token: revoked}).status, http.StatusUnauthorized)
	}
}

// rolling kills another node at the very moment when one that was away is said to be back.
func rolling(s *script) {
	audit := s.keepWriting()
	for i := range 8 {
		n, next := s.nodes[i%3], s.nodes[(i+1+s.IntN(2))%3]
		s.must(s.wait(), n.copyDisk())
		s.must(s.bounce([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[s.IntN(2)], func() error {
			time.Sleep(time.Second)
			return []func() error{
				func() error { return nil }, func() error { return os.RemoveAll(n.witness) },
				func() error { return s.spoil(n, true) }, func() error { return s.spoil(n, false) },
			}[i/2]()
		}, &n.process))
		if i%2 == 0 {
			s.must(s.wait())
		} else {
			s.eventually("the node is ready", func() bool { return s.send(request{to: n, path: "/readyz"}).status == http.StatusOK })
		}
		stop(next)
		s.serves(fmt.Sprint("in round ", i))
		s.start(next)
	}
	audit()
}

func zoneLoss(s *script) {
	audit := s.keepWriting()
	spread := func(when string) {
		s.must(s.wait())
		layout := s.layout()
		for _, p := range layout.Partitions {
			var zones []string
			for _, id := range p.Nodes {
				zones = append(zones, layout.Zone(id))
			}
			s.find(fmt.Sprint("the zones of partition ", p.Id, " ", when), slices.Sorted(slices.Values(zones)), "[a b c]")
		}
	}
	spread("at first")
	s.operate("cluster split 1")
	s.operate("cluster drain", s.Addrs[s.IntN(len(s.Addrs))])
	spread("after a split and a drain")
	zone := s.IntN(3)
	lost := []*node{s.nodes[zone], s.nodes[zone+3]}
	stop(lost...)
	s.serves("without a zone")
	s.must(s.spoil(lost[0], false), s.spoil(lost[1], false))
	s.start(lost...)
	spread("when the zone is back with empty disks")
	audit()
}

// recoverWithout says whether a recovery succeeds at once.
func (s *script) recoverWithout(layout *api.Layout, lost ...*node) bool {
	words := []any{"cluster recover --force"}
	for _, n := range lost {
		words = append(words, layout.NodeAt(n.addr).Id)
	}
	return s.succeeds(words...)
}

func lostMajority(s *script) {
	layout, client, heir, lost := s.layout(), s.connect(), s.nodes[0], s.nodes[1:]
	recoveries := func() (n uint32) {
		for _, p := range s.layout().Partitions {
			n += p.Recoveries
		}
		return n
	}
	s.must(texts.Put(s.soon(), client, "k", "kept"), s.Configure("--replace-after", "2s"), s.wait())
	s.find("whether a recovery is taken while the named nodes answer", s.recoverWithout(layout, lost...), false)
	stop(lost[0])
	s.find("whether it is taken while a majority answers", s.recoverWithout(layout, lost[0]), false)
	stop(lost[1])
	folders := need(filepath.Glob(filepath.Join(heir.disk, "partition-*", "member-*")))
	s.find("the heir's folders", len(folders), len(layout.Partitions))
	s.find("whether a write is taken without a majority", texts.Put(s.within(8*time.Second), client, "other", "") == nil, false)
	s.find("the folders after that wait", need(filepath.Glob(filepath.Join(heir.disk, "partition-*", "member-*"))), folders)
	s.find("whether a recovery is taken that does not name a silent node", s.recoverWithout(layout, lost[0]), false)
	s.find("the recoveries so far", recoveries(), 0)
	// The first try breaks off at some point.
	var interrupted sync.WaitGroup
	interrupted.Go(func() { s.recoverWithout(layout, lost...) })
	time.Sleep(time.Duration(s.IntN(300)) * time.Millisecond)
	stop(heir)
	interrupted.Wait()
	s.start(heir)
	s.eventually("a repeated recovery has the cluster serve", func() bool {
		s.recoverWithout(layout, lost...)
		return !slices.ContainsFunc(layout.DataPartitions(), func(p *api.Partition) bool { return texts.Put(s.within(2*time.Second), client, routeIn(p), "") != nil })
	})
	s.recoverWithout(layout, lost...)
	s.find("the key", s.textAt(s.connect(), "k"), "kept")
}

// twoHistories lets the nodes that a recovery has given up go on by themselves, and then follows docs/recovery.md.
func twoHistories(s *script) {
	layout, heir, lost := s.layout(), s.nodes[0], s.nodes[1:]
	at := func(n *node) *keelson.Client { return s.connectWith(func(o *keelson.Options) { o.Addr = n.addr }) }
	alone := func(n *node) *Cluster { return &Cluster{Program: s.Program, Addrs: []string{n.addr}} }
	stop(lost...)
	s.eventually("the recovery is taken", func() bool { return s.recoverWithout(layout, lost...) })
	s.must(texts.Put(s.soon(), at(heir), "k", "the-true-side"))
	stop(heir)
	s.start(lost...)
	s.must(alone(lost[0]).Configure("--replace-after", "1h"), texts.Put(s.soon(), at(lost[0]), "k", "the-wrong-side"))
	s.start(heir)
	for _, n := range s.nodes {
		s.eventually(n.addr+" reports two histories", func() bool {
			status, err := alone(n).run(10*time.Second, "cluster", "status")
			return strings.Contains(strings.ToLower(fmt.Sprint(string(status), err)), "two histories")
		})
	}
	stop(lost...)
	need(alone(heir).run(settleTime, "cluster", "vouch", "--force"))
	s.find("the key on the true side", s.textAt(at(heir), "k"), "the-true-side")
	for _, n := range lost {
		entries := need(alone(n).run(settleTime, "debug", "log", n.disk))
		s.find("whether a folder of the wrong side still has its write", strings.Contains(string(entries), "the-wrong-side"), true)
	}
}

// lostSite has runs take steps in another partition, which loses its last entries while theirs loses none. Each step counts in a key of its own.
func lostSite(s *script) {
	const runs, steps = 40, 60
	layout, client := s.layout(), s.connect()
	site := layout.DataPartitions()[s.IntN(len(layout.DataPartitions()))]
	lost, heir, home := s.twoApart(layout, site)
	away, here := routeIn(site), routeIn(home)
	s.work(client, func(w *keelson.Worker) {
		job.Handle(w, func(run *keelson.Run, name string) (string, error) {
			for i := range steps {
				_ = run.Commit(fmt.Sprint(name, i), func(tx *keelson.Tx) error { // a failure is in the history
					time.Sleep(time.Duration(rand.IntN(200)) * time.Millisecond)
					return errorOf(bait.AddTx(tx, fmt.Sprint(away, name, i), 1))
				})
			}
			return "", nil
		})
	})
	for i := range runs {
		need(job.Start(s.soon(), client, fmt.Sprint(here, i), fmt.Sprint(i, "-")))
	}
	time.Sleep(time.Second)
	stop(heir)
	time.Sleep(2 * time.Second)
	stop(lost...)
	s.start(heir)
	s.eventually("the recovery is taken", func() bool { return s.recoverWithout(layout, lost...) })
	s.find("the recoveries of the runs' own partition", s.layout().Partition(home.Id).Recoveries, 0)
	s.eventually("all runs have ended", func() bool {
		for run, err := range client.Runs(s.soon(), keelson.RunFilter{Status: keelson.RunPaused}) {
			s.must(err, client.ResumeRun(s.soon(), run.ID))
		}
		return count(s, client.Runs(s.soon(), keelson.RunFilter{Status: keelson.RunCompleted})) == runs
	})
	sums := map[string]int64{}
	for entry, err := range bait.Scan(s.soon(), client, keelson.ScanOptions{Prefix: away}) {
		s.must(err)
		sums[strings.TrimPrefix(entry.Key, away)] = entry.Value
	}
	for i := range runs {
		for _, step := range need(client.RunHistory(s.soon(), fmt.Sprint(here, i))).Steps {
			s.find(fmt.Sprint("the effects of the step ", step.Name, ", whose error is ", step.Err), sums[step.Name], 0, oneIf(step.Err == nil))
		}
	}
}

// lostCall has a vouch give up a signal and the call that was made for it. Another signal then takes its place.
func lostCall(s *script) {
	silent, old, lagging := s.nodes[0], s.nodes[1], s.nodes[2]
	calls := make(chan string, 1000)
	work := func(client *keelson.Client) func() {
		return s.work(client, func(w *keelson.Worker) {
			job.Handle(w, func(run *keelson.Run, _ string) (string, error) {
				invoice, err := nudge.Wait(run, time.Hour)
				if err != nil {
					return "", err
				}
				return keelson.Call(run, "charge", func(_ context.Context, key string) (string, error) {
					calls <- invoice
					return key, nil
				})
			})
		})
	}
	client := s.connect()
	need(job.Start(s.soon(), client, "account", ""))
	var lostKey string
	s.must(s.giveUpWrites(silent, old, lagging, func() (err error) {
		defer work(client)()
		need(nudge.Send(s.soon(), client, "account", "lost"))
		lostKey, err = job.Await(s.soon(), client, "account")
		return err
	}))
	for len(calls) > 0 {
		<-calls
	}
	client = s.connect()
	work(client)
	need(nudge.Send(s.soon(), client, "account", "another"))
	var run keelson.RunInfo
	s.eventually("the run is held or has ended", func() bool {
		run = need(client.DescribeRun(s.soon(), "account"))
		return run.Status == keelson.RunPaused || !run.EndedAt.IsZero()
	})
	if run.Status != keelson.RunPaused {
		s.find("whether a run that is not held uses the lost call's key for another", need(job.Await(s.soon(), client, "account")) == lostKey, false)
		return
	}
	s.find("whether the reason is a key in doubt", strings.Contains(fmt.Sprint(run.Err), record.KeyInDoubt), true)
	s.find("the calls before the release", len(calls), 0)
	s.operate("workflow release")
	s.find("the key after the release", need(job.Await(s.soon(), client, "account")), lostKey)
}

// poison follows docs/recovery.md after a put that kills each node which applies it.
func poison(s *script) {
	audit, client, layout := s.keepWriting(), s.connect(), s.layout()
	poisoned := layout.Owner(api.NameSlot(api.DefaultNamespace, poisonKey))
	s.serves("before the poison")
	for _, n := range s.nodes {
		n.mayCrash.Store(true)
	}
	answered := make(chan error, 1)
	go func() { answered <- texts.Put(s.ctx, client, poisonKey, "x") }()
	restart := func() {
		for _, n := range s.nodes {
			select {
			case <-n.ended:
				s.start(n)
			default:
			}
		}
	}
	var entry uint64
	s.eventually("most replicas are quarantined", func() bool {
		restart()
		status, _ := s.status() // it is asked again
		closed := 0
		for _, id := range poisoned.Nodes {
			if q := replicaIn(status, replicaID{poisoned.Id, id}).GetQuarantine(); q != nil {
				closed, entry = closed+1, q.Item.Index
			}
		}
		return closed >= 2
	})
	for _, p := range layout.DataPartitions() {
		if p != poisoned {
			s.find("a write to another partition", codeOf(texts.Put(s.soon(), client, routeIn(p), "")), "ok")
		}
	}
	s.find("whether another entry can be refused", s.succeeds("cluster refuse", poisoned.Id, entry+1), false)
	s.eventually("the entry is refused", func() bool {
		restart()
		return s.succeeds("cluster refuse", poisoned.Id, entry)
	})
	for _, n := range s.nodes {
		n.mayCrash.Store(false)
	}
	s.serves("after the refusal")
	s.find("the sender's answer", codeOf(<-answered), "internal")
	s.killAll()
	s.find("the refused key", s.textAt(client, poisonKey), "")
	audit()
}

// hasReplicas tells whether a node has any replica, or is yet to give one up.
func (s *script) hasReplicas(n *node) bool {
	layout := s.layout()
	return slices.ContainsFunc(layout.Partitions, func(p *api.Partition) bool { return slices.Contains(p.Hosts(), layout.NodeAt(n.addr).Id) })
}

func (s *script) emptied(what string, n *node) {
	s.eventually(what+" has no replica left", func() bool { return !s.hasReplicas(n) })
	s.serves("without " + what)
}

// lastingCut drains a leader whose link to a follower stays cut, and then has a dead node replaced beside another such cut.
func lastingCut(s *script) {
	audit, status := s.keepWriting(), need(s.status())
	group := slices.Clone(status.Layout.Partition(1).Nodes)
	slices.SortFunc(group, func(a, b uint32) int {
		return oneIf(replicaIn(status, replicaID{1, b}).Leads()) - oneIf(replicaIn(status, replicaID{1, a}).Leads())
	})
	leader, follower, third := s.nodeOf(status.Layout, group[0]), s.nodeOf(status.Layout, group[1]), s.nodeOf(status.Layout, group[2])
	cut := func(a, b *node) {
		ends := []int{slices.Index(s.nodes, a), slices.Index(s.nodes, b)}
		s.net.sever(func(from, to int) bool { return slices.Contains(ends, from) && slices.Contains(ends, to) })
	}
	cut(leader, follower)
	s.operate("cluster drain --no-wait", leader.addr)
	s.emptied("the drained leader", leader)
	s.net.heal(true)
	s.operate("cluster undrain", leader.addr)
	s.must(s.wait(), s.Configure("--replace-after", "2s"))
	cut(follower, s.nodes[(slices.Index(s.nodes, third)+3)%6]) // that is the spare in the dead node's zone
	stop(third)
	s.emptied("the dead node", third)
	audit()
}

// lastingDisks has a disk fill as a split begins, and drains its node. Then a node dies, and the spare in its zone has a disk that has failed.
func lastingDisks(s *script) {
	audit, layout := s.keepWriting(), s.layout()
	full := s.nodeOf(layout, layout.Partition(1).Nodes[s.IntN(3)])
	s.operate("cluster split 1 --no-wait")
	s.must(full.turn(fullDisk, 1))
	s.operate("cluster drain --no-wait", full.addr)
	s.emptied("the node with a full disk", full)
	s.must(full.turn(fullDisk, 0))
	s.operate("cluster undrain", full.addr)
	s.must(s.wait(), s.Configure("--replace-after", "2s"), full.turn(failingSyncs, 1))
	dead := s.nodes[(slices.Index(s.nodes, full)+3)%6]
	stop(dead)
	s.emptied("the dead node", dead)
	audit()
}

// dev stops "keelson dev" in good order, and starts it again.
func dev(s *script) {
	s.must(os.MkdirAll(s.Dir, 0o755))
	port := fmt.Sprint(20000 + rand.IntN(10000)) // below those that connections are given
	p := &process{words: []string{s.Program, "dev", "--dir", filepath.Join(s.Dir, "data"), "--port", port}, output: filepath.Join(s.Dir, "dev.log"), log: s.Log}
	s.Addrs, s.ending = []string{"127.0.0.1:" + port}, append(s.ending, func() { p.stop(syscall.SIGTERM) })
	for i := range 3 {
		s.must(p.start(), s.wait())
		s.find("a sum that is kept through restarts", strings.TrimSpace(s.operate("kv add visits 1")), i+1)
		p.stop(syscall.SIGTERM)
	}
}

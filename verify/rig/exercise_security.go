//go:build linux

package rig

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
)

var upgrade = map[string]string{"Connection": "Upgrade", "Upgrade": "keelson/1"}

func strangers(s *script) {
	unsecured := &Cluster{Program: s.Program}
	_, err := unsecured.run(10*time.Second, "node", "--dir", filepath.Join(s.Dir, "open"), "--witness-dir", filepath.Join(s.witness, "open"), "--listen", "0.0.0.0:0", "--advertise", "db1:7420")
	s.find("whether a node beyond the loopback asks for --certs", err != nil && strings.Contains(err.Error(), "--certs"), true)
	for version, right := range map[uint16]bool{tls.VersionTLS12: false, tls.VersionTLS13: true} {
		config := s.tlsConfig("")
		config.MaxVersion = version
		conn, err := tls.Dial("tcp", s.Addrs[0], config)
		if s.find("whether a node speaks "+tls.VersionName(version), err == nil, right); err == nil {
			conn.Close()
		}
	}
	if response, err := http.Get("http://" + s.Addrs[0] + "/livez"); err == nil {
		response.Body.Close()
		s.find("a request without TLS", response.StatusCode, http.StatusBadRequest)
	}
	s.find("/livez", s.send(request{path: "/livez"}).status, http.StatusOK)
	s.find("/metrics with a token", s.send(request{path: "/metrics", token: s.Token}).status, http.StatusOK)
	for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/cmdline", api.CallsPath} {
		s.find(path, s.send(request{path: path, headers: upgrade}).status, http.StatusUnauthorized)
	}
	for _, method := range methods(func(string) bool { return true }) {
		s.find(pathOf(method), s.send(request{path: pathOf(method), body: "{}"}).status, http.StatusUnauthorized)
	}
}

func (s *script) host() string {
	host, _, _ := net.SplitHostPort(s.Addrs[0]) // it is sound
	return host
}

// impostors knocks at the doors that nodes use among themselves. A node's certificate gets further, though the rest of its request is wrong.
func impostors(s *script) {
	need(s.run(settleTime, "certs", "init", s.host(), "--dir", filepath.Join(s.certs, "foreign")))
	for _, r := range []request{
		{path: "/keelson.node.Admission/Admit", body: "{}"}, {path: "/keelson.node.Gossip/Compare", body: "{}"}, {path: "/keelson.node.Founding/Reserve", body: "{}"},
		{path: "/keelson.node.Fitness/Measure", body: "{}"}, {path: "/keelson.node/links/1/raft", headers: upgrade}, {path: "/keelson.node/tunnels/2", headers: upgrade},
	} {
		r.to, r.holder = s.nodes[0], s.host()
		peer := s.send(r)
		s.find("whether a node is answered at "+r.path, peer.status != 0 && !strings.Contains(peer.body, "page not found"), true)
		for who, proof := range map[string]request{
			"a stranger": {}, "an admin's token": {token: s.Token}, "an operator": {holder: "operator"}, "another cluster's node": {holder: filepath.Join("foreign", s.host())},
		} {
			r.token, r.holder = proof.token, proof.holder
			got := s.send(r)
			s.find(who+" at "+r.path, got.status, 0, http.StatusUnauthorized, http.StatusForbidden)
			s.find("whether "+who+" gets as far as a node there", got.body == peer.body, false)
		}
	}
}

func count[T any](s *script, items iter.Seq2[T, error]) (n int) {
	for _, err := range items {
		s.must(err)
		n++
	}
	return n
}

// namespaces uses the same names in several, and names that would be the same if they were joined to their namespace's.
func namespaces(s *script) {
	queue := keelson.NewQueue[string]("x")
	var clients []*keelson.Client
	var leases []keelson.Lease
	spaces := []string{"n", "nx", "n-x", "{n}"}
	for _, space := range spaces {
		client := s.connectWith(func(o *keelson.Options) { o.Namespace = space })
		s.find("what a new namespace has", count(s, texts.Scan(s.soon(), client))+count(s, client.Runs(s.soon()))+count(s, client.Schedules(s.soon()))+count(s, client.Limits(s.soon())), 0)
		s.find("its queue", need(queue.Describe(s.soon(), client)), keelson.QueueInfo{})
		for _, name := range []string{"x", "xx", "-xx"} {
			s.must(texts.Create(s.soon(), client, name, space, keelson.WriteOptions{IdempotencyKey: name}))
			s.find("its first offset", need(lines.Append(s.soon(), client, name, []string{space})), 0)
			s.find("whether its run is new", need(job.Start(s.soon(), client, name, space)).Created, true)
		}
		s.must(chime.Schedule(s.soon(), client, "x", "@yearly", ""), job.SetLimit(s.soon(), client, keelson.Limit{Concurrency: 9}), errorOf(queue.Push(s.soon(), client, space)))
		popped := need(queue.Pop(s.soon(), client, keelson.PopOptions{Lease: time.Hour}))
		s.find("its job", popped.Payload, space)
		clients, leases = append(clients, client), append(leases, popped.Lease)
	}
	s.work(clients[0], func(w *keelson.Worker) {
		job.Handle(w, func(_ *keelson.Run, input string) (string, error) { return input, nil })
	})
	s.find("the result of the run that has a worker", need(job.Await(s.soon(), clients[0], "x")), spaces[0])
	s.must(texts.Delete(s.soon(), clients[0], "xx"), clients[0].Unschedule(s.soon(), "x"))
	for i := 1; i < len(clients); i++ {
		s.find("an ack with another namespace's lease", codeOf(leases[i].Ack(s.soon(), clients[0])), "lease_lost", "invalid")
		s.find("an ack with its own", codeOf(leases[i].Ack(s.soon(), clients[i])), "ok")
		s.find("a key", s.textAt(clients[i], "xx"), spaces[i])
		s.find("the keys", count(s, texts.Scan(s.soon(), clients[i])), 3)
		s.find("the schedules", count(s, clients[i].Schedules(s.soon())), 1)
		s.find("a run without a worker", need(clients[i].DescribeRun(s.soon(), "x")).Status, keelson.RunReady)
	}
}

const secret = "an-unusual-word-which-is-secret"

// spreadTheSecret makes it every kind of payload, and returns the errors of requests that it takes part in.
func (s *script) spreadTheSecret(client *keelson.Client) (errs []error) {
	queue := keelson.NewQueue[string]("q")
	s.must(texts.Put(s.soon(), client, "k", secret), errorOf(lines.Append(s.soon(), client, "s", []string{secret})), errorOf(queue.Push(s.soon(), client, secret)))
	s.must(need(queue.Pop(s.soon(), client)).ReleaseAfter(s.soon(), client, errors.New(secret), 0))
	var attempts int
	defer s.work(client, func(w *keelson.Worker) {
		job.Handle(w, func(run *keelson.Run, input string) (string, error) {
			said, err := nudge.Wait(run, time.Hour)
			if err != nil {
				return "", err
			}
			result, err := keelson.Call(run, "call", func(context.Context, string) (string, error) {
				if attempts++; attempts == 1 {
					return "", errors.New(said)
				}
				return said, nil
			})
			if run.ID() == "fails" {
				return "", errors.New(input)
			}
			return result, err
		})
	})()
	for _, id := range []string{"completes", "fails"} {
		s.must(errorOf(job.Start(s.soon(), client, id, secret)), errorOf(nudge.Send(s.soon(), client, id, secret)))
		result, err := job.Await(s.soon(), client, id)
		s.find("whether the end of the run that "+id+" has the secret", strings.Contains(fmt.Sprint(result, err), secret), true)
	}
	return []error{
		texts.Create(s.soon(), client, "k", secret), errorOf(texts.SwapValue(s.soon(), client, "k", secret+"!", secret)), errorOf(bait.Add(s.soon(), client, "k", 1)),
		texts.Put(s.soon(), client, "k", strings.Repeat(secret, 1<<16)), errorOf(job.Start(s.soon(), client, "fails", secret+"!")), errorOf(nudge.Send(s.soon(), client, "fails", secret)),
	}
}

// filesWith names the files under the drill's folder that have a text, and whose names end so.
func (s *script) filesWith(text, ending string) (names []string) {
	s.must(filepath.WalkDir(s.Dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(name, ending) {
			return err
		}
		content, err := os.ReadFile(name)
		if bytes.Contains(content, []byte(text)) {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func secrets(s *script) {
	for _, err := range s.spreadTheSecret(s.connect()) {
		s.find(fmt.Sprintf("whether there is an error without the value: %.200v", err), err != nil && !strings.Contains(err.Error(), secret), true)
	}
	forged := s.Token[:len(s.Token)-1] + "!"
	for _, r := range []request{
		{path: "/keelson.v1.Keys/Get", body: `{"key":"k"}`, token: forged},
		{path: "/keelson.v1.Keys/Put", body: fmt.Sprintf(`{"key":"k","value":%q,"ifVersion":0}`, base64.StdEncoding.EncodeToString([]byte(secret))), token: s.Token},
	} {
		got := s.send(r)
		s.find("whether there is an error without the token", got.status >= http.StatusBadRequest && !strings.Contains(got.body, forged[:len(forged)-1]), true)
	}
	s.operate("backup", filepath.Join(s.Dir, "backup"))
	stop(s.nodes...)
	s.find("whether the search finds a value on the disks", s.filesWith(secret, "") != nil, true)
	s.find("the files that have the token", s.filesWith(s.Token[len(s.Token)/2:len(s.Token)-1], ""), "[]")
	for _, n := range s.nodes {
		s.find("the logs that have a value", s.filesWith(secret, filepath.Base(n.output)), "[]")
	}
}

// mask is a codec that hides bytes from a search. Its value is its key.
type mask byte

func (m mask) Encode(plain []byte) ([]byte, error) {
	encoded := []byte{byte(m)}
	for _, b := range plain {
		encoded = append(encoded, b^byte(m))
	}
	return encoded, nil
}

func (m mask) Decode(encoded []byte) ([]byte, error) {
	if len(encoded) == 0 || encoded[0] != byte(m) {
		return nil, errors.New("the key is missing")
	}
	plain, err := m.Encode(encoded[1:])
	return plain[1:], err
}

func (mask) Digest(plain []byte) []byte {
	sum := sha256.Sum256(plain)
	return sum[:]
}

// codec searches the nodes' logs of entries, which have all that reached them. A name is in the clear, and shows that the search works.
func codec(s *script) {
	client := s.connectWith(func(o *keelson.Options) { o.Codec = mask(0x55) })
	s.spreadTheSecret(client)
	s.must(texts.Put(s.soon(), client, "a-name-in-the-clear", ""))
	for _, other := range []keelson.PayloadCodec{nil, mask(0x33)} {
		lacking := s.connectWith(func(o *keelson.Options) { o.Codec = other })
		s.find("whether a key gives ErrCodec", errors.Is(errorOf(texts.Get(s.soon(), lacking, "k")), keelson.ErrCodec), true)
		s.find("whether a result does", errors.Is(errorOf(job.Await(s.soon(), lacking, "completes")), keelson.ErrCodec), true)
		for _, err := range lines.Read(s.soon(), lacking, "s") {
			s.find("whether a record does", errors.Is(err, keelson.ErrCodec), true)
			break
		}
	}
	echo := func(w *keelson.Worker) {
		job.Handle(w, func(_ *keelson.Run, input string) (string, error) { return input, nil })
	}
	need(job.Start(s.soon(), client, "blocked", secret))
	stopWorker := s.work(s.connect(), echo)
	s.eventually("a worker without the key blocks the run", func() bool { return count(s, client.Runs(s.soon(), keelson.RunFilter{Failing: true})) == 1 })
	stopWorker()
	s.work(client, echo)
	s.find("its result from a worker with the key", need(job.Await(s.within(settleTime), client, "blocked")), secret)
	stop(s.nodes...)
	s.find("whether the search finds a name", s.filesWith("a-name-in-the-clear", "") != nil, true)
	s.find("the files that have a payload", s.filesWith(secret, ""), "[]")
}

// browsers sends what a browser would for a page of another site.
func browsers(s *script) {
	const site = "https://elsewhere.example"
	client, put, get := s.connect(), request{path: "/keelson.v1.Keys/Put", body: `{"key":"k","value":"eA=="}`}, request{path: "/keelson.v1.Keys/Get", body: `{"key":"k"}`}
	s.must(texts.Put(s.soon(), client, "k", secret))
	for what, from := range map[string]request{
		"a fetch":         {headers: map[string]string{"Origin": site, "Sec-Fetch-Site": "cross-site"}},
		"an old browser":  {headers: map[string]string{"Origin": site}},
		"a sandbox":       {headers: map[string]string{"Origin": "null"}},
		"a form":          {headers: map[string]string{"Origin": site, "Content-Type": "text/plain"}},
		"a rebound name":  {alias: "elsewhere.example", headers: map[string]string{"Origin": "http://elsewhere.example", "Sec-Fetch-Site": "same-origin"}},
		"a socket":        {headers: map[string]string{"Origin": site, "Connection": "Upgrade", "Upgrade": "websocket"}},
		"an embedded tag": {headers: map[string]string{"Sec-Fetch-Site": "cross-site"}},
	} {
		for _, r := range []request{put, get, {path: "/debug/pprof/heap"}, {path: api.CallsPath}} {
			r.headers, r.alias = from.headers, from.alias
			s.find("whether "+what+" is refused at "+r.path, s.send(r).status >= http.StatusBadRequest, true)
		}
	}
	asked := s.send(request{method: http.MethodOptions, path: put.path, headers: map[string]string{"Origin": site, "Access-Control-Request-Method": http.MethodPost}})
	s.find("the origins that a preflight allows", asked.header.Get("Access-Control-Allow-Origin"), "")
	s.find("the key", s.textAt(client, "k"), secret)
	s.find("the same put from a program", s.send(put).status, http.StatusOK)
}

// renewal follows docs/security.md. All nodes share one folder of certificates.
func renewal(s *script) {
	audit, fresh := s.keepWriting(), filepath.Join(s.Dir, "fresh")
	need(s.run(settleTime, "certs", "init", s.host(), "--dir", fresh))
	read := func(path ...string) []byte { return need(os.ReadFile(filepath.Join(path...))) }
	shown := func(when string, right []byte) {
		for _, addr := range s.Addrs {
			conn := need(tls.Dial("tcp", addr, s.tlsConfig("operator")))
			s.find("whether a node shows the right certificate "+when, bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, right), true)
			conn.Close()
		}
	}
	trust := func(pem []byte) {
		for _, holder := range []string{"", s.host(), "operator"} {
			s.must(os.WriteFile(filepath.Join(s.certs, holder, "ca.crt"), pem, 0o600))
		}
	}
	old := s.tlsConfig(s.host()).Certificates[0].Certificate[0]
	trust(slices.Concat(read(s.CA), read(fresh, "ca.crt")))
	shown("at first", old)
	for _, holder := range []string{s.host(), "operator"} {
		for _, name := range []string{"tls.crt", "tls.key"} {
			content := read(fresh, holder, name)
			for _, part := range [][]byte{nil, content[:len(content)/2], content} {
				if holder == s.host() {
					shown("while its files are half written", old)
				}
				s.must(os.WriteFile(filepath.Join(s.certs, holder, name), part, 0o600))
			}
		}
	}
	trust(read(fresh, "ca.crt"))
	shown("under the new CA", s.tlsConfig(s.host()).Certificates[0].Certificate[0])
	s.must(s.bounce(syscall.SIGKILL, nil, &s.nodes[0].process), s.wait()) // its peers have not been restarted
	s.serves("under the new CA")
	audit()
	for _, folder := range need(filepath.Glob(filepath.Join(s.nodes[1].disk, "partition-*"))) {
		closed := false
		for _, name := range []string{s.nodes[1].disk, folder} {
			closed = closed || need(os.Stat(name)).Mode().Perm()&0o011 == 0
		}
		s.find("whether other users are kept out of "+filepath.Base(folder), closed, true)
	}
}

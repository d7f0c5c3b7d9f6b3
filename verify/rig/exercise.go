//go:build linux

package rig

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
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

// An exercise is a drill that follows a script in which every step must succeed. It is the only check of its row, which
// is broken if a step fails, or if something is found that is not among the right answers.
type exercise struct {
	shape  Shape
	script func(*script)
	// rigged means that it needs a program from Overlay, and heavy that it needs several cores for minutes.
	rigged, heavy bool
}

var (
	three   = Shape{Nodes: 3, Partitions: 2}
	secured = Shape{Nodes: 3, Partitions: 2, Secure: true}
	six     = Shape{Nodes: 6, Partitions: 4}
)

var exercises = map[string]exercise{
	record.FailedWrites:   {shape: three, script: failedWrites},
	record.Values:         {shape: three, script: values},
	record.Turns:          {shape: Shape{Nodes: 3, Partitions: 1}, script: turns},
	record.HungCode:       {shape: three, script: hungCode},
	record.CrashingRun:    {shape: three, script: crashingRun},
	record.ChangedCode:    {shape: three, script: changedCode},
	record.MissedTimes:    {shape: three, script: missedTimes},
	record.AtTheLimits:    {shape: three, script: atTheLimits},
	record.WildRequests:   {shape: three, script: wildRequests},
	record.Hoarders:       {shape: three, script: hoarders},
	record.Wave:           {shape: three, script: wave, heavy: true},
	record.Strangers:      {shape: secured, script: strangers},
	record.Impostors:      {shape: secured, script: impostors},
	record.Namespaces:     {shape: three, script: namespaces},
	record.Secrets:        {shape: secured, script: secrets},
	record.Browsers:       {shape: three, script: browsers},
	record.Renewal:        {shape: secured, script: renewal},
	record.Codec:          {shape: three, script: codec},
	record.SpoiledBackups: {shape: three, script: spoiledBackups},
	record.AnotherCluster: {shape: three, script: anotherCluster},
	record.DirectoryDown:  {shape: Shape{Nodes: 5, Partitions: 5, Secure: true}, script: directoryDown},
	record.Rolling:        {shape: three, script: rolling},
	record.ZoneLoss:       {shape: six, script: zoneLoss},
	record.LostMajority:   {shape: three, script: lostMajority},
	record.LostSite:       {shape: Shape{Nodes: 5, Partitions: 5}, script: lostSite},
	record.LostCall:       {shape: Shape{Nodes: 3, Partitions: 1}, script: lostCall},
	record.TwoHistories:   {shape: three, script: twoHistories},
	record.Poison:         {shape: three, script: poison, rigged: true},
	record.LastingCut:     {shape: Shape{Nodes: 6, Partitions: 4, Proxied: true}, script: lastingCut},
	record.LastingDisks:   {shape: Shape{Nodes: 6, Partitions: 1}, script: lastingDisks, rigged: true},
	record.Dev:            {script: dev},
	record.SlowCall:       {shape: three, script: slowCall},
	record.OrderlyStops:   {shape: three, script: orderlyStops},
	record.SeparateBounds: {shape: three, script: separateBounds},
	record.FullHistory:    {shape: three, script: fullHistory},
	record.OlderCode:      {shape: three, script: olderCode},
}

// IsHeavy tells whether a drill is too heavy to be run unasked.
func IsHeavy(name string) bool { return exercises[name].heavy }

// script is an exercise under way. Its methods are for the goroutine that runs it, unless they say otherwise.
type script struct {
	*hand
	name string
	ctx  context.Context
	// ending is what is to be done afterwards.
	ending []func()
}

// stepFailed ends a script, as a panic.
type stepFailed struct{ error }

func (e exercise) run(h *hand, op *record.Op) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Minute)
	s := &script{hand: h, name: op.Name, ctx: ctx}
	defer func() {
		cancel()
		for _, end := range slices.Backward(s.ending) {
			end()
		}
		switch why := recover().(type) {
		case nil:
		case stepFailed:
			status, _ := h.run(10*time.Second, "cluster", "status") // it only explains the failure
			err = fmt.Errorf("%w\n%s", why.error, status)
		default:
			panic(why)
		}
	}()
	e.script(s)
	return nil
}

func (s *script) must(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		panic(stepFailed{err})
	}
}

// need is must for a call that has a result.
func need[T any](result T, err error) T {
	if err != nil {
		panic(stepFailed{err})
	}
	return result
}

func errorOf[T any](_ T, err error) error { return err }

// find records what was found, together with the answers that would be right. Any goroutine may call it.
func (s *script) find(what string, found any, right ...any) {
	op := record.Op{Kind: record.Look, Name: s.name, Key: what, Value: fmt.Sprint(found), Outcome: record.OK}
	for _, answer := range right {
		op.Items = append(op.Items, record.Item{Value: fmt.Sprint(answer)})
	}
	s.Log.Note(op)
}

// codeOf is "ok", a refusal's code, or else the error's text.
func codeOf(err error) string {
	if refusal, ok := errors.AsType[*keelson.Error](err); ok {
		return refusal.Code
	} else if err != nil {
		return err.Error()
	}
	return "ok"
}

// within gives a context for one request. Any goroutine may call it.
func (s *script) within(patience time.Duration) context.Context {
	ctx, cancel := context.WithCancel(s.ctx)
	time.AfterFunc(patience, cancel)
	return ctx
}

func (s *script) soon() context.Context { return s.within(drillPatience) }

func (s *script) eventually(what string, happened func() bool) {
	for deadline := time.Now().Add(settleTime); !happened(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.must(fmt.Errorf("waited in vain until %s", what))
		}
	}
}

func (s *script) options() keelson.Options {
	return keelson.Options{Addr: strings.Join(s.Addrs, ","), CA: s.CA, Token: s.Token}
}

func (s *script) connect() *keelson.Client { return s.connectWith(func(*keelson.Options) {}) }

func (s *script) connectWith(change func(*keelson.Options)) *keelson.Client {
	options := s.options()
	change(&options)
	client := need(keelson.Connect(s.soon(), options))
	s.ending = append(s.ending, func() { client.Close() })
	return client
}

// work runs a worker in this process, until the script ends or stop is called.
func (s *script) work(client *keelson.Client, register func(*keelson.Worker)) (stop func()) {
	worker := keelson.NewWorker(client, keelson.WorkerOptions{Logger: quiet})
	register(worker)
	return s.meanwhile(func(ctx context.Context) { _ = worker.Run(ctx) }) // if it ends early, its runs do not
}

func (s *script) meanwhile(do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var done sync.WaitGroup
	done.Go(func() { do(ctx) })
	stop = func() {
		cancel()
		done.Wait()
	}
	s.ending = append(s.ending, stop)
	return stop
}

// keepWriting puts new keys on all routes. The function that it returns stops that, and looks for those that were acknowledged.
func (s *script) keepWriting() (audit func()) {
	client, written := s.connect(), keelson.NewKeys[string]("written/")
	var acknowledged []string
	stop := s.meanwhile(func(ctx context.Context) {
		for i := 0; ctx.Err() == nil; i++ {
			if key := fmt.Sprint(i); written.Put(s.within(time.Second), client, key, key) == nil {
				acknowledged = append(acknowledged, key)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	return func() {
		stop()
		kept := map[string]bool{}
		for entry, err := range written.Scan(s.soon(), s.connect()) {
			s.must(err)
			kept[entry.Value] = true
		}
		s.find("whether some writes were acknowledged", len(acknowledged) > 0, true)
		s.find("the acknowledged writes that are lost", slices.DeleteFunc(acknowledged, func(key string) bool { return kept[key] }), "[]")
	}
}

// operate carries out a command that must succeed.
func (s *script) operate(words ...any) string {
	return string(need(s.run(settleTime, strings.Fields(fmt.Sprintln(words...))...)))
}

func (s *script) succeeds(words ...any) bool {
	return errorOf(s.run(drillPatience, strings.Fields(fmt.Sprintln(words...))...)) == nil
}

func (s *script) layout() (layout *api.Layout) {
	s.eventually("a node tells the layout", func() bool {
		status, _ := s.status() // it is asked again
		layout = status.GetLayout()
		return layout != nil
	})
	return layout
}

func (s *script) nodeOf(layout *api.Layout, id uint32) *node {
	return s.nodes[slices.Index(s.Addrs, layout.Addr(id))]
}

// routeIn finds a route of the default namespace, in braces, that a partition has.
func routeIn(p *api.Partition) string {
	for i := 0; ; i++ {
		route := fmt.Sprintf("{r%d}", i)
		if slot := api.NameSlot(api.DefaultNamespace, route); p.Slot <= slot && slot < p.SlotEnd {
			return route
		}
	}
}

// serves finds out whether a new client can write to every partition.
func (s *script) serves(when string) {
	client := s.connect()
	for _, p := range s.layout().DataPartitions() {
		s.find("a write "+when, codeOf(texts.Put(s.soon(), client, routeIn(p), when)), "ok")
	}
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		n.stop(syscall.SIGKILL)
	}
}

func (s *script) start(nodes ...*node) {
	for _, n := range nodes {
		s.must(n.start())
	}
}

func (s *script) killAll() { s.must(killAll(s.hand, nil), s.wait()) }

// tlsConfig trusts the cluster's CA, and shows the certificate in a folder of its certificates if one is named.
func (s *script) tlsConfig(holder string) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(need(os.ReadFile(s.CA)))
	if folder := filepath.Join(s.certs, holder); holder != "" {
		config.Certificates = []tls.Certificate{need(tls.LoadX509KeyPair(filepath.Join(folder, "tls.crt"), filepath.Join(folder, "tls.key")))}
	}
	return config
}

// request is one over HTTP. It is a POST of JSON if it has a body.
type request struct {
	to                   *node
	method, path, body   string
	holder, token, alias string
	headers              map[string]string
}

// answer has the status 0 if there was none.
type answer struct {
	status int
	header http.Header
	body   string
}

func (s *script) send(r request) answer {
	transport, scheme := &http.Transport{DisableKeepAlives: true}, "http://"
	if s.CA != "" {
		transport.TLSClientConfig, scheme = s.tlsConfig(r.holder), "https://"
	}
	if r.to == nil {
		r.to = s.nodes[s.IntN(len(s.nodes))]
	}
	if r.method == "" && r.body != "" {
		r.method = http.MethodPost
	}
	sent := need(http.NewRequestWithContext(s.soon(), r.method, scheme+r.to.addr+r.path, strings.NewReader(r.body)))
	if sent.Host = r.alias; r.body != "" {
		sent.Header.Set("Content-Type", "application/json")
	}
	if r.token != "" {
		sent.Header.Set("Authorization", "Bearer "+r.token)
	}
	for name, value := range r.headers {
		sent.Header.Set(name, value)
	}
	response, err := transport.RoundTrip(sent)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		return answer{status: response.StatusCode}
	}
	body, _ := io.ReadAll(response.Body) // what came of it is enough
	return answer{response.StatusCode, response.Header, string(body)}
}

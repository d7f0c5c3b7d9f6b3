// Package conformance holds every SDK to the same behaviour. README.md says how.
package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// giveUp ends a wait that is stuck.
const giveUp = 3 * time.Minute

// sdks give the command line of each SDK's subject.
var sdks = map[string]func() ([]string, error){
	"go": func() ([]string, error) {
		program, err := process.Program("sdk/conformance/gosubject")
		return []string{program}, err
	},
	"typescript": func() ([]string, error) {
		sdk, err := process.TypeScript()
		return []string{"node", filepath.Join(sdk, "dist", "test", "subject.js")}, err
	},
	"python": func() ([]string, error) {
		python, err := process.Python()
		return []string{python, "-W", "error", filepath.Join("..", "python", "tests", "subject.py")}, err
	},
}

// fullSDKs speak the main link themselves. So they have direct links, work with nodes of format 5, and are in earlier releases.
var fullSDKs = map[string]func() ([]string, error){"go": sdks["go"], "typescript": sdks["typescript"]}

// isPair picks the pairs for a test of two SDKs. A node does much of Python's work with Go's code, so Python meets each of the others once.
func isPair(first, second string) bool {
	return first != "python" && second != "python" || first == "python" && second == "go" || first == "typescript" && second == "python"
}

func eachSDK(t *testing.T, test func(t *testing.T, sdk string))     { eachOf(t, sdks, test) }
func eachFullSDK(t *testing.T, test func(t *testing.T, sdk string)) { eachOf(t, fullSDKs, test) }

func eachOf(t *testing.T, subjects map[string]func() ([]string, error), test func(t *testing.T, sdk string)) {
	for sdk := range subjects {
		t.Run(sdk, func(t *testing.T) {
			t.Parallel()
			test(t, sdk)
		})
	}
}

type object = map[string]any

// line is an answer or an event.
type line struct {
	ID           int
	Value, Error any

	Event, Key string
	Worker     int
}

// subject is a process that does what it is told, with one SDK.
type subject struct {
	*os.Process
	in     io.Writer
	exited chan struct{}
	// ending says how the process ended, once exited is closed.
	ending *os.ProcessState

	mu      sync.Mutex
	pending map[int]chan line
	events  []line
}

var lastRequest, lastNamespace atomic.Int64

func startSubject(t *testing.T, sdk string) *subject {
	t.Helper()
	command, err := sdks[sdk]()
	check(t, err)
	return startProgram(t, sdk, command...)
}

func startProgram(t *testing.T, sdk string, command ...string) *subject {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = &complaints
	in, _ := cmd.StdinPipe() // these fail only after the start
	out, _ := cmd.StdoutPipe()
	check(t, cmd.Start())
	s := &subject{Process: cmd.Process, in: in, exited: make(chan struct{}), pending: map[int]chan line{}}
	go func() {
		defer close(s.exited)
		s.listen(json.NewDecoder(out))
		_ = cmd.Wait() // most are killed
		s.ending = cmd.ProcessState
	}()
	t.Cleanup(func() {
		_ = s.Kill()
		if <-s.exited; complaints.Len() > 0 {
			t.Errorf("the subject in %s has complained:\n%s", sdk, &complaints)
		}
	})
	return s
}

func (s *subject) listen(out *json.Decoder) {
	for out.UseNumber(); ; {
		var l line
		if out.Decode(&l) != nil {
			return
		}
		s.mu.Lock()
		if l.Event != "" {
			s.events = append(s.events, l)
		} else {
			s.pending[l.ID] <- l
		}
		s.mu.Unlock()
	}
}

// client is one of a subject's, for one test.
type client struct {
	*subject
	t       *testing.T
	options object
}

// closeAll is for the clients of a subject that outlives the test. They would go on pinging, or dialing a proxy that is gone.
func closeAll(clients ...client) {
	for _, c := range clients {
		c.begin("close")
	}
}

// newPlace gives the options for a namespace of one's own.
func newPlace(c *cluster.Cluster) object {
	return object{"addr": strings.Join(c.Addrs(), ","), "namespace": fmt.Sprint("n", lastNamespace.Add(1))}
}

func with(o object, name string, value any) object {
	o = maps.Clone(o)
	o[name] = value
	return o
}

// call is a request that has been sent.
type call struct {
	client
	id     int
	asked  string
	answer chan line
}

// begin takes a request as the stories write it: an op, and perhaps its arguments in JSON.
func (c client) begin(format string, args ...any) call {
	c.t.Helper()
	k := call{c, int(lastRequest.Add(1)), fmt.Sprintf(format, args...), make(chan line, 1)}
	op, arguments, _ := strings.Cut(k.asked, " ")
	request := object{"id": k.id, "client": c.options, "op": op}
	if arguments != "" {
		maps.Copy(request, parse(c.t, arguments).(object))
	}
	c.mu.Lock()
	c.pending[k.id] = k.answer
	c.mu.Unlock()
	check(c.t, json.NewEncoder(c.in).Encode(request))
	return k
}

func (k call) await() line {
	k.t.Helper()
	select {
	case l := <-k.answer:
		return l
	case <-k.exited:
		k.t.Fatalf("the subject ended during %s: %v", k.asked, k.ending)
	case <-time.After(giveUp):
		k.t.Fatalf("there was no answer to %s", k.asked)
	}
	return line{}
}

// value is that of a call that must succeed.
func (k call) value() any {
	k.t.Helper()
	l := k.await()
	if l.Error != nil {
		k.t.Fatalf("%s: %v", k.asked, l.Error)
	}
	return l.Value
}

func (k call) want(expected string) {
	k.t.Helper()
	if l := k.await(); !(captures{}).fit(k.t, expected, l) {
		k.t.Fatalf("%s gave %+v, want %s", k.asked, l, expected)
	}
}

// stop ends a worker in good order.
func (k call) stop() {
	k.t.Helper()
	k.begin(`abort {"target": %d}`, k.id).value()
	k.value()
}

// told are a worker's events so far.
func (k call) told() []line {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(k.events), func(l line) bool { return l.Worker != k.id })
}

func (k call) hasTold(event string) bool {
	return slices.ContainsFunc(k.told(), func(l line) bool { return l.Event == event })
}

func (k call) awaitEvent(event string) {
	k.t.Helper()
	eventually(k.t, "the event "+event, func() bool { return k.hasTold(event) })
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > giveUp {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func parse(t *testing.T, text string) (value any) {
	t.Helper()
	in := json.NewDecoder(strings.NewReader(text))
	in.UseNumber()
	if err := in.Decode(&value); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// all runs subtests side by side, however few the cores, since they mostly wait.
type all struct {
	sync.WaitGroup
	running chan struct{}
}

// atOnce bounds them. Hundreds would swamp the one thread of a subject that they share, and its workers would lose their leases.
const atOnce = 24

func (a *all) run(t *testing.T, name string, test func(t *testing.T)) {
	if a.running == nil {
		a.running = make(chan struct{}, atOnce)
	}
	a.Go(func() {
		a.running <- struct{}{}
		defer func() { <-a.running }()
		t.Run(name, test)
	})
}

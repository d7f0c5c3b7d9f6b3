package conformance

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// job is the run "r", whose call writes four pages. gosubject/pages.go explains its options.
type job struct {
	client
	gate string
}

func newJob(user client) job { return job{user, filepath.Join(user.t.TempDir(), "gate")} }

// pages stops before the third, if it is gated.
func (j job) pages(gated bool, options string) string {
	return fmt.Sprintf(`{"op": "pages", "name": "scan", "key": "{r}", "count": 4, "target": 2, "value": %q %s}`, map[bool]string{true: j.gate}[gated], options)
}

func (j job) start(steps string) { j.begin(`start {"run": "r", "steps": [%s]}`, steps).value() }

func (j job) openGate() { check(j.t, os.WriteFile(j.gate, nil, 0o600)) }

func (j job) wantOutput(records ...string) {
	j.t.Helper()
	for i, record := range records {
		records[i] = fmt.Sprintf(`"%d %s"`, i, record)
	}
	j.begin(`read {"name": "{r}/out"}`).want("[" + strings.Join(records, ",") + "]")
}

// tokens are those of a worker's attempts so far.
func (k call) tokens() (tokens []string) {
	for _, l := range k.told() {
		if l.Event == "token" {
			tokens = append(tokens, l.Key)
		}
	}
	return tokens
}

// checkpointBy sends a checkpoint over HTTP or from the command line, and wants words in the answer.
func (j job) checkpointBy(way, token, key, want string) {
	j.t.Helper()
	addr, _, _ := strings.Cut(j.options["addr"].(string), ",")
	namespace := j.options["namespace"].(string)
	body := fmt.Sprintf(`{"conditions": [{"attempt": %q}], "effects": [{"add": {"key": %q, "delta": 1}}]}`, token, key)
	var answer []byte
	if way == "http" {
		request, err := http.NewRequestWithContext(j.t.Context(), http.MethodPost, "http://"+addr+"/keelson.v1.Transactions/Commit", strings.NewReader(body))
		check(j.t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Keelson-Namespace": {namespace}}
		response, err := http.DefaultClient.Do(request)
		check(j.t, err)
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
		check(j.t, err)
	} else {
		program, err := process.Program(process.Keelson)
		check(j.t, err)
		answer, _ = exec.CommandContext(j.t.Context(), program, "tx", body, "--addr", addr, "--namespace", namespace).CombinedOutput()
	}
	if !strings.Contains(string(answer), want) {
		j.t.Errorf("%s by %s has got %s, want %s", body, way, answer, want)
	}
}

var tokenMark = regexp.MustCompile(`[0-9a-f]{8}_`)

const notCurrent = "is not the current one"

var appliedBy = map[string]string{"http": `"results"`, "cli": "committed"}

func TestACheckpointAppliesOnlyWhileItsAttemptIsCurrent(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	cases := map[string]func(j job, sdk string, c *cluster.Cluster){
		"a frozen worker": frozenInAJob, "a time-out": jobTimesOut, "a late success": jobSucceedsLate, "a retry": jobIsRetried,
		"a pause and a terminate": jobIsTakenAway, "a stall": jobIsPutOff, "another route": jobStrays, "a codec": jobIsSealed,
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var each all
		defer each.Wait()
		for name, play := range cases {
			each.run(t, name, func(t *testing.T) { play(newJob(client{s, t, newPlace(c)}), sdk, c) })
		}
	})
}

// The run is still in its call when the frozen worker goes on.
func frozenInAJob(j job, sdk string, _ *cluster.Cluster) {
	frozen := client{startSubject(j.t, sdk), j.t, j.options}.begin(`work {"name": "page 1", "stop": "freeze"}`)
	j.start(j.pages(true, ""))
	frozen.awaitEvent("page 1")
	heir := j.begin("work")
	defer heir.stop()
	heir.awaitEvent("page 2")
	check(j.t, frozen.Signal(syscall.SIGCONT))
	frozen.awaitEvent("fenced")
	j.openGate()
	j.begin(`result {"run": "r"}`).want(`"ok"`)
	j.wantOutput("begin", "0", "begin", "1", "2", "3")
}

func jobTimesOut(j job, _ string, _ *cluster.Cluster) {
	worker := j.begin("work")
	defer worker.stop()
	j.start(j.pages(true, `, "timeoutMs": 2000`))
	j.begin(`result {"run": "r"}`).want(`"ok"`)
	j.openGate()
	worker.awaitEvent("fenced")
	j.wantOutput("begin", "0", "1", "begin", "2", "3")
}

// A later attempt may have checkpointed over what its result describes.
func jobSucceedsLate(j job, _ string, c *cluster.Cluster) {
	worker := j.begin("work")
	defer worker.stop()
	j.start(j.pages(true, `, "timeoutMs": 2000, "ms": 3600000, "deaf": true`))
	awaitRun(j.t, c, j.client, "the time-out", func(run *keelson.RunInfo) bool { return len(run.OpenSteps) > 0 && run.OpenSteps[0].Attempts > 0 })
	j.checkpointBy("http", worker.tokens()[0], "{r}/n", notCurrent)
	j.openGate()
	worker.awaitEvent("fenced")
	j.begin(`execute {"run": "next", "steps": [{"op": "sleep", "name": "next", "ms": 500}]}`).value()
	j.begin(`cancel {"run": "r"}`).value()
	j.begin(`result {"run": "r"}`).want(`error {"message": "*"}`)
	j.wantOutput("begin", "0", "1")
}

// The branch beside it keeps the run with its worker, so both attempts have one hold.
func jobIsRetried(j job, _ string, c *cluster.Cluster) {
	worker := j.begin("work")
	defer worker.stop()
	j.start(fmt.Sprintf(`{"op": "parallel", "name": "both", "branches": [[%s, {"op": "call", "name": "after", "hang": true}], [%s]]}`,
		j.pages(true, `, "fails": 1`), `{"op": "call", "name": "beside", "hang": true}`))
	worker.awaitEvent("page 2")
	failed, current := worker.tokens()[0], worker.tokens()[1]
	for way, applied := range appliedBy {
		j.checkpointBy(way, failed, "{r}/n", notCurrent)
		j.checkpointBy(way, current, "{r}/n", applied)
		j.checkpointBy(way, current, "{other}/n", "must keep to the run's")
		elsewhere := job{client{j.subject, j.t, newPlace(c)}, j.gate}
		elsewhere.checkpointBy(way, current, "{r}/n", "is not of the namespace")
		elsewhere.checkpointBy(way, tokenMark.ReplaceAllString(current, ""), "{r}/n", "this namespace has no such run")
		for _, malformed := range []string{"", "r", "0" + current, strings.TrimSuffix(current, "r")} {
			j.checkpointBy(way, malformed, "{r}/n", "is not an attempt's token")
		}
	}
	once := func() {
		operate(j.t, c, "tx", fmt.Sprintf(`{"conditions": [{"attempt": %q}], "effects": [{"add": {"key": "{r}/n", "delta": 1}}]}`, current),
			"--idempotency-key", current+"/1", "--namespace", j.options["namespace"].(string))
	}
	once()
	j.openGate()
	worker.awaitEvent("called after")
	once() // A repeat gets the first answer.
	j.checkpointBy("http", current, "{r}/n", notCurrent)
	j.begin(`get {"key": "{r}/n"}`).want(`"3"`)
	j.wantOutput("begin", "begin", "0", "1", "2", "3")
}

func jobIsTakenAway(j job, _ string, _ *cluster.Cluster) {
	worker := j.begin("work")
	defer worker.stop()
	j.start(j.pages(true, ""))
	worker.awaitEvent("page 2")
	j.begin(`pause {"run": "r"}`).value()
	j.checkpointBy("http", worker.tokens()[0], "{r}/n", notCurrent)
	j.openGate()
	worker.awaitEvent("fenced")
	j.begin(`resume {"run": "r"}`).value()
	j.begin(`result {"run": "r"}`).want(`"ok"`)
	j.wantOutput("begin", "0", "1", "begin", "2", "3")

	// Another run takes the id, and comes to the same place.
	check(j.t, os.Remove(j.gate))
	j.begin(`delete {"key": "{r}/done"}`).value()
	j.begin(`start {"run": "r", "ifEnded": "replace", "steps": [%s]}`, j.pages(true, "")).value()
	eventually(j.t, "the next run's attempt", func() bool { return len(worker.tokens()) == 3 })
	j.checkpointBy("http", worker.tokens()[1], "{r}/n", notCurrent)
	j.checkpointBy("http", worker.tokens()[2], "{r}/n", appliedBy["http"])
	j.begin(`terminate {"run": "r"}`).value()
	j.checkpointBy("http", worker.tokens()[2], "{r}/n", notCurrent)
	j.openGate()
}

// The first attempt is put off, and so not counted, since its checkpoint gets no answer. That arrives during the second.
// The branch beside it keeps the run with its worker beyond the back-off.
func jobIsPutOff(j job, _ string, c *cluster.Cluster) {
	var stalled atomic.Pointer[string]
	p := startProxy(j.t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
	p.withhold.Store(new(func(cmd *api.Command) bool {
		if !cmd.IsCheckpoint() {
			return false
		}
		stalled.CompareAndSwap(nil, new(cmd.Conditions[0].GetAttempt()))
		return cmd.Conditions[0].GetAttempt() == *stalled.Load()
	}))
	proxied := client{j.subject, j.t, with(j.options, "addr", p.addr)}
	defer closeAll(proxied)
	worker := proxied.begin("work")
	defer worker.stop()
	j.start(fmt.Sprintf(`{"op": "parallel", "name": "both", "branches": [[%s], [{"op": "call", "name": "beside", "takesMs": 7500}]]}`,
		j.pages(true, `, "timeoutMs": 4000`)))
	worker.awaitEvent("page 2")
	if tokens := worker.tokens(); tokens[0] == tokens[1] {
		j.t.Errorf("two attempts have had one token: %q", tokens)
	}
	j.checkpointBy("http", *stalled.Load(), "{r}/n", notCurrent)
	j.openGate()
	j.begin(`result {"run": "r"}`).want(`"(ok|ok)"`)
}

func jobStrays(j job, _ string, c *cluster.Cluster) {
	defer j.begin("work").stop()
	j.start(`{"op": "pages", "name": "scan", "key": "{other}", "count": 1}`)
	awaitRun(j.t, c, j.client, "the mistake to block the run", func(run *keelson.RunInfo) bool {
		return run.Err != nil && strings.Contains(run.Err.Error(), "as in progress/{r}")
	})
	j.begin(`end {"name": "{other}/out"}`).want("0")
}

func jobIsSealed(j job, _ string, _ *cluster.Cluster) {
	sealing := job{client{j.subject, j.t, with(j.options, "secret", strings.Repeat("k", 32))}, j.gate}
	defer sealing.begin("work").stop()
	sealing.start(j.pages(false, `, "fails": 1`))
	sealing.begin(`result {"run": "r"}`).want(`"ok"`)
	sealing.wantOutput("begin", "begin", "0", "1", "2", "3")
	j.begin(`read {"name": "{r}/out"}`).want(`error {"message": "*"}`)
}

// The worker of the lost history is still in its call when the restored run has come to the same page.
func TestACheckpointGoesOnThroughASplitAndIsFencedByARestore(t *testing.T) {
	t.Parallel()
	eachSDK(t, func(t *testing.T, sdk string) {
		old, backup := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1}), filepath.Join(t.TempDir(), "backup")
		j := newJob(client{startSubject(t, sdk), t, newPlace(old)})
		j.start(j.pages(true, ""))
		operate(t, old, "backup", backup)
		lost := j.begin("work")
		lost.awaitEvent("page 2")

		restored := clustertest.Start(t, cluster.Options{Nodes: 1, Empty: true})
		operate(t, restored, "restore", backup, "--nodes", restored.Nodes[0].Addr)
		again := job{client{j.subject, t, with(j.options, "addr", restored.Nodes[0].Addr)}, j.gate}
		worker := again.begin("work")
		worker.awaitEvent("page 2")
		again.checkpointBy("http", lost.tokens()[0], "{r}/n", notCurrent)

		_, err := old.Nodes[0].Admin.Split(t.Context(), &api.Split{Partition: 1})
		check(t, err)
		eventually(t, "the split", func() bool { return len(old.NewestLayout(t.Context()).DataPartitions()) == 2 })
		j.openGate()
		for _, each := range []job{j, again} {
			each.begin(`result {"run": "r"}`).want(`"ok"`)
			each.wantOutput("begin", "0", "1", "2", "3")
		}
	})
}

// Two runs' tokens may differ in nothing but their marks.
func TestATokenIsOfNoUseInAnotherNamespace(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		tokenOf := func(j job) string {
			worker := j.begin("work")
			j.start(j.pages(true, ""))
			worker.awaitEvent("page 2")
			return worker.tokens()[0]
		}
		ours, theirs := newJob(client{s, t, newPlace(c)}), newJob(client{s, t, newPlace(c)})
		ourMark, token := tokenMark.FindString(tokenOf(ours)), tokenOf(theirs)
		if !regexp.MustCompile(`^(\d+:){3}[^@]*@r$`).MatchString(token) {
			t.Errorf("the command line of format 13 cannot parse the token %q", token)
		}
		for way, applied := range appliedBy {
			theirs.checkpointBy(way, tokenMark.ReplaceAllString(token, ourMark), "{r}/n", "is not of the namespace")
			theirs.checkpointBy(way, tokenMark.ReplaceAllString(token, ""), "{r}/n", applied)
		}
	})
}

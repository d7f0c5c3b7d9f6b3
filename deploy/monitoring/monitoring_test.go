// Package monitoring holds the files in this folder to a real cluster and a real Prometheus.
package monitoring

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func read(name string) string { return string(must(os.ReadFile(name))) }

// find gives the first group of each match.
func find(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	if len(found) == 0 {
		panic("nothing matches " + pattern)
	}
	return found
}

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, output)
	}
}

func TestEachAlertFiresAndSaysWhatToDo(t *testing.T) {
	t.Parallel()
	promtool(t, "", "test", "rules", "alerts_test.yml")
	rules, tests, doc := read("alerts.yml"), read("alerts_test.yml"), read("../../docs/monitoring.md")
	for _, alert := range find(`alert: (\w+)`, rules) {
		if !strings.Contains(tests, `alertname="`+alert+`"`) {
			t.Errorf("%s has no test", alert)
		}
		if !strings.Contains(rules, "docs/monitoring.md#"+strings.ToLower(alert)+"\n") || !strings.Contains(doc, "\n#### "+alert+"\n") {
			t.Errorf("%s has no link to a heading of its own", alert)
		}
	}
}

// prometheus is a server's URL.
type prometheus string

// startShipper gives the address of its metrics.
func startShipper(t *testing.T, cluster *nodetest.Cluster) string {
	job := backup.Job{Store: objects.Folder(t.TempDir()), Addrs: cluster.Addrs, Client: cluster.Client.HTTP(0)}
	shipper := job.Shipper(backup.Shipping{MarkEvery: time.Second, BaseEvery: time.Hour, Keep: time.Hour, BytesPerS: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
	var shipping sync.WaitGroup
	shipping.Go(func() { must(0, shipper.Run(t.Context())) })
	t.Cleanup(shipping.Wait)
	server := httptest.NewServer(shipper.Metrics())
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// The steps of docs/operations.md start three nodes and nothing else. Any other target would be down, and its alert would fire.
func TestPrometheusLooksOnlyForWhatTheSetUpStarts(t *testing.T) {
	lists := regexp.MustCompile(`(?m)^[^#\n]*targets: (.*)`).FindAllStringSubmatch(read("prometheus.yml"), -1)
	if len(lists) != 1 || lists[0][1] != "[db1:7420, db2:7420, db3:7420]" {
		t.Errorf("its targets are %q", lists)
	}
}

// startPrometheus takes the configuration in this folder, with the cluster's addresses and a quicker pace.
func startPrometheus(t *testing.T, cluster *nodetest.Cluster, token string) prometheus {
	dir := t.TempDir()
	config := strings.NewReplacer("db1:7420, db2:7420, db3:7420", strings.Join(cluster.Addrs, ", "), "15s", "1s", "backup1:7421", startShipper(t, cluster),
		"  #-", "  -", "  #  ", "    ").Replace(read("prometheus.yml"))
	for name, text := range map[string]string{
		"prometheus.yml": config, "alerts.yml": read("alerts.yml"), "ca.crt": read(filepath.Join(cluster.CertsDir, trust.CAFile)), "keelson.token": token + "\n",
	} {
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	log := must(os.Create(filepath.Join(dir, "log")))
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	cmd.Dir, cmd.Stderr = dir, log
	must(0, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Wait(), log.Close() })
	cluster.Await("Prometheus", func() bool { return strings.Contains(read(log.Name()), "Server is ready") })
	return prometheus("http://" + find(`msg="Listening on" address=(\S+)`, read(log.Name()))[0])
}

func get(client *http.Client, url string) string {
	response := must(client.Do(must(http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil))))
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

// query gives the first value of a result, "" if there is none, or the error.
func (p prometheus) query(expr string) string {
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	must(0, json.Unmarshal([]byte(get(http.DefaultClient, string(p)+"/api/v1/query?query="+url.QueryEscape(expr))), &answer))
	if len(answer.Data.Result) == 0 {
		return answer.Error
	}
	return answer.Data.Result[0].Value[1].(string)
}

var (
	errand = keelson.NewWorkflow[string, string]("errand")
	mail   = keelson.NewQueue[string]("mail")
)

func runErrand(run *keelson.Run, fate string) (string, error) {
	run.Now()
	if fate == "wait" {
		return "", keelson.Sleep(run, "wait", time.Hour)
	}
	notYet := errors.New("not yet")
	return keelson.Call(run, "call", func(context.Context, string) (string, error) {
		return "", map[string]error{"fail": keelson.Permanent(errors.New("no")), "retry": notYet, "stick": notYet}[fate]
	}, map[string]keelson.StepOptions{"retry": {FirstDelay: time.Hour}, "stick": {FirstDelay: time.Millisecond}}[fate])
}

// populate leaves something of each kind to count.
func populate(t *testing.T, cluster *nodetest.Cluster) {
	client := must(keelson.Connect(t.Context(), keelson.Options{Addr: cluster.Addrs[0], Certs: filepath.Join(cluster.CertsDir, "operator")}))
	t.Cleanup(func() { client.Close() })
	worker := keelson.NewWorker(client, keelson.WorkerOptions{})
	errand.Handle(worker, runErrand)
	var working sync.WaitGroup
	working.Go(func() { _ = worker.Run(t.Context()) })
	t.Cleanup(working.Wait)
	for i, fate := range []string{"complete", "complete", "fail", "retry", "stick", "wait", "wait"} {
		must(errand.Start(t.Context(), client, fmt.Sprint("errand-", i), fate, keelson.StartOptions{}))
	}
	must(keelson.NewWorkflow[string, string]("unserved").Start(t.Context(), client, "lonely", "", keelson.StartOptions{}))
	for range 5 {
		must(mail.Push(t.Context(), client, "", keelson.PushOptions{MaxAttempts: 1}))
	}
	job := must(mail.Pop(t.Context(), client, keelson.PopOptions{}))
	must(0, job.Release(t.Context(), client, nil))
	if err := job.Ack(t.Context(), client); !errors.Is(err, keelson.ErrLeaseLost) {
		t.Fatal(err)
	}
}

func TestPrometheusScrapesASecuredCluster(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 2, Secure: true})
	tokens := apiconnect.NewTokensClient(cluster.Client.At(cluster.Addrs[0]))
	token := must(tokens.Create(t.Context(), &api.CreateToken{Name: "prometheus", Right: api.Right_RIGHT_MONITOR, Namespace: "*"})).Secret
	p := startPrometheus(t, cluster, token)
	populate(t, cluster)

	// Counters may miss an entry if a busy machine makes a lead move.
	for _, fact := range []string{
		`sum(up{job="keelson"}) == 3`, `keelson_archive_restorable_timestamp_seconds > 0`, `sum(keelson_ready) == 3`, `min(keelson_partitions) == 3`, `sum(keelson_replica_leads) == 3`,
		`sum(keelson_replica_role{role="follower"}) == 6`,
		`sum(keelson_runs_started_total) > 0 <= 8`, `sum(keelson_steps_total) > 0 <= 10`,
		`sum(keelson_runs_ended_total{status=~"completed|failed"}) > 0 <= 3`,
		`sum(keelson_runs{workflow="errand"}) == 4`, `sum(keelson_runs_failing) == 2`, `sum(keelson_runs_stuck) == 1`,
		`sum(keelson_runs{status="ready"}) == 1`,
		`sum(keelson_queue_jobs{status="ready"}) == 4`, `sum(keelson_queue_jobs{status="dead"}) == 1`, `max(keelson_queue_oldest_seconds) > 1`,
		`sum(keelson_refusals_total{code="lease_lost"}) > 0`, `sum(keelson_commit_seconds_sum) > 0`, `min(keelson_fsync_seconds_count) > 0`,
		`min(keelson_certificate_expiry_timestamp_seconds) > time()`, `min(keelson_disk_free_bytes) > 0`,
		`count(ALERTS{alertname=~"Keelson(NoWorker|RunsStuck|DeadLetters)"}) == 3`, `count(rate(keelson_ready[1m])) == 3`,
	} {
		cluster.Await(fact, func() bool { return p.query(fact) != "" })
	}

	rules, dashboard := read("alerts.yml"), strings.NewReplacer("$job", "keelson", "$__rate_interval", "1m").Replace(read("dashboard.json"))
	var queries []string
	for _, quoted := range find(`"expr": (".*")}`, dashboard) {
		query := must(strconv.Unquote(quoted))
		queries = append(queries, query)
		// Nothing is being refused, and that plot leaves out the codes with none.
		if _, err := strconv.ParseFloat(p.query(strings.TrimSuffix(query, " > 0")), 64); err != nil {
			t.Errorf("the dashboard's %s: %v", query, err)
		}
	}
	for _, selector := range find(`\b((?:keelson|go|process)_\w+(?:\{.*?\})?)`, rules+strings.Join(queries, "\n")) {
		if p.query("count("+selector+")") == "" {
			t.Errorf("there is no series %s", selector)
		}
	}
	cluster.Await("all rules to be evaluated", func() bool {
		return strings.Count(get(http.DefaultClient, string(p)+"/api/v1/rules"), `"health":"ok"`) == strings.Count(rules, "- alert:")
	})

	client, base := cluster.Client.At(cluster.Addrs[0])
	promtool(t, get(client, base+"/metrics"), "check", "metrics")
	names, doc := get(http.DefaultClient, string(p)+"/api/v1/metadata"), read("../../docs/monitoring.md")
	for _, name := range find(`"keelson_(\w+)":`, names) {
		if !strings.Contains(doc, "`"+name+"`") {
			t.Errorf("docs/monitoring.md does not list %s", name)
		}
	}

	cluster.Stop(2)
	cluster.Await("an alert for the node", func() bool { return p.query(`count(ALERTS{alertname="KeelsonNodeDown"})`) == "1" })
}

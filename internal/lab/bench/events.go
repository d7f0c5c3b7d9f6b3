package bench

import (
	"os"
	"regexp"
	"strings"
	"time"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

var (
	logLine   = regexp.MustCompile(`(?m)^time=(\S+) level=\w+ msg=("[^"]*"|\S+)(.*)$`)
	slowCause = regexp.MustCompile(` cause=(\w+)`)
)

// events gives what the nodes have logged, if the benchmark has started them.
func (r *run) events() (events []figures.Event) {
	if r.cluster == nil {
		return nil
	}
	for _, n := range r.cluster.All() {
		log, _ := os.ReadFile(n.Log) // The audit has complained of one that cannot be read.
		events = append(events, eventsIn(string(log), r.source.Start)...)
	}
	return events
}

func eventsIn(log string, start time.Time) (events []figures.Event) {
	for _, line := range logLine.FindAllStringSubmatch(log, -1) {
		at, err := time.Parse(time.RFC3339Nano, line[1])
		if err != nil {
			continue
		}
		what := strings.Trim(line[2], `"`)
		if cause := slowCause.FindStringSubmatch(line[3]); cause != nil {
			what = "slow " + cause[1]
		}
		events = append(events, figures.Event{At: at.Sub(start), What: what})
	}
	return events
}

package chaos

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
)

// happenings are told by the nodes' logs, since a wish or a fault does not show what came of it.
var happenings = map[string]*regexp.Regexp{
	"a partition was split":               regexp.MustCompile(`gives slots`),
	"a split was wished for by load":      regexp.MustCompile(`is to be split`),
	"a split was put off":                 regexp.MustCompile(`is put off`),
	"a replica forked in doubt":           regexp.MustCompile(`forking.*proven=false`),
	"a replica passed a fork by snapshot": regexp.MustCompile(`passes a fork`),
	"a move began for a drain":            regexp.MustCompile(`moves .*being emptied`),
	"a move began for a dead node":        regexp.MustCompile(`moves .*is lost`),
	"a move began for balance":            regexp.MustCompile(`moves .*(it weighs|its zone)`),
	"a move began for more replicas":      regexp.MustCompile(`moves .*too few replicas`),
	"a move began for fewer replicas":     regexp.MustCompile(`moves .*it has too many replicas`),
	"a move ended":                        regexp.MustCompile(`has arrived`),
	"a lead was moved for balance":        regexp.MustCompile(`the lead of .* goes.*(it weighs|their zones)`),
	"a lead went to a preferred zone":     regexp.MustCompile(`the lead of .* goes.*preferred`),
	"a node was removed":                  regexp.MustCompile(`node \d+ is removed`),
	"a snapshot was installed":            regexp.MustCompile(`installed a snapshot`),
}

// printHappenings counts what has really happened, and the faults that met each moment of it.
func printHappenings(out io.Writer, c *cluster.Cluster, ops []history.Op) {
	founders := len(c.Nodes)
	hits := map[string]int{"a node joined": int(c.NewestLayout(context.Background()).LastNode) - founders}
	for _, n := range c.All() {
		log, _ := os.ReadFile(n.Log) // a spare may have none
		for name, pattern := range happenings {
			hits[name] += len(pattern.FindAll(log, -1))
		}
	}
	for _, op := range ops {
		if op.Kind == history.Fault && op.Outcome == history.Done && op.Expect != "" {
			hits["a fault struck "+op.Expect]++
		}
		if op.Kind == history.Deploy {
			hits["a deploy restarted a worker"]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(hits)) {
		fmt.Fprintf(out, "hit %5d  %s\n", hits[name], name)
	}
}

func printFault(out io.Writer, op history.Op, began history.Time) {
	missed := ""
	if op.Outcome == history.NotApplied {
		missed = " (it harmed nothing)"
	}
	fmt.Fprintf(out, "  %s +%5.1fs for %4.1fs  %s: %s %s %s%s\n", time.Unix(0, int64(op.Call)).Format("15:04:05.000"),
		time.Duration(op.Call-began).Seconds(), time.Duration(op.Return-op.Call).Seconds(), op.Name, op.Values[0], op.Expect, op.Value, missed)
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/structpb"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/marks"
)

// minMarkEvery leaves a cluster most of its time between the pauses.
const minMarkEvery = 100 * time.Millisecond

func (g *globals) archiveCommand() *cobra.Command {
	return noun("archive", "Keep a copy of the cluster in a bucket, seconds behind it", g.archiveRun(), g.archiveStatus())
}

func (g *globals) archiveRun() *cobra.Command {
	var how backup.Shipping
	var place placeFlags
	var rate float64
	var metricsAddr string
	cmd := g.bareVerb("run STORE", cobra.ExactArgs(1), "Ship every partition's log to a store, until you stop this",
		"  keelson archive run s3://backups/prod --keep 168h --metrics-listen :7421\n  keelson archive run file:///mnt/archive",
		func(s *session, args []string) error {
			switch {
			case rate < 1:
				return fmt.Errorf("--rate is %v, and must be at least 1", rate)
			case how.MarkEvery < minMarkEvery:
				return fmt.Errorf("--mark-every is %v, and must be at least %v", how.MarkEvery, minMarkEvery)
			case how.BaseEvery < how.MarkEvery:
				return fmt.Errorf("--base-every is %v, and must be at least --mark-every, which is %v", how.BaseEvery, how.MarkEvery)
			case how.Keep <= 0:
				return fmt.Errorf("--keep is %v, and must be a length of time, such as 168h", how.Keep)
			}
			if _, err := place.openStore(s, args[0]); err != nil {
				return err
			}
			job, err := s.backupJob(&place, args[0])
			if err != nil {
				return err
			}
			host, _ := os.Hostname() // It only helps a person.
			how.Name = fmt.Sprintf("process %d on %s", os.Getpid(), cmp.Or(host, "a machine without a name"))
			how.BytesPerS, how.Logger = rate*mebibyte, slog.New(slog.NewTextHandler(s.cmd.ErrOrStderr(), nil))
			if s.json {
				how.Logger = slog.New(slog.NewJSONHandler(s.cmd.ErrOrStderr(), nil))
			}
			shipper := job.Shipper(how)
			if metricsAddr != "" {
				stop, err := serveMetrics(metricsAddr, shipper.Metrics())
				if err != nil {
					return fmt.Errorf("--metrics-listen: %w", err)
				}
				defer stop()
			}
			return shipper.Run(s.ctx)
		})
	cmd.Long = cmd.Short + `.

It stores marks, which are instants that can be restored, and bases, which are backups. It deletes what is too old.
A second one for the same store waits as a spare. It is safe to kill, and the cluster never waits for it. See docs/archive.md.`
	flags := cmd.Flags()
	flags.DurationVar(&how.Keep, "keep", 7*24*time.Hour, "how far back instants can be restored; older backups in the store are deleted too")
	flags.DurationVar(&how.MarkEvery, "mark-every", 5*time.Second, "the time between marks, each of which pauses writes for about one round trip")
	flags.DurationVar(&how.BaseEvery, "base-every", 24*time.Hour, "the time between bases, which bounds how much log a restore replays")
	flags.Float64Var(&rate, "rate", 50, "the most MiB a second to read from each node for a base")
	flags.StringVar(&metricsAddr, "metrics-listen", "", "an address at which to serve /metrics, without TLS or tokens (default: none)")
	place.add(cmd)
	return cmd
}

func serveMetrics(addr string, metrics http.Handler) (stop func(), err error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metrics)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	return func() { _ = server.Close() }, nil
}

func (g *globals) archiveStatus() *cobra.Command {
	var place placeFlags
	cmd := g.bareVerb("status STORE", cobra.ExactArgs(1), "List the spans of time that can be restored, the newest first",
		"  keelson archive status s3://backups/prod",
		func(s *session, args []string) error {
			store, err := place.openStore(s, args[0])
			if err != nil {
				return err
			}
			survey, err := marks.Look(s.ctx, store)
			if err != nil {
				return err
			}
			spans, damage, err := survey.Spans(s.ctx)
			if err != nil {
				return err
			}
			problem := errors.Join(append(survey.Damage, damage...)...)
			switch {
			case survey.Newest == 0:
				return errors.Join(problem, fmt.Errorf(`%s has no archive: start one with "keelson archive run"`, store))
			case len(spans) == 0:
				return errors.Join(problem, fmt.Errorf("%s has no whole base yet, so nothing can be restored", store))
			case spans[0].Last.Number < survey.Newest:
				s.cmd.PrintErrf("warning: the last %s cannot be restored until a new base is whole\n", counted(survey.Newest-spans[0].Last.Number, "mark"))
			}
			for i, span := range spans[1:] {
				s.cmd.PrintErrf("gap: nothing between %s and %s can be restored\n", marks.Stamp(span.Last.Time()), marks.Stamp(spans[i].First.Time()))
			}
			return errors.Join(s.printSpans(spans), problem)
		})
	cmd.Long = cmd.Short + `. This needs no cluster.

A span ends where marks are 20 s apart, or three intervals if that is more.
AGE is that of its last, so the first is what a restore would lose now.
It fails if nothing can be restored, or a mark is missing, or the shipper has found a base or the log damaged.`
	place.add(cmd)
	return cmd
}

func (s *session) printSpans(spans []marks.Span) error {
	var rows []*structpb.Struct
	for _, span := range spans {
		var bases []any
		for _, number := range span.Backups {
			bases = append(bases, number)
		}
		rows = append(rows, jsonObject(map[string]any{
			"from": stamp(span.First.Manifest.TimeMs), "to": stamp(span.Last.Manifest.TimeMs), "age_ms": max(time.Since(span.Last.Time()).Milliseconds(), 0),
			"marks": span.Last.Number - span.First.Number + 1, "bases": bases, "cluster_id": span.Last.Manifest.Layout.ClusterId,
		}))
	}
	return printList(s, listOf(rows), 0, []any{"FROM", "TO", "AGE", "MARKS", "BASES", "CLUSTER"}, func(row *structpb.Struct) []any {
		of := row.Fields
		age := time.Duration(of["age_ms"].GetNumberValue()) * time.Millisecond
		bases := strings.Trim(fmt.Sprint(of["bases"].GetListValue().AsSlice()), "[]")
		return []any{of["from"].GetStringValue(), of["to"].GetStringValue(), age.Round(time.Second / 10).String(), int(of["marks"].GetNumberValue()),
			strings.ReplaceAll(bases, " ", ","), of["cluster_id"].GetStringValue()}
	})
}

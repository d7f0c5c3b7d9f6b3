package cli

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
)

// runFilter is the flags by which verbs choose runs.
type runFilter struct {
	list                              api.ListRuns
	status, waitingFor, since, before string
}

var waitKinds = []string{"signal", "timer", "child", "retry", "limit"}

func (f *runFilter) addTo(cmd *cobra.Command) *cobra.Command {
	flags := cmd.Flags()
	flags.StringVar(&f.list.Workflow, "workflow", "", "only runs of this workflow")
	flags.StringVar(&f.status, "status", "", "only runs with this status: "+strings.Join(statusNames(), ", "))
	flags.Func("tag", "only runs with this tag, as `NAME=VALUE`; it may be repeated", addTag(&f.list.Tags))
	flags.StringVar(&f.list.IdPrefix, "id-prefix", "", "only runs whose ids begin with this")
	flags.StringVar(&f.list.IdContains, "id", "", "only runs whose ids have this text in them, which no index serves")
	flags.BoolVar(&f.list.Unfinished, "unfinished", false, "only runs that have not ended")
	flags.StringVar(&f.waitingFor, "waiting-for", "", "only runs that wait for one of these: "+strings.Join(waitKinds, ", "))
	flags.StringVar(&f.list.AwaitedSignal, "awaited-signal", "", "only runs that wait for the signal with this name")
	flags.BoolVar(&f.list.Failing, "failing", false, "only runs that are repeating a failed step, are blocked by a panic or a mismatch, hang in a call, or crash their workers")
	flags.BoolVar(&f.list.Stuck, "stuck", false, "only failing runs that have failed five times in a row, or whose call hangs")
	flags.BoolVar(&f.list.OwesCompensation, "owes-compensation", false, "only runs of which a compensation has failed, or is in doubt")
	flags.StringVar(&f.since, "since", "", "only runs created after a time (2027-01-04T16:00:00Z) or an age (10m)")
	flags.StringVar(&f.before, "before", "", "only runs created before a time or an age")
	for name, values := range map[string][]string{"status": statusNames(), "waiting-for": waitKinds} {
		_ = cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)) // fails only for an unknown flag
	}
	return cmd
}

// addTag keeps the tags in the order of their names, as the SDKs do.
func addTag(tags *[]*api.Tag) func(string) error {
	return func(text string) error {
		name, value, _ := strings.Cut(text, "=")
		if name == "" || value == "" {
			return errors.New("it must be a name and a value, as in shipper=acme")
		}
		*tags = append(*tags, &api.Tag{Name: name, Value: value})
		slices.SortFunc(*tags, func(a, b *api.Tag) int { return cmp.Compare(a.Name, b.Name) })
		return nil
	}
}

func tagsText(tags []*api.Tag) string {
	texts := make([]string, len(tags))
	for i, tag := range tags {
		texts[i] = tag.Text()
	}
	return printable([]byte(strings.Join(texts, ", ")))
}

func (f *runFilter) parse() (*api.ListRuns, error) {
	var faults [4]error
	f.list.Status, faults[0] = parseStatus(f.status)
	f.list.CreatedAfterMs, faults[1] = parseTime(f.since)
	if f.list.CreatedBeforeMs, faults[2] = parseTime(f.before); f.before != "" && f.list.CreatedBeforeMs == 0 {
		f.list.CreatedBeforeMs = 1 // 0 would mean no bound.
	}
	if f.list.WaitingFor = api.WaitKind(api.WaitKind_value["WAIT_KIND_"+strings.ToUpper(f.waitingFor)]); f.list.WaitingFor == 0 && f.waitingFor != "" {
		faults[3] = fmt.Errorf("--waiting-for %q is none of %s: a signal's name goes with --awaited-signal", f.waitingFor, strings.Join(waitKinds, ", "))
	}
	return &f.list, errors.Join(faults[:]...)
}

// runPages gives each page the time-out afresh, even one that has found nothing. The session must be paced.
func (s *session) runPages(list *api.ListRuns) iter.Seq2[*api.ListRunsResult, error] {
	return pace(s, func(yield func(*api.ListRunsResult, error) bool) {
		for {
			page, err := s.ListRuns(s.ctx, s.namespace, list)
			if list.Page = page.GetNextPage(); !yield(page, err) || err != nil || len(list.Page) == 0 {
				return
			}
		}
	})
}

func (g *globals) workflowList() *cobra.Command {
	var filter runFilter
	cmd := g.listVerb("ls", cobra.NoArgs, "List runs, newest first, or by their ids if --id-prefix is what finds them",
		`  keelson workflow ls --workflow booking --status failed --since 1h
  keelson workflow ls --tag shipper=acme --awaited-signal paid
  keelson workflow ls --failing`,
		func(s *session, _ []string, limit int) error {
			list, err := filter.parse()
			if err != nil {
				return err
			}
			list.Limit = pageFor(limit)
			runs := func(yield func(*api.RunInfo, error) bool) {
				for page, err := range s.runPages(list) {
					if err != nil && !yield(nil, err) || slices.ContainsFunc(page.GetRuns(), func(r *api.RunInfo) bool { return !yield(r, nil) }) {
						return
					}
				}
			}
			return printList(s, runs, limit, []any{"RUN", "WORKFLOW", "STATUS", "CREATED", "STEPS", "NOTE"}, func(r *api.RunInfo) []any {
				return []any{r.RunId, r.Workflow, statusName(r.Status), stamp(r.CreatedAtMs), r.Steps, brief([]byte(note(r)))}
			})
		})
	cmd.Aliases = []string{"list"}
	return filter.addTo(cmd)
}

func (g *globals) workflowCount() *cobra.Command {
	var filter runFilter
	return filter.addTo(g.verb("count", cobra.NoArgs, "Count the runs that ls would list", "  keelson workflow count --tag shipper=acme --unfinished",
		func(s *session, _ []string) error {
			list, err := filter.parse()
			if err != nil {
				return err
			}
			return s.printCount(list, "%d")
		}))
}

func (s *session) printCount(list *api.ListRuns, format string) error {
	defer s.paced()()
	sum := new(api.ListRunsResult)
	list.CountOnly = true
	for page, err := range s.runPages(list) {
		if err != nil {
			return err
		}
		sum.Count += page.Count
	}
	return s.print(sum, format, sum.Count)
}

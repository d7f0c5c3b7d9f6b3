package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
)

// These are the workflow verbs that only look. They answer "why is this run stuck?" first.

func (g *globals) workflowDescribe() *cobra.Command {
	cmd := g.verb("describe RUN", cobra.ExactArgs(1), "Show what a run waits for, or how it ended", "  keelson workflow describe b1",
		func(s *session, args []string) error {
			reply, err := s.ask(&api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: args[0], Uid: s.uid()}}})
			if err != nil {
				return err
			}
			run := reply.GetRun()
			err = s.printFields(run, runFields(run)...)
			if err != nil || s.json || run.Failure.GetKind() != api.Failure_KIND_PANIC {
				return err
			}
			return s.printStack(run.Failure)
		})
	cmd.Aliases = []string{"info"}
	return cmd
}

func runFields(run *api.RunInfo) []field {
	fields := []field{{"run", run.RunId}, {"workflow", run.Workflow}, {"status", statusName(run.Status)}}
	if owed := owedText(run); owed != "" {
		fields = append(fields, field{"owes", owed + ": see `keelson workflow undelivered`"})
	}
	for _, step := range run.OpenSteps {
		fields = append(fields, field{fmt.Sprintf("step %s %s", placeName(step.Place), step.Name), awaited(step)})
	}
	return append(fields, []field{
		{"problem", choose(unserved(run), "no live worker serves this workflow", "")},
		{"steps refused", run.DiskFull},
		{"unread signals", printable([]byte(strings.Join(run.UnreadSignals, ", ")))},
		{"unanswered updates", unlessZero(run.UnansweredUpdates)},
		{"undelivered", choose(run.UndeliveredSignals > 0, fmt.Sprint(run.UndeliveredSignals, " of its signals: see `keelson workflow undelivered`"), "")},
		{"compensations", choose(run.AwaitsChildren, "wait for its children to end; `keelson workflow stop-waiting` lets them go ahead", "")},
		{"unfinished children", childrenText(run)},
		{"held by", heldText(run)},
		{"tags", tagsText(run.Tags)},
		{"fairness key", run.FairnessKey},
		{"error", failureText(run.Failure)},
		{"wakes", stamp(run.WakeAtMs)},
		{"cancel", choose(run.CancelRequested, "requested", "")},
		{"worker", run.Worker},
		{"lost leases", unlessZero(run.LostLeases)},
		{"steps done", run.Steps},
		{"generation", unlessZero(run.Generation)},
		{"version", unlessZero(run.Version)},
		{"needs version", unlessZero(run.NeedsVersion)},
		{"unsettled", choose(run.Unsettled, "it may have an unrecorded call, which keeps it on its version, and which a fork would repeat", "")},
		{"parent", run.ParentRunId},
		{"uid", run.Uid},
		{"replaces", run.PreviousUid},
		{"repeated starts", unlessZero(run.RepeatedStarts)},
		{"trace", run.Trace.GetTraceparent()},
		{"created", stamp(run.CreatedAtMs)},
		{"ended", stamp(run.EndedAtMs)},
		{"result", brief(run.Result)},
	}...)
}

func owedText(run *api.RunInfo) string {
	return choose(run.OwedCompensation == 0, "", "compensation "+strings.ReplaceAll(run.OwedCompensation.Name(), "_", " "))
}

func childrenText(run *api.RunInfo) string {
	more := int(run.UnfinishedChildren) - len(run.UnfinishedChildIds)
	return printable([]byte(strings.Join(run.UnfinishedChildIds, ", "))) + choose(more > 0, fmt.Sprintf(" and %d more", more), "")
}

// printStack writes the lines that failureText leaves out.
func (s *session) printStack(f *api.Failure) error {
	_, stack, _ := strings.Cut(f.GetMessage(), "\n")
	var text strings.Builder
	for line := range strings.Lines(stack) {
		fmt.Fprintf(&text, "  %s\n", printable([]byte(strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "\t", "    "))))
	}
	_, err := io.WriteString(s.out, choose(stack == "", "", "\n")+text.String())
	return err
}

func unserved(run *api.RunInfo) bool { return !run.Served && !run.Status.Ended() }

// awaited says what keeps a step open.
func awaited(step *api.OpenStep) string {
	var reasons []string
	if step.Signal != "" {
		reasons = append(reasons, fmt.Sprintf("signal %q", step.Signal))
	}
	if step.ChildRunId != "" {
		reasons = append(reasons, fmt.Sprintf("child %q", step.ChildRunId))
	}
	for _, source := range step.Sources {
		reasons = append(reasons, source.Describe())
	}
	if step.Remote {
		reasons = append(reasons, "its outcome in another partition")
	}
	if step.WakeAtMs != 0 {
		reasons = append(reasons, choose(step.Attempts > 0, "a retry at ", "a timer at ")+stamp(step.WakeAtMs))
	}
	text := choose(len(reasons) == 0, "can go on", "waits for "+strings.Join(reasons, " or "))
	switch why := printable([]byte(step.LastError)); {
	case step.Overdue, step.Attempts == 0 && len(reasons) == 0 && why != "":
		return "is held up: " + why
	case step.Attempts > 0:
		text += fmt.Sprintf("; attempt %d failed: %s", step.Attempts, why)
	}
	return text
}

func (g *globals) workflowHistory() *cobra.Command {
	cmd := g.verb("history RUN", cobra.ExactArgs(1), "List a run's recorded steps, with their effects", `  keelson workflow history b1
  keelson workflow history b1 --json > b1.json`,
		func(s *session, args []string) error {
			reply, err := s.ask(&api.Query{Kind: &api.Query_History{History: &api.History{RunId: args[0], Uid: s.uid()}}})
			if err != nil {
				return err
			}
			if s.json {
				return printJSON(s.out, reply.GetHistory())
			}
			return printList(s, listOf(reply.GetHistory().GetEvents()), 0, []any{"STEP", "NAME", "KIND", "TIME", "OUTCOME", "EFFECTS"},
				func(e *api.Event) []any {
					outcome := choose(e.Failure == nil, brief(e.Result), "failed: "+brief([]byte(failureText(e.Failure))))
					outcome = choose(e.ResultApart == 0, outcome, "(a result that is kept apart)")
					if e.Source != nil {
						outcome = e.Source.Describe() + ": " + outcome
					}
					return []any{placeName(e.Place), e.Name, enumName(e.Kind, "STEP_KIND_"), stamp(e.TimeMs), outcome, effectsText(e.Effects)}
				})
		})
	cmd.Aliases = []string{"steps"}
	return cmd
}

func (g *globals) workflowUndelivered() *cobra.Command {
	return g.listVerb("undelivered", cobra.NoArgs, "List the signals, starts and writes that could not be delivered, and the compensations that are owed",
		"  keelson workflow undelivered\n  keelson queue discard "+api.UndeliveredQueue+" 17@b1 23@b2   # once these are dealt with",
		func(s *session, _ []string, limit int) error {
			letters := s.DeadLetters(s.ctx, s.namespace, &api.ListDead{Queue: api.UndeliveredQueue, Limit: pageFor(limit)})
			return printList(s, letters, limit, []any{"JOB", "TIME", "REASON", "WHAT", "FOR", "UID", "PAYLOAD"}, func(job *api.Job) []any {
				u := job.Undelivered
				what := u.GetKind() + " " + cmp.Or(u.GetSignal(), u.GetStep(), u.GetWorkflow())
				return []any{
					job.Id, stamp(job.PushedAtMs), u.GetReason().Name(), printable([]byte(what)), printable([]byte(u.GetTarget())),
					cmp.Or(u.GetUid(), "-"), brief(job.Payload),
				}
			})
		})
}

func effectsText(effects []*api.EffectRecord) string {
	texts := make([]string, len(effects))
	for i, e := range effects {
		texts[i] = e.Kind + " " + e.Name
		switch {
		case e.Sent && e.Kind != "answer_update":
			texts[i] += " (sent)"
		case e.Kind == "put":
			texts[i] += fmt.Sprintf(" (version %d)", e.Position)
		case e.Kind == "add":
			texts[i] += fmt.Sprintf(" (now %d)", e.Number)
		case e.Kind == "append":
			texts[i] += fmt.Sprintf(" (offset %d)", e.Position)
		}
		for _, job := range e.Jobs {
			texts[i] += " " + job.Id
		}
	}
	return strings.Join(texts, ", ")
}

// note is the one thing most worth knowing about a run.
func note(run *api.RunInfo) string {
	switch {
	case run.OwedCompensation != 0:
		return owedText(run) + choose(run.Failure == nil, "", "; ") + failureText(run.Failure)
	case run.Failure != nil:
		return failureText(run.Failure)
	case unserved(run):
		return "no worker"
	case run.AwaitsChildren:
		return "its compensations wait for its children"
	case run.HeldBy != nil:
		return "held by " + heldText(run)
	case len(run.OpenSteps) > 0:
		return run.OpenSteps[0].Name + " " + awaited(run.OpenSteps[0])
	}
	return ""
}

// failureText is one line. It leaves out the stack of a panic.
func failureText(f *api.Failure) string {
	switch {
	case f == nil:
		return ""
	case f.Kind == api.Failure_KIND_PANIC:
		first, _, _ := strings.Cut(f.Message, "\n")
		return printable([]byte(first))
	case f.Message == "":
		return enumName(f.Kind, "KIND_")
	}
	return printable([]byte(f.Message))
}

func placeName(p *api.Place) string { return fmt.Sprint(p.GetBranch(), p.GetNumber()) }

func statusName(status api.RunStatus) string { return enumName(status, "RUN_STATUS_") }

func statusNames() (names []string) {
	for status := api.RunStatus_RUN_STATUS_READY; status <= api.RunStatus_RUN_STATUS_TERMINATED; status++ {
		names = append(names, statusName(status))
	}
	return names
}

func parseStatus(name string) (api.RunStatus, error) {
	status := api.RunStatus_value["RUN_STATUS_"+strings.ToUpper(name)]
	if status == 0 && name != "" {
		return 0, fmt.Errorf("the status %q is none of %s", name, strings.Join(statusNames(), ", "))
	}
	return api.RunStatus(status), nil
}

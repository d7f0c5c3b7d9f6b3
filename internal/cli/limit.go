package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
)

func (g *globals) limitCommand() *cobra.Command {
	return noun("limit", "Bound how many jobs or runs go at once and how fast, and see who is held back",
		g.limitSet(), g.limitRemove(), g.limitList(), g.limitUsage())
}

func (g *globals) limitSet() *cobra.Command {
	limit := &api.Limit{Scope: new(api.LimitScope)}
	var cmd *cobra.Command
	cmd = g.verb("set", cobra.NoArgs, "Set bounds for a queue or workflow, or for its fairness keys; those that are left out stay",
		`  keelson limit set --workflow booking --concurrency 5000
  keelson limit set --queue bookings --each-key --concurrency 20 --rate 50
  keelson limit set --queue bookings --key acme --concurrency 200`,
		func(s *session, _ []string) error {
			change := &api.LimitChange{
				Scope: limit.Scope, Concurrency: ifGiven(cmd, "concurrency", limit.Concurrency),
				Rate: ifGiven(cmd, "rate", limit.Rate), Burst: ifGiven(cmd, "burst", limit.Burst),
			}
			if change.Concurrency == nil && change.Rate == nil {
				return errors.New("say --concurrency, --rate or both: to remove a limit, use `keelson limit rm`")
			}
			return changeLimit(s, s.SetLimit, change)
		})
	scopeFlags(cmd, limit.Scope)
	cmd.Flags().Uint32Var(&limit.Concurrency, "concurrency", 0, "jobs that may be leased, or runs that may have begun and not ended, at once; a waiting parent lends its room to its child")
	cmd.Flags().Float64Var(&limit.Rate, "rate", 0, "jobs that may be leased, or runs that may begin, in a second")
	cmd.Flags().Uint32Var(&limit.Burst, "burst", 0, "how many may go at once in spite of the rate (default: 1, plus what the rate allows in 100ms)")
	return cmd
}

func (g *globals) limitRemove() *cobra.Command {
	removal := &api.LimitRemoval{Scope: new(api.LimitScope)}
	cmd := g.verb("rm", cobra.NoArgs, "Remove a limit, or one of its bounds, if it is there", `  keelson limit rm --queue bookings --key acme
  keelson limit rm --queue bookings --each-key --rate`,
		func(s *session, _ []string) error { return changeLimit(s, s.RemoveLimit, removal) })
	scopeFlags(cmd, removal.Scope)
	cmd.Flags().BoolVar(&removal.Concurrency, "concurrency", false, "remove only the concurrency")
	cmd.Flags().BoolVar(&removal.Rate, "rate", false, "remove only the rate, and its burst")
	return cmd
}

// ifGiven tells a flag that is 0 from one that is left out.
func ifGiven[T any](cmd *cobra.Command, flag string, value T) *T {
	return choose(cmd.Flags().Changed(flag), &value, nil)
}

func scopeFlags(cmd *cobra.Command, scope *api.LimitScope) {
	flags := cmd.Flags()
	flags.StringVar(&scope.Queue, "queue", "", "the queue that the limit is for")
	flags.StringVar(&scope.Workflow, "workflow", "", "or else the workflow")
	flags.StringVar(&scope.Key, "key", "", "only for this fairness key (default: for all work together)")
	flags.BoolVar(&scope.EachKey, "each-key", false, "for each fairness key that has no limit of its own")
}

func changeLimit[T any](s *session, send func(ctx context.Context, namespace string, change T) error, change T) error {
	ctx, cancel := s.bounded(0)
	defer cancel()
	if err := send(ctx, s.namespace, change); err != nil {
		return err
	}
	s.wrote = true
	return s.print(&api.Empty{}, "")
}

func (g *globals) limitList() *cobra.Command {
	cmd := g.listVerb("ls", cobra.NoArgs, "List the limits", "  keelson limit ls", func(s *session, _ []string, most int) error {
		return printList(s, s.Limits(s.ctx, s.namespace), most, []any{"FOR", "LIMIT"}, func(l *api.Limit) []any {
			return []any{scopeText(l.Scope), boundsText(l)}
		})
	})
	cmd.Aliases = []string{"list"}
	return cmd
}

func (g *globals) limitUsage() *cobra.Command {
	var list api.ListUsage
	cmd := g.listVerb("usage", cobra.NoArgs, "Count the work under each limit, and say why some is held back", `  keelson limit usage --held
  keelson limit usage --queue bookings`,
		func(s *session, _ []string, most int) error {
			list.Limit = pageFor(most)
			return printList(s, s.Usages(s.ctx, s.namespace, &list), most, []any{"FOR", "LIMIT", "ACTIVE", "HELD", "BY"}, func(u *api.Usage) []any {
				cause := choose(u.Cause == api.Usage_CAUSE_UNSPECIFIED, "", enumName(u.Cause, "CAUSE_"))
				return []any{scopeText(u.Limit.Scope), boundsText(u.Limit), u.Active, u.Held, cause}
			})
		})
	cmd.Flags().StringVar(&list.Queue, "queue", "", "only this queue")
	cmd.Flags().StringVar(&list.Workflow, "workflow", "", "only this workflow")
	cmd.Flags().BoolVar(&list.Held, "held", false, "only limits that hold work back")
	return cmd
}

func scopeText(s *api.LimitScope) string {
	text := choose(s.Queue != "", "queue "+s.Queue, "workflow "+s.Workflow)
	if s.Key != "" {
		return text + ", key " + s.Key
	}
	return text + choose(s.EachKey, ", each key", "")
}

func boundsText(l *api.Limit) string {
	var bounds []string
	if l.Concurrency != 0 {
		bounds = append(bounds, fmt.Sprint(l.Concurrency, " at once"))
	}
	if _, burst := l.Pace(); burst != 0 {
		bounds = append(bounds, fmt.Sprintf("%v/s with a burst of %d", l.Rate, burst))
	}
	return choose(l.Lifted(), "none", strings.Join(bounds, ", "))
}

// heldText says which limit keeps a run from beginning, if any does.
func heldText(run *api.RunInfo) string {
	if run.HeldBy == nil {
		return ""
	}
	return fmt.Sprintf("the limit of %s: %s", scopeText(run.HeldBy.Scope), boundsText(run.HeldBy))
}

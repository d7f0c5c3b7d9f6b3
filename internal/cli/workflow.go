package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
)

func (g *globals) workflowCommand() *cobra.Command {
	cmd := noun("workflow", "Start, inspect and steer runs of workflows",
		g.workflowStart(), g.workflowSignal(), g.workflowAwait(), g.workflowDescribe(), g.workflowHistory(), g.workflowList(),
		g.controlVerb("cancel", "Fail a run's waits and further steps, so that it compensates and ends", api.Control_ACTION_CANCEL),
		g.workflowTerminate(),
		g.controlVerb("pause", "Keep a run from going on", api.Control_ACTION_PAUSE),
		g.controlVerb("resume", "Let a paused run go on", api.Control_ACTION_RESUME),
		g.workflowFork(), noun("schedule", "Start runs by the clock", g.scheduleSet(), g.scheduleList(), g.scheduleRemove()))
	cmd.Aliases = []string{"wf"}
	return cmd
}

func (g *globals) workflowStart() *cobra.Command {
	var delay time.Duration
	var start api.Start
	cmd := g.verb("start WORKFLOW RUN [INPUT]", cobra.RangeArgs(2, 3), "Start a run, unless one has this id; an INPUT of - is standard input",
		`  keelson workflow start booking b1 '{"Truck":"truck-7","Pallets":2}'`,
		func(s *session, args []string) (err error) {
			start.Workflow, start.RunId, start.DelayMs = args[0], args[1], api.Millis(delay)
			if start.Input, err = s.valueIfAny(args[2:]); err != nil {
				return err
			}
			result, err := s.apply(&api.Effect{Kind: &api.Effect_Start{Start: &start}})
			if err != nil {
				return err
			}
			return s.print(result.GetStart(), "%s", choose(result.GetStart().GetCreated(), "started", "a run with this id exists already"))
		})
	cmd.Flags().DurationVar(&delay, "delay", 0, "begin only after this long")
	cmd.Flags().StringVar(&start.FairnessKey, "fairness-key", "", "ready runs take turns by this key")
	return cmd
}

func (g *globals) workflowSignal() *cobra.Command {
	var signal api.Signal
	cmd := g.verb("signal RUN NAME [PAYLOAD]", cobra.RangeArgs(2, 3), "Send a run a signal; a PAYLOAD of - is standard input",
		`  keelson workflow signal b1 accepted '{"Carrier":"Northway"}' --key offer-17`,
		func(s *session, args []string) (err error) {
			signal.RunId, signal.Name = args[0], args[1]
			if signal.Payload, err = s.valueIfAny(args[2:]); err != nil {
				return err
			}
			result, err := s.apply(&api.Effect{Kind: &api.Effect_Signal{Signal: &signal}})
			if err != nil {
				return err
			}
			return s.print(result.GetSignal(), "%s", choose(result.GetSignal().GetAccepted(), "accepted", "dropped: it is a duplicate, or the run has ended"))
		})
	cmd.Flags().StringVar(&signal.Key, "key", "", "a second signal with this key is dropped")
	cmd.Flags().BoolVar(&signal.BeforeStart, "before-start", false, "keep the signal if the run has not started yet")
	return cmd
}

func (g *globals) workflowAwait() *cobra.Command {
	return g.verb("await RUN", cobra.ExactArgs(1), "Wait for a run to end, and print its result; fail unless it completed",
		"  keelson workflow await b1\n  keelson workflow await b1 --timeout 1m",
		func(s *session, args []string) error {
			wait := api.MaxDuration // The default time-out is for a request, and not for a run.
			if s.cmd.Flags().Changed("timeout") {
				wait = 0
			}
			ctx, cancel := s.bounded(wait)
			defer cancel()
			run, err := s.AwaitRun(ctx, s.namespace, args[0])
			if errors.Is(err, context.DeadlineExceeded) {
				return fmt.Errorf("run %q was not seen to end within %v: `keelson workflow describe` shows what it waits for", args[0], s.timeout)
			}
			if err != nil {
				return err
			}
			if run.Status == api.RunStatus_RUN_STATUS_COMPLETED {
				return s.print(run, "%s", run.Result)
			}
			return errors.Join(s.print(run, ""), fmt.Errorf("run %q ended as %s: %s", run.RunId, statusName(run.Status), failureText(run.Failure)))
		})
}

func (g *globals) controlVerb(name, short string, action api.Control_Action) *cobra.Command {
	var reason string
	cmd := g.verb(name+" RUN", cobra.ExactArgs(1), short, "  keelson workflow "+name+" b1", func(s *session, args []string) error {
		return s.perform(&api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: args[0], Action: action, Reason: reason}}})
	})
	cmd.Flags().StringVar(&reason, "reason", "", "why, for whoever looks at the run later")
	return cmd
}

func (g *globals) workflowTerminate() *cobra.Command {
	cmd := g.controlVerb("terminate", "End a run at once, without running its compensations", api.Control_ACTION_TERMINATE)
	force := cmd.Flags().Bool("force", false, "confirm")
	cmd.Example += " --force"
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !*force {
			return errors.New("a terminated run undoes nothing and cannot go on: confirm with --force, or use cancel")
		}
		return nil
	}
	return cmd
}

func (g *globals) workflowFork() *cobra.Command {
	var fork api.Fork
	cmd := g.verb("fork RUN NEW-RUN", cobra.ExactArgs(2), "Start a new run with a stopped run's history up to a step",
		"  keelson workflow fork b1 '{b1}-again' --from-step 2",
		func(s *session, args []string) error {
			fork.RunId, fork.NewRunId = args[0], args[1]
			return s.perform(&api.Effect{Kind: &api.Effect_Fork{Fork: &fork}})
		})
	cmd.Flags().Uint32Var(&fork.FromStep, "from-step", 0, "the first step to run again, as history numbers it")
	_ = cmd.MarkFlagRequired("from-step") // fails only for an unknown flag
	return cmd
}

func (g *globals) scheduleSet() *cobra.Command {
	return g.verb("set NAME CRON WORKFLOW INPUT", cobra.ExactArgs(4), "Start a run at each time that a cron expression names, in UTC",
		`  keelson workflow schedule set nightly '0 3 * * *' invoices '{}'`,
		func(s *session, args []string) error {
			input, err := s.value(args[3])
			if err != nil {
				return err
			}
			if args[1] == "" {
				return errors.New("the cron expression is empty: `schedule rm` removes a schedule")
			}
			return s.perform(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: args[0], Cron: args[1], Workflow: args[2], Input: input}}})
		})
}

func (g *globals) scheduleRemove() *cobra.Command {
	return g.verb("rm NAME", cobra.ExactArgs(1), "Remove a schedule; its runs go on", "  keelson workflow schedule rm nightly",
		func(s *session, args []string) error {
			return s.perform(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: args[0]}}})
		})
}

func (g *globals) scheduleList() *cobra.Command {
	return g.listVerb("ls", cobra.NoArgs, "List schedules", "  keelson workflow schedule ls", func(s *session, _ []string, limit int) error {
		schedules := s.Schedules(s.ctx, s.namespace, &api.ListSchedules{Limit: pageFor(limit)})
		return printList(s, schedules, limit, []any{"NAME", "CRON", "WORKFLOW", "NEXT"}, func(e *api.ListSchedulesResult_Entry) []any {
			return []any{e.Schedule.Name, e.Schedule.Cron, e.Schedule.Workflow, stamp(e.NextAtMs)}
		})
	})
}

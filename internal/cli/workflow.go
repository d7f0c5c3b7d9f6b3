package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

func (g *globals) workflowCommand() *cobra.Command {
	cmd := noun("workflow", "Start, inspect and steer runs of workflows",
		g.workflowStart(), g.workflowSignal(), g.workflowUpdate(),
		withUID(g.workflowAwait()), withUID(g.workflowDescribe()), withUID(g.workflowHistory()),
		g.workflowList(), g.workflowCount(), g.bulkCommand(), g.workflowUndelivered(),
		g.controlVerb("cancel", "Fail the waits and further steps of a run and its children, so that it compensates and ends", api.Control_ACTION_CANCEL),
		g.workflowTerminate(), g.workflowStopWaiting(),
		g.controlVerb("pause", "Keep a run from going on", api.Control_ACTION_PAUSE),
		g.controlVerb("resume", "Let a paused run go on", api.Control_ACTION_RESUME), g.workflowRelease(),
		g.workflowFork(), noun("schedule", "Start runs by the clock", g.scheduleSet(), g.scheduleList(), g.scheduleRemove()))
	cmd.Aliases = []string{"wf"}
	return cmd
}

func (g *globals) workflowStart() *cobra.Command {
	var delay time.Duration
	var start api.Start
	cmd := g.verb("start WORKFLOW RUN [INPUT]", cobra.RangeArgs(2, 3), "Start a run, which is safe to repeat; an INPUT of - is standard input",
		`  keelson workflow start booking b1 '{"Truck":"truck-7","Pallets":2}'
  keelson workflow start invoices nightly '{}' --if-ended replace`,
		func(s *session, args []string) (err error) {
			start.Workflow, start.RunId, start.DelayMs = args[0], args[1], api.Millis(delay)
			if start.Input, err = s.valueIfAny(args[2:]); err != nil {
				return err
			}
			result, err := s.apply(&api.Effect{Kind: &api.Effect_Start{Start: &start}})
			if err != nil {
				return err
			}
			return s.print(result.GetStart(), "%s", choose(result.GetStart().GetCreated(), "started", "this run exists already"))
		})
	cmd.Flags().DurationVar(&delay, "delay", 0, "begin only after this long")
	cmd.Flags().StringVar(&start.FairnessKey, "fairness-key", "", "ready runs take turns by this key")
	cmd.Flags().Func("tag", "a tag to find the run by, as `NAME=VALUE`; it may be repeated", addTag(&start.Tags))
	const otherwise = "; without it, only the same start is accepted"
	cmd.Flags().Func("if-running", "the `policy` if a live run has the id: use-existing, fail or replace"+otherwise, setPolicy(&start.IfRunning))
	cmd.Flags().Func("if-ended", "the `policy` if an ended run has it: one of those, or replace-if-failed"+otherwise, setPolicy(&start.IfEnded))
	return cmd
}

func setPolicy(policy *api.IdPolicy) func(string) error {
	return func(name string) error {
		*policy = api.IdPolicy(api.IdPolicy_value["ID_POLICY_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))])
		if *policy == api.IdPolicy_ID_POLICY_UNSPECIFIED {
			return errors.New("it must be use-existing, fail, replace or replace-if-failed")
		}
		return nil
	}
}

// withUID gives a verb the flag that names one of the runs which have had an id.
func withUID(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("uid", "", "only the run with this uid, as describe shows it, and no later one with the same id")
	return cmd
}

func (s *session) uid() string { return s.cmd.Flag("uid").Value.String() }

func (g *globals) workflowSignal() *cobra.Command {
	var signal signalFlags
	cmd := g.verb("signal RUN NAME [PAYLOAD]", cobra.RangeArgs(2, 3), "Send a run a signal; a PAYLOAD of - is standard input",
		`  keelson workflow signal b1 accepted '{"Carrier":"Northway"}' --key offer-17
  keelson workflow signal cart-7 add '"lamp"' --start cart --input '{}'`,
		func(s *session, args []string) error {
			sent, err := signal.send(s, args)
			if err != nil {
				return err
			}
			return s.print(sent, "%s", choose(sent.Accepted, choose(sent.Started, "accepted, and started a run", "accepted"),
				"a duplicate: a signal with this key has been read, or waits to be"))
		})
	cmd.Flags().StringVar(&signal.Key, "key", "", "makes it safe to repeat: a second signal with this name and key is dropped, or refused if its payload differs")
	cmd.Flags().BoolVar(&signal.BeforeStart, "before-start", false, "keep the signal if the run has not started yet")
	return signal.addTo(cmd)
}

func (g *globals) workflowAwait() *cobra.Command {
	cmd := g.verb("await RUN", cobra.ExactArgs(1), "Wait for a run to end, and print its result; fail unless it completed",
		"  keelson workflow await b1\n  keelson workflow await b1 --timeout 1m",
		func(s *session, args []string) error {
			ctx, cancel := s.waitingForRun()
			defer cancel()
			run, err := s.AwaitRun(ctx, s.namespace, args[0], s.uid())
			if errors.Is(err, context.DeadlineExceeded) {
				return api.Errorf(api.Code_CODE_UNAVAILABLE, "it was not seen to end within %v: `keelson workflow describe` shows what it waits for", s.timeout)
			}
			if err != nil {
				return err
			}
			if run.Status == api.RunStatus_RUN_STATUS_COMPLETED {
				if err := s.printValue(run, run.Result); err != nil {
					return api.Errorf(api.Code_CODE_UNAVAILABLE, "it has completed, and its result could not be printed: %v", err)
				}
				return nil
			}
			return errors.Join(s.print(run, ""), fmt.Errorf("run %q ended as %s: %s", run.RunId, statusName(run.Status), failureText(run.Failure)))
		})
	// "Not applied" is true of a wait that has failed, or has not even connected, but a script would take it to be about the run.
	await := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := await(cmd, args)
		refusal := driver.Refusal(err)
		if refusal == nil || refusal.Code == api.Code_CODE_INVALID {
			return err
		}
		message := strings.Replace(err.Error(), refusal.Error(), refusal.Message, 1)
		return &api.Error{Code: refusal.Code, Message: fmt.Sprintf("no result of run %q, which need not have failed: %s", args[0], message), OutcomeUnknown: true}
	}
	return cmd
}

func (g *globals) controlVerb(name, short string, action api.Control_Action) *cobra.Command {
	var reason string
	cmd := g.verb(name+" RUN", cobra.ExactArgs(1), short, "  keelson workflow "+name+" b1", func(s *session, args []string) error {
		control := &api.Control{RunId: args[0], Uid: s.uid(), Action: action, Reason: reason}
		return s.perform(&api.Effect{Kind: &api.Effect_Control{Control: control}})
	})
	cmd.Flags().StringVar(&reason, "reason", "", "why, for whoever looks at the run later")
	return withUID(cmd)
}

func (g *globals) workflowTerminate() *cobra.Command {
	cmd := g.controlVerb("terminate", "End a run and its children at once, without running their compensations", api.Control_ACTION_TERMINATE)
	return needingForce(cmd, "a terminated run undoes nothing and cannot go on: confirm with --force, or use cancel")
}

func (g *globals) workflowStopWaiting() *cobra.Command {
	cmd := g.controlVerb("stop-waiting", "Let a run's compensations go ahead of the canceled children that they wait for", api.Control_ACTION_STOP_WAITING)
	return needingForce(cmd, "a child may then still do work that the run has already compensated: confirm with --force, or terminate the child")
}

func needingForce(cmd *cobra.Command, refusal string) *cobra.Command {
	force := cmd.Flags().Bool("force", false, "confirm")
	cmd.Example += " --force"
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !*force {
			return errors.New(refusal)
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
	cmd.Long = `Start a new run with a stopped run's history up to a step.

The fork has new idempotency keys, so it makes its calls from that step on for real, even those that the source has
made. If the source may have begun a call that its history does not show, the fork is paused before its first call.
Its code sees the new id throughout, so a name that the code makes from the run's id is not the name that the copied
steps used. If it copies a call, a child or a write, a paused source is terminated, and the fork takes over its
unfinished children.`
	cmd.Flags().Uint32Var(&fork.FromStep, "from-step", 0, "the first step to run again, as history numbers it")
	_ = cmd.MarkFlagRequired("from-step") // fails only for an unknown flag
	return cmd
}

func (g *globals) scheduleSet() *cobra.Command {
	schedule := new(api.Schedule)
	cmd := g.verb("set NAME CRON WORKFLOW INPUT", cobra.ExactArgs(4), "Start a run at each time that a cron expression names",
		`  keelson workflow schedule set nightly '0 3 * * *' invoices '{}' --zone America/Chicago`,
		func(s *session, args []string) error {
			input, err := s.valueIfAny(args[3:])
			if err != nil {
				return err
			}
			if args[1] == "" {
				return errors.New("the cron expression is empty: `schedule rm` removes a schedule")
			}
			if schedule.Zone == "" && s.cmd.Flags().Changed("zone") { // An unset shell variable must not move a schedule to UTC.
				return errors.New("--zone is empty: give it a value, or leave it out")
			}
			schedule.Name, schedule.Cron, schedule.Workflow, schedule.Input = args[0], args[1], args[2], input
			return s.perform(&api.Effect{Kind: &api.Effect_Schedule{Schedule: schedule}})
		})
	cmd.Flags().StringVar(&schedule.Zone, "zone", "", "the time zone whose clocks the expression goes by (default UTC)")
	cmd.Flags().BoolVar(&schedule.OnlyLatest, "only-latest", false, "after an outage or a restore, start a run only for the latest time that was missed")
	return cmd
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
		return printList(s, schedules, limit, []any{"NAME", "CRON", "WORKFLOW", "NEXT", "ZONE", "MAKES UP"}, func(e *api.ListSchedulesResult_Entry) []any {
			makesUp := "all"
			if e.Schedule.OnlyLatest {
				makesUp = "latest"
			}
			return []any{e.Schedule.Name, e.Schedule.Cron, e.Schedule.Workflow, stamp(e.NextAtMs), cmp.Or(e.Schedule.Zone, "UTC"), makesUp}
		})
	})
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

func (g *globals) bulkCommand() *cobra.Command {
	cmd := noun("bulk", "Cancel, signal, pause, resume or terminate all unfinished runs that a filter finds, or delete ended ones",
		g.bulkStart(api.Bulk_ACTION_CANCEL, "Cancel runs, so that they compensate and end"),
		g.bulkStart(api.Bulk_ACTION_SIGNAL, "Send runs a signal; a PAYLOAD of - is standard input"),
		g.bulkStart(api.Bulk_ACTION_PAUSE, "Keep runs from going on"),
		g.bulkStart(api.Bulk_ACTION_RESUME, "Let paused runs go on"),
		g.bulkStart(api.Bulk_ACTION_TERMINATE, "End runs at once, without their compensations"),
		g.bulkStart(api.Bulk_ACTION_DELETE, "Delete ended runs for good, and free their ids"),
		g.bulkVerb("describe", "Show how far a bulk action has come", 0, (*driver.Driver).DescribeBulk),
		g.bulkVerb("await", "Wait until a bulk action has completed or was stopped", api.MaxDuration, (*driver.Driver).AwaitBulk),
		g.bulkVerb("stop", "End a bulk action early, which undoes nothing", 0, (*driver.Driver).StopBulk), g.bulkList())
	cmd.Long = cmd.Short + `.

The cluster treats each run once, if it still matches then, and leaves out runs that are started later.
ID is your name for the action, and makes the command safe to repeat. An age in --since or --before
means another time at each repeat, which is then refused.`
	return cmd
}

// finalActions cannot be taken back, and so need --force.
var finalActions = map[api.Bulk_Action]string{
	api.Bulk_ACTION_TERMINATE: "terminated runs undo nothing and cannot go on: confirm with --force, or use cancel",
	api.Bulk_ACTION_DELETE:    "deleted runs cannot be brought back, and a repeated start runs again: confirm with --force",
}

func (g *globals) bulkStart(action api.Bulk_Action, short string) *cobra.Command {
	var filter runFilter
	var dryRun, force bool
	bulk, name := &api.Bulk{Action: action}, enumName(action, "ACTION_")
	use, args, example := name+" ID", cobra.ExactArgs(1), "  keelson workflow bulk "+name+" acme-1"
	if action == api.Bulk_ACTION_SIGNAL {
		use, args, example = use+" NAME [PAYLOAD]", cobra.RangeArgs(2, 3), example+" paid '{}'"
	}
	warning, isFinal := finalActions[action]
	example += " --tag shipper=acme"
	example += " --dry-run\n" + example + choose(isFinal, " --force", "")
	cmd := g.verb(use, args, short, example, func(s *session, args []string) (err error) {
		// An unset shell variable must not widen the action.
		for _, name := range []string{"status", "id-prefix", "waiting-for", "awaited-signal", "before"} {
			if flag := s.cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty: give it a value, or leave it out", name)
			}
		}
		if bulk.Filter, err = filter.parse(); err != nil {
			return err
		}
		if dryRun && action == api.Bulk_ACTION_DELETE {
			return s.printCount(bulk.Filter, "runs that match, with live ones and without replaced ones: %d")
		} else if dryRun {
			bulk.Filter.Unfinished = true
			return s.printCount(bulk.Filter, "runs that it would "+name+": %d")
		}
		if isFinal && !force {
			return errors.New(warning)
		}
		bulk.Id, bulk.Signal = args[0], optional(args, 1)
		if bulk.Payload, err = s.valueIfAny(args[min(2, len(args)):]); err != nil {
			return err
		}
		ctx, cancel := s.bounded(0)
		defer cancel()
		info, err := s.StartBulk(ctx, s.namespace, bulk)
		s.wrote = err == nil
		return s.printBulk(info, err)
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only count the runs")
	cmd.Flags().Uint32Var(&bulk.Rate, "rate", 0, fmt.Sprintf("the most runs a second (default %d)", api.DefaultBulkRate))
	if action != api.Bulk_ACTION_SIGNAL && action != api.Bulk_ACTION_RESUME {
		cmd.Flags().StringVar(&bulk.Reason, "reason", "", "why, for whoever looks at the "+choose(action == api.Bulk_ACTION_DELETE, "action", "runs")+" later")
	}
	if isFinal {
		cmd.Flags().BoolVar(&force, "force", false, "confirm")
	}
	return filter.addTo(cmd)
}

// bulkVerb waits for so long beyond the time-out, unless the user has set that.
func (g *globals) bulkVerb(name, short string, wait time.Duration, call func(*driver.Driver, context.Context, string, string) (*api.BulkInfo, error)) *cobra.Command {
	return g.verb(name+" ID", cobra.ExactArgs(1), short, "  keelson workflow bulk "+name+" acme-1", func(s *session, args []string) error {
		ctx, cancel := s.bounded(choose(s.cmd.Flags().Changed("timeout"), 0, wait))
		defer cancel()
		info, err := call(s.Driver, ctx, s.namespace, args[0])
		s.wrote = name == "stop" && err == nil
		return s.printBulk(info, err)
	})
}

func (s *session) printBulk(b *api.BulkInfo, err error) error {
	if err != nil {
		return err
	}
	filter, _ := api.EncodeJSON(b.Bulk.Filter) // fails only for a text that is not UTF-8, which no node accepts
	return s.printFields(b,
		field{"bulk action", b.Bulk.Id}, field{"action", enumName(b.Bulk.Action, "ACTION_")}, field{"signal", b.Bulk.Signal},
		field{"filter", string(filter)}, field{"reason", printable([]byte(b.Bulk.Reason))}, field{"rate", unlessZero(b.Bulk.Rate)},
		field{"named runs", unlessZero(b.NamedRuns)}, field{"status", enumName(b.Status, "STATUS_")}, field{"treated", b.Treated}, field{"refused", unlessZero(b.Refused)},
		field{"one refusal", b.Refusal}, field{"created", stamp(b.CreatedAtMs)})
}

func (g *globals) bulkList() *cobra.Command {
	return g.listVerb("ls", cobra.NoArgs, "List bulk actions", "  keelson workflow bulk ls", func(s *session, _ []string, limit int) error {
		return printList(s, s.Bulks(s.ctx, s.namespace), limit, []any{"ID", "ACTION", "STATUS", "TREATED", "REFUSED", "CREATED"}, func(b *api.BulkInfo) []any {
			return []any{b.Bulk.Id, enumName(b.Bulk.Action, "ACTION_"), enumName(b.Status, "STATUS_"), b.Treated, b.Refused, stamp(b.CreatedAtMs)}
		})
	})
}

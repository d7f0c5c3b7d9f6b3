package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

func (g *globals) queueCommand() *cobra.Command {
	return noun("queue", "Push jobs, lease them, and look after dead letters",
		g.queuePush(), g.queuePop(), g.queueAck(), g.queueExtend(), g.queueRelease(), g.queueList(), g.queueInfo(), g.queueDead(), g.queueRedrive(),
		g.queueDiscard(), g.queueLeased(), g.queueEndLease())
}

func (g *globals) queuePush() *cobra.Command {
	var push api.Push
	var delay time.Duration
	cmd := g.verb("push QUEUE PAYLOAD", cobra.ExactArgs(2), "Add a job and print its id; a PAYLOAD of - is standard input",
		`  keelson queue push emails '{"to":"ada@example.com"}'
  keelson queue push emails reminder --delay 1h --priority 5`,
		func(s *session, args []string) (err error) {
			push.Queue, push.DelayMs = args[0], api.Millis(delay)
			if push.Payload, err = s.value(args[1]); err != nil {
				return err
			}
			result, err := s.apply(&api.Effect{Kind: &api.Effect_Push{Push: &push}})
			if err != nil {
				return err
			}
			return s.print(result.GetPush(), "%s", result.GetPush().GetJobId())
		})
	flags := cmd.Flags()
	flags.DurationVar(&delay, "delay", 0, "make the job ready only after this long")
	flags.Uint32Var(&push.Priority, "priority", 0, "0 to 255; higher goes first")
	flags.StringVar(&push.Route, "route", "", "where the job lives (default: anywhere)")
	flags.StringVar(&push.OrderKey, "order-key", "", "jobs with one order key are handed out one at a time, in order")
	flags.StringVar(&push.FairnessKey, "fairness-key", "", "ready jobs take turns by this key")
	// An SDK leaves the default out. To spell it out would make this another request under the same idempotency key.
	flags.Uint32Var(&push.MaxAttempts, "max-attempts", 0, fmt.Sprintf("leases before the job is a dead letter (default %d)", api.DefaultAttempts))
	flags.StringVar(&push.RunId, "run-id", "", "the run that the job becomes, if a worker starts workflows from the queue")
	return withIdempotencyKey(cmd)
}

func (g *globals) queuePop() *cobra.Command {
	var route string
	var lease, wait time.Duration
	cmd := g.verb("pop QUEUE", cobra.ExactArgs(1), "Lease a job, and print its lease and its payload", `  keelson queue pop emails --wait 1m
  keelson queue ack "$(keelson queue pop emails --json | jq -r .lease)"`,
		func(s *session, args []string) error {
			ctx, cancel := s.bounded(wait)
			defer cancel()
			jobs, err := s.Pop(ctx, s.namespace, &api.Pop{Queue: args[0], LeaseMs: api.Millis(lease), Route: route}, wait)
			if err != nil {
				return err
			}
			if len(jobs) == 0 {
				return fmt.Errorf("the queue %q has no job ready: --wait waits for one", args[0])
			}
			s.wrote = true
			job := jobs[0]
			return s.printFields(job, field{"lease", job.Lease}, field{"job", job.Id}, field{"attempt", job.Attempt},
				field{"last error", printable([]byte(job.LastError))}, field{"payload", printable(job.Payload)})
		})
	cmd.Flags().DurationVar(&lease, "lease", api.DefaultJobLease, "how long the job is yours")
	cmd.Flags().DurationVar(&wait, "wait", 0, "how long to wait for a job")
	cmd.Flags().StringVar(&route, "route", "", "take only a job that lives here")
	return cmd
}

func (g *globals) queueAck() *cobra.Command {
	return withIdempotencyKey(g.verb("ack LEASE", cobra.ExactArgs(1), "End a leased job for good", `  keelson queue ack "$LEASE"`,
		func(s *session, args []string) error {
			return s.perform(&api.Effect{Kind: &api.Effect_Ack{Ack: &api.Ack{Lease: args[0]}}})
		}))
}

func (g *globals) queueExtend() *cobra.Command {
	var lease time.Duration
	cmd := g.verb("extend LEASE", cobra.ExactArgs(1), "Keep a leased job for longer", `  keelson queue extend "$LEASE" --lease 5m`,
		func(s *session, args []string) error {
			return s.perform(&api.Effect{Kind: &api.Effect_Extend{Extend: &api.Extend{Lease: args[0], LeaseMs: api.Millis(lease)}}})
		})
	cmd.Flags().DurationVar(&lease, "lease", api.DefaultJobLease, "how long from now")
	return cmd
}

func (g *globals) queueRelease() *cobra.Command {
	var delay time.Duration
	var cause string
	cmd := g.verb("release LEASE", cobra.ExactArgs(1), "Give a leased job back", `  keelson queue release "$LEASE" --error "mailbox full" --delay 10m`,
		func(s *session, args []string) error {
			release := &api.Release{Lease: args[0], DelayMs: given(s, "delay", api.Millis(delay)), Error: cause}
			return s.perform(&api.Effect{Kind: &api.Effect_Release{Release: release}})
		})
	cmd.Flags().DurationVar(&delay, "delay", 0, "when the job is ready again (default: doubles with each attempt)")
	cmd.Flags().StringVar(&cause, "error", "", "why, for the next holder and the list of dead letters")
	return withIdempotencyKey(cmd)
}

func (g *globals) queueList() *cobra.Command {
	cmd := g.listVerb("ls [PREFIX]", cobra.MaximumNArgs(1), "List the queues that have jobs", "  keelson queue ls",
		func(s *session, args []string, limit int) error {
			queues := s.Queues(s.ctx, s.namespace, &api.ListQueues{Prefix: optional(args, 0), Limit: pageFor(limit)})
			return printList(s, queues, limit, []any{"QUEUE", "READY", "WAITING", "HELD", "LEASED", "DEAD", "OLDEST READY"}, queueCells)
		})
	cmd.Aliases = []string{"list"}
	return cmd
}

// queueCells is one row of "queue ls". Just after a split both halves count the other's jobs, so the counts are only upper bounds.
func queueCells(q *api.ListQueuesResult_Entry) []any {
	cells := []any{q.Queue}
	for _, count := range []uint64{q.Jobs.Ready, q.Jobs.Waiting, q.Jobs.Held, q.Jobs.Leased, q.Jobs.Dead} {
		if q.Jobs.Overcounted && count > 0 {
			cells = append(cells, fmt.Sprint("at most ", count))
		} else {
			cells = append(cells, count)
		}
	}
	return append(cells, stamp(q.OldestPushedAtMs))
}

func (g *globals) queueInfo() *cobra.Command {
	return g.verb("info QUEUE", cobra.ExactArgs(1), "Count a queue's jobs", "  keelson queue info emails", func(s *session, args []string) error {
		ctx, cancel := s.bounded(0)
		defer cancel()
		info, err := s.DescribeQueue(ctx, s.namespace, args[0])
		if err != nil {
			return err
		}
		return s.printFields(info, field{"ready", info.Ready}, field{"waiting", info.Waiting}, field{"held by a limit", unlessZero(info.Held)},
			field{"leased", info.Leased}, field{"dead", info.Dead})
	})
}

func (g *globals) queueDead() *cobra.Command {
	return g.listVerb("dead QUEUE", cobra.ExactArgs(1), "List the jobs that have used up their attempts",
		"  keelson queue dead emails",
		func(s *session, args []string, limit int) error {
			jobs := s.DeadLetters(s.ctx, s.namespace, &api.ListDead{Queue: args[0], Limit: pageFor(limit)})
			return printList(s, jobs, limit, []any{"JOB", "PUSHED", "ATTEMPTS", "LAST ERROR", "PAYLOAD"}, func(job *api.Job) []any {
				return []any{job.Id, stamp(job.PushedAtMs), job.Attempt, brief([]byte(job.LastError)), brief(job.Payload)}
			})
		})
}

func (g *globals) queueRedrive() *cobra.Command {
	return g.deadLetterVerb("redrive", "Make dead letters ready again", false)
}

func (g *globals) queueDiscard() *cobra.Command {
	return g.deadLetterVerb("discard", "Delete dead letters for good", true)
}

func (g *globals) deadLetterVerb(name, short string, discard bool) *cobra.Command {
	var all bool
	cmd := g.verb(name+" QUEUE [JOB...]", cobra.MinimumNArgs(1), short, "  keelson queue "+name+" emails 17@k3x9 23@b7\n  keelson queue "+name+" emails --all",
		func(s *session, args []string) error {
			ids := args[1:]
			if all == (len(ids) > 0) || slices.Contains(ids, "") {
				return errors.New("name the jobs, or say --all")
			}
			if all {
				ids = []string{""}
			}
			result, err := s.redrive(args[0], ids, discard)
			if s.wrote = result.Jobs > 0; err != nil && !s.wrote {
				return err
			}
			return errors.Join(s.print(result, "%d %s", result.Jobs, choose(discard, "discarded", "redriven")), err)
		})
	cmd.Flags().BoolVar(&all, "all", false, "every dead letter that the queue has now, even one that has come since you listed them")
	return cmd
}

// redrive takes "" for all jobs. It goes on past a job that is no dead letter, and stops at any other error.
func (s *session) redrive(queue string, ids []string, discard bool) (*api.RedriveResult, error) {
	sum := new(api.RedriveResult)
	var absent []error
	for i, id := range ids {
		ctx, cancel := s.bounded(0)
		result, err := s.Redrive(ctx, s.namespace, &api.Redrive{Queue: queue, JobId: id, Discard: discard})
		cancel()
		sum.Jobs, sum.More = sum.Jobs+result.Jobs, result.More
		switch {
		case err == nil:
		case len(ids) == 1:
			return sum, err
		case driver.Refusal(err).GetCode() == api.Code_CODE_NOT_FOUND:
			absent = append(absent, err)
		default:
			return sum, errors.Join(fmt.Errorf("at the job %s, with %d more left untried: %w", id, len(ids)-i-1, err), errors.Join(absent...))
		}
	}
	return sum, errors.Join(absent...)
}

func (g *globals) queueLeased() *cobra.Command {
	return g.listVerb("leased QUEUE", cobra.ExactArgs(1), "List the jobs that are leased, and until when", "  keelson queue leased emails",
		func(s *session, args []string, limit int) error {
			jobs := s.LeasedJobs(s.ctx, s.namespace, &api.ListLeased{Queue: args[0], Limit: pageFor(limit)})
			return printList(s, jobs, limit, []any{"JOB", "LEASED UNTIL", "ATTEMPT", "PAYLOAD"}, func(job *api.Job) []any {
				return []any{job.Id, stamp(job.LeaseEndsAtMs), job.Attempt, brief(job.Payload)}
			})
		})
}

func (g *globals) queueEndLease() *cobra.Command {
	var all bool
	cmd := g.verb("end-lease QUEUE [JOB]", cobra.RangeArgs(1, 2), "Take leased jobs from their holders, as if the leases had run out",
		"  keelson queue end-lease emails 17@k3x9\n  keelson queue end-lease emails --all   # as after revoking a consumer's token",
		func(s *session, args []string) error {
			if all == (optional(args, 1) != "") {
				return errors.New("name one job, or say --all")
			}
			if all {
				return s.endAllLeases(args[0])
			}
			return s.perform(&api.Effect{Kind: &api.Effect_EndLease{EndLease: &api.EndLease{Queue: args[0], JobId: args[1]}}})
		})
	cmd.Long = `End a job's lease. A holder that is still at work is not stopped, but it can no longer ack, extend or release.
The attempt counts, so a job that was on its last one becomes a dead letter.`
	cmd.Flags().BoolVar(&all, "all", false, "every leased job of the queue")
	return cmd
}

// endAllLeases goes through the leased jobs once. It names each lease, so that it spares a holder who has come since.
func (s *session) endAllLeases(queue string) error {
	defer s.paced()()
	var ended uint32
	for job, err := range pace(s, s.LeasedJobs(s.ctx, s.namespace, &api.ListLeased{Queue: queue})) {
		if err == nil {
			end := &api.EndLease{Queue: queue, JobId: job.Id, FencingToken: job.FencingToken}
			_, err = s.apply(&api.Effect{Kind: &api.Effect_EndLease{EndLease: end}})
		}
		if err == nil {
			ended++
		} else if driver.Refusal(err).GetCode() != api.Code_CODE_NOT_FOUND {
			return fmt.Errorf("after ending %s: %w", counted(int(ended), "lease"), err)
		}
	}
	return s.print(wrapperspb.UInt32(ended), "%s ended", counted(int(ended), "lease"))
}

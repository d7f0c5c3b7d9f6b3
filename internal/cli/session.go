package cli

import (
	"context"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

// connectTime is short, since a person who named the wrong address should hear of it soon.
// A --timeout of their own replaces it.
const connectTime = 3 * time.Second

// session is one run of a verb that talks to a cluster.
type session struct {
	*globals
	*driver.Driver
	cmd *cobra.Command
	// ctx lasts until the user interrupts. A single request goes under bounded().
	ctx context.Context
	out io.Writer
	// stalled, if set, ends ctx when a long answer has made no progress for the time-out.
	stalled *time.Timer
}

// verb makes a command that connects, then runs. Its use line gives the arguments' names.
func (g *globals) verb(use string, args cobra.PositionalArgs, short, example string, run func(s *session, args []string) error) *cobra.Command {
	return g.bareVerb(use, args, short, example, func(s *session, args []string) (err error) {
		if s.Driver, err = g.connect(s.ctx); err != nil {
			return err
		}
		defer s.Close()
		return run(s, args)
	})
}

// bareVerb is a verb whose session has no Driver.
func (g *globals) bareVerb(use string, args cobra.PositionalArgs, short, example string, run func(s *session, args []string) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Example: example,
		ValidArgsFunction: cobra.NoFileCompletions,
		Args: func(cmd *cobra.Command, given []string) error {
			if err := args(cmd, given); err != nil {
				return fmt.Errorf("%w\nusage: %s", err, cmd.UseLine())
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, given []string) error {
			return run(&session{globals: g, cmd: cmd, ctx: cmd.Context(), out: cmd.OutOrStdout()}, given)
		},
	}
}

func (g *globals) connect(ctx context.Context) (*driver.Driver, error) {
	patience := connectTime
	if g.timeout != defaultTimeout {
		patience = g.timeout
	}
	client, err := g.reach()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	d, err := driver.Connect(ctx, driver.Options{Addrs: driver.ParseAddrs(g.addr), Client: client})
	if driver.Refusal(err).GetCode() == api.Code_CODE_UNAVAILABLE {
		return nil, unreached(err)
	}
	return d, err
}

// sdkOptions connect the SDK as the session is connected.
func (s *session) sdkOptions() keelson.Options {
	return keelson.Options{Addr: s.Addr(), Namespace: s.namespace, Token: s.token, CA: s.ca, Certs: s.certs}
}

func unreached(err error) error {
	return fmt.Errorf("%w\nStart a node with `keelson dev`, or name one with --addr or KEELSON_ADDR", err)
}

// bounded is the context for a request that itself waits for up to wait.
func (s *session) bounded(wait time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(s.ctx, wait+s.timeout)
}

// paced makes the time-out apply to each wait for the next item of a sequence that goes through
// pace, however long the whole is, and however slowly the output is read.
func (s *session) paced() (stop func()) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	s.ctx, s.stalled = ctx, time.AfterFunc(s.timeout, func() { cancel(fmt.Errorf("no answer within %v", s.timeout)) })
	return func() {
		s.stalled.Stop()
		cancel(nil)
	}
}

func pace[T any](s *session, items iter.Seq2[T, error]) iter.Seq2[T, error] {
	if s.stalled == nil {
		return items
	}
	return func(yield func(T, error) bool) {
		for item, err := range items {
			if s.stalled.Stop(); !yield(item, err) {
				return
			}
			s.stalled.Reset(s.timeout)
		}
	}
}

// writer gives a verb the flag that makes its write apply once.
func writer(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("idempotency-key", "", "apply once, however often the command is run with this key")
	return cmd
}

func (s *session) do(cmd *api.Command) (*api.Reply, error) {
	ctx, cancel := s.bounded(0)
	defer cancel()
	cmd.Namespace = s.namespace
	cmd.IdempotencyKey, _ = s.cmd.Flags().GetString("idempotency-key") // empty for a verb without the flag
	return s.Do(ctx, cmd)
}

func (s *session) apply(effect *api.Effect) (*api.Result, error) {
	reply, err := s.do(&api.Command{Effects: []*api.Effect{effect}})
	if err != nil {
		return nil, err
	}
	return reply.Results[0], nil
}

// perform is apply for an effect that has nothing to tell.
func (s *session) perform(effect *api.Effect) error {
	if _, err := s.apply(effect); err != nil {
		return err
	}
	return s.print(&api.Empty{}, "")
}

func (s *session) ask(q *api.Query) (*api.Reply, error) {
	ctx, cancel := s.bounded(0)
	defer cancel()
	q.Namespace = s.namespace
	return s.Ask(ctx, q)
}

// interrupted drops the error with which Ctrl-C ends a verb that runs until then.
func (s *session) interrupted(err error) error {
	if s.ctx.Err() != nil {
		return nil
	}
	return err
}

// value is an argument's bytes, or those of standard input for "-".
func (s *session) value(arg string) ([]byte, error) {
	if arg != "-" {
		return []byte(arg), nil
	}
	data, err := io.ReadAll(io.LimitReader(s.cmd.InOrStdin(), api.MaxCommandBytes+1))
	if len(data) > api.MaxCommandBytes {
		return nil, fmt.Errorf("standard input has more than the %d bytes that one request can hold", api.MaxCommandBytes)
	}
	return data, err
}

// given is a flag's value, or nil if the user left the flag out.
func given[T any](s *session, flag string, value T) *T {
	if !s.cmd.Flags().Changed(flag) {
		return nil
	}
	return &value
}

func consistency(stale bool) api.Consistency {
	if stale {
		return api.Consistency_CONSISTENCY_STALE
	}
	return api.Consistency_CONSISTENCY_LINEARIZABLE
}

// parseTime takes a time such as 2027-01-04T16:00:00Z, or a duration such as 10m for that long ago.
func parseTime(text string) (ms int64, err error) {
	if text == "" {
		return 0, nil
	}
	if ago, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(-ago).UnixMilli(), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("%q is neither a time such as 2027-01-04T16:00:00Z nor an age such as 10m", text)
	}
	return at.UnixMilli(), nil
}

// listVerb is a verb that lists, up to --limit.
func (g *globals) listVerb(use string, args cobra.PositionalArgs, short, example string, run func(s *session, args []string, limit int) error) *cobra.Command {
	var limit uint32
	cmd := g.verb(use, args, short, example, func(s *session, args []string) error {
		defer s.paced()()
		return run(s, args, int(limit))
	})
	cmd.Flags().Uint32Var(&limit, "limit", api.DefaultPage, "list at most this many; 0 for all")
	return cmd
}

// pageFor is the page size that shows whether there are more items than limit.
func pageFor(limit int) uint32 {
	return uint32(choose(limit == 0, api.MaxPage, min(limit+1, api.MaxPage)))
}

// optional is args[i], or "" if there are fewer.
func optional(args []string, i int) string {
	if i >= len(args) {
		return ""
	}
	return args[i]
}

func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

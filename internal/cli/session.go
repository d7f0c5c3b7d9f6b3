package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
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
	// wrote is set once a change has been made. No failure after that may say "not applied".
	wrote bool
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
	d, err := driver.Connect(ctx, driver.Options{Addrs: driver.ParseAddrs(g.addr), Client: client, OneConnection: true})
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

var errTimedOut = errors.New("--timeout has passed, and `keelson cluster status` shows what the cluster waits for")

// bounded is the context for a request that itself waits for up to wait.
func (s *session) bounded(wait time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(s.ctx, wait+s.timeout, errTimedOut)
}

// paced makes the time-out apply to each wait for the next item, and not to the whole of a long answer,
// however slowly the output is read. The items must go through pace.
func (s *session) paced() (stop func()) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	s.ctx, s.stalled = ctx, time.AfterFunc(s.timeout, func() { cancel(fmt.Errorf("no answer within %v", s.timeout)) })
	return func() {
		s.stalled.Stop()
		cancel(nil)
	}
}

// pace stops the time-out of a paced session while each item is dealt with, and then starts it afresh.
func pace[T any](s *session, items iter.Seq2[T, error]) iter.Seq2[T, error] {
	if s.stalled == nil {
		return items
	}
	return func(yield func(T, error) bool) {
		for item, err := range items {
			s.stalled.Stop()
			if !yield(item, err) {
				return
			}
			s.stalled.Reset(s.timeout)
		}
	}
}

// do sends a command by Driver.DoInTurn or Driver.Transact.
func (s *session) do(cmd *api.Command, send func(context.Context, *api.Command, *driver.Turn) (*api.Reply, error)) (*api.Reply, error) {
	ctx, cancel := s.bounded(0)
	defer cancel()
	cmd.Namespace = s.namespace
	cmd.IdempotencyKey, _ = s.cmd.Flags().GetString("idempotency-key") // empty for a verb without the flag
	reply, err := send(ctx, cmd, nil)
	s.wrote = s.wrote || err == nil
	return reply, err
}

func (s *session) apply(effect *api.Effect) (*api.Result, error) {
	reply, err := s.do(&api.Command{Effects: []*api.Effect{effect}}, s.DoInTurn)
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

// unlessInterrupted drops the error with which Ctrl-C ends a verb that runs until then.
func (s *session) unlessInterrupted(err error) error {
	if s.ctx.Err() != nil {
		return nil
	}
	return err
}

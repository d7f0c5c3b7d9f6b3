package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// A command is made by one of these, which give it a session to run in.

// noun groups verbs. A verb that it does not have is an error, and not a request for help.
func noun(use, short string, verbs ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(verbs...)
	return cmd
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

// guardFlags are refused if they are given and empty.
var guardFlags = []string{"idempotency-key", "key", "uid", "namespace", "route", "workflow", "order-key", "run-id", "id", "start", "since", "at", "s3-endpoint", "s3-profile", "s3-region"}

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
			// An unset shell variable would otherwise take away the very protection that the flag asks for.
			for _, name := range guardFlags {
				if flag := cmd.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
					return fmt.Errorf("--%s is empty: give it a value, or leave it out", name)
				}
			}
			s := &session{globals: g, cmd: cmd, ctx: cmd.Context(), out: escaping{cmd.OutOrStdout()}}
			err := run(s, given)
			if err != nil && s.wrote && !driver.Refusal(err).GetOutcomeUnknown() {
				return afterWrite{err}
			}
			return err
		},
	}
}

// listVerb is a verb that lists, up to --limit. Only a person is spared a long list unasked, since a script would take the part for the whole.
func (g *globals) listVerb(use string, args cobra.PositionalArgs, short, example string, run func(s *session, args []string, limit int) error) *cobra.Command {
	var limit uint32
	cmd := g.verb(use, args, short, example, func(s *session, args []string) error {
		defer s.paced()()
		if !s.cmd.Flags().Changed("limit") && !s.json && isTerminal(s.cmd.OutOrStdout()) {
			return run(s, args, api.DefaultPage)
		}
		return run(s, args, int(limit))
	})
	cmd.Flags().Uint32Var(&limit, "limit", 0, fmt.Sprintf("list at most this many; 0 for all (default: all, but %d in a table on a terminal)", api.DefaultPage))
	return cmd
}

// pageFor is the page size that shows whether there are more items than limit.
func pageFor(limit int) uint32 {
	if limit == 0 {
		return api.MaxPage
	}
	return uint32(min(limit+1, api.MaxPage))
}

// withIdempotencyKey gives a verb the flag that makes its write apply once.
func withIdempotencyKey(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("idempotency-key", "", "apply once, however often the command is run with this key")
	return cmd
}

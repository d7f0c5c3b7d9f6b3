package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

func (g *globals) workflowUpdate() *cobra.Command {
	var update signalFlags
	cmd := g.verb("update RUN NAME [PAYLOAD]", cobra.RangeArgs(2, 3),
		"Send a run an update, and print its answer; fail if it is rejected; a PAYLOAD of - is standard input",
		`  keelson workflow update tender-7 accept Northway --id offer-17
  keelson workflow update cart-7 add lamp --start cart --input '{}' --timeout 5s`,
		func(s *session, args []string) error {
			update.UpdateId = cmp.Or(update.UpdateId, rand.Text())
			sent, err := update.send(s, args)
			if err != nil && !s.cmd.Flags().Changed("id") {
				return driver.WithoutCopies(err)
			} else if err != nil {
				return err
			}
			ctx, cancel := s.waitingForRun()
			defer cancel()
			outcome, err := s.AwaitUpdate(ctx, s.namespace, &update.Signal)
			if err != nil {
				s.wrote = sent.GetStarted() || driver.Refusal(err) == nil // A refusal says whether the update itself may have applied.
				return err
			}
			if outcome.Failure != nil {
				return errors.Join(s.print(outcome, ""), fmt.Errorf("run %q has rejected the update: %s", update.RunId, failureText(outcome.Failure)))
			}
			return s.printValue(outcome, outcome.Result)
		})
	cmd.Flags().StringVar(&update.UpdateId, "id", "", "makes it safe to repeat: a second update with this name and id gets the first one's outcome")
	return update.addTo(cmd)
}

// signalFlags are those that the verbs for a signal and an update share.
type signalFlags struct {
	api.Signal
	workflow, input string
}

func (f *signalFlags) addTo(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&f.workflow, "start", "", "start a run of this `workflow` if there is no live one to read the "+cmd.Name())
	cmd.Flags().StringVar(&f.input, "input", "", "the input of that run; - is standard input")
	return withUID(cmd)
}

func (f *signalFlags) send(s *session, args []string) (_ *api.SignalResult, err error) {
	f.RunId, f.Name, f.Uid = args[0], args[1], s.uid()
	if f.Payload, err = s.valueIfAny(args[2:]); err != nil {
		return nil, err
	}
	if f.workflow != "" || f.input != "" {
		if f.input == "-" && optional(args, 2) == "-" {
			return nil, errors.New("the payload and --input cannot both come from standard input")
		}
		f.Start = &api.Start{Workflow: f.workflow}
		if f.Start.Input, err = s.valueIfAny([]string{f.input}); err != nil {
			return nil, err
		}
	}
	result, err := s.apply(&api.Effect{Kind: &api.Effect_Signal{Signal: &f.Signal}})
	return result.GetSignal(), err
}

// waitingForRun gives a context that only a time-out from the user ends. The default one is for a request, and not for a run.
func (s *session) waitingForRun() (context.Context, context.CancelFunc) {
	if s.cmd.Flags().Changed("timeout") {
		return s.bounded(0)
	}
	return s.bounded(api.MaxDuration)
}

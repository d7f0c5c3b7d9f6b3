package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// resumesAtOnce lets many resumes share each commit.
const resumesAtOnce = 512

func (g *globals) workflowRelease() *cobra.Command {
	var workflow string
	cmd := g.verb("release", cobra.NoArgs, "Resume all runs whose idempotency keys a restore, a recovery or a vouch has put in doubt",
		"  keelson workflow release --workflow booking",
		func(s *session, _ []string) error {
			// This comes first, so that no run is paused behind the list.
			s.wrote = true // A failure may leave some partitions released.
			release, err := s.ReleaseRuns(s.ctx, s.namespace, workflow, s.timeout)
			if err != nil {
				return err
			}
			defer s.paced()()
			released, err := s.resumeDoubted(pace(s, release.Paused(s.ctx)))
			if err != nil {
				return fmt.Errorf("after %s had been released: %w", counted(released, "run"), err)
			}
			if len(release.Missed) > 0 {
				return fmt.Errorf("released %s in the partitions that answered, but partitions %v did not, so run this again when they are back: %w",
					counted(released, "run"), release.Missed, release.Why)
			}
			return s.print(&api.Empty{}, "released %s, and no more will be paused over the losses so far, unless their keys may be new", counted(released, "run"))
		})
	cmd.Long = `Resume all runs of a namespace whose idempotency keys a restore, a recovery or a vouch has put in doubt.

Such a run is paused before a call, since it may have taken another path than the one that was lost. Once it is
released, its calls have their old keys. That is right if a call of one name always asks for the same thing, such as a
booking's one charge. It is wrong for a charge for each signal, unless the signals have come again in their old order.

Runs whose keys may be new stay paused: see docs/backup.md. If some partitions do not answer within --timeout,
it names them and exits with 3. Run it again when they are back.`
	cmd.Flags().StringVar(&workflow, "workflow", "", "only runs of this workflow")
	return cmd
}

// resumeDoubted resumes those of the runs whose keys are in doubt, and counts them. After a failure it begins no more.
func (s *session) resumeDoubted(paused iter.Seq2[*api.RunInfo, error]) (int, error) {
	var resumed atomic.Int64
	var unlisted error
	resumes, failed := errgroup.WithContext(context.Background())
	resumes.SetLimit(resumesAtOnce)
	for run, err := range paused {
		if unlisted = err; err != nil || failed.Err() != nil {
			break
		}
		if !run.HasKeyInDoubt() {
			continue
		}
		resume := &api.Control{RunId: run.RunId, Uid: run.Uid, Action: api.Control_ACTION_RESUME, Reason: api.KeyInDoubtCode}
		resumes.Go(func() error {
			ctx, cancel := s.bounded(0)
			defer cancel()
			_, err := s.Do(ctx, &api.Command{Namespace: s.namespace, Effects: []*api.Effect{{Kind: &api.Effect_Control{Control: resume}}}})
			if err == nil {
				resumed.Add(1)
			} else if driver.Refusal(err).GetCode() == api.Code_CODE_WRONG_STATUS {
				return nil // It has ended since it was listed.
			}
			return err
		})
	}
	err := cmp.Or(resumes.Wait(), unlisted)
	return int(resumed.Load()), err
}

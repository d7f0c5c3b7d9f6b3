package cli

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
)

// tellEvery keeps a short wait silent, and a long one readable.
const tellEvery = 2 * time.Second

func (g *globals) clusterWait() *cobra.Command {
	var atMost time.Duration
	cmd := g.bareVerb("wait", cobra.NoArgs, "Wait until every replica has caught up, so that any one node may stop",
		"  for db in db1 db2 db3; do ssh $db systemctl restart keelson && keelson cluster wait || break; done",
		func(s *session, _ []string) error {
			ctx, cancel := context.WithTimeout(s.ctx, atMost)
			defer cancel()
			s.ctx = ctx
			look := func(context.Context) (*api.ClusterStatus, error) { return s.fetchStatus() }
			tell := s.waitTeller(time.Now)
			err := directory.AwaitCaughtUp(ctx, look, tell)
			if err == nil { // Trying every link costs the nodes more, so it comes last.
				err = directory.AwaitCaughtUp(ctx, s.lookAtLinks, tell)
			}
			if err != nil {
				amiss := cmp.Or(driver.Refusal(err).GetMessage(), err.Error())
				return api.Errorf(api.Code_CODE_UNAVAILABLE, "the cluster has not caught up, so stop no node yet: %s", amiss)
			}
			return s.print(&api.Empty{}, "every replica has caught up")
		})
	cmd.Flags().DurationVar(&atMost, "at-most", 10*time.Minute, "fail if it takes longer")
	return cmd
}

// lookAtLinks is a look at the cluster that fails while two replicas of a group cannot reach each other.
func (s *session) lookAtLinks(context.Context) (*api.ClusterStatus, error) {
	status, err := administer(s, func(c apiconnect.ClusterClient, ctx context.Context, empty *api.Empty) (*api.ClusterStatus, error) {
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(api.CheckLinksHeader, "true")
		return c.Status(ctx, empty)
	}, &api.Empty{})
	if err != nil {
		return nil, err
	}
	return status, directory.CheckLinked(status)
}

// waitTeller says what a wait is for, when that has changed. People get it on standard error, so that
// what a script reads from standard output does not depend on how long the wait took.
func (s *session) waitTeller(now func() time.Time) func(amiss error) {
	shown, shownAt := "", now()
	return func(amiss error) {
		if amiss.Error() != shown && now().Sub(shownAt) >= tellEvery {
			shown, shownAt = amiss.Error(), now()
			if s.json {
				_ = printJSON(s.out, &api.Operation{Kind: "wait", Waiting: shown}) // the last line reports a broken output
			} else {
				s.cmd.PrintErrln("not yet:", shown)
			}
		}
	}
}

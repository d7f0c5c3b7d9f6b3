package cli

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/transport"
)

func (g *globals) versionCommand() *cobra.Command {
	return g.bareVerb("version", cobra.NoArgs, "Show this program's build, and the formats that it knows", "  keelson version",
		func(s *session, _ []string) error {
			version, commit := format.Build()
			return s.printFields(&api.Build{Version: version, Commit: commit, NewestFormat: format.Newest},
				field{"version", version}, field{"commit", commit}, field{"go", runtime.Version()},
				field{"formats", fmt.Sprint(format.Oldest, " to ", format.Newest)}, field{"protocol", transport.Protocol})
		})
}

func (g *globals) clusterUpgrade() *cobra.Command {
	var force bool
	cmd := g.bareVerb("upgrade FORMAT", cobra.ExactArgs(1), "Go on to a newer format, once every node runs a build that knows it",
		"  keelson cluster upgrade 2 --force",
		func(s *session, args []string) error {
			to, err := number("format", args[0])
			if err != nil {
				return err
			}
			if !force {
				return errors.New("after this, no node can go back to a build without that format: confirm with --force")
			}
			layout, err := administer(s, apiconnect.ClusterClient.Upgrade, &api.Upgrade{Format: to})
			if err != nil {
				return err
			}
			if err := s.awaitStatus("not every group has the format yet", func(status *api.ClusterStatus) bool { return hasFormat(status, to) }); err != nil {
				return err
			}
			return s.print(layout, "the cluster has format %d", to)
		})
	cmd.Long = `A new build keeps to the cluster's format, so it can be tried on some nodes or on all, and taken back.
This ends that time. It is refused unless every node answers and knows the format.`
	cmd.Flags().BoolVar(&force, "force", false, "confirm")
	return cmd
}

func hasFormat(status *api.ClusterStatus, format uint32) bool {
	return !slices.ContainsFunc(status.Layout.Partitions, func(p *api.Partition) bool { return leaderOf(status, p.Id).GetFormat() < format })
}

// leaderOf is nil if the partition has no leader.
func leaderOf(status *api.ClusterStatus, partition uint32) *api.ReplicaStatus {
	for _, n := range status.Nodes {
		for _, r := range n.Replicas {
			if r.Partition == partition && r.Leads() {
				return r
			}
		}
	}
	return nil
}

// awaitStatus follows a change that should be quick, and goes on by itself if it is not.
func (s *session) awaitStatus(amiss goesOn, done func(*api.ClusterStatus) bool) error {
	for began := time.Now(); time.Since(began) < 2*s.timeout; {
		select {
		case <-time.After(followEvery):
		case <-s.ctx.Done():
			return goesOn("interrupted")
		}
		if status, err := administer(s, apiconnect.ClusterClient.Status, &api.Empty{}); err == nil && done(status) {
			return nil
		}
	}
	return amiss
}

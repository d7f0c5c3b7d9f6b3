package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/base/format"
)

func (g *globals) clusterUpgrade() *cobra.Command {
	var force bool
	cmd := g.bareVerb("upgrade FORMAT", cobra.ExactArgs(1), "Go on to a newer format, once every node runs a build that knows it",
		fmt.Sprintf("  keelson cluster upgrade %d --force", format.Newest),
		func(s *session, args []string) error {
			to, err := parseNumber("format", args[0])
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
			upgraded := func(status *api.ClusterStatus) bool { return hasFormat(status, to) }
			if err := s.awaitStatus("not every group has the format yet", upgraded); err != nil {
				return err
			}
			return s.print(layout, "the cluster has format %d", to)
		})
	cmd.Long = `Go on to a newer format, after which no node can go back to an older build.
It is refused unless every node answers and knows the format. Follow docs/upgrades.md.`
	cmd.Flags().BoolVar(&force, "force", false, "confirm")
	return cmd
}

func hasFormat(status *api.ClusterStatus, format uint32) bool {
	return !slices.ContainsFunc(status.Layout.Partitions, func(p *api.Partition) bool { return leaderOf(status, p.Id).GetFormat() < format })
}

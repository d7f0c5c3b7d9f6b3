package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

const refuseHelp = `Have a partition answer the command that has killed its nodes with an error, and apply the rest of that entry.

"keelson cluster status" names the entry. If a replica may have applied it, this says why and changes nothing,
unless --force is given. See docs/recovery.md.`

func (g *globals) clusterRefuse() *cobra.Command {
	var wish api.Refuse
	cmd := g.bareVerb("refuse PARTITION ENTRY", cobra.ExactArgs(2), "Refuse the command that has killed a partition's replicas, and reopen them",
		"  keelson cluster refuse 3 18042",
		func(s *session, args []string) (err error) {
			if wish.Partition, err = parseNumber("partition", args[0]); err != nil {
				return err
			}
			if wish.Index, err = strconv.ParseUint(args[1], 10, 64); err != nil {
				return fmt.Errorf("%q is not the index of an entry", args[1])
			}
			quarantine, err := administerSlowly(s, apiconnect.ClusterClient.Refuse, &wish)
			if err != nil {
				return err
			}
			return s.print(quarantine, "partition %d refuses %s, in entry %d, and its replicas are being reopened",
				wish.Partition, quarantine.Description, wish.Index)
		})
	cmd.Long = refuseHelp
	cmd.Flags().BoolVar(&wish.Force, "force", false, "go ahead even if something that was acknowledged may be lost")
	return cmd
}

func (g *globals) clusterReopen() *cobra.Command {
	return g.bareVerb("reopen PARTITION", cobra.ExactArgs(1), "Let quarantined replicas try their entry again, as after a fix of the build",
		"  keelson cluster reopen 3",
		func(s *session, args []string) error {
			partition, err := parseNumber("partition", args[0])
			if err != nil {
				return err
			}
			layout, err := administer(s, apiconnect.ClusterClient.Reopen, &api.Reopen{Partition: partition})
			if err != nil {
				return err
			}
			return s.print(layout, "the replicas of partition %d are being reopened", partition)
		})
}

package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
)

func (g *globals) clusterCommand() *cobra.Command {
	return noun("cluster", "Found, inspect, configure and reshape the cluster",
		g.clusterInit(), g.clusterStatus(), g.clusterWait(), g.clusterConfigure(), g.clusterVouch(), g.clusterRecover(), g.clusterUpgrade(),
		g.clusterDrain(), g.clusterUndrain(), g.clusterRemove(), g.clusterSplit(), g.clusterReplicas(), g.clusterRefuse(), g.clusterReopen())
}

func (g *globals) clusterInit() *cobra.Command {
	var init api.Init
	cmd := g.bareVerb("init", cobra.NoArgs, "Found a cluster on running, empty nodes",
		"  keelson cluster init --addr db1:7420,db2:7420,db3:7420 --partitions 4",
		func(s *session, _ []string) error {
			init.Addrs = s.founders(init.Addrs)
			layout, err := administerSlowly(s, apiconnect.ClusterClient.Init, &init)
			if err != nil {
				return err
			}
			return s.print(layout, "founded %s, %s of each", summary(layout), counted(len(layout.Partitions[0].Nodes), "replica"))
		})
	listVar(cmd.Flags(), &init.Addrs, "nodes", foundersUsage)
	cmd.Flags().Uint32Var(&init.Partitions, "partitions", 1, "partitions")
	// With all leaders in one zone, the p99 of a step across partitions was 1 to 10 ms lower with 2 ms between zones, and 13
	// to 36 ms lower with 10 ms. It is off so that every zone's nodes are used, and a lost zone interrupts only its share of
	// the partitions. Turn it on if zones are far apart and most workers are in one. See journal/design/zones.md.
	listVar(cmd.Flags(), &init.LeaderZones, "leader-zones", "the zones in which partitions should be led (default: all alike)")
	cmd.Flags().Uint32Var(&init.Replicas, "replicas", 0, "replicas of each partition: 1 on one node, else 3 or 5 (default 3, given three nodes)")
	return cmd
}

const foundersUsage = "every node, by the address that it advertises (default: those at --addr)"

// founders gives the nodes of a new cluster, and turns to the first unless --addr is given. A lone
// address is left out: that node knows what it advertises, which need not be what it was called.
func (s *session) founders(named []string) []string {
	if addrs := driver.ParseAddrs(s.addr); len(named) == 0 && len(addrs) > 1 {
		named = addrs
	}
	if len(named) > 0 && !s.cmd.Flags().Changed("addr") {
		s.addr = named[0]
	}
	s.awaitStart()
	return named
}

func summary(layout *api.Layout) string {
	return fmt.Sprintf("cluster %s: %s, %s", layout.ClusterId, counted(len(layout.Nodes), "node"), counted(len(layout.DataPartitions()), "partition"))
}

func (g *globals) clusterVouch() *cobra.Command {
	var partition uint32
	var force, all, salvage bool
	var without []uint
	var cmd *cobra.Command
	cmd = g.bareVerb("vouch", cobra.NoArgs, "Let rebooted replicas go on without the peers that they wait for",
		"  keelson cluster vouch --all\n  keelson cluster vouch --all --without 3,6 --force\n"+
			"  keelson cluster vouch --addr db2:7420 --force\n  keelson cluster vouch --addr db2:7420 --partition 3 --force",
		func(s *session, _ []string) error {
			if all {
				return s.vouchAll(without, force)
			}
			if cmd.Flags().Changed("without") {
				return errors.New("--without needs --all: see what `keelson cluster vouch --all` would do")
			}
			named := cmd.Flags().Changed("addr") || os.Getenv("KEELSON_ADDR") != ""
			if !force || !named || len(driver.ParseAddrs(s.addr)) != 1 {
				return errors.New("vouching for an old disk loses data: read the risks in --help, name one node with --addr, and confirm with --force; or see what --all would do")
			}
			vouch := api.Vouch{Salvage: salvage}
			if cmd.Flags().Changed("partition") {
				vouch.Partition = &partition
			}
			return s.vouch(&vouch)
		})
	cmd.Long = `After a reboot, a replica waits to hear from its peers, because its disk might be an old copy.
Vouching tells the node at --addr that it is not. If that is wrong, acknowledged writes may be lost.

With --all it is for every group that waits only for silent nodes, as after a power cut. Without --force that
changes nothing, and says what is at risk. With it, name the silent nodes in --without.

On a node that has stopped its replicas because the cluster has two histories, it starts them again.

` + salvageRisk + oldDiskRisk
	cmd.Flags().Uint32Var(&partition, "partition", 0, "only this partition; 0 is the directory")
	cmd.Flags().BoolVar(&force, "force", false, "confirm")
	cmd.Flags().BoolVar(&all, "all", false, "every group of the cluster that waits only for silent nodes")
	cmd.Flags().UintSliceVar(&without, "without", nil, "with --all: the ids of those nodes")
	cmd.Flags().BoolVar(&salvage, "salvage", false, "do not wait for other partitions, since no copy of one is left")
	cmd.MarkFlagsMutuallyExclusive("all", "salvage")
	cmd.MarkFlagsMutuallyExclusive("all", "partition")
	cmd.MarkFlagsMutuallyExclusive("without", "partition")
	return cmd
}

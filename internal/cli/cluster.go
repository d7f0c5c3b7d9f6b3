package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"text/tabwriter"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/driver"
)

func clusterCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{Use: "cluster", Short: "Found, inspect and configure the cluster"}
	cmd.AddCommand(clusterInit(g), clusterStatus(g), clusterConfigure(g), clusterVouch(g))
	return cmd
}

// administer makes one call of the Cluster service on the first node that takes it, and prints the answer.
func administer[Request any, Response proto.Message](
	cmd *cobra.Command, g *globals, call func(apiconnect.ClusterClient, context.Context, Request) (Response, error),
	request Request, show func(io.Writer, Response),
) error {
	err := errors.New("--addr names no node")
	for _, addr := range driver.ParseAddrs(g.addr) {
		var response Response
		response, err = call(apiconnect.NewClusterClient(http.DefaultClient, "http://"+addr), cmd.Context(), request)
		switch {
		case err == nil && g.json:
			fmt.Fprintln(cmd.OutOrStdout(), protojson.Format(response))
			return nil
		case err == nil:
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			show(table, response)
			return table.Flush()
		case connect.IsWireError(err):
			return errors.Unwrap(err)
		}
	}
	return err
}

func clusterInit(g *globals) *cobra.Command {
	var init api.Init
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Found a cluster on running, empty nodes",
		Example: `  keelson cluster init --addr db1:7420 --nodes db1:7420,db2:7420,db3:7420 --partitions 4`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(init.Addrs) > 0 && !cmd.Flags().Changed("addr") {
				g.addr = init.Addrs[0]
			}
			return administer(cmd, g, apiconnect.ClusterClient.Init, &init, func(w io.Writer, layout *api.Layout) {
				fmt.Fprintf(w, "founded cluster %s: %d nodes, %d partitions\n", layout.ClusterId, len(layout.Nodes), len(layout.DataPartitions()))
			})
		},
	}
	cmd.Flags().StringSliceVar(&init.Addrs, "nodes", nil, "every node, by the address that it advertises (default: only the one at --addr)")
	cmd.Flags().Uint32Var(&init.Partitions, "partitions", 1, "partitions")
	cmd.Flags().Uint32Var(&init.Replicas, "replicas", 0, "replicas of each partition: 1, 3 or 5 (default 3, given three nodes)")
	return cmd
}

func clusterStatus(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show every replica, and what it waits for",
		Example: `  keelson cluster status --json`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return administer(cmd, g, apiconnect.ClusterClient.Status, &api.Empty{}, showStatus)
		},
	}
}

func showStatus(w io.Writer, status *api.ClusterStatus) {
	layout := status.Layout
	fmt.Fprintf(w, "cluster %s: %d nodes, %d partitions\n\n", layout.ClusterId, len(layout.Nodes), len(layout.DataPartitions()))
	fmt.Fprintln(w, "PARTITION\tSLOTS\tNODE\tADDRESS\tROLE\tTERM\tAPPLIED\tPROBLEM")
	nodes := map[uint32]*api.NodeStatus{}
	for _, node := range status.Nodes {
		nodes[node.Node.GetId()] = node
	}
	for _, p := range layout.Partitions {
		name := fmt.Sprintf("%d\t%d-%d", p.Id, p.Slot, p.SlotEnd-1)
		if p.Slot == api.DirectorySlot {
			name = "directory\t"
		}
		for _, id := range slices.Sorted(slices.Values(p.Nodes)) {
			replica := &api.ReplicaStatus{Role: "unreachable", Problem: nodes[id].GetError()}
			for _, r := range nodes[id].GetReplicas() {
				if r.Partition == p.Id {
					replica = r
				}
			}
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%d\t%d\t%s\n", name, id, layout.Addr(id), replica.Role, replica.Term, replica.AppliedIndex, replica.Problem)
		}
	}
}

func clusterConfigure(g *globals) *cobra.Command {
	var change api.Configure
	settings := []struct {
		name, usage string
		change      **int64
		value       func(*api.Settings) int64
	}{
		{"watch-window", "how far back a watch can resume", &change.WatchWindowMs, (*api.Settings).GetWatchWindowMs},
		{"idempotency-retention", "how long an idempotency key is remembered", &change.IdempotencyRetentionMs, (*api.Settings).GetIdempotencyRetentionMs},
		{"run-retention", "how long a run is kept after it has ended", &change.RunRetentionMs, (*api.Settings).GetRunRetentionMs},
		{"stream-retention", "how long records are kept, unless their stream says otherwise; 0 is for ever", &change.StreamRetentionMs, (*api.Settings).GetStreamRetentionMs},
	}
	cmd := &cobra.Command{
		Use:     "configure",
		Short:   "Change settings, and show them all",
		Example: `  keelson cluster configure --watch-window 1h --run-retention 168h`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, s := range settings {
				if d, _ := cmd.Flags().GetDuration(s.name); cmd.Flags().Changed(s.name) {
					*s.change = new(d.Milliseconds())
				}
			}
			return administer(cmd, g, apiconnect.ClusterClient.Configure, &change, func(w io.Writer, now *api.Settings) {
				for _, s := range settings {
					fmt.Fprintf(w, "%s\t%s\n", s.name, time.Duration(s.value(now))*time.Millisecond)
				}
			})
		},
	}
	for _, s := range settings {
		cmd.Flags().Duration(s.name, 0, s.usage)
	}
	return cmd
}

func clusterVouch(g *globals) *cobra.Command {
	var (
		vouch api.Vouch
		force bool
	)
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Let a replica go on without the peers that it waits for",
		Long: `After a reboot, a replica waits to hear from its peers, because its disk might be an old copy.
Vouching tells the node at --addr that it is not. If that is wrong, acknowledged writes may be lost.`,
		Example: `  keelson cluster vouch --addr db2:7420 --partition 3 --force`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !force || len(driver.ParseAddrs(g.addr)) != 1 {
				return errors.New("vouching for an old disk loses data: name one node with --addr, and confirm with --force")
			}
			return administer(cmd, g, apiconnect.ClusterClient.Vouch, &vouch, func(io.Writer, *api.Empty) {})
		},
	}
	cmd.Flags().Uint32Var(&vouch.Partition, "partition", 0, "the partition; 0 is the directory")
	cmd.Flags().BoolVar(&force, "force", false, "confirm")
	_ = cmd.MarkFlagRequired("partition") // fails only for an unknown flag
	return cmd
}

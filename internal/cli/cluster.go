package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/driver"
)

// These verbs use no Driver, since they must also work on a node that belongs to no cluster yet.

func (g *globals) clusterCommand() *cobra.Command {
	return noun("cluster", "Found, inspect and configure the cluster", g.clusterInit(), g.clusterStatus(), g.clusterConfigure(), g.clusterVouch())
}

// administer makes a call of the Cluster service on one node after the other, until one answers.
// Each gets an equal share of the time-out, so that a frozen one cannot use it up.
func administer[Request, Response any](
	s *session, call func(apiconnect.ClusterClient, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	addrs := driver.ParseAddrs(s.addr)
	if err := driver.CheckAddrs(addrs); err != nil {
		return response, err
	}
	silence := api.Errorf(api.Code_CODE_UNAVAILABLE, "--addr names no node")
	for _, addr := range addrs {
		ctx, cancel := context.WithTimeout(s.ctx, s.timeout/time.Duration(len(addrs)))
		response, err = call(apiconnect.NewClusterClient(http.DefaultClient, "http://"+addr), ctx, request)
		if cancel(); err == nil {
			return response, nil
		}
		if refusal := driver.WireRefusal(err); refusal != nil {
			refusal.OutcomeUnknown = refusal.OutcomeUnknown || silence.OutcomeUnknown
			return response, refusal
		}
		if dial, ok := errors.AsType[*net.OpError](err); !ok || dial.Op != "dial" {
			silence.OutcomeUnknown = true
		}
		silence.Message = fmt.Sprintf("no answer from %s: %v", addr, errors.Unwrap(err))
	}
	return response, unreached(silence)
}

func (g *globals) clusterInit() *cobra.Command {
	var init api.Init
	cmd := g.bareVerb("init", cobra.NoArgs, "Found a cluster on running, empty nodes",
		"  keelson cluster init --nodes db1:7420,db2:7420,db3:7420 --partitions 4",
		func(s *session, _ []string) error {
			if len(init.Addrs) > 0 && !s.cmd.Flags().Changed("addr") {
				s.addr = init.Addrs[0]
			}
			layout, err := administer(s, apiconnect.ClusterClient.Init, &init)
			if err != nil {
				return err
			}
			return s.print(layout, "founded %s", summary(layout))
		})
	cmd.Flags().StringSliceVar(&init.Addrs, "nodes", nil, "every node, by the address that it advertises (default: only the one at --addr)")
	cmd.Flags().Uint32Var(&init.Partitions, "partitions", 1, "partitions")
	cmd.Flags().Uint32Var(&init.Replicas, "replicas", 0, "replicas of each partition: 1, 3 or 5 (default 3, given three nodes)")
	return cmd
}

func summary(layout *api.Layout) string {
	return fmt.Sprintf("cluster %s: %d nodes, %d partitions", layout.ClusterId, len(layout.Nodes), len(layout.DataPartitions()))
}

func (g *globals) clusterStatus() *cobra.Command {
	return g.bareVerb("status", cobra.NoArgs, "Show every replica, and what it waits for", "  keelson cluster status\n  keelson cluster status --json",
		func(s *session, _ []string) error {
			status, err := administer(s, apiconnect.ClusterClient.Status, &api.Empty{})
			if err != nil {
				return err
			}
			if err := s.print(status, "%s\n", summary(status.Layout)); err != nil || s.json {
				return err
			}
			return s.printReplicas(status)
		})
}

func (s *session) printReplicas(status *api.ClusterStatus) error {
	nodes := map[uint32]*api.NodeStatus{}
	for _, node := range status.Nodes {
		nodes[node.Node.GetId()] = node
	}
	t := newTable(s.out)
	t.row("PARTITION", "SLOTS", "NODE", "ADDRESS", "ROLE", "TERM", "APPLIED", "PROBLEM")
	for _, p := range status.Layout.Partitions {
		name, slots := fmt.Sprint(p.Id), fmt.Sprintf("%d-%d", p.Slot, p.SlotEnd-1)
		if p.Slot == api.DirectorySlot {
			name, slots = "directory", ""
		}
		for _, id := range slices.Sorted(slices.Values(p.Nodes)) {
			replica := &api.ReplicaStatus{Role: "unreachable", Problem: nodes[id].GetError()}
			for _, r := range nodes[id].GetReplicas() {
				if r.Partition == p.Id {
					replica = r
				}
			}
			t.row(name, slots, id, status.Layout.Addr(id), replica.Role, replica.Term, replica.AppliedIndex, replica.Problem)
		}
	}
	return t.Flush()
}

func (g *globals) clusterConfigure() *cobra.Command {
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
	cmd := g.bareVerb("configure", cobra.NoArgs, "Change settings, and show them all", "  keelson cluster configure --watch-window 1h --run-retention 168h",
		func(s *session, _ []string) error {
			for _, setting := range settings {
				d, _ := s.cmd.Flags().GetDuration(setting.name)
				*setting.change = given(s, setting.name, api.Millis(d))
			}
			now, err := administer(s, apiconnect.ClusterClient.Configure, &change)
			if err != nil {
				return err
			}
			var fields []field
			for _, setting := range settings {
				d := time.Duration(setting.value(now)) * time.Millisecond
				fields = append(fields, field{setting.name, choose(d == 0, "for ever", d.String())})
			}
			return s.printFields(now, fields...)
		})
	for _, setting := range settings {
		cmd.Flags().Duration(setting.name, 0, setting.usage)
	}
	return cmd
}

func (g *globals) clusterVouch() *cobra.Command {
	var vouch api.Vouch
	var force bool
	cmd := g.bareVerb("vouch", cobra.NoArgs, "Let a replica go on without the peers that it waits for",
		"  keelson cluster vouch --addr db2:7420 --partition 3 --force",
		func(s *session, _ []string) error {
			if !force || len(driver.ParseAddrs(s.addr)) != 1 {
				return errors.New("vouching for an old disk loses data: name one node with --addr, and confirm with --force")
			}
			done, err := administer(s, apiconnect.ClusterClient.Vouch, &vouch)
			if err != nil {
				return err
			}
			return s.print(done, "")
		})
	cmd.Long = `After a reboot, a replica waits to hear from its peers, because its disk might be an old copy.
Vouching tells the node at --addr that it is not. If that is wrong, acknowledged writes may be lost.`
	cmd.Flags().Uint32Var(&vouch.Partition, "partition", 0, "the partition; 0 is the directory")
	cmd.Flags().BoolVar(&force, "force", false, "confirm")
	_ = cmd.MarkFlagRequired("partition") // fails only for an unknown flag
	return cmd
}

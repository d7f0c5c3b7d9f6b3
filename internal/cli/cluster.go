package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/driver"
)

// These verbs use no Driver, since they must also work on a node that belongs to no cluster yet.

func (g *globals) clusterCommand() *cobra.Command {
	return noun("cluster", "Found, inspect, configure and reshape the cluster",
		g.clusterInit(), g.clusterStatus(), g.clusterWait(), g.clusterConfigure(), g.clusterVouch(), g.clusterRecover(), g.clusterUpgrade(),
		g.clusterDrain(), g.clusterUndrain(), g.clusterRemove(), g.clusterSplit(), g.clusterReplicas())
}

// leastShare lets a node wait 2 s for a silent one, and still answer.
const leastShare = 3 * time.Second

// administer is callAny for the Cluster service.
func administer[Request, Response any](
	s *session, call func(apiconnect.ClusterClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callAny(s, apiconnect.NewClusterClient, call, request)
}

// callAny makes a call on one node after the other, until one can answer.
// Each gets an equal share of the time-out, so that a frozen one cannot use it up. The one that
// answers is asked first from then on.
func callAny[Service, Request, Response any](
	s *session, service func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	call func(Service, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	addrs := driver.ParseAddrs(s.addr)
	if err := driver.CheckAddrs(addrs); err != nil {
		return response, err
	}
	client, err := s.reach()
	if err != nil {
		return response, err
	}
	silence := api.Errorf(api.Code_CODE_UNAVAILABLE, "--addr names no node")
	var unable *api.Error
	for i, addr := range addrs {
		ctx, cancel := context.WithTimeout(s.ctx, max(s.timeout/time.Duration(len(addrs)), min(s.timeout/2, leastShare)))
		response, err = call(service(client.At(addr)), ctx, request)
		if cancel(); err == nil {
			s.addr = strings.Join(slices.Concat(addrs[i:], addrs[:i]), ",")
			return response, nil
		}
		if refusal := driver.WireRefusal(err); refusal.GetCode() == api.Code_CODE_UNAVAILABLE && !refusal.OutcomeUnknown {
			unable = refusal // it is empty or cut off, and the next may not be
			continue
		} else if refusal != nil {
			refusal.OutcomeUnknown = refusal.OutcomeUnknown || silence.OutcomeUnknown
			return response, refusal
		}
		if dial, ok := errors.AsType[*net.OpError](err); !ok || dial.Op != "dial" {
			silence.OutcomeUnknown = true
		}
		silence.Message = fmt.Sprintf("no answer from %s: %v", addr, errors.Unwrap(err))
	}
	if unable != nil {
		unable.OutcomeUnknown = silence.OutcomeUnknown
		return response, unable
	}
	return response, unreached(silence)
}

func (g *globals) clusterInit() *cobra.Command {
	var init api.Init
	cmd := g.bareVerb("init", cobra.NoArgs, "Found a cluster on running, empty nodes",
		"  keelson cluster init --addr db1:7420,db2:7420,db3:7420 --partitions 4",
		func(s *session, _ []string) error {
			init.Addrs = s.founders(init.Addrs)
			layout, err := administer(s, apiconnect.ClusterClient.Init, &init)
			if err != nil {
				return err
			}
			return s.print(layout, "founded %s, %s of each", summary(layout), counted(len(layout.Partitions[0].Nodes), "replica"))
		})
	cmd.Flags().StringSliceVar(&init.Addrs, "nodes", nil, foundersUsage)
	cmd.Flags().Uint32Var(&init.Partitions, "partitions", 1, "partitions")
	cmd.Flags().Uint32Var(&init.Replicas, "replicas", 0, "replicas of each partition: 1, 3 or 5 (default 3, given three nodes)")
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
	return named
}

func summary(layout *api.Layout) string {
	return fmt.Sprintf("cluster %s: %s, %s", layout.ClusterId, counted(len(layout.Nodes), "node"), counted(len(layout.DataPartitions()), "partition"))
}

func counted(n int, noun string) string { return fmt.Sprint(n, " ", noun, choose(n == 1, "", "s")) }

// setting is a flag of the verb configure: a duration, or else a number.
type setting struct {
	name, usage string
	change      **int64
	value       func(*api.Settings) int64
	isNumber    bool
}

func settingsOf(c *api.Configure) []setting {
	type of = api.Settings
	return []setting{
		{"watch-window", "how far back a watch can resume", &c.WatchWindowMs, (*of).GetWatchWindowMs, false},
		{"idempotency-retention", "how long an idempotency key is remembered", &c.IdempotencyRetentionMs, (*of).GetIdempotencyRetentionMs, false},
		{"run-retention", "how long a run is kept after it has ended", &c.RunRetentionMs, (*of).GetRunRetentionMs, false},
		{"stream-retention", "how long records are kept, unless their stream says otherwise; 0 is for ever", &c.StreamRetentionMs, (*of).GetStreamRetentionMs, false},
		{"replace-after", "how long a node may be silent before it is replaced; 0 is for ever", &c.ReplaceAfterMs, (*of).GetReplaceAfterMs, false},
		{"balance-after", "how long replicas and leaders may be spread unevenly; 0 is for ever, and switches the balancer off", &c.BalanceAfterMs, (*of).GetBalanceAfterMs, false},
		{"split-after", "how long a partition may be too busy or too large before it is split; 0 is for ever", &c.SplitAfterMs, (*of).GetSplitAfterMs, false},
		{"split-commands-per-s", "the load above which a partition is too busy", &c.SplitCommandsPerS, (*of).GetSplitCommandsPerS, true},
		{"split-bytes", "the size above which a partition is too large", &c.SplitBytes, (*of).GetSplitBytes, true},
	}
}

func (g *globals) clusterConfigure() *cobra.Command {
	var change api.Configure
	settings := settingsOf(&change)
	cmd := g.bareVerb("configure", cobra.NoArgs, "Change settings, and show them all",
		"  keelson cluster configure --watch-window 1h --run-retention 168h\n  keelson cluster configure --balance-after 0",
		func(s *session, _ []string) error {
			for _, setting := range settings {
				value, _ := s.cmd.Flags().GetInt64(setting.name)
				if d, _ := s.cmd.Flags().GetDuration(setting.name); !setting.isNumber {
					value = api.Millis(d)
				}
				*setting.change = given(s, setting.name, value)
			}
			now, err := administer(s, apiconnect.ClusterClient.Configure, &change)
			if err != nil {
				return err
			}
			var fields []field
			for _, setting := range settings {
				value := setting.value(now)
				duration := choose(value == 0, "for ever", (time.Duration(value) * time.Millisecond).String())
				fields = append(fields, field{setting.name, choose[any](setting.isNumber, value, duration)})
			}
			return s.printFields(now, fields...)
		})
	for _, setting := range settings {
		if setting.isNumber {
			cmd.Flags().Int64(setting.name, 0, setting.usage)
		} else {
			cmd.Flags().Duration(setting.name, 0, setting.usage)
		}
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

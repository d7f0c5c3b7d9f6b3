package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

const operationHelp = `

The cluster does the work, and the command only shows the progress, so you can interrupt it.`

// operationVerb makes a verb that begins a long operation.
func (g *globals) operationVerb(use, short, long, example string, run func(s *session, arg string) error) *cobra.Command {
	cmd := g.bareVerb(use, cobra.ExactArgs(1), short, example, func(s *session, args []string) error { return run(s, args[0]) })
	cmd.Long = long + operationHelp
	cmd.Flags().Bool("no-wait", false, "return as soon as the cluster has taken it on")
	return cmd
}

func (g *globals) clusterDrain() *cobra.Command {
	return g.emptyingVerb("drain", api.Duty_DUTY_DRAIN, "Move every replica off a node",
		`Move every replica off a node, named by its id or its address. It gets none until "undrain", and still serves clients.`,
		"node %d is drained")
}

func (g *globals) clusterRemove() *cobra.Command {
	return g.emptyingVerb("remove", api.Duty_DUTY_REMOVE, "Drain a node, and take it out of the cluster",
		"Drain a node, named by its id or its address, and take it out of the cluster. Its process then ends. It may be dead already.",
		"node %d is removed")
}

// emptyingVerb is drain and remove, which differ in the duty that they give a node.
func (g *globals) emptyingVerb(verb string, duty api.Duty, short, long, done string) *cobra.Command {
	wish := &api.SetDuty{Duty: duty}
	cmd := g.operationVerb(verb+" NODE", short, long, fmt.Sprintf("  keelson cluster %s 4\n  keelson cluster %[1]s db4:7420 --no-wait", verb),
		func(s *session, name string) error {
			layout, err := s.setDuty(name, wish)
			if err != nil {
				return err
			}
			return s.follow(layout, verb, wish.Node, fmt.Sprintf(done, wish.Node), func(end *api.Layout) bool {
				return !slices.ContainsFunc(end.Nodes, func(n *api.Node) bool { return n.Id == wish.Node && n.Duty != duty })
			})
		})
	cmd.Flags().BoolVar(&wish.Force, "force", false, "go ahead even if partitions will be spread over fewer zones")
	return cmd
}

func (g *globals) clusterUndrain() *cobra.Command {
	return g.bareVerb("undrain NODE", cobra.ExactArgs(1), "Take back a drain, or a removal that is not complete", "  keelson cluster undrain 4",
		func(s *session, args []string) error {
			wish := &api.SetDuty{Duty: api.Duty_DUTY_HOST}
			layout, err := s.setDuty(args[0], wish)
			if err != nil {
				return err
			}
			return s.print(&api.Operations{LayoutVersion: layout.Version}, "node %d takes replicas again", wish.Node)
		})
}

// setDuty fills in the node that name stands for, which is an id or an address. Only the directory knows for sure who has an address.
func (s *session) setDuty(name string, wish *api.SetDuty) (*api.Layout, error) {
	if id, err := parseNumber("node", name); err == nil {
		wish.Node = id
	} else {
		wish.Addr = name
	}
	layout, err := administer(s, apiconnect.ClusterClient.SetDuty, wish)
	if err == nil && wish.Addr != "" {
		wish.Node = layout.NodeAt(name).GetId()
	}
	return layout, err
}

func (g *globals) clusterSplit() *cobra.Command {
	var wish api.Split
	cmd := g.operationVerb("split PARTITION", "Split a partition in two", "Split a partition in two while it serves. The upper slots become a new partition, on the same nodes at first.",
		"  keelson cluster split 2\n  keelson cluster split 2 --at 9000",
		func(s *session, name string) (err error) {
			if wish.Partition, err = parseNumber("partition", name); err != nil {
				return err
			}
			layout, err := s.fetchLayout()
			if err != nil {
				return err
			}
			wish.IfSlotEnd = layout.Partition(wish.Partition).GetSlotEnd()
			if layout, err = administer(s, apiconnect.ClusterClient.Split, &wish); err != nil {
				return err
			}
			at := layout.Partition(wish.Partition).SplitAt
			done := fmt.Sprintf("partition %d is split at slot %d", wish.Partition, at)
			return s.follow(layout, "split", wish.Partition, done, func(end *api.Layout) bool { return end.Owner(at).GetSlot() == at })
		})
	cmd.Flags().Uint32Var(&wish.At, "at", 0, "the first slot of the new partition (default: the one that halves the load, or else the range)")
	return cmd
}

func (g *globals) clusterReplicas() *cobra.Command {
	var force bool
	cmd := g.operationVerb("replicas COUNT", "Raise or lower the number of replicas", "Give every partition 1, 3 or 5 replicas. With 1, all of them go to one node, and the others only wait.",
		"  keelson cluster replicas 3",
		func(s *session, arg string) error {
			count, err := parseNumber("number of replicas", arg)
			if err != nil {
				return err
			}
			layout, err := administer(s, apiconnect.ClusterClient.SetReplicas, &api.SetReplicas{Replicas: count, KeepCopies: !force})
			if err != nil {
				return err
			}
			return s.follow(layout, "replicas", count, fmt.Sprint("replicas of each partition: ", count),
				func(end *api.Layout) bool { return end.Replicas == count })
		})
	cmd.Flags().BoolVar(&force, "force", false, "confirm a lower number, or one that puts most replicas into one zone")
	return cmd
}

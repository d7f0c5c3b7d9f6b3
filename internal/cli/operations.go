package cli

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/directory/placement"
)

// followEvery is how often a verb looks at the operation that it has begun.
const followEvery = 500 * time.Millisecond

const operationHelp = `

The cluster does this by itself once it has been asked. The command only shows the progress, so it
can be interrupted at no cost, and "keelson cluster status" shows the same.`

// operation makes a verb that begins a long operation.
func (g *globals) operation(use, short, long, example string, run func(s *session, arg string) error) *cobra.Command {
	cmd := g.bareVerb(use, cobra.ExactArgs(1), short, example, func(s *session, args []string) error { return run(s, args[0]) })
	cmd.Long = long + operationHelp
	cmd.Flags().Bool("no-wait", false, "return as soon as the cluster has taken it on")
	return cmd
}

func (g *globals) clusterDrain() *cobra.Command {
	return g.emptying("drain", api.Duty_DUTY_DRAIN, "Move every replica off a node",
		`Move every replica off a node, named by its id or its address. It gets none until "undrain", and still serves clients.`,
		"node %d is drained")
}

func (g *globals) clusterRemove() *cobra.Command {
	return g.emptying("remove", api.Duty_DUTY_REMOVE, "Drain a node, and take it out of the cluster",
		"Drain a node, named by its id or its address, and take it out of the cluster. Its process then ends. It may be dead already.",
		"node %d is removed")
}

func (g *globals) emptying(verb string, duty api.Duty, short, long, done string) *cobra.Command {
	wish := &api.SetDuty{Duty: duty}
	cmd := g.operation(verb+" NODE", short, long, fmt.Sprintf("  keelson cluster %s 4\n  keelson cluster %[1]s db4:7420 --no-wait", verb),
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

// setDuty fills in the node that name stands for.
func (s *session) setDuty(name string, wish *api.SetDuty) (_ *api.Layout, err error) {
	if wish.Node, err = number("node", name); err != nil {
		layout, err := administer(s, apiconnect.ClusterClient.GetLayout, &api.Empty{})
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(layout.Nodes, func(n *api.Node) bool { return n.Addr == name })
		if i < 0 {
			return nil, fmt.Errorf("no node has the id or the address %q: see `keelson cluster status`", name)
		}
		wish.Node = layout.Nodes[i].Id
	}
	return administer(s, apiconnect.ClusterClient.SetDuty, wish)
}

func (g *globals) clusterSplit() *cobra.Command {
	var wish api.Split
	cmd := g.operation("split PARTITION", "Split a partition in two", "Split a partition in two while it serves. The upper slots become a new partition, on the same nodes at first.",
		"  keelson cluster split 2\n  keelson cluster split 2 --at 9000",
		func(s *session, name string) (err error) {
			if wish.Partition, err = number("partition", name); err != nil {
				return err
			}
			layout, err := administer(s, apiconnect.ClusterClient.GetLayout, &api.Empty{})
			if err != nil {
				return err
			}
			wish.IfSlotEnd = layout.Partition(wish.Partition).GetSlotEnd()
			if layout, err = administer(s, apiconnect.ClusterClient.Split, &wish); err != nil {
				return err
			}
			done := fmt.Sprintf("partition %d is split at slot %d", wish.Partition, layout.Partition(wish.Partition).SplitAt)
			return s.follow(layout, "split", wish.Partition, done, func(*api.Layout) bool { return true })
		})
	cmd.Flags().Uint32Var(&wish.At, "at", 0, "the first slot of the new partition (default: the one that halves the load, or else the range)")
	return cmd
}

func (g *globals) clusterReplicas() *cobra.Command {
	var force bool
	cmd := g.operation("replicas COUNT", "Raise or lower the number of replicas", "Give every partition 1, 3 or 5 replicas.",
		"  keelson cluster replicas 3",
		func(s *session, arg string) error {
			count, err := number("number of replicas", arg)
			if err != nil {
				return err
			}
			layout, err := administer(s, apiconnect.ClusterClient.GetLayout, &api.Empty{})
			if err != nil {
				return err
			}
			if now := layout.Replicas; count < now && !force {
				if refusal := placement.SetReplicas(layout, count); refusal != nil {
					return refusal // which no --force would change
				}
				return fmt.Errorf("going from %d replicas to %d deletes copies of all data: confirm with --force", now, count)
			}
			if layout, err = administer(s, apiconnect.ClusterClient.SetReplicas, &api.SetReplicas{Replicas: count}); err != nil {
				return err
			}
			return s.follow(layout, "replicas", count, fmt.Sprint("replicas of each partition: ", count),
				func(end *api.Layout) bool { return end.Replicas == count })
		})
	cmd.Flags().BoolVar(&force, "force", false, "confirm a lower number")
	return cmd
}

func number(what, text string) (uint32, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("the %s must be a number, not %q", what, text)
	}
	return uint32(n), nil
}

// follow prints each change in the progress of an operation that began with layout, until it is no
// longer listed. stands tells from the layout at that time that it ended by being done.
func (s *session) follow(layout *api.Layout, kind string, subject uint32, done string, stands func(*api.Layout) bool) error {
	if noWait, _ := s.cmd.Flags().GetBool("no-wait"); noWait {
		return s.print(&api.Operation{Kind: kind, Subject: subject, Progress: "begun"}, "begun: `keelson cluster status` shows the progress")
	}
	// The node that was asked may be the one to go, so the others are asked after it.
	f := follower{session: s, addrs: []string{s.addr}}
	for _, n := range layout.Nodes {
		f.addrs = append(f.addrs, n.Addr)
	}
	for shown := ""; ; {
		operations, end, err := f.look(layout.Version)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(operations, func(op *api.Operation) bool { return op.Kind == kind && op.Subject == subject })
		if i < 0 && !stands(end) {
			return fmt.Errorf("%s %d was called off by another command", kind, subject)
		} else if i < 0 {
			return s.print(&api.Operation{Kind: kind, Subject: subject, Progress: "done"}, "%s", done)
		}
		if line := operations[i].Progress + "; waiting for " + operations[i].Waiting; line != shown {
			if err := s.print(operations[i], "%s", line); err != nil {
				return err
			}
			shown = line
		}
	}
}

// follower asks one node for as long as that answers, and then the next.
type follower struct {
	*session
	addrs []string
	turn  int
}

// look gives the operations, and a layout that is no older, as of version or later.
func (f *follower) look(version uint64) ([]*api.Operation, *api.Layout, error) {
	for silentSince := time.Now(); ; f.turn++ {
		select {
		case <-time.After(followEvery):
		case <-f.ctx.Done():
			return nil, nil, goesOn("interrupted")
		}
		f.addr = f.addrs[f.turn%len(f.addrs)]
		list, err := administer(f.session, apiconnect.ClusterClient.ListOperations, &api.Empty{})
		if err == nil && list.LayoutVersion >= version {
			if layout, err := administer(f.session, apiconnect.ClusterClient.GetLayout, &api.Empty{}); err == nil {
				return list.Operations, layout, nil
			}
		}
		if time.Since(silentSince) > 2*f.timeout {
			return nil, nil, goesOn("no node answers")
		}
	}
}

// goesOn is why an operation was not followed to its end.
type goesOn string

func (why goesOn) Error() string {
	return string(why) + ", but the operation goes on: see `keelson cluster status`"
}

// Unwrap keeps a script from taking the operation for one that was not applied.
func (goesOn) Unwrap() error {
	return &api.Error{Code: api.Code_CODE_UNAVAILABLE, OutcomeUnknown: true}
}

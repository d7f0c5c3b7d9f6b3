package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/directory"
)

const recoverHelp = `Make the groups that have lost their majority go on from the best copy that is left. This can lose
writes that were acknowledged, so bring the nodes back if there is any way to.

Without --force it changes nothing, and says what would be done and what may be lost. With it, name the
nodes that are gone for good. They are taken out of the cluster, and their disks can never be used again.
` + unconfirmedRisk + unconfirmedKept + "\n" + clockRisk

const lostData = `
Whatever a partition acknowledged after the time of its heir may be lost. If anything was:
  - keys go back to older values, and watches that saw newer ones are told to read again
  - streams lose their last records and give out those offsets again; consumer groups go back by themselves,
    and other readers are told to; from now on, give the epoch with any offset that you keep elsewhere
  - pushed jobs are gone, acknowledged ones come back, and a leased one may get a second holder
  - runs lose their start or their last steps, and signals and sent effects that had arrived are gone
  - a run that lives in another partition goes on from steps whose effects here are gone, and is seldom paused
  - a run does its lost steps again, so their effects in other partitions may apply twice. Where that is
    known or suspected the run is paused: see "keelson workflow ls --status paused"
  - a limit that had just been changed may differ between partitions until it is set again
Runs that were under way are paused before a call whose idempotency key may have been used for another:
"keelson workflow release" resumes them all, and its help says when that is right.
Limits count afresh, so for a while more work may go on at once than they allow.
`

const unconfirmedRisk = `
An heir cannot tell whether its unconfirmed entries were acknowledged, or replaced by a later leader.
Keeping these entries can bring back a refused write. Dropping them can lose an acknowledged one.
`

const unconfirmedKept = `They are kept, unless another partition has heard from such a leader. If one is a workflow's step, and its run's
partition has lost that news too, the step can have the effects of two attempts.
To drop them in any case, add --drop-unconfirmed.
`

const unconfirmedDropped = "They are dropped, as --drop-unconfirmed asks.\n"

// clockRisk is what no comparison of clocks can rule out.
const clockRisk = `Versions and fencing tokens go on from the time on the nodes' clocks, which must be within a second of this machine's.
If all clocks were fast at an earlier recovery, vouch or restore, or most nodes' have been since, first wait for as
long as they were ahead. Disks from before then cannot know of it, and would give out the same numbers again.`

const lostLayout = `
The directory goes on from the newest layout that a node has, with any later settings and tokens that its heir's log has.
Other changes of settings, tokens and nodes may be lost. So tokens are refused until you run "keelson token reinstate".
`

const damagedHeir = `
A scrub has found damage in an heir, and it stops if it needs that part. To go on from the next best copy
instead, stop the heir's node and give it up too. All of that node's copies are then lost.
`

// probeTime is how long a node that is to be given up gets to answer this command itself.
const probeTime = 2 * time.Second

func (g *globals) clusterRecover() *cobra.Command {
	var wish api.Recover
	cmd := g.bareVerb("recover [NODE...]", cobra.ArbitraryArgs, "Let groups that have lost their majority for good go on, and say what may be lost",
		"  keelson cluster recover\n  keelson cluster recover 2 3 --force",
		func(s *session, args []string) error {
			for _, arg := range args {
				id, err := parseNumber("node", arg)
				if err != nil {
					return err
				}
				wish.GiveUp = append(wish.GiveUp, id)
			}
			return s.recover(&wish)
		})
	cmd.Long = recoverHelp
	cmd.Flags().BoolVar(&wish.Confirm, "force", false, "do it, and accept the loss")
	cmd.Flags().BoolVar(&wish.DropUnconfirmed, "drop-unconfirmed", false, "drop the entries that an heir does not know to be committed, even acknowledged ones")
	return cmd
}

func (s *session) recover(wish *api.Recover) error {
	if err := s.requireSilence(wish.GiveUp); err != nil {
		return err
	}
	if wish.Confirm {
		s.cmd.PrintErrln(strings.TrimSpace(recoveryRisks(wish)))
	}
	recovery, err := administerSlowly(s, func(c apiconnect.ClusterClient, ctx context.Context, wish *api.Recover) (*api.Recovery, error) {
		wish.OperatorTimeMs = time.Now().UnixMilli()
		return c.Recover(ctx, wish)
	}, wish)
	if err != nil {
		return err
	}
	if err := s.print(recovery, "%s", describeRecovery(recovery, wish)); err != nil || !wish.Confirm {
		return err
	}
	allLed := func(status *api.ClusterStatus) bool {
		return !slices.ContainsFunc(recovery.Groups, func(g *api.StrickenGroup) bool { return leaderOf(status, g.Partition) == nil })
	}
	if err := s.awaitStatus("not every group has a leader yet", allLed); err != nil || s.json {
		return err
	}
	return s.print(recovery, "Every group has a leader again. Each gets its other replicas back by itself, as soon as there are enough nodes.")
}

// requireSilence asks the nodes from here, since the one that is asked to recover may be the one that is cut off.
func (s *session) requireSilence(nodes []uint32) error {
	layout, err := s.fetchLayout()
	if err != nil {
		return err
	}
	client, err := s.reach()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, probeTime)
	defer cancel()
	answers := make(chan error, len(nodes))
	for _, id := range nodes {
		go func() {
			status, _ := apiconnect.NewClusterClient(client.At(layout.Addr(id))).LocalStatus(ctx, &api.Empty{})
			if status.GetClusterId() != layout.ClusterId {
				answers <- nil
				return
			}
			answers <- api.Errorf(api.Code_CODE_CONFLICT, "node %d answers at %s, so it cannot be given up", id, layout.Addr(id))
		}()
	}
	for range nodes {
		if err := <-answers; err != nil {
			return err
		}
	}
	return nil
}

// recoveryRisks are those that the cluster cannot rule out. They are named before anything is done.
func recoveryRisks(wish *api.Recover) string {
	return unconfirmedRisk + choose(wish.DropUnconfirmed, unconfirmedDropped, unconfirmedKept) + "\n" + clockRisk + "\n"
}

func describeRecovery(recovery *api.Recovery, wish *api.Recover) string {
	var text strings.Builder
	t := newTable(&text)
	t.row("WITHOUT A MAJORITY", "NODE", "HAS ALL UP TO", "LAST ENTRY", "UNCONFIRMED")
	for _, g := range recovery.Groups {
		name := choose(g.Partition == directory.ID, "directory", fmt.Sprint("partition ", g.Partition))
		if len(g.Survivors) == 0 {
			t.row(name, fmt.Sprint(g.Heir, " (heir)"), choose(g.Partition == directory.ID, "made anew from the layout", "made from the old half of its split"))
		}
		for _, survivor := range g.Survivors {
			h := survivor.Holding
			t.row(name, fmt.Sprint(survivor.Node, choose(survivor.Node == g.Heir, " (heir)", ""), choose(survivor.Damaged, " (damaged)", "")),
				cmp.Or(stamp(h.TimeMs), "its founding"), fmt.Sprintf("%d in term %d", h.LastIndex, h.LastTerm), h.Unconfirmed)
		}
	}
	_ = t.Flush() // into memory
	if slices.ContainsFunc(recovery.Groups, func(g *api.StrickenGroup) bool { return len(g.Survivors) > 1 && g.Survivors[0].Damaged }) {
		text.WriteString(damagedHeir)
	}
	if recovery.Groups[len(recovery.Groups)-1].Partition != directory.ID {
		text.WriteString(lostData)
	}
	if recovery.Groups[0].Partition == directory.ID {
		text.WriteString(lostLayout)
	}
	if recovery.LayoutVersion == 0 {
		text.WriteString(recoveryRisks(wish))
		nodes := strings.Trim(fmt.Sprint(recovery.Silent), "[]")
		fmt.Fprintf(&text, "\nNothing has been changed. If the %s will never come back, make sure that they cannot, and run:\n  keelson cluster recover %s",
			choose(nodes == "", "lost disks", "silent nodes"), strings.TrimSpace(nodes+choose(wish.DropUnconfirmed, " --drop-unconfirmed", "")+" --force"))
	}
	return text.String()
}

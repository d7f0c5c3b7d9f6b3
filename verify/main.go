//go:build linux

// Verify checks Keelson's promises from outside. It records what clients and workers send and get
// back while nodes fail, and then holds that record to each promise. docs/verification.md has more.
package main

import (
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/verify/check"
	"keelson.dev/keelson/verify/load"
	"keelson.dev/keelson/verify/record"
	"keelson.dev/keelson/verify/rig"
)

var errBroken = errors.New("a promise is broken")

// extras leaves out the drills for a cluster that runs elsewhere, since they would check this machine's program in its place.
func extras(local bool) []string {
	if !local {
		return load.Extras()
	}
	return slices.Concat(load.Extras(), rig.Drills())
}

func main() {
	root := &cobra.Command{Use: "verify", Short: "Check Keelson's promises from outside", SilenceUsage: true}
	root.AddCommand(runCommand(), drillCommand(), checkCommand(), awaitCommand(), overlayCommand(), workerCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func runCommand() *cobra.Command {
	var r run
	cmd := &cobra.Command{
		Use: "run FOLDER", Short: "Make a record in a new folder, and check it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("faults") {
				r.faults = r.usual(rig.Faults(r.addrs == nil))
			}
			if !cmd.Flags().Changed("extras") {
				r.extras = r.usual(extras(r.addrs == nil))
			}
			r.dir = args[0]
			return r.recordAndCheck(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&r.program, "keelson", keelsonBesideSelf(), "the program to check")
	flags.DurationVar(&r.length, "for", 165*time.Second, "how long the load and the faults go on")
	flags.Uint64Var(&r.seed, "seed", 1, "decides the faults and the clients' choices, but not their timing")
	flags.IntVar(&r.shape.Nodes, "nodes", 5, "nodes to start")
	flags.IntVar(&r.shape.Partitions, "partitions", 2, "partitions to begin with")
	// This adds the promises about tokens, so there is no gain to measure. It is off because --addr and --wrong-clock cannot
	// have it. Turn it on in any other run, as "make verify" does. See journal/design/verify.md.
	flags.BoolVar(&r.shape.Secure, "secure", false, "start the nodes with TLS, and check tokens too")
	flags.StringSliceVar(&r.addrs, "addr", nil, "every node of a running cluster without TLS, to use in place of a new one")
	flags.DurationVar(&r.skew, "clock-skew", 0, "how far the clocks of that cluster's machines may be from this one's")
	flags.StringSliceVar(&r.faults, "faults", nil, "only these, of "+strings.Join(rig.Faults(true), ", "))
	flags.StringSliceVar(&r.extras, "extras", nil, "only these further kinds of request and drills, of "+strings.Join(extras(true), ", "))
	flags.DurationVar(&r.shape.WrongClock, "wrong-clock", 0, "add this to one node's time of day; it needs a program from \"make verify-clock\", and no --secure")
	flags.StringVar(&r.beside, "beside", "", "a shell command to run meanwhile, with $KEELSON_ADDR set; it must succeed")
	return cmd
}

func drillCommand() *cobra.Command {
	var r run
	cmd := &cobra.Command{
		Use: "drill FOLDER [DRILL...]", Short: "Make a record of drills alone, and check it", Long: "The drills are " + strings.Join(rig.Drills(), ", ") + ".", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if r.dir, r.extras = args[0], args[1:]; len(r.extras) == 0 {
				r.extras = r.usual(rig.Drills())
			}
			return r.drillAndCheck()
		},
	}
	cmd.Flags().StringVar(&r.program, "keelson", keelsonBesideSelf(), "the program to check")
	cmd.Flags().Uint64Var(&r.seed, "seed", 1, "decides the drills' choices")
	return cmd
}

func keelsonBesideSelf() string {
	self, _ := os.Executable() // without it, the default is whichever keelson is on the path
	return filepath.Join(filepath.Dir(self), "keelson")
}

// awaitCommand lets somebody who spoils disks from outside wait as a run's own faults do.
func awaitCommand() *cobra.Command {
	var cluster rig.Cluster
	var node string
	cmd := &cobra.Command{
		Use: "await", Short: "Wait until the replicas that a running cluster has now have caught up, and fail after 90 s", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return cluster.AwaitReplicas(node) },
	}
	cmd.Flags().StringVar(&cluster.Program, "keelson", keelsonBesideSelf(), "the program to ask with")
	cmd.Flags().StringSliceVar(&cluster.Addrs, "addr", nil, "nodes of a running cluster without TLS")
	cmd.Flags().StringVar(&node, "node", "", "wait only for the replicas at this address")
	return cmd
}

func overlayCommand() *cobra.Command {
	return &cobra.Command{
		Use: "clock-overlay GOROOT FOLDER", Short: "Write FOLDER/overlay.json, with which Go builds a program whose clock and disk can be made to fail", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return rig.Overlay(args[0], args[1]) },
	}
}

func checkCommand() *cobra.Command {
	var outside map[string]int
	cmd := &cobra.Command{
		Use: "check FOLDER...", Short: "Check records, and add up their verdicts", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, dirs []string) error { return judge(dirs, outside) },
	}
	cmd.Flags().StringToIntVar(&outside, "outside", nil, "count faults that somebody else made, such as "+record.PowerLoss+"=9,"+record.WrongTime+"=2")
	return cmd
}

func judge(dirs []string, outside map[string]int) error {
	report := check.NewReport(outside)
	for _, dir := range dirs {
		if err := report.Add(dir); err != nil {
			return err
		}
	}
	report.Print(os.Stdout)
	if report.Broken() {
		return errBroken
	}
	return nil
}

func workerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "worker FOLDER NAMESPACE VERSION", Hidden: true, Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGTERM)
			defer stop()
			log, err := record.Create(args[0])
			if err != nil {
				return err
			}
			version, err := strconv.ParseUint(args[2], 10, 32)
			if err != nil {
				return err
			}
			return load.Work(ctx, load.Target{Nodes: strings.Split(os.Getenv("KEELSON_ADDR"), ","), Namespace: args[1]}, uint32(version), log)
		},
	}
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/collector"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/logs"
	"keelson.dev/keelson/internal/node/resources"
	"keelson.dev/keelson/internal/storage/witness"
	"keelson.dev/keelson/internal/wire/trust"
)

func nodeCommand() *cobra.Command { return NodeCommand(func(*node.Config) error { return nil }) }

// NodeCommand is `keelson node`. adjust has the last word on the node's configuration.
func NodeCommand(adjust func(*node.Config) error) *cobra.Command {
	var (
		cfg                          node.Config
		listen, format, level, certs string
	)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node. Each flag can also be given in the environment: --witness-dir is $KEELSON_WITNESS_DIR.

A node with an empty folder never founds a cluster by itself. It waits for "keelson cluster init",
or joins the cluster of the nodes in --join. If its address is part of that already, it takes up
that place and rebuilds its replicas from their peers. A node that is removed says so and exits.

On SIGTERM it hands over what it leads. Run "keelson cluster wait" before stopping the next one.
It ignores SIGHUP, and drops lines of its log rather than wait for their reader.`,
		Example: `  keelson node --dir /var/lib/keelson --certs /etc/keelson/certs --listen 0.0.0.0:7420 --join db1:7420,db2:7420,db3:7420`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := readEnvironment(cmd.LocalFlags()); err != nil {
				return err
			}
			// The first comes when the log's reader has gone, and the second from tools that rotate logs. systemd restarts after neither.
			signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
			keepCrashFromWaiting()
			log, err := logs.New(os.Stderr, format, level)
			if err != nil {
				return err
			}
			defer log.Close()
			slog.SetDefault(log.Logger) // What libraries log must not wait for the reader either.
			cfg.Logger, cfg.DroppedLogLines = log.Logger, log.Dropped
			switch err := runNode(cmd.Context(), cfg, listen, certs, adjust); {
			case err == nil:
				return nil
			case format == "json": // The line that says why must not be the one that a log collector cannot read.
				log.Error("the node has failed", "error", err)
			default:
				fmt.Fprintln(escaping{log}, "keelson:", err)
			}
			return errLogged
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "the data folder (required)")
	flags.StringVar(&listen, "listen", "127.0.0.1:7420", "the one address for clients and other nodes")
	flags.StringVar(&cfg.Advertise, "advertise", "", "the address by which others reach this node (default: --listen, with the certificate's name for 0.0.0.0)")
	listVar(flags, &cfg.Join, "join", "the cluster's other nodes: an empty node joins them, and a lone one waits for them after a reboot")
	// node.Config says of these two what they gain, why they are off and when to turn them on. See journal/design/trust.md.
	flags.StringVar(&certs, "certs", "", "this node's folder from \"keelson certs\", which turns on TLS and tokens; it is read again as it changes")
	flags.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond the loopback without --certs, so that whoever reaches the port may do anything")
	flags.StringVar(&cfg.Zone, "zone", "", "what the node may fail together with, such as a rack; a partition's replicas are spread over zones")
	flags.StringVar(&cfg.WitnessDir, "witness-dir", filepath.Join(witness.Dir, fmt.Sprint("keelson-", os.Getuid())),
		"a tmpfs folder, by which a restarted node can show that its disk is not an old copy")
	flags.Var(&cfg.Memory, "memory",
		"what the node may take, such as 8GiB, which sizes its caches and buffers (default: its container's limit; without one, they are sized for 4GiB or a smaller machine)")
	flags.Var(&cfg.KeepLog, "keep-log",
		"how much log each replica keeps for followers that fall behind; all logs together take a quarter of the disk at most (default 640MiB)")
	flags.DurationVar(&cfg.ScrubEvery, "scrub-every", hosting.DefaultScrubEvery, "how often each replica reads all of its files, to find damage")
	flags.Var(&cfg.Rows, "follower-rows",
		"when followers take their leader's rows and need not execute the log, which saves cores and reads for more traffic: auto (while the node is short of those, and one follower still executes), always or never")
	flags.StringVar(&format, "log-format", "text", "text or json")
	flags.StringVar(&level, "log-level", "info", "debug, info, warn or error")
	return cmd
}

func runNode(ctx context.Context, cfg node.Config, listen, certs string, adjust func(*node.Config) error) (err error) {
	if cfg.ScrubEvery < time.Second {
		return fmt.Errorf("--scrub-every is %v, and must be at least 1s", cfg.ScrubEvery)
	}
	view.OnBug = func(cause any, stack []byte) {
		cfg.Logger.Error("a request met a bug in a view, and was refused", "error", cause, "stack", string(stack))
	}
	if certs != "" {
		if cfg.Certs, err = trust.Load(certs, cfg.Logger); err != nil {
			return err
		}
	}
	if cfg.Listener, err = listenFor(&cfg, listen); err != nil {
		return err
	}
	if err := adjust(&cfg); err != nil {
		return err
	}
	cfg.Memory = cmp.Or(cfg.Memory, resources.DetectMemory())
	if cfg.Memory != 0 && cfg.Memory < resources.MinMemory {
		cfg.Logger.Warn("the node has too little memory, and may be killed under load", "memory", cfg.Memory, "least", resources.MinMemory)
	}
	collector.KeepWithin(cfg.Memory)
	go collector.Run(ctx, cfg.Memory)
	logLastCrash(cfg.Dir, cfg.Logger)
	cfg.WasKilled = watchForCrash(cfg.Dir)
	cfg.KilledFromOutside = watchForMemoryKills(cfg.Dir, "/proc") && cfg.WasKilled
	n, err := node.Start(cfg)
	if errors.Is(err, node.ErrRemoved) {
		cfg.Logger.Warn(err.Error())
		return nil
	} else if err != nil {
		return err
	}
	watchForCrash(cfg.Dir) // The folder may only now have been made.
	cfg.Logger.Info("listening", "addr", n.Addr(), "dir", cfg.Dir, "tls", cfg.Certs != nil, "memory", cmp.Or(cfg.Memory, resources.StandardMemory))
	return awaitEnd(ctx, n, cfg.Logger)
}

// awaitEnd closes the node when ctx ends, or when it cannot go on. To be removed is no failure.
func awaitEnd(ctx context.Context, n *node.Node, logger *slog.Logger) error {
	select {
	case <-ctx.Done():
		return n.Stop()
	case <-n.Done():
	}
	if !errors.Is(n.Err(), node.ErrRemoved) {
		return errors.Join(n.Err(), n.Close())
	}
	logger.Warn(n.Err().Error())
	return n.Close()
}

// readEnvironment fills in the flags that were not given.
func readEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "KEELSON_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, ok := os.LookupEnv(name); ok && !flag.Changed {
			if invalid := flag.Value.Set(value); invalid != nil {
				err = fmt.Errorf("$%s: %w", name, invalid)
			}
		}
	})
	return err
}

// listenFor opens the port, and sets the address to advertise if there is none.
func listenFor(cfg *node.Config, addr string) (net.Listener, error) {
	if cfg.Dir == "" {
		return nil, errors.New("a node needs a data folder: give --dir, or try `keelson dev`")
	}
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	everywhere := host == "" || net.ParseIP(host).IsUnspecified()
	if everywhere && cfg.Advertise == "" {
		if cfg.Certs == nil {
			return nil, fmt.Errorf("others cannot reach a node at %s: give --advertise as well", addr)
		}
		own := cfg.Certs.Own()
		if host = own.Subject.CommonName; own.VerifyHostname(host) != nil {
			return nil, fmt.Errorf("others cannot reach a node at %s, and its certificate's common name %q is none of its hosts: give --advertise as well", addr, host)
		}
	}
	listener, err := net.Listen("tcp", addr)
	if err == nil && cfg.Advertise == "" {
		cfg.Advertise = net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	}
	return listener, err
}

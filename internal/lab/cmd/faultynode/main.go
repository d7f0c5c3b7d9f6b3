// Command faultynode is `keelson node` with a disk, a network and a clock that fail on order. It is for the
// lab only: whoever reaches its control address can destroy its data.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"

	"keelson.dev/keelson/internal/cli"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/store"
)

func main() {
	var control, conditions string
	var shortLog bool
	cmd := cli.NodeCommand(func(cfg *node.Config) error {
		if shortLog {
			cfg.Tune = shortenLog
		}
		return makeFaulty(cfg, control, conditions)
	})
	cmd.Use, cmd.SilenceUsage = "faultynode", true
	cmd.Flags().StringVar(&control, "control", "127.0.0.1:0", "the address on which to take orders")
	cmd.Flags().StringVar(&conditions, "conditions", "{}", "what is wrong from the start, as JSON")
	cmd.Flags().BoolVar(&shortLog, "short-log", false, "flush often and keep little log")
	// A node that was killed as it heard of its removal refuses to start, and that is no crash.
	if err := cmd.Execute(); err != nil && !errors.Is(err, node.ErrRemoved) {
		os.Exit(1)
	}
}

// shortenLog also shrinks the caches, so that reads reach the disk.
func shortenLog(cfg *replica.Config) {
	cfg.FlushBytes, cfg.KeepLogBytes = 256<<10, 64<<10
	cfg.Log.SegmentBytes, cfg.Log.CacheBytes, cfg.Store.RowCache = 128<<10, 32<<10, store.NewRowCache(64<<10)
}

func makeFaulty(cfg *node.Config, control, conditions string) error {
	var first fault.Conditions
	if err := json.Unmarshal([]byte(conditions), &first); err != nil {
		return fmt.Errorf("--conditions: %w", err)
	}
	in := new(fault.Injector)
	in.Set(first)
	disk, err := in.NewDisk(cfg.Dir + ".trash")
	if err != nil {
		return err
	}
	orders, err := net.Listen("tcp", control)
	if err != nil {
		return err
	}
	go func() { log.Fatal(http.Serve(orders, fault.Handler(in, disk))) }()
	cfg.FS, cfg.Now, cfg.Dial = disk, in.Now, in.Dial
	cfg.Listener, cfg.Wrap = in.Listen(cfg.Listener), fault.MarkCalls
	cfg.Logger = slog.New(slog.NewTextHandler(tappedLog{in}, nil))
	return nil
}

// tappedLog shows each line to the tripwire.
type tappedLog struct{ in *fault.Injector }

func (l tappedLog) Write(line []byte) (int, error) {
	defer l.in.Announce(string(line))
	return os.Stderr.Write(line)
}

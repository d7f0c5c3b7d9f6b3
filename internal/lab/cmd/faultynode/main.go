// Command faultynode is `keelson node` with a disk, a network and a clock that can be slow, and that fail
// on order. It is for the lab only: whoever reaches its control address can destroy its data.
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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/cli"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/cluster/delay"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/storage/store"
)

func main() {
	var control, conditions, place string
	var shortLog bool
	var sharers int
	cmd := cli.NodeCommand(func(cfg *node.Config) error {
		cfg.CachesSharedBy = sharers
		if shortLog {
			cfg.Tune = shortenLog
		}
		var host delay.Host
		if err := json.Unmarshal([]byte(place), &host); err != nil {
			return fmt.Errorf("--host: %w", err)
		}
		if control == "" {
			// Faults cost time even while there is none, so a node that takes no orders does without them.
			cfg.FS, cfg.Dial, cfg.Listener = host.FS(vfs.Default), host.Dial, host.Listen(cfg.Listener)
			return nil
		}
		return makeFaulty(cfg, host, control, conditions)
	})
	cmd.Use, cmd.SilenceUsage = "faultynode", true
	cmd.Flags().StringVar(&control, "control", "", "the address on which to take orders; without it, nothing fails")
	cmd.Flags().StringVar(&place, "host", "{}", "the delays of the network and the disk, and the node's place among them, as JSON")
	cmd.Flags().StringVar(&conditions, "conditions", "{}", "what is wrong from the start, as JSON")
	// This makes snapshots and truncations frequent, and showed a crash in 2 of 8 runs that takes a backlog of 640 MB without
	// it. It is off because no real node runs so. Turn it on in fault tests, and never to measure. See journal/bugs/bugs.md.
	cmd.Flags().BoolVar(&shortLog, "short-log", false, "flush often and keep little log")
	cmd.Flags().IntVar(&sharers, "caches-shared-by", 0, "give the replicas the caches that one of so many busy ones would have")
	// A node that was killed as it heard of its removal refuses to start, and that is no crash.
	if err := cmd.Execute(); err != nil && !errors.Is(err, node.ErrRemoved) {
		os.Exit(1)
	}
}

// shortenLog also shrinks the caches, so that reads reach the disk.
func shortenLog(cfg *replica.Config) {
	cfg.FlushBytes, cfg.KeepLogBytes, cfg.Store.MinSegmentBytes = 256<<10, 64<<10, 1<<10
	cfg.OldLogTime = 5 * time.Second
	cfg.Log.SegmentBytes, cfg.Log.CacheBytes, cfg.Store.RowCache = 128<<10, 32<<10, store.NewRowCache(64<<10)
}

func makeFaulty(cfg *node.Config, host delay.Host, control, conditions string) error {
	var first fault.Conditions
	if err := json.Unmarshal([]byte(conditions), &first); err != nil {
		return fmt.Errorf("--conditions: %w", err)
	}
	in := &fault.Injector{Host: host}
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
	cfg.FS, cfg.Now, cfg.Dial = host.FS(disk), in.Now, in.Dial
	cfg.Listener, cfg.Wrap, cfg.Receipts = in.Listen(cfg.Listener), fault.MarkCalls, in.Receipts
	cfg.Logger = slog.New(slog.NewTextHandler(tappedLog{in}, nil))
	return nil
}

// tappedLog shows each line to the tripwire.
type tappedLog struct{ in *fault.Injector }

func (l tappedLog) Write(line []byte) (int, error) {
	defer l.in.Announce(string(line))
	return os.Stderr.Write(line)
}

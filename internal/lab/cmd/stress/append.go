package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// trimSlack is how long a record may outlast its retention before the load fails.
	trimSlack = 10 * time.Second
	// checkedStreams is how many are read back.
	checkedStreams = 200
)

func appendLoad(cmd *cobra.Command) func(context.Context, *rig) error {
	cmd.Use, cmd.Short = "append", "Append to many streams until retention deletes, and on; then demand just the young records"
	streamCount := cmd.Flags().Int("streams", 100000, "streams, which are appended to in turn")
	size := cmd.Flags().Int("size", 1000, "bytes of a record")
	rate := cmd.Flags().Int("rate", 5000, "appends a second")
	retention := cmd.Flags().Duration("retention", 40*time.Second, "how long records are kept, which is the length of the first phase")
	cold := cmd.Flags().Bool("cold", false, "keep the nodes' files out of the page cache, as week-old records are")
	return func(ctx context.Context, r *rig) error {
		if _, err := r.cluster.Command(ctx, cluster.Store{}, "cluster", "configure", "--stream-retention", retention.String()); err != nil {
			return err
		}
		clients, err := r.connect(ctx, 1)
		if err != nil {
			return err
		}
		evictions := new(times)
		if *cold {
			r.background.Go(func() {
				for ; ctx.Err() == nil; wait.For(ctx, 500*time.Millisecond) {
					evictions.add(0, parallel.Each(r.cluster.Nodes, (*cluster.Node).EvictFiles))
				}
			})
		}
		a := appender{streams: keelson.NewStreams[[]byte]("s/"), client: clients[0], count: *streamCount, size: *size, told: map[place]appended{}}
		undisturbed := operations(*rate, *retention)
		err = r.measure(ctx, "undisturbed", undisturbed, func(t *times) error {
			drive(ctx, t, *rate, *retention, a.append)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		err = r.measureRate(ctx, "while retention deletes", *rate, func(ctx context.Context, i int) error { return a.append(ctx, undisturbed+i) })
		return errors.Join(err, a.check(ctx, *retention), evictions.err())
	}
}

type appender struct {
	streams     keelson.Streams[[]byte]
	client      *keelson.Client
	count, size int

	mu   sync.Mutex
	told map[place]appended // only of the streams that are checked
}

type place struct {
	stream int
	offset uint64
}

type appended struct {
	number         uint64
	sent, answered time.Time
}

func (a *appender) append(ctx context.Context, number int) error {
	stream, sent := number%a.count, time.Now()
	record := append(binary.BigEndian.AppendUint64(nil, uint64(number)), randomBytes(max(a.size-8, 0))...)
	offset, err := a.streams.Append(ctx, a.client, nameOf(stream), [][]byte{record})
	if err == nil && stream < checkedStreams {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.told[place{stream, offset}] = appended{uint64(number), sent, time.Now()}
	}
	return err
}

// check demands every record that is younger than the retention, and none that is much older.
func (a *appender) check(ctx context.Context, retention time.Duration) error {
	began := time.Now()
	for stream := range min(a.count, checkedStreams) {
		for record, err := range a.streams.Read(ctx, a.client, nameOf(stream)) {
			if err != nil {
				return err
			}
			at := place{stream, record.Offset}
			switch told, ok := a.told[at]; {
			case !ok || told.number != binary.BigEndian.Uint64(record.Value):
				return fmt.Errorf("the record at %+v is not the one that was appended there", at)
			case began.Sub(told.answered) > retention+trimSlack:
				return fmt.Errorf("the record at %+v is kept after %v", at, began.Sub(told.answered))
			}
			delete(a.told, at)
		}
	}
	for at, told := range a.told {
		if age := time.Since(told.sent); age < retention {
			return fmt.Errorf("the record at %+v is gone after %v", at, age)
		}
	}
	return nil
}

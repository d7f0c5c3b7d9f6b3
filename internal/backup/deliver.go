package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/archive"
)

// slowestCheck is the bytes a second that a node is given time for, to check and sync a copy.
const slowestCheck = 5 << 20

// delivery is one copy for its nodes. Each file is read once, and goes to all that lack it.
type delivery struct {
	Job
	from     opened
	copy     *api.Copy
	addrs    []string
	sent     *meter
	turns    turns
	progress *headway
}

func (j Job) stageAll(ctx context.Context, from opened, plan *api.Layout) error {
	var deliveries []delivery
	sent, turns, progress := j.meter("sending", 0), j.newTurns(), new(headway)
	for _, c := range from.Copies {
		d := delivery{Job: j, from: from, copy: c, sent: sent, turns: turns, progress: progress}
		for _, node := range plan.Partition(c.Partition).GetNodes() {
			d.addrs = append(d.addrs, plan.Addr(node))
			sent.add(0, archive.Size(c))
		}
		deliveries = append(deliveries, d)
	}
	return each(ctx, deliveries, func(ctx context.Context, d delivery) error {
		if err := d.run(ctx); err != nil {
			return fmt.Errorf("send partition %d: %w", d.copy.Partition, err)
		}
		return nil
	})
}

func (d delivery) run(ctx context.Context) error {
	var mu sync.Mutex
	lackers := map[string][]string{} // by the file's name
	err := each(ctx, d.addrs, func(ctx context.Context, addr string) error {
		lacking, err := d.stage(ctx, addr)
		if err != nil {
			return err
		}
		d.sent.add(archive.Size(d.copy)-archive.Size(lacking), 0)
		mu.Lock()
		defer mu.Unlock()
		for _, file := range lacking.Files {
			lackers[file.Name] = append(lackers[file.Name], addr)
		}
		return nil
	})
	if err != nil {
		return err
	}
	files := slices.DeleteFunc(slices.Clone(d.copy.Files), func(file *api.CopyFile) bool { return lackers[file.Name] == nil })
	if err := eachInTurn(ctx, d.turns, files, func(ctx context.Context, file *api.CopyFile) error { return d.send(ctx, file, lackers[file.Name]) }); err != nil {
		return err
	}
	return each(ctx, d.addrs, func(ctx context.Context, addr string) error {
		lacking, err := d.stage(ctx, addr)
		if err == nil && len(lacking.Files) > 0 {
			return fmt.Errorf("%s does not match its checksum at %s: try again", lacking.Files[0].Name, addr)
		}
		return err
	})
}

// stage gives the files that a node lacks, after it has checked those that it has.
func (d delivery) stage(ctx context.Context, addr string) (*api.Copy, error) {
	patience := longCallTime + time.Duration(archive.Size(d.copy)/slowestCheck)*time.Second
	lacking, err := call(ctx, d.Job, addr, patience, apiconnect.BackupsClient.StageCopy, d.copy)
	if err != nil {
		return nil, err
	}
	return lacking, archive.CheckNames(lacking)
}

func (d delivery) send(ctx context.Context, file *api.CopyFile, addrs []string) error {
	var offset int64
	write := func(data []byte) error {
		chunk := &api.Chunk{Backup: d.copy.Backup, Partition: d.copy.Partition, Name: file.Name, Offset: offset, Data: data}
		offset += int64(len(data))
		return each(ctx, addrs, func(ctx context.Context, addr string) error {
			if err := d.sendChunk(ctx, addr, chunk); err != nil {
				return err
			}
			d.sent.add(int64(len(data)), 0)
			return nil
		})
	}
	if file.Size == 0 { // It must exist too.
		return write(nil)
	}
	return d.read(ctx, d.from, d.copy.Partition, file, func(data []byte) error {
		for chunk := range slices.Chunk(data, api.ChunkBytes) {
			if err := write(chunk); err != nil {
				return err
			}
		}
		return nil
	})
}

// sendChunk repeats one that others may have starved. Either end of its connection may be the first to give up.
func (d delivery) sendChunk(ctx context.Context, addr string, chunk *api.Chunk) error {
	var furthest atomic.Int64
	for {
		began, progress := time.Now(), d.progress.Load()
		_, err := transfer(ctx, d.telling(d.progress.noteBeyond(&furthest)), addr, chunkSilence, apiconnect.BackupsClient.WriteCopy, chunk)
		if !isRetryable(err) || ctx.Err() != nil || time.Since(began) < chunkSilence || d.progress.Load() == progress {
			return err
		}
	}
}

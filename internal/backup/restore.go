package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/client/driver"
)

// slowestCheck is the bytes a second that a node is given time for, to check and sync a copy.
const slowestCheck = 5 << 20

// Restore verifies the backup, and then founds a cluster from it on empty nodes: those named, or else the
// one that answers. After an error it can be repeated, and then sends only what is lacking.
func (j Job) Restore(ctx context.Context, nodes []string, replicas uint32) (*api.Restoration, error) {
	manifest, err := j.Verify(ctx)
	if err != nil {
		return nil, err
	}
	wish := &api.Restore{
		Manifest: &api.Manifest{Backup: manifest.Backup, TimeMs: manifest.TimeMs, Layout: manifest.Layout}, Addrs: nodes, Replicas: replicas,
	}
	// The same call first gives the plan, and founds the cluster once every node has its copies.
	restoration, err := j.tryToFound(ctx, wish)
	if err != nil || restoration.Founded {
		return restoration, err
	}
	if err := j.stageAll(ctx, manifest, restoration.Layout); err != nil {
		return nil, err
	}
	restoration, err = j.tryToFound(ctx, wish)
	if err == nil && !restoration.Founded {
		return nil, errors.New("a node has lost what it was sent, or another restore is under way: try again")
	}
	return restoration, err
}

// tryToFound fails with an unknown outcome if a node has got the call and not answered, since that may have founded the cluster.
func (j Job) tryToFound(ctx context.Context, wish *api.Restore) (*api.Restoration, error) {
	inDoubt := false
	restoration, err := callAny(ctx, j, longCallTime, func(c apiconnect.BackupsClient, ctx context.Context, wish *api.Restore) (*api.Restoration, error) {
		// This keeps nothing. It leaves a connection open, so that a slow look-up or handshake does not make the time stale.
		asking, cancel := context.WithTimeout(ctx, longCallTime/2)
		_, _ = c.KeepCopies(asking, &api.KeepCopies{})
		cancel()
		wish.OperatorTimeMs = time.Now().UnixMilli()
		restoration, err := c.Restore(ctx, wish)
		if refusal := driver.WireRefusal(err); refusal != nil {
			inDoubt = inDoubt || refusal.OutcomeUnknown
		} else if op, ok := errors.AsType[*net.OpError](err); err != nil && (!ok || op.Op != "dial") {
			inDoubt = true
		}
		return restoration, err
	}, wish)
	if err != nil && inDoubt && !driver.Refusal(err).GetOutcomeUnknown() {
		doubt := &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: "the cluster may have been founded: run this again", OutcomeUnknown: true}
		return nil, fmt.Errorf("%w, after: %w", doubt, err)
	}
	return restoration, err
}

// delivery is one copy for one node.
type delivery struct {
	Job
	copy *api.Copy
	addr string
	sent *meter
}

func (j Job) stageAll(ctx context.Context, manifest *api.Manifest, plan *api.Layout) error {
	var deliveries []delivery
	sent := j.meter("sending", 0)
	for _, c := range manifest.Copies {
		for _, node := range plan.Partition(c.Partition).GetNodes() {
			deliveries = append(deliveries, delivery{j, c, plan.Addr(node), sent})
			sent.add(0, archive.Size(c))
		}
	}
	return each(ctx, deliveries, func(ctx context.Context, d delivery) error {
		if err := d.run(ctx); err != nil {
			return fmt.Errorf("send partition %d: %w", d.copy.Partition, err)
		}
		return nil
	})
}

func (d delivery) run(ctx context.Context) error {
	lacking, err := d.stage(ctx)
	if err != nil {
		return err
	}
	d.sent.add(archive.Size(d.copy)-archive.Size(lacking), 0)
	for _, file := range lacking.Files {
		if err := d.send(ctx, file); err != nil {
			return err
		}
	}
	lacking, err = d.stage(ctx)
	if err == nil && len(lacking.Files) > 0 {
		return fmt.Errorf("%s does not match its checksum at %s: try again", lacking.Files[0].Name, d.addr)
	}
	return err
}

// stage gives the files that the node lacks, after it has checked those that it has.
func (d delivery) stage(ctx context.Context) (*api.Copy, error) {
	patience := longCallTime + time.Duration(archive.Size(d.copy)/slowestCheck)*time.Second
	lacking, err := call(ctx, d.Job, d.addr, patience, apiconnect.BackupsClient.StageCopy, d.copy)
	if err != nil {
		return nil, err
	}
	return lacking, archive.CheckNames(lacking)
}

func (d delivery) send(ctx context.Context, file *api.CopyFile) error {
	in, err := d.FS.Open(d.FS.PathJoin(archive.CopyDir(d.FS, d.Dir, d.copy.Partition), file.Name))
	if err != nil {
		return err
	}
	defer in.Close()
	chunk := &api.Chunk{Backup: d.copy.Backup, Partition: d.copy.Partition, Name: file.Name}
	room := make([]byte, min(file.Size, api.ChunkBytes))
	for first := true; first || chunk.Offset < file.Size; first = false { // an empty file counts too
		chunk.Data = room[:min(file.Size-chunk.Offset, api.ChunkBytes)]
		if _, err := io.ReadFull(in, chunk.Data); err != nil {
			return err
		}
		if _, err := call(ctx, d.Job, d.addr, chunkTime, apiconnect.BackupsClient.WriteCopy, chunk); err != nil {
			return err
		}
		chunk.Offset += int64(len(chunk.Data))
		d.sent.add(int64(len(chunk.Data)), 0)
	}
	return nil
}

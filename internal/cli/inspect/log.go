package inspect

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/node/folder"
	"keelson.dev/keelson/internal/storage/raftlog"
)

// Logs prints every log at or below path: a line for each entry, and one for each command and message in it.
func Logs(out io.Writer, fs vfs.FS, path string, opts Options) error {
	return walk(out, fs, path, opts, "log", raftlog.Holds, (*printer).log)
}

func (p *printer) log(dir string) error {
	log, err := raftlog.NewSurvey(p.fs, dir)
	switch {
	case err != nil:
		return err
	case log.IsShared(): // Its entries are shown with their partitions'.
		return log.CheckNotes()
	case log.GoesOn():
		if err := p.addShared(log, dir); err != nil {
			p.damage(fmt.Errorf("%s goes on in its node's log: %w", dir, err))
		}
	}
	p.print("log", fmt.Sprintf("%s: entries %d to %d, known to be committed to %d, term %d", dir, log.First, log.Last, log.Commit, log.Term), nil)
	if log.Damage != nil {
		p.damage(log.Damage)
	}
	for e, err := range log.Entries(p.From, cmp.Or(p.To, math.MaxUint64)) {
		if err == nil {
			err = p.entry(e)
		}
		if format.IsUnknown(err) || p.err != nil {
			return err
		} else if err != nil {
			p.damage(err)
		}
	}
	return nil
}

// addShared adds the newest entries of a replica's log, which are in that of its node.
func (p *printer) addShared(log *raftlog.Survey, dir string) error {
	if p.shared != nil && log.AddShared(p.shared) {
		return nil
	}
	dir = folder.Folder{FS: p.fs, Dir: p.fs.PathJoin(dir, "..", "..", "..")}.LogDir()
	shared, err := raftlog.NewSurvey(p.fs, dir)
	if err == nil && !log.AddShared(shared) {
		err = fmt.Errorf("%s is another", dir)
	}
	p.shared = shared
	return err
}

func (p *printer) entry(raw *raftpb.Entry) error {
	e, err := replica.ReadEntry(raw)
	var batch viewpb.Entry
	if err == nil {
		err = batch.UnmarshalVT(e.Data)
	}
	if err != nil {
		return fmt.Errorf("entry %d: %w", raw.GetIndex(), err)
	}
	at := fmt.Sprint(raw.GetIndex())
	if e.Format != 0 {
		at += " " + time.UnixMicro(e.Stamp.Time).UTC().Format("2006-01-02T15:04:05.000000Z")
	}
	// These get lines of their own, below that of the entry.
	relayed, commands, polls := batch.Relayed, batch.Commands, batch.Polls
	batch.Relayed, batch.Commands, batch.Polls = nil, nil, nil
	switch about := fmt.Sprintf("%s term %d", at, raw.GetTerm()); {
	case e.Format == 0:
		p.item(e.Kind, about, nil)
	case e.Members != nil:
		p.item(e.Kind, about, e.Members)
	default:
		p.item(e.Kind, fmt.Sprint(about, " format ", e.Format), &batch)
	}
	for _, data := range relayed {
		p.relayed(at, data)
	}
	for _, data := range commands {
		p.item("command", at, decoded(data, new(api.Command)))
	}
	for _, data := range polls {
		p.item("poll", at, decoded(data, new(api.Command)))
	}
	return nil
}

func (p *printer) relayed(at string, data []byte) {
	var batch viewpb.RelayBatch
	if batch.UnmarshalVT(data) != nil {
		p.item("message", at, decoded(data, nil))
	}
	for _, m := range batch.Messages {
		p.item("message", at+" "+envelope(m), body(m))
	}
}

func envelope(m *viewpb.RelayMessage) string {
	return fmt.Sprintf("number %d of partition %d, for slot %d of %q", m.Number, m.From, m.Slot, m.Namespace)
}

func body(m *viewpb.RelayMessage) proto.Message {
	if m.View == viewpb.RelayMessage_VIEW_LIMIT {
		return decoded(m.Body, new(viewpb.LimitMessage))
	}
	if m.View == viewpb.RelayMessage_VIEW_QUEUE {
		return decoded(m.Body, new(api.LeaseCondition))
	}
	return decoded(m.Body, new(workflowpb.Message))
}

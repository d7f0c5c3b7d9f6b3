package cli

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// firstReadPatience is how long output that has an end waits for a pipe's reader to begin.
const firstReadPatience = 3 * time.Second

// pipeReader is the other end of a pipe or a local socket that a group's records go into. A write succeeds whether or not it will be read.
//
// So each line is waited for. But a reader may read only once the command has exited. It then gets all lines, and the group is
// kept before them until the pipe is empty: by amend while the command runs, and after that by its successor.
type pipeReader struct {
	// pipe is nil if there is nobody to wait for.
	pipe *os.File
	// mayAwaitExit holds while the reader could be one that waits for the exit, and awaitsExit once it seems to be.
	mayAwaitExit, awaitsExit bool
	// process is such a reader of a pipe. A socket does not tell who holds its other end.
	process int

	mu sync.Mutex
	// unread has each stream's first record that may still be in the pipe.
	unread map[string]*api.Position
	// inDoubt holds during a write to a socket, and after one has failed. It may have taken the error that isDrained goes by.
	inDoubt bool
	// stay is what the member has sent in place of leave, if it has.
	stay, leave *api.SyncGroup
}

// readerOf is told whether the output ends by itself. Nobody waits for the exit of a command that never ends.
func readerOf(out io.Writer, ends bool) *pipeReader {
	if file, ok := out.(*os.File); ok && (isKind(file, fs.ModeNamedPipe) || isLocalSocket(file)) {
		return &pipeReader{pipe: file, mayAwaitExit: ends, unread: map[string]*api.Position{}}
	}
	return new(pipeReader)
}

// deliver writes a record, and returns once that has left the pipe, or is left there for a reader that waits for the exit.
func (r *pipeReader) deliver(ctx context.Context, record *api.Position, write func() error) error {
	r.setInDoubt(r.awaitsExit && isLocalSocket(r.pipe))
	if err := write(); r.pipe != nil && errors.Is(err, syscall.ECONNRESET) {
		return syscall.EPIPE
	} else if err != nil || r.pipe == nil {
		return err
	}
	r.setInDoubt(false)
	if r.mayAwaitExit {
		r.mayAwaitExit = false
		patience, cancel := context.WithTimeout(ctx, firstReadPatience)
		defer cancel()
		if err := awaitDrained(patience, r.pipe); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if r.awaitsExit = isLocalSocket(r.pipe); !r.awaitsExit {
			r.process = readingAncestor(r.pipe) // The next command of a pipeline is only slow to start.
			r.awaitsExit = r.process != 0
		}
	}
	if !r.awaitsExit {
		return awaitDrained(ctx, r.pipe)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unread[record.Stream] == nil {
		r.unread[record.Stream] = record
	}
	return nil
}

func (r *pipeReader) setInDoubt(is bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inDoubt = is
}

// amend keeps a sync from moving the group past unread records, and from giving up their streams at the end.
func (r *pipeReader) amend(request *api.SyncGroup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unread) == 0 || !r.inDoubt && isDrained(r.pipe) {
		clear(r.unread)
		return
	}
	if request.Leave && !r.inDoubt {
		r.stay, r.leave = request, proto.CloneOf(request)
		request.Leave, request.Stopping = false, true
		request.Holding, request.Releasing = append(request.Holding, request.Releasing...), nil
	}
	for _, positions := range [][]*api.Position{request.Holding, request.Releasing} {
		for i, position := range positions {
			if first := r.unread[position.Stream]; first != nil {
				positions[i] = first
			}
		}
	}
}

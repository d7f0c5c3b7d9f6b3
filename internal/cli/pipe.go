package cli

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"
)

// firstReadPatience is how long output that has an end waits for a pipe's reader to begin.
const firstReadPatience = 3 * time.Second

// pipeReader is the other end of a pipe. A write to one succeeds whether or not it will be read.
type pipeReader struct {
	// pipe is nil if there is nobody to wait for.
	pipe *os.File
	// mayAwaitExit holds while the reader could be one that reads only once the command has exited.
	mayAwaitExit bool
}

// readerOf is told whether the output ends by itself. Nobody waits for the exit of a command that never ends.
func readerOf(out io.Writer, ends bool) *pipeReader {
	if file, ok := out.(*os.File); ok && isKind(file, fs.ModeNamedPipe) {
		return &pipeReader{pipe: file, mayAwaitExit: ends}
	}
	return new(pipeReader)
}

// await returns once what was printed has left the pipe, or is left there for a reader that waits for the exit.
func (r *pipeReader) await(ctx context.Context) error {
	if r.pipe == nil {
		return nil
	}
	if !r.mayAwaitExit {
		return awaitDrained(ctx, r.pipe)
	}
	r.mayAwaitExit = false
	patience, cancel := context.WithTimeout(ctx, firstReadPatience)
	defer cancel()
	if err := awaitDrained(patience, r.pipe); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	if !isReadByAncestor(r.pipe) {
		return awaitDrained(ctx, r.pipe) // The next command of a pipeline is only slow to start, and may yet die.
	}
	r.pipe = nil
	return nil
}

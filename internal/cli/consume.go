package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/solo"
)

// killPatience is how long a command of --exec has between SIGTERM and SIGKILL.
const killPatience = 2 * time.Second

// consumed is a record as it is stored.
type consumed = keelson.Record[[]byte]

func (g *globals) streamConsume() *cobra.Command {
	var (
		opts          keelson.GroupOptions
		limit         int
		command       string
		commitOnPrint bool
	)
	cmd := g.verb("consume GROUP [STREAM...]", cobra.MinimumNArgs(1), "Join a consumer group, and print or handle its share of the records until Ctrl-C",
		`  keelson stream consume billing events/north events/south
  keelson stream consume billing --exec './bill.sh "$KEELSON_OFFSET"'
  keelson stream consume billing --limit 10 --commit-on-print | grep paid`,
		func(s *session, args []string) error {
			opts.Streams = args[1:]
			if command != "" {
				return s.consume(args[0], opts, limit, func(ctx context.Context, r consumed) error { return s.execute(ctx, command, r) })
			}
			return s.consume(args[0], opts, limit, s.printConsumed)
		})
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("exec") && strings.TrimSpace(command) == "" {
			return errors.New("--exec is empty, so the group would move past records that nothing has handled: give it a command")
		}
		if out := cmd.OutOrStdout(); command == "" && !commitOnPrint && (isKind(out, fs.ModeNamedPipe|fs.ModeSocket) || isDiscarded(out)) {
			return errors.New("the output is closed, the null device, a pipe or a socket, and so does not tell whether a record was handled: " +
				"use --exec COMMAND to move the group when that succeeds, or --commit-on-print if records may be lost")
		}
		return nil
	}
	cmd.Long = cmd.Short + `.

The streams are added to the group if it lacks them. Each line has a stream, an offset, a time
and the data. The group moves past a record once it is printed to a terminal or a file.
Any other output can lose what was printed, and needs --exec or --commit-on-print.

With --exec, sh runs the command for one record at a time. Its standard input is the data, or with --json
the whole line, and it gets $KEELSON_STREAM, $KEELSON_OFFSET and $KEELSON_TIME. If it fails, so does consume.
It may take any time, but has 25s to finish after Ctrl-C or SIGTERM, or if its stream is to move. Then, or
once the lease is lost or consume dies, it is ended with all that it has started, and the record stays.

Positions are saved every second, so some records come again if consume is killed.`
	cmd.Flags().StringVar(&command, "exec", "", "run this `command` for each record, and move the group only if it exits with 0")
	// It is off because a reader that exits or dies loses the lines that it has not handled. See journal/design/consume-into-a-pipe.md.
	cmd.Flags().BoolVar(&commitOnPrint, "commit-on-print", false, "print into any output, and move the group past each line even if nobody reads it")
	cmd.Flags().IntVar(&limit, "limit", 0, "stop after this many records")
	cmd.Flags().DurationVar(&opts.Lease, "lease", api.DefaultGroupLease, "how long streams stay with this member if it dies")
	cmd.Flags().BoolVar(&opts.SkipTruncated, "skip-truncated", false, "go on at the first record kept if retention has overtaken the group")
	cmd.MarkFlagsMutuallyExclusive("exec", "commit-on-print")
	return cmd
}

// isDiscarded holds for a closed output too, in whose place Go's runtime opens the null device.
func isDiscarded(out io.Writer) bool {
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	own, _ := file.Stat() // SameFile takes nil for another file.
	null, _ := os.Stat(os.DevNull)
	return os.SameFile(own, null)
}

// asStored is the codec of a reader that shows payloads as they are stored. It writes none.
type asStored struct{}

func (asStored) Decode(encoded []byte) ([]byte, error) {
	return append([]byte(api.SealedPrefix), encoded...), nil
}
func (asStored) Encode([]byte) ([]byte, error) { return nil, errors.ErrUnsupported }
func (asStored) Digest(plain []byte) []byte    { return plain }

// consume leaves it to the SDK to be a member. It gives handle one record at a time, and none after a failure.
func (s *session) consume(group string, opts keelson.GroupOptions, limit int, handle func(context.Context, consumed) error) error {
	options := s.sdkOptions()
	options.Codec, options.AcceptPlain = asStored{}, true
	client, err := keelson.Connect(s.ctx, options)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	// SIGPIPE would end the process before the group has heard how far this member got. If it were ignored, commands would inherit that.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)
	var failure error
	err = keelson.NewStreams[[]byte]("").Consume(solo.With(ctx), client, group, opts, func(handling context.Context, r consumed) error {
		s.wrote = s.wrote || len(opts.Streams) > 0 // The group has them now.
		if err := handle(handling, r); err != nil {
			if handling.Err() == nil { // Otherwise only this stream or this lease has gone.
				failure = err
				stop()
			}
			return err
		}
		s.wrote = true // The group goes on after it.
		if limit--; limit == 0 {
			stop()
		}
		return nil
	})
	if errors.Is(failure, syscall.EPIPE) || errors.Is(failure, syscall.ECONNRESET) { // The reader has had enough.
		return nil
	}
	s.wrote = s.wrote || len(opts.Streams) > 0 && errors.Is(err, keelson.ErrTruncated) // Only a member reads.
	return cmp.Or(failure, err)
}

func (s *session) printConsumed(_ context.Context, r consumed) error {
	if s.json {
		return encodeConsumed(s.out, r)
	}
	return s.print(nil, "%s\t%d\t%s\t%s", r.Stream, r.Offset, stamp(r.Time.UnixMilli()), printable(r.Value))
}

func encodeConsumed(out io.Writer, r consumed) error {
	encoded, err := api.EncodeJSON(&api.Record{Offset: r.Offset, TimeMs: r.Time.UnixMilli(), Data: r.Value})
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(map[string]any{"stream": r.Stream, "record": json.RawMessage(encoded)})
}

// execute runs the command of --exec for one record.
func (s *session) execute(ctx context.Context, command string, r consumed) error {
	input := bytes.NewBuffer(r.Value)
	if s.json {
		input = new(bytes.Buffer)
		if err := encodeConsumed(input, r); err != nil {
			return err
		}
	}
	shell := exec.CommandContext(ctx, "sh", "-c", command)
	shell.Stdin, shell.Stdout, shell.Stderr = input, s.cmd.OutOrStdout(), s.cmd.ErrOrStderr()
	shell.Env = append(os.Environ(), "KEELSON_STREAM="+r.Stream, fmt.Sprint("KEELSON_OFFSET=", r.Offset), "KEELSON_TIME="+stamp(r.Time.UnixMilli()))
	shell.WaitDelay = killPatience
	// ErrWaitDelay means that it has exited with 0, and has left a process behind that holds its input.
	if err := runInSession(ctx, shell); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("the command has failed for offset %d of the stream %q, and the group stays at that record: %w", r.Offset, r.Stream, err)
	}
	return nil
}

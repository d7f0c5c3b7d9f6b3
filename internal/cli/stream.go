package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

func (g *globals) streamCommand() *cobra.Command {
	return noun("stream", "Append to streams, and read them", g.streamAppend(), g.streamRead(), g.streamConsume(),
		g.streamList(), g.streamInfo(), g.streamRetain(), g.streamGroups(), g.streamGroup())
}

func (g *globals) streamAppend() *cobra.Command {
	var end uint64
	cmd := g.verb("append STREAM RECORD...", cobra.MinimumNArgs(2), "Append all of the records or none; - is standard input",
		`  keelson stream append events booked paid
  keelson stream append events shipped --if-end 2`,
		func(s *session, args []string) error {
			a := &api.Append{Stream: args[0], IfEnd: given(s, "if-end", end)}
			for _, arg := range args[1:] {
				record, err := s.value(arg)
				if err != nil {
					return err
				}
				a.Records = append(a.Records, record)
			}
			result, err := s.apply(&api.Effect{Kind: &api.Effect_Append{Append: a}})
			if err != nil {
				return err
			}
			return s.print(result.GetAppend(), "first offset %d, end %d", result.GetAppend().GetFirstOffset(), result.GetAppend().GetEnd())
		})
	cmd.Flags().Uint64Var(&end, "if-end", 0, "the offset that the first record must get")
	return withIdempotencyKey(cmd)
}

func (g *globals) streamRead() *cobra.Command {
	var (
		offset, epoch     uint64
		since, provenance string
		follow, stale     bool
		limit             int
	)
	cmd := g.verb("read STREAM", cobra.ExactArgs(1), "Print records in order: offset, time and data", `  keelson stream read events --offset 100 --limit 10
  keelson stream read events --since 5m --follow`,
		func(s *session, args []string) error {
			read := &api.Read{Stream: args[0], Limit: api.MaxPage, Provenance: provenance}
			ms, err := parseTime(since)
			if err != nil {
				return err
			}
			if ms != 0 {
				read.From = &api.Read_TimeMs{TimeMs: ms}
			} else if s.cmd.Flags().Changed("offset") {
				read.From = &api.Read_Offset{Offset: offset}
			}
			if s.cmd.Flags().Changed("epoch") {
				read.Epoch = &epoch
			}
			if !follow {
				defer s.paced()()
			}
			return s.printRecords(read, stale, follow, limit)
		})
	cmd.Flags().Uint64Var(&offset, "offset", 0, "begin here (default: at the first record kept)")
	cmd.Flags().Uint64Var(&epoch, "epoch", 0, "the epoch that --offset is from, which it may need after a recovery, a restore or a vouch")
	cmd.Flags().StringVar(&provenance, "provenance", "", "the provenance that came with that epoch, by which a deposed leader's records are not skipped")
	cmd.Flags().StringVar(&since, "since", "", "begin at a time (2027-01-04T16:00:00Z) or an age (10m)")
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "wait for new records")
	cmd.Flags().BoolVar(&stale, "stale", false, "let a follower answer")
	cmd.Flags().IntVar(&limit, "limit", 0, "stop after this many records")
	cmd.MarkFlagsMutuallyExclusive("offset", "since")
	return cmd
}

func (s *session) printRecords(read *api.Read, stale, follow bool, limit int) error {
	epoch, provenance := read.GetEpoch(), read.Provenance
	for page, err := range pace(s, s.Records(s.ctx, s.namespace, consistency(stale), read, follow)) {
		if err != nil && follow {
			return s.unlessInterrupted(err)
		} else if err != nil {
			return err
		}
		if page.Epoch != epoch || page.Provenance != provenance {
			epoch, provenance = page.Epoch, page.Provenance
			flags := fmt.Sprint("--epoch ", epoch)
			if provenance != "" {
				flags += " --provenance " + provenance
			}
			s.cmd.PrintErrln("To go on from an offset below, add:", flags)
		}
		for _, record := range page.Records {
			err := s.print(record, "%d\t%s\t%s", record.Offset, stamp(record.TimeMs), printable(record.Data))
			limit--
			if err != nil || limit == 0 {
				return err
			}
		}
	}
	return nil
}

func (g *globals) streamConsume() *cobra.Command {
	var opts keelson.GroupOptions
	var limit int
	cmd := g.verb("consume GROUP [STREAM...]", cobra.MinimumNArgs(1), "Join a consumer group, and print its share of the records until Ctrl-C",
		"  keelson stream consume billing events/north events/south\n  keelson stream consume billing --limit 10",
		func(s *session, args []string) error {
			if os.Getenv(successorVariable) != "" {
				return s.succeed()
			}
			opts.Streams = args[1:]
			return s.consume(args[0], opts, limit)
		})
	cmd.Long = cmd.Short + `.

Each line has a stream, an offset, a time and the data. The streams are added to the group if it
lacks them. The group remembers what was printed, so the next member goes on after it.
On Linux, a line that goes into a pipe or a local socket counts only once the other end has read it.
With --limit, a program that starts this command may also read after the exit. If it has not
begun within ` + firstReadPatience.String() + `, it gets all lines, and a process stays behind until they are read,
for an hour at most. It keeps the streams from another member for a minute, after which that
member gets the same lines. So read them before the next consume.`
	cmd.Flags().IntVar(&limit, "limit", 0, "stop after this many records")
	cmd.Flags().DurationVar(&opts.Lease, "lease", api.DefaultGroupLease, "how long streams stay with this member if it dies")
	cmd.Flags().BoolVar(&opts.SkipTruncated, "skip-truncated", false, "go on at the first record kept if retention has overtaken the group")
	return cmd
}

// asStored is the codec of a reader that shows payloads as they are stored. It writes none.
type asStored struct{}

func (asStored) Decode(encoded []byte) ([]byte, error) {
	return append([]byte(api.SealedPrefix), encoded...), nil
}
func (asStored) Encode([]byte) ([]byte, error) { return nil, errors.ErrUnsupported }
func (asStored) Digest(plain []byte) []byte    { return plain }

// consume leaves it to the SDK to be a member.
func (s *session) consume(group string, opts keelson.GroupOptions, limit int) error {
	options := s.sdkOptions()
	options.Codec = asStored{}
	client, err := keelson.Connect(s.ctx, options)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	signal.Ignore(syscall.SIGPIPE) // It would end the process before the group has heard how far this member got.
	var printing sync.Mutex
	reader := readerOf(s.cmd.OutOrStdout(), limit > 0)
	ctx = driver.WithAmendedSyncs(ctx, reader.amend)
	err = keelson.NewStreams[[]byte]("").Consume(ctx, client, group, opts, func(_ context.Context, r keelson.Record[[]byte]) error {
		printing.Lock()
		defer printing.Unlock()
		if err := ctx.Err(); err != nil {
			return err // the record stays unread
		}
		position := &api.Position{Stream: r.Stream, Offset: r.Offset, Begun: true, Epoch: &r.Epoch, Provenance: r.Provenance}
		err := reader.deliver(ctx, position, func() error { return s.printConsumed(r) })
		if errors.Is(err, syscall.EPIPE) {
			stop() // The reader has had enough.
		}
		if err != nil {
			return err
		}
		s.wrote = true // The group goes on after it.
		limit--
		if limit == 0 {
			stop()
		}
		return nil
	})
	if failed := reader.startSuccessor(); failed != nil {
		return fmt.Errorf("the group has not moved, since nothing can wait for the lines to be read: read them before the exit: %w", failed)
	}
	return err
}

func (s *session) printConsumed(r keelson.Record[[]byte]) error {
	record := &api.Record{Offset: r.Offset, TimeMs: r.Time.UnixMilli(), Data: r.Value}
	if !s.json {
		return s.print(record, "%s\t%d\t%s\t%s", r.Stream, r.Offset, stamp(record.TimeMs), printable(r.Value))
	}
	encoded, err := api.EncodeJSON(record)
	if err != nil {
		return err
	}
	return json.NewEncoder(s.out).Encode(map[string]any{"stream": r.Stream, "record": json.RawMessage(encoded)})
}

func (g *globals) streamList() *cobra.Command {
	cmd := g.listVerb("ls [PREFIX]", cobra.MaximumNArgs(1), "List streams by name", "  keelson stream ls events/",
		func(s *session, args []string, limit int) error {
			streams := s.Streams(s.ctx, s.namespace, &api.ListStreams{Prefix: optional(args, 0), Limit: pageFor(limit)})
			return printList(s, streams, limit, []any{"STREAM", "FIRST", "END", "BYTES"},
				func(info *api.StreamInfo) []any { return []any{info.Stream, info.FirstOffset, info.End, info.Bytes} })
		})
	cmd.Aliases = []string{"list"}
	return cmd
}

func (g *globals) streamInfo() *cobra.Command {
	return g.verb("info STREAM", cobra.ExactArgs(1), "Show how much of a stream is kept", "  keelson stream info events",
		func(s *session, args []string) error {
			reply, err := s.ask(&api.Query{Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: args[0]}}})
			if err != nil {
				return err
			}
			info := reply.GetStream()
			return s.printFields(info, field{"first offset", info.FirstOffset}, field{"end", info.End}, field{"bytes", info.Bytes},
				field{"max age", unlessZero(time.Duration(info.MaxAgeMs) * time.Millisecond)}, field{"max bytes", unlessZero(info.MaxBytes)},
				field{"epoch", unlessZero(info.Epoch)}, field{"provenance", unlessZero(info.Provenance)})
		})
}

func (g *globals) streamRetain() *cobra.Command {
	var age time.Duration
	var bytes uint64
	var cmd *cobra.Command
	cmd = g.verb("retain STREAM", cobra.ExactArgs(1), "Set how much of a stream is kept; older records are deleted for good",
		"  keelson stream retain events --max-age 168h --max-bytes 1000000000",
		func(s *session, args []string) error {
			return s.perform(s.RetainEffect(&api.RetentionChange{
				Stream: args[0], MaxAgeMs: ifGiven(cmd, "max-age", api.Millis(age)), MaxBytes: ifGiven(cmd, "max-bytes", bytes),
			}))
		})
	cmd.Flags().DurationVar(&age, "max-age", 0, "0 for any age (default: as it was set for this stream)")
	cmd.Flags().Uint64Var(&bytes, "max-bytes", 0, "0 for any size (default: as it was set for this stream)")
	cmd.MarkFlagsOneRequired("max-age", "max-bytes")
	return cmd
}

func (g *globals) streamGroups() *cobra.Command {
	return g.listVerb("groups [PREFIX]", cobra.MaximumNArgs(1), "List consumer groups by name", "  keelson stream groups",
		func(s *session, args []string, limit int) error {
			groups := s.Groups(s.ctx, s.namespace, &api.ListGroups{Prefix: optional(args, 0), Limit: pageFor(limit)})
			return printList(s, groups, limit, []any{"GROUP", "MEMBERS", "STREAMS"},
				func(info *api.GroupInfo) []any { return []any{info.Group, len(info.Members), len(info.Streams)} })
		})
}

func (g *globals) streamGroup() *cobra.Command {
	return g.verb("group GROUP", cobra.ExactArgs(1), "Show a consumer group's positions, and who reads what", "  keelson stream group billing",
		func(s *session, args []string) error {
			reply, err := s.ask(&api.Query{Kind: &api.Query_DescribeGroup{DescribeGroup: &api.DescribeGroup{Group: args[0]}}})
			if err != nil {
				return err
			}
			return printList(s, listOf(reply.GetGroup().GetStreams()), 0, []any{"STREAM", "NEXT", "OWNER"},
				func(stream *api.GroupInfo_Stream) []any { return []any{stream.Stream, stream.Offset, stream.Owner} })
		})
}

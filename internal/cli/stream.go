package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
)

func (g *globals) streamCommand() *cobra.Command {
	return noun("stream", "Append to streams, and read them", g.streamAppend(), g.streamRead(), g.streamConsume(),
		g.streamList(), g.streamInfo(), g.streamRetain(), g.streamErase(), g.streamGroups(), g.streamGroup())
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
			change := &api.RetentionChange{
				Stream: args[0], MaxAgeMs: ifGiven(cmd, "max-age", api.Millis(age)), MaxBytes: ifGiven(cmd, "max-bytes", bytes),
			}
			effect, refusal := change.Effect()
			if refusal != nil {
				return refusal
			}
			return s.perform(effect)
		})
	cmd.Flags().DurationVar(&age, "max-age", 0, "0 for any age (default: as it was set for this stream, or else the cluster's)")
	cmd.Flags().Uint64Var(&bytes, "max-bytes", 0, "0 for any size (default: as it was set for this stream)")
	cmd.MarkFlagsOneRequired("max-age", "max-bytes")
	return cmd
}

func (g *globals) streamErase() *cobra.Command {
	var before, epoch uint64
	cmd := g.verb("erase STREAM", cobra.ExactArgs(1), "Delete a stream's records below an offset for good; consumer groups pass over them",
		"  keelson stream erase events --before 1000",
		func(s *session, args []string) error {
			return s.perform(&api.Effect{Kind: &api.Effect_Erase{Erase: &api.Erase{Stream: args[0], Before: &before, Epoch: epoch}}})
		})
	cmd.Flags().Uint64Var(&before, "before", 0, "the first offset to keep; the stream's end erases all of it")
	cmd.Flags().Uint64Var(&epoch, "epoch", 0, "the epoch that --before is from, which it needs after a recovery, a restore or a vouch")
	cmd.MarkFlagsOneRequired("before")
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

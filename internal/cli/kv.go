package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
)

func (g *globals) kvCommand() *cobra.Command {
	return noun("kv", "Read, write and watch keys",
		g.kvGet(), g.kvPut(), g.kvCreate(), g.kvSwap(), g.kvAdd(), g.kvRemove(), g.kvList(), g.kvWatch())
}

func (g *globals) kvGet() *cobra.Command {
	var stale, info bool
	cmd := g.verb("get KEY", cobra.ExactArgs(1), "Print a key's value", `  keelson kv get greeting
  keelson kv get greeting --info`,
		func(s *session, args []string) error {
			reply, err := s.ask(&api.Query{Consistency: consistency(stale), Kind: &api.Query_Get{Get: &api.Get{Key: args[0]}}})
			kv := reply.GetKey()
			switch {
			case err != nil:
				return err
			case kv.Version == 0:
				return api.Errorf(api.Code_CODE_NOT_FOUND, "there is no key %q", args[0])
			case info:
				return s.printFields(kv, field{"key", kv.Key}, field{"version", kv.Version},
					field{"expires", stamp(kv.ExpiresAtMs)}, field{"value", brief(kv.Value)})
			}
			return s.printValue(kv, kv.Value)
		})
	cmd.Flags().BoolVar(&stale, "stale", false, "let a follower answer")
	cmd.Flags().BoolVar(&info, "info", false, "also print the version and the expiry")
	return cmd
}

// putVerb is put, create and cas, which differ in their conditions.
func (g *globals) putVerb(use, short, example string, guard func(*session, *api.Put)) *cobra.Command {
	var ttl time.Duration
	cmd := g.verb(use, cobra.ExactArgs(2), short, example, func(s *session, args []string) error {
		value, err := s.value(args[1])
		if err != nil {
			return err
		}
		put := &api.Put{Key: args[0], Value: value, TtlMs: api.Millis(ttl)}
		guard(s, put)
		result, err := s.apply(&api.Effect{Kind: &api.Effect_Put{Put: put}})
		if err != nil {
			return err
		}
		return s.print(result.GetPut(), "version %d", result.GetPut().GetVersion())
	})
	ttlFlag(cmd, &ttl, "remove the key after this long")
	return withIdempotencyKey(cmd)
}

func (g *globals) kvPut() *cobra.Command {
	return g.putVerb("put KEY VALUE", "Set a key; a VALUE of - is read from standard input", `  keelson kv put greeting hello
  keelson kv put session/42 - --ttl 30m < session.json`, func(*session, *api.Put) {})
}

func (g *globals) kvCreate() *cobra.Command {
	return g.putVerb("create KEY VALUE", "Set a key only if it is absent", "  keelson kv create locks/report alice --ttl 1m",
		func(_ *session, put *api.Put) { put.IfVersion = new(uint64) })
}

func (g *globals) kvSwap() *cobra.Command {
	var version uint64
	var old string
	cmd := g.putVerb("cas KEY VALUE", "Set a key only if it has a given version or value", `  keelson kv cas greeting hi --if-value hello
  keelson kv cas greeting hey --if-version 7`,
		func(s *session, put *api.Put) {
			put.IfVersion = given(s, "if-version", version)
			if s.cmd.Flags().Changed("if-value") {
				put.IfValue = []byte(old)
			}
		})
	cmd.Flags().Uint64Var(&version, "if-version", 0, "the version that the key must have; 0 for absent")
	cmd.Flags().StringVar(&old, "if-value", "", "the value that the key must have")
	cmd.MarkFlagsOneRequired("if-version", "if-value")
	return cmd
}

func (g *globals) kvAdd() *cobra.Command {
	var least, most int64
	var ttl time.Duration
	cmd := g.verb("add KEY DELTA", cobra.ExactArgs(2), "Add to a number and print the sum", `  keelson kv add visits 1
  keelson kv add capacity/truck-7 --min 0 -- -4`,
		func(s *session, args []string) error {
			delta, err := strconv.ParseInt(args[1], 10, 64)
			if err != nil {
				return fmt.Errorf("the delta %q is not a whole number of 64 bits", args[1])
			}
			add := &api.Add{Key: args[0], Delta: delta, Min: given(s, "min", least), Max: given(s, "max", most), TtlMs: api.Millis(ttl)}
			result, err := s.apply(&api.Effect{Kind: &api.Effect_Add{Add: add}})
			if err != nil {
				return err
			}
			return s.print(result.GetAdd(), "%d", result.GetAdd().GetNumber())
		})
	cmd.Flags().Int64Var(&least, "min", 0, "fail if the sum would be below this")
	cmd.Flags().Int64Var(&most, "max", 0, "fail if the sum would be above this")
	ttlFlag(cmd, &ttl, "remove the key this long after the add (default: it keeps the expiry that it has)")
	return withIdempotencyKey(cmd)
}

func (g *globals) kvRemove() *cobra.Command {
	var version uint64
	cmd := g.verb("rm KEY", cobra.ExactArgs(1), "Delete a key", "  keelson kv rm greeting", func(s *session, args []string) error {
		result, err := s.apply(&api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: args[0], IfVersion: given(s, "if-version", version)}}})
		if err != nil {
			return err
		}
		return s.print(result.GetDelete(), "%s", choose(result.GetDelete().GetExisted(), "deleted", "there was no such key"))
	})
	cmd.Aliases = []string{"delete", "del"}
	cmd.Flags().Uint64Var(&version, "if-version", 0, "the version that the key must have")
	return withIdempotencyKey(cmd)
}

func (g *globals) kvList() *cobra.Command {
	var after string
	var stale bool
	cmd := g.listVerb("ls [PREFIX]", cobra.MaximumNArgs(1), "List keys in name order", "  keelson kv ls capacity/ --limit 20",
		func(s *session, args []string, limit int) error {
			scan := &api.Scan{Prefix: optional(args, 0), After: after, Limit: pageFor(limit)}
			return printList(s, s.Keys(s.ctx, s.namespace, consistency(stale), scan), limit, []any{"KEY", "VERSION", "EXPIRES", "VALUE"},
				func(kv *api.KeyValue) []any { return []any{kv.Key, kv.Version, stamp(kv.ExpiresAtMs), brief(kv.Value)} })
		})
	cmd.Aliases = []string{"scan"}
	cmd.Flags().StringVar(&after, "after", "", "only keys after this one")
	cmd.Flags().BoolVar(&stale, "stale", false, "let followers answer")
	return cmd
}

func (g *globals) kvWatch() *cobra.Command {
	var prefix bool
	var cursor string
	var limit int
	cmd := g.verb("watch KEY", cobra.ExactArgs(1), "Print changes as they happen, and at the end a cursor to go on from", `  keelson kv watch greeting
  keelson kv watch capacity/ --prefix`,
		func(s *session, args []string) error {
			if cursor == "" && s.cmd.Flags().Changed("cursor") {
				return api.Errorf(api.Code_CODE_INVALID, "--cursor is empty: give the one that a watch has printed, or leave it out to begin at the present")
			}
			ctx, cancel := s.bounded(0)
			defer cancel()
			watch, err := s.Watch(ctx, s.namespace, args[0], prefix, cursor)
			if err != nil {
				return err
			}
			s.cmd.PrintErrln("Watching.")
			defer func() { s.cmd.PrintErrln("To go on from here: --cursor", watch.Cursor()) }()
			for change, err := range watch.Changes(s.ctx) {
				if err == nil {
					kv := change.Key
					if err := s.print(change, "%s\t%s\t%d\t%s", choose(change.Deleted, "delete", "put"), kv.Key, kv.Version, printable(kv.Value)); err != nil {
						watch.Unread()
						return err
					}
				}
				limit--
				if err != nil || limit == 0 {
					return s.unlessInterrupted(err)
				}
			}
			return nil
		})
	cmd.Flags().BoolVar(&prefix, "prefix", false, "watch every key that begins with KEY")
	cmd.Flags().StringVar(&cursor, "cursor", "", "go on from where an earlier watch ended")
	cmd.Flags().IntVar(&limit, "limit", 0, "stop after this many changes")
	return cmd
}

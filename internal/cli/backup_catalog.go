package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/structpb"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
)

func (g *globals) backupList() *cobra.Command {
	var place placeFlags
	cmd := g.bareVerb("ls STORE", cobra.ExactArgs(1), "List the backups in a store, the newest first",
		"  keelson backup ls s3://backups/prod",
		func(s *session, args []string) error {
			store, err := place.openStore(s, args[0])
			if err != nil {
				return err
			}
			var rows []*structpb.Struct
			var damage error
			for b, err := range catalog.Backups(s.ctx, store) {
				if errors.Is(err, archive.ErrDamaged) {
					damage = errors.Join(damage, err)
					continue
				} else if err != nil {
					return err
				}
				m := b.Manifest
				rows = append(rows, jsonObject(map[string]any{
					"number": b.Number, "time": stamp(m.TimeMs), "cluster_id": m.Layout.ClusterId, "bytes": archive.Size(m.Copies...),
				}))
			}
			if len(rows) == 0 && damage == nil {
				return fmt.Errorf("%s %w: check the address", store, catalog.ErrNoBackup)
			}
			return errors.Join(damage, printList(s, listOf(rows), 0, []any{"BACKUP", "TIME", "CLUSTER", "SIZE"}, func(row *structpb.Struct) []any {
				of := row.Fields
				return []any{int(of["number"].GetNumberValue()), of["time"].GetStringValue(), of["cluster_id"].GetStringValue(),
					fmt.Sprintf("%.1f MiB", of["bytes"].GetNumberValue()/mebibyte)}
			}))
		})
	cmd.Long = cmd.Short + ". It reads their records, and none of their files."
	place.add(cmd)
	return cmd
}

// jsonObject is for output that the protocol has no message for. Its values are numbers and valid strings.
func jsonObject(fields map[string]any) *structpb.Struct {
	object, _ := structpb.NewStruct(fields)
	return object
}

func (g *globals) backupPrune() *cobra.Command {
	var place placeFlags
	var pruning catalog.Pruning
	cmd := g.bareVerb("prune STORE --keep N", cobra.ExactArgs(1), "Delete a store's old backups, and what failed ones have left",
		"  keelson backup prune s3://backups/prod --keep 14",
		func(s *session, args []string) error {
			store, err := place.openStore(s, args[0])
			if err != nil {
				return err
			}
			done, err := s.prune(store, pruning)
			if err != nil {
				return err
			}
			return s.print(jsonObject(map[string]any{
				"kept": done.Kept, "deleted": done.Deleted, "abandoned": done.Abandoned, "unfinished": done.Unfinished, "freed_bytes": done.Bytes,
				"hidden_bytes": done.Hidden,
			}), "%s", describePruned(done))
		})
	cmd.Long = cmd.Short + `. This needs no cluster.

Two backups that share no object always stay. One whose objects are missing or changed does not count.
It is safe to interrupt, and beside other commands, but a restore of a backup that it deletes fails.`
	cmd.Flags().IntVar(&pruning.Keep, "keep", 0, "how many of the newest backups stay; at least 2")
	cmd.Flags().DurationVar(&pruning.AbandonAfter, "abandon-after", catalog.DefaultAbandonAfter, "end an unfinished backup that has written nothing for this long")
	_ = cmd.MarkFlagRequired("keep") // It is there.
	place.add(cmd)
	return cmd
}

func (g *globals) backupAdopt() *cobra.Command {
	var place placeFlags
	cmd := g.bareVerb("adopt STORE", cobra.ExactArgs(1), "Pass a store to this cluster, which was restored to take the old one's place",
		"  keelson backup adopt s3://backups/prod --addr new1:7420",
		func(s *session, args []string) error {
			if _, err := place.openStore(s, args[0]); err != nil {
				return err
			}
			job, err := s.backupJob(&place, args[0])
			if err != nil {
				return err
			}
			from, to, err := job.Adopt(s.ctx)
			if err != nil {
				return err
			}
			s.wrote = from != to
			return s.print(jsonObject(map[string]any{"former_cluster_id": from, "cluster_id": to}), "%s belongs to cluster %s, and was that of %s", job.Store, to, from)
		})
	cmd.Long = cmd.Short + `.

From then on the store refuses the backups and the shipper of its former cluster. What it has stays until it is pruned.
A trial copy needs a prefix of its own instead.`
	place.add(cmd)
	return cmd
}

func (s *session) prune(store objects.Store, pruning catalog.Pruning) (catalog.Pruned, error) {
	pruning.Warn = func(err error) { s.cmd.PrintErrln("warning:", err) }
	done, err := pruning.Run(s.ctx, store)
	s.wrote = s.wrote || done.Deleted+done.Abandoned > 0 || done.Bytes+done.Hidden > 0
	return done, err
}

func describePruned(done catalog.Pruned) string {
	text := fmt.Sprintf("kept %s, deleted %d, and freed %.1f MiB", counted(done.Kept, "backup"), done.Deleted, float64(done.Bytes)/mebibyte)
	if done.Hidden > 0 {
		text += fmt.Sprintf("; the bucket keeps %.1f MiB as old versions", float64(done.Hidden)/mebibyte)
	}
	if done.Abandoned > 0 {
		text += "; abandoned " + counted(done.Abandoned, "unfinished backup")
	}
	if done.Unfinished > 0 {
		text += fmt.Sprintf("; left %s that may still be running", counted(done.Unfinished, "unfinished backup"))
	}
	return text
}

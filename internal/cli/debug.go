package cli

import (
	"cmp"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/cli/inspect"
)

const debugHelp = `

FOLDER is a node's, a backup, or any within one. This only reads, and needs no node. If one is running there,
a file that it deletes meanwhile looks like damage. Damage is shown in its place, and makes the exit code 1.`

func (g *globals) debugCommand() *cobra.Command {
	var opts inspect.Options
	var place placeFlags
	log := g.debugVerb("log FOLDER", inspect.Logs, &opts, &place, "Print a Raft log: each entry, and the commands and messages in it",
		"  keelson debug log /var/lib/keelson --partition 2 --from 5000 --to 5100\n  keelson debug log /var/lib/keelson --match order-17")
	log.Flags().Uint64Var(&opts.From, "from", 0, "the first index")
	log.Flags().Uint64Var(&opts.To, "to", 0, "the last index (default: the log's end)")

	state := g.debugVerb("state FOLDER|STORE", inspect.States, &opts, &place, "Print the rows of a state or a snapshot, as of its last flush",
		"  keelson debug state /var/lib/keelson --partition 2 --table runs,jobs\n  keelson debug state /backups/monday --match order-17")
	state.Flags().StringSliceVar(&opts.Tables, "table", nil, "only these of "+strings.Join(inspect.Tables(), ", "))
	place.addToRead(state)
	return noun("debug", "Read logs and states from a folder", log, state)
}

func (g *globals) debugVerb(
	use string, show func(io.Writer, vfs.FS, string, inspect.Options) error, opts *inspect.Options, place *placeFlags, short, example string,
) *cobra.Command {
	var partition uint32
	cmd := g.bareVerb(use, cobra.ExactArgs(1), short, example, func(s *session, args []string) error {
		opts.Partition, opts.JSON = given(s, "partition", partition), s.json
		if s.cmd.Flags().Lookup("backup") == nil && scheme.MatchString(args[0]) {
			return api.Errorf(api.Code_CODE_INVALID, "this takes a node's folder and no address, since a backup has no log")
		}
		store, err := place.open(s, args[0])
		if err != nil {
			return err
		} else if store == nil {
			return show(interruptible{s}, vfs.Default, args[0], *opts)
		}
		stored, err := catalog.Open(s.ctx, store, int(place.number))
		if err != nil {
			return err
		}
		view, err := stored.View(s.ctx)
		if err != nil {
			return err
		}
		err = show(interruptible{s}, view, view.Dir, *opts)
		return cmp.Or(view.Err(), err)
	})
	cmd.Long = short + "." + debugHelp
	cmd.Flags().Uint32Var(&partition, "partition", 0, "only this one; 0 is the directory (default: all)")
	cmd.Flags().StringVar(&opts.Match, "match", "", "only the lines that have this in their text")
	return cmd
}

// interruptible is a session's output, which fails at the first Ctrl-C.
type interruptible struct{ s *session }

func (w interruptible) Write(data []byte) (int, error) {
	if err := w.s.ctx.Err(); err != nil {
		return 0, err
	}
	return w.s.cmd.OutOrStdout().Write(data) // Package inspect escapes for itself, and its writes may end within a character.
}

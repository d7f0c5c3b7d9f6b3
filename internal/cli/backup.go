package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/resources"
)

const (
	mebibyte = 1 << 20
	// idleConnections spare each chunk a handshake.
	idleConnections = 16
)

func (g *globals) backupCommand() *cobra.Command {
	var rate float64
	var full bool
	var place placeFlags
	pruning := catalog.Pruning{AbandonAfter: catalog.DefaultAbandonAfter}
	cmd := g.bareVerb("backup FOLDER|STORE", cobra.ExactArgs(1), "Copy the whole cluster, as it is at one instant, to a new folder or to a bucket",
		"  keelson backup /backups/monday\n  keelson backup s3://backups/prod --keep 14 --s3-endpoint https://s3.eu-west-1.amazonaws.com",
		func(s *session, args []string) error {
			if rate < 1 {
				return fmt.Errorf("--rate is %v, and must be at least 1", rate)
			}
			prunes := s.cmd.Flags().Changed("keep")
			if err := pruning.Check(); prunes && err != nil {
				return err
			}
			job, err := s.backupJob(&place, args[0])
			if err != nil {
				return err
			}
			job.Full = full
			taken, err := job.Take(s.ctx, rate*mebibyte)
			if errors.Is(err, catalog.ErrMayBeWhole) {
				return err
			} else if err != nil {
				return fmt.Errorf("no backup was made: %w", err)
			}
			s.wrote = true
			if err := s.printBackup(job, taken, "backed up"); err != nil || !prunes {
				return err
			}
			done, err := s.prune(job.Store, pruning)
			if err != nil {
				return fmt.Errorf("the backup is whole, but older ones were not pruned: %w", err)
			}
			s.cmd.PrintErrln(describePruned(done))
			return nil
		})
	cmd.Long = `Copy the whole cluster, as it is at one instant, to a new folder on this machine, or add that copy to a store.

Writes pause for about one round trip. This machine must reach every node at its advertised address.
Backups share files, but each folder is complete, and any of them can be deleted. See docs/backup.md.`
	cmd.Flags().BoolVar(&full, "full", false, "fetch every file, and share none with earlier backups")
	cmd.Flags().Float64Var(&rate, "rate", 50, "the most MiB a second to read from each node")
	cmd.Flags().IntVar(&pruning.Keep, "keep", 0, "after a success, prune the store to this many backups (default: delete none)")
	place.add(cmd)
	cmd.AddCommand(g.backupVerify(), g.backupRewrite(), g.backupList(), g.backupPrune(), g.backupAdopt())
	return cmd
}

func (g *globals) backupVerify() *cobra.Command {
	var place placeFlags
	cmd := g.bareVerb("verify FOLDER|STORE", cobra.ExactArgs(1), "Check every file of a backup against its checksum; this needs no cluster",
		"  keelson backup verify /backups/monday\n  keelson backup verify s3://backups/prod --backup 12",
		func(s *session, args []string) error {
			job, err := s.placeJob(&place, args[0])
			if err != nil {
				return err
			}
			sound, err := job.Verify(s.ctx)
			if err != nil {
				return adviseOnDamage(job, err)
			}
			return s.printBackup(job, sound, "a sound backup of")
		})
	cmd.Long = cmd.Short + "."
	place.addToRead(cmd)
	return cmd
}

func (g *globals) backupRewrite() *cobra.Command {
	var place placeFlags
	cmd := g.bareVerb("rewrite FOLDER|STORE NEW-FOLDER", cobra.ExactArgs(2), "Copy a backup without the bytes of deleted data; this needs no cluster",
		"  keelson backup rewrite /backups/monday /backups/monday-clean",
		func(s *session, args []string) error {
			job, err := s.placeJob(&place, args[0])
			if err != nil {
				return err
			}
			if scheme.MatchString(args[1]) { // It is not shown, since it may have a password.
				return errors.New("a backup is rewritten to a folder, and the new place is an address: put ./ before a folder's name")
			}
			rewritten, err := job.Rewrite(s.ctx, filepath.Clean(args[1]))
			if err != nil {
				return adviseOnDamage(job, err)
			}
			s.wrote = true
			return s.printBackup(backup.Job{}, rewritten, "rewrote the backup of")
		})
	cmd.Long = cmd.Short + ".\n\nIt needs room beside the new folder for up to twice the backup."
	place.addToRead(cmd)
	return cmd
}

func adviseOnDamage(job backup.Job, err error) error {
	if job.Store == nil || !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	return fmt.Errorf(`%w
Every second backup or so shares no object with it: see "keelson backup ls", and name one with --backup.
Take the next backup with --full, so that it does not build on this one`, err)
}

func (g *globals) restoreCommand() *cobra.Command {
	var nodes []string
	var replicas uint32
	var place placeFlags
	var at, scratch string
	var acceptLoss bool
	cmd := g.bareVerb("restore FOLDER|STORE", cobra.ExactArgs(1), "Found a new cluster from a backup or an archive, on running, empty nodes",
		"  keelson restore /backups/monday --addr db1:7420,db2:7420,db3:7420\n  keelson restore s3://backups/prod --addr db1:7420,db2:7420,db3:7420\n"+
			"  keelson restore s3://backups/prod --at 2027-01-05T10:00:00Z --addr db1:7420,db2:7420,db3:7420",
		func(s *session, args []string) error {
			nodes = s.founders(nodes)
			job, err := s.backupJob(&place, args[0])
			if err != nil {
				return err
			}
			if job.Scratch = cmp.Or(scratch, os.TempDir()); at != "" {
				ms, err := parseTime(at)
				if err != nil {
					return fmt.Errorf("--at: %w", err)
				}
				job.At = time.UnixMilli(ms)
			}
			job.AcceptLoss = acceptLoss
			s.cmd.PrintErrln(clockRisk)
			restoration, err := job.Restore(s.ctx, nodes, replicas)
			s.wrote = err == nil
			client, _ := s.reach() // backupJob has seen its error
			switch {
			case errors.As(err, new(backup.LossError)):
				return fmt.Errorf(`no cluster was founded: %w
Give --accept-loss to restore that, or an --at that "keelson archive status" lists`, err)
			case errors.As(err, new(backup.ReplayError)):
				return fmt.Errorf(`no cluster was founded: %w
An earlier --at may do without it, or an earlier base: give both --backup and an --at that "keelson archive status" lists.
A backup in "keelson backup ls" needs only --backup`, err)
			case errors.Is(err, archive.ErrDamaged) && job.Store != nil:
				return adviseOnDamage(job, fmt.Errorf("no cluster was founded: %w", err))
			case errors.Is(err, archive.ErrDamaged):
				return fmt.Errorf("%w\nNothing was written to any node", err)
			case driver.Refusal(err) != nil && client.Token != "":
				return fmt.Errorf("%w\nAn empty node knows no token: give the operator's --certs, and neither --token nor $KEELSON_TOKEN", err)
			case err != nil:
				return err
			case restoration.Repeated:
				return s.print(restoration, "an earlier restore of this backup founded %s\nTo go back to the backup again, first empty every node's folder.", summary(restoration.Layout))
			}
			s.cmd.PrintErrln(restoreWarning(restoration.Layout.Format))
			if job.Store != nil {
				s.cmd.PrintErrf("If this cluster takes the old one's place, and is no trial, give it the store: keelson backup adopt %s\n", job.Store)
			}
			return s.print(restoration, "restored the state of %s to %s", stamp(restoration.Layout.BackedUpMs), summary(restoration.Layout))
		})
	cmd.Long = `Found a new cluster from a backup or an archive, on running, empty nodes. It takes the place of "keelson cluster init".

From a store it takes the newest instant, unless --at or --backup says otherwise. An archive's log is replayed
on this machine, which needs room for the whole state in --scratch. With --at, --backup names the base.
If a gap makes the result older than what you ask for, it says by how much, and needs --accept-loss.

Stop the old cluster and its workers first, or both will carry on with the same runs. The whole backup
is verified before anything is founded. If the command is interrupted, run it again.

` + restoreWarning(format.Newest) + "\n\n" + clockRisk
	listVar(cmd.Flags(), &nodes, "nodes", foundersUsage)
	cmd.Flags().Uint32Var(&replicas, "replicas", 0, "replicas of each partition: 1 on one node, else 3 or 5 (default: as before, if the nodes allow)")
	cmd.Flags().StringVar(&at, "at", "", "restore a store's last mark or backup up to this time, such as 2027-01-05T10:00:00Z, or 10m for that long ago")
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "restore an earlier instant if the one that is asked for falls into a gap, or has no base")
	cmd.Flags().StringVar(&scratch, "scratch", "", "a folder for the replay of an archive (default: the one for temporary files)")
	place.addToRead(cmd)
	return cmd
}

// restoreWarning is told the format of the new cluster, since the nodes of earlier releases suspend no token.
func restoreWarning(founded uint32) string {
	tokens := `Tokens are refused until you run "keelson token reinstate".`
	if founded < 12 {
		tokens = "Tokens that were revoked since then work again."
	}
	return `All that happened after the backup is gone. Stream offsets are given out again, and a run that began since then
repeats its outside calls if you start it again. ` + tokens
}

// placeJob is a job that needs no cluster.
func (s *session) placeJob(flags *placeFlags, place string) (backup.Job, error) {
	store, err := flags.open(s, place)
	return backup.Job{FS: vfs.Default, Dir: filepath.Clean(place), Store: store, Number: int(flags.number), Progress: s.progressTeller(), Memory: keepWithinMemory()}, err
}

func (s *session) backupJob(flags *placeFlags, place string) (backup.Job, error) {
	job, misplaced := s.placeJob(flags, place)
	client, err := s.reach()
	job.Addrs, job.Client = driver.ParseAddrs(s.addr), client.HTTP(idleConnections)
	return job, cmp.Or(misplaced, err, driver.CheckAddrs(job.Addrs))
}

// keepWithinMemory has the runtime collect harder near the container's limit, and gives that, or 0. $GOMEMLIMIT has the last word.
func keepWithinMemory() int64 {
	if os.Getenv("GOMEMLIMIT") != "" {
		return debug.SetMemoryLimit(-1)
	}
	memory := int64(resources.DetectMemory())
	if memory > 0 {
		debug.SetMemoryLimit(memory / 4 * 3) // The rest is for the program's code, and for pieces that come in a burst.
	}
	return memory
}

// progressTeller writes to standard error, and says nothing of a job that is soon done.
func (s *session) progressTeller() func(backup.Progress) {
	toldAt := time.Now()
	return func(p backup.Progress) {
		if p.Warning != nil {
			s.cmd.PrintErrln("warning:", p.Warning)
		} else if time.Since(toldAt) >= tellEvery {
			toldAt = time.Now()
			scale := choose[int64](p.Unit == "", mebibyte, 1)
			s.cmd.PrintErrf("%s: %d of %d %s (%d%%)\n", p.Stage, p.Done/scale, p.Total/scale, cmp.Or(p.Unit, "MiB"), 100*p.Done/max(p.Total, 1))
		}
	}
}

func (s *session) printBackup(job backup.Job, b backup.Summary, what string) error {
	m, where := b.Manifest, ""
	if job.Store != nil {
		where = fmt.Sprintf(", backup %d in %s", b.Number, job.Store)
	}
	size := float64(archive.Size(m.Copies...)) / mebibyte
	m.Layout = m.Layout.Public()
	return s.print(m, "%s cluster %s as of %s: %s, %.1f MiB%s", what, m.Layout.ClusterId, stamp(m.TimeMs), counted(len(m.Layout.DataPartitions()), "partition"), size, where)
}

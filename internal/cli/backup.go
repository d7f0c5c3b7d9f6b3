package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/client/driver"
)

const (
	mebibyte = 1 << 20
	// idleConnections spare each chunk a handshake.
	idleConnections = 16
)

func (g *globals) backupCommand() *cobra.Command {
	var rate float64
	var full bool
	cmd := g.bareVerb("backup FOLDER", cobra.ExactArgs(1), "Copy the whole cluster, as it is at one instant, to a new folder",
		"  keelson backup /backups/monday\n  keelson backup verify /backups/monday",
		func(s *session, args []string) error {
			if rate < 1 {
				return fmt.Errorf("--rate is %v, and must be at least 1", rate)
			}
			job, err := s.backupJob(args[0])
			if err != nil {
				return err
			}
			job.Full = full
			manifest, err := job.Take(s.ctx, rate*mebibyte)
			if err != nil {
				return fmt.Errorf("no backup was made: %w", err)
			}
			s.wrote = true
			return s.printManifest(manifest, "backed up")
		})
	cmd.Long = `Copy the whole cluster, as it is at one instant, to a new folder on this machine.

Writes pause for about one round trip. The copies are then fetched from followers, at the addresses
that they advertise, and every row is read and checked here. The folder gets its name when it is whole.

Files that an earlier backup beside FOLDER already has are not fetched again, but checked and shared by
hard links. Each backup is still complete, and any of them can be deleted.`
	cmd.Flags().BoolVar(&full, "full", false, "fetch every file, and share none with earlier backups")
	cmd.Flags().Float64Var(&rate, "rate", 50, "the most MiB a second to read from each node")
	cmd.AddCommand(g.backupVerify())
	return cmd
}

func (g *globals) backupVerify() *cobra.Command {
	return g.bareVerb("verify FOLDER", cobra.ExactArgs(1), "Check every file of a backup against its checksum; this needs no cluster",
		"  keelson backup verify /backups/monday",
		func(s *session, args []string) error {
			manifest, err := backup.Job{FS: vfs.Default, Dir: args[0], Progress: s.progressTeller()}.Verify(s.ctx)
			if err != nil {
				return err
			}
			return s.printManifest(manifest, "a sound backup of")
		})
}

func (g *globals) restoreCommand() *cobra.Command {
	var nodes []string
	var replicas uint32
	cmd := g.bareVerb("restore FOLDER", cobra.ExactArgs(1), "Found a new cluster from a backup, on running, empty nodes",
		"  keelson restore /backups/monday --addr db1:7420,db2:7420,db3:7420",
		func(s *session, args []string) error {
			nodes = s.founders(nodes)
			job, err := s.backupJob(args[0])
			if err != nil {
				return err
			}
			s.cmd.PrintErrln(clockRisk)
			restoration, err := job.Restore(s.ctx, nodes, replicas)
			s.wrote = err == nil
			client, _ := s.reach() // backupJob has seen its error
			switch {
			case errors.Is(err, archive.ErrDamaged):
				return fmt.Errorf("%w\nNothing was written to any node", err)
			case err != nil && client.Token != "":
				return fmt.Errorf("%w\nAn empty node knows no token: give the operator's --certs, and neither --token nor $KEELSON_TOKEN", err)
			case err != nil:
				return err
			case restoration.Repeated:
				return s.print(restoration, "an earlier restore of this backup founded %s\nTo go back to the backup again, first empty every node's folder.", summary(restoration.Layout))
			}
			s.cmd.PrintErrln(restoreWarning(restoration.Layout.Format))
			return s.print(restoration, "restored the state of %s to %s", stamp(restoration.Layout.BackedUpMs), summary(restoration.Layout))
		})
	cmd.Long = `Found a new cluster from a backup, on running, empty nodes. It takes the place of "keelson cluster init".

Stop the old cluster and its workers first, or both will carry on with the same runs. The whole backup
is verified before anything is sent. If the command is interrupted, run it again.

` + restoreWarning(format.Newest) + "\n\n" + clockRisk
	listVar(cmd.Flags(), &nodes, "nodes", foundersUsage)
	cmd.Flags().Uint32Var(&replicas, "replicas", 0, "replicas of each partition: 1 on one node, else 3 or 5 (default: as before, if the nodes allow)")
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

func (s *session) backupJob(dir string) (backup.Job, error) {
	addrs := driver.ParseAddrs(s.addr)
	client, err := s.reach()
	job := backup.Job{FS: vfs.Default, Dir: filepath.Clean(dir), Addrs: addrs, Client: client.HTTP(idleConnections), Progress: s.progressTeller()}
	return job, cmp.Or(err, driver.CheckAddrs(addrs))
}

// progressTeller writes to standard error, and says nothing of a job that is soon done.
func (s *session) progressTeller() func(backup.Progress) {
	toldAt := time.Now()
	return func(p backup.Progress) {
		if p.Warning != nil {
			s.cmd.PrintErrln("warning:", p.Warning)
		} else if time.Since(toldAt) >= tellEvery {
			toldAt = time.Now()
			s.cmd.PrintErrf("%s: %d of %d MiB (%d%%)\n", p.Stage, p.Done/mebibyte, p.Total/mebibyte, 100*p.Done/max(p.Total, 1))
		}
	}
}

func (s *session) printManifest(m *api.Manifest, what string) error {
	size := float64(archive.Size(m.Copies...)) / mebibyte
	m.Layout = m.Layout.Public()
	return s.print(m, "%s cluster %s as of %s: %s, %.1f MiB", what, m.Layout.ClusterId, stamp(m.TimeMs), counted(len(m.Layout.DataPartitions()), "partition"), size)
}

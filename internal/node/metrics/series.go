package metrics

import (
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/slow"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node/hosting"
)

func (s series) node(n *Node) {
	s.flag("ready", n.Ready, "Whether /readyz says yes.")
	s.gauge("client_connections", float64(n.Clients.Guests), "Open connections of clients.")
	s.gauge("client_memory_bytes", float64(n.Clients.Held), "What clients' connections hold together.")
	s.gauge("client_memory_limit_bytes", float64(n.Clients.Budget), "Past this, the idlest and slowest connections are closed.")
	s.gauge("client_memory_waits", float64(n.Clients.Waiting), "Large requests and answers that wait for memory.")
	s.counter("client_evictions_total", n.Clients.Evicted, "Connections that were closed for that.")
	for number := range api.Code_name {
		if code := api.Code(number); code != api.Code_CODE_UNSPECIFIED {
			s.with("code", code.Name()).counter("refusals_total", n.Refusals.Of(code), "Errors that this node's clients were answered with.")
		}
	}
	s.flag("disk_failed", n.DiskFailed, "Whether a small write to the data folder fails or hangs, for another reason than lack of room.")
	s.counter("shared_fsyncs_total", n.SharedSyncs, "Syncs of the node's log, each of which serves all replicas that have a small write waiting.")
	s.counter("log_lines_dropped_total", n.DroppedLogLines, "Lines of log that were dropped, since nothing was reading the node's standard error.")
	const cutHelp = "Whether the node reaches this peer only through another. While there is no such peer, the label is empty."
	for peer := range n.Detours {
		s.with("peer", peer).flag("link_cut", true, cutHelp)
	}
	if len(n.Detours) == 0 {
		s.with("peer", "").flag("link_cut", false, cutHelp)
	}
	if n.Disk != nil {
		s.gauge("disk_free_bytes", float64(n.Disk.AvailBytes), "Room left on the data folder's file system.")
		s.gauge("disk_size_bytes", float64(n.Disk.TotalBytes), "The size of that file system.")
	}
	if !n.CertificateExpiry.IsZero() {
		s.gauge("certificate_expiry_timestamp_seconds", float64(n.CertificateExpiry.Unix()), "When the node's certificate, or a CA above it, expires.")
	}
	if n.Layout != nil {
		s.with("cluster_id", n.Layout.ClusterId).with("node_id", n.ID).gauge("node_info", 1, "Which node of which cluster this is.")
		s.with("cluster_id", n.Layout.ClusterId).gauge("nodes", float64(len(n.Layout.Nodes)), "How many nodes that cluster has.")
		s.gauge("layout_version", float64(n.Layout.Version), "The newest layout that the node has heard of.")
		s.flag("layout_diverged", n.Diverged, "Whether the node knows that the cluster has two histories.")
		s.gauge("partitions", float64(len(n.Layout.Partitions)), "How many that layout has, with the directory.")
		s.gauge("last_backup_timestamp_seconds", float64(n.Layout.BackedUpMs)/1000, "The time of the newest whole backup, or 0.")
	}
}

func (s series) replica(v *hosting.Vitals) {
	s = s.with("partition", v.Partition)
	s.with("role", v.Role).gauge("replica_role", 1, "The replica's part in its group.")
	s.flag("replica_leads", v.Backlog != nil, "Whether it leads, and takes commands.")
	s.flag("replica_troubled", v.Role == replica.RoleStopped || v.Waiting != "", "Whether anything keeps it from full service.")
	s.counter("replica_failures_total", v.Failures, "Times that it has stopped, and was opened again.")
	s.gauge("replica_quarantined_entry", float64(v.Quarantine.GetItem().GetIndex()), "The index of the entry that has killed its process twice, and keeps it closed, or 0.")
	if v.Role == replica.RoleStopped {
		return
	}
	s.with("kind", v.Ailment.GetKind()).flag("replica_ailing", v.Ailment != nil, "Whether its disk or its links are much worse than those of another replica.")
	s.gauge("replica_term", float64(v.Term), "Its Raft term, which rises with each election.")
	s.gauge("replica_unapplied_entries", behind(v.Commit, v.Applied), "Entries that it knows to be committed, and has not applied.")
	s.flag("replica_mismatch", v.Mismatch != "", "Whether its state differed from a peer's at the last comparison.")
	s.counter("replica_mismatches_total", v.Mismatches, "Comparisons in which it did.")
	s.counter("snapshots_installed_total", v.Snapshots, "Snapshots that it has fetched and installed.")
	s.gauge("snapshot_files_left", float64(v.SnapshotFilesLeft), "Files to go of the one that it is fetching.")
	s.gauge("scrub_age_seconds", v.ScrubAge.Seconds(), "Since the start of the last scrub that found all of its files whole, or else since it was opened.")
	s.flag("replica_damaged", v.Damaged, "Whether a scrub has found damage, for which it is yet to be rebuilt.")
	s.gauge("replica_awaited_node", float64(firstOf(v.Awaited)), "A node that it must hear from before it can take part after a reboot, or 0.")
	s.gauge("state_bytes", float64(v.StateBytes), "The size of its state on disk.")
	s.gauge("log_bytes", float64(v.LogBytes), "The size of the log that it keeps.")
	s.counter("loop_disk_reads_total", v.LoopReads, "Reads from disk for which its loop has waited.")
	s.total("loop_busy_seconds_total", v.Busy.Seconds(), "Time in which its loop has been at work. Near one a second, it can do no more.")
	s.rows(&v.Rows)
	s.histogram("fsync_seconds", &v.Syncs, "How long a write and sync of its log takes.")

	s.histogram("commit_seconds", &v.Commits, "How long the entries that it has led took, from proposed to applied.")
	for cause, total := range v.Slow {
		s.with("cause", slow.Cause(cause)).counter("slow_entries_total", total.Entries, "Entries that took 10 ms or more while it led, by what they waited for the longest.")
	}
	s.counter("commands_total", v.Commands, "Commands applied while it led.")
	s.counter("steps_total", v.Steps, "Workflow steps recorded while it led.")
	s.counter("turns_run_out_total", v.TurnsRunOut, "Turns on keys that their readers did not end in time while it led. Each can hold up its key for 250 ms.")
	s.counter("claims_held_total", v.ClaimsHeld, "Entries in which it held workers' claims back, because too many steps were waiting for it.")
	s.counter("runs_started_total", v.Started, "Runs that started while it led.")
	for number, runs := range v.Ended {
		if status := api.RunStatus(number); status.Ended() {
			name := strings.ToLower(strings.TrimPrefix(status.String(), "RUN_STATUS_"))
			s.with("status", name).counter("runs_ended_total", runs, "Runs that ended while it led.")
		}
	}
	for number, messages := range v.Undelivered {
		if reason := api.Undelivered_Reason(number); reason != api.Undelivered_REASON_UNSPECIFIED {
			s.with("reason", reason.Name()).counter("undelivered_total", messages, "Signals, starts and writes that became dead letters while it led.")
		}
	}
	if v.Backlog == nil {
		return
	}
	s.backlog(v.Backlog)
	s.flag("census_cut", v.CensusCut, "Whether some of the partition's workflows and queues are left out.")
	for _, m := range v.Members {
		if m.ID != v.Member {
			s.with("peer", m.Node).gauge("follower_lag_entries", behind(v.Commit, m.Match), "Committed entries that a follower has not synced.")
		}
	}
}

func (s series) rows(c *replica.RowsCounts) {
	const help = "Stretches of log that it has sent the rows of, found void, taken as rows, executed although rows were sent, or executed as a check."
	for outcome, n := range map[string]uint64{"given": c.Given, "voided": c.Voided, "taken": c.Taken, "executed": c.Executed, "checked": c.Checked} {
		s.with("outcome", outcome).counter("stretches_total", n, help)
	}
	s.counter("rows_sent_bytes_total", c.SentBytes, "The rows that it has made for its followers while it led, counted for each of them.")
	s.counter("rows_received_bytes_total", c.ReceivedBytes, "The rows that its leaders have sent it.")
}

func (s series) backlog(b *partition.Backlog) {
	s.gauge("backlog_requests", float64(b.Queued), "Requests that wait for an entry.")
	s.gauge("backlog_seconds", b.QueuedFor.Seconds(), "How long the first of them has waited.")
	s.gauge("claims_held_seconds", b.ClaimsHeldFor.Seconds(), "How long it has held back all claims for some workflows.")
	s.gauge("parked_requests", float64(b.Parked), "Pops, claims, watches and other requests that wait for something to happen.")
	s.gauge("timers_overdue_seconds", b.Deadlines.Seconds(), "How late the next timer, delay or end of a job's lease is.")
	s.gauge("cleanup_overdue_seconds", b.Chores.Seconds(), "How late expiry and retention are.")
	s.gauge("relay_messages", float64(b.Relay), "Messages on their way to other partitions, as far as they are in memory.")
	s.gauge("relay_stalled_seconds", b.RelayFor.Seconds(), "How long those for one partition have waited with none arriving.")
}

func behind(ahead, at uint64) float64 { return float64(ahead - min(at, ahead)) }

func firstOf(nodes []uint32) uint32 {
	if len(nodes) == 0 {
		return 0
	}
	return nodes[0]
}

package main

type bug struct {
	name  string
	edits []edit
}

// edit replaces text that its file has exactly once.
type edit struct{ file, old, new string }

var bugs = []bug{
	{"ack-before-fsync", []edit{
		{"internal/core/replica/write.go", "w.kept = mark.Index", "w.kept = mark.Index; r.release(&w.current)"},
	}},
	{"leader-counts-its-unsynced-log", []edit{
		{"internal/core/replica/write.go", "response.GetType() == raftpb.MsgStorageAppendResp", "response.GetTo() == r.home.member && len(m.Entries) > 0"},
	}},
	{"restarted-leader-answers-early", []edit{
		{"internal/core/replica/status.go", " && !r.applied.before(r.ahead)", ""},
	}},
	{"fork-ahead-of-the-log", []edit{
		{"internal/core/replica/apply.go", " && changesOnlyMemory(e)", ""},
	}},
	{"flush-ahead-of-the-log", []edit{
		{"internal/core/replica/flush.go", " && f.frozenAt <= r.writer.durable()", ""},
	}},
	{"no-duplicate-detection", []edit{
		{"internal/core/view/session/session.go", "if id.Number <= session.Highest {", "if false {"},
		{"internal/core/view/session/cache.go", "r.data, false, true)", "r.data, true, true)"},
	}},
	{"snapshot-without-replies", []edit{
		{"internal/storage/store/disk.go", "return d.writeMarker(dir)", `const replies = 5
			db, err := pebble.Open(dir, &pebble.Options{FS: d.fs, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1 << 30, DisableTableStats: true, Logger: d.guard})
			if err != nil { return err }
			return errors.Join(db.DeleteRange([]byte{replies}, []byte{replies + 1}, pebble.NoSync), db.Flush(), db.Close(), d.writeMarker(dir))`},
		{"internal/core/view/session/session.go", "const maxNumber", "var _ = [1]int{}[state.Replies-5]\nconst maxNumber"},
	}},
	{"catalog-keeps-a-row-that-left", []edit{
		{"internal/storage/store/shelf.go", "case r.kind != inserted || s.again:", "case false:"},
	}},
	{"catalog-loads-no-changes", []edit{
		{"internal/storage/store/catalog_saved.go", "r.rows, shardKey(shard, 1<<63)", "r.rows, shardKey(shard, 1)"},
	}},
	{"shard-on-disk-passes-for-empty", []edit{
		{"internal/storage/store/catalog.go", "return 0, !s.away", "return 0, true"},
	}},
	{"tour-skips-the-shelf", []edit{
		{"internal/storage/store/tour.go", "t.from = shelfSpan().Start", "t.from = nil"},
	}},
	{"filter-forgets-its-notes", []edit{
		{"internal/storage/store/filter_rows.go", "p.savedAt >= flush", "p.savedAt+1 >= flush"},
	}},
	{"filter-of-a-clone-lacks-its-last-rows", []edit{
		{"internal/storage/store/filter_rows.go", "f.noteUnloaded(p.rows, &out)", ""},
	}},
	{"borrowed-filter-lacks-the-last-rows", []edit{
		{"internal/storage/store/inherit.go", "if !b.unflushed.place(mark).lacks() {", "if false {"},
	}},
	{"clone-caches-a-replaced-row", []edit{
		{"internal/storage/store/inherit.go", "\t}\n\tfor _, f := range c.unflushed {", "\t}\n\tfor _, f := range c.unflushed[:1] {"},
	}},
	{"read-without-read-index", []edit{
		{"internal/core/partition/reads.go", "case consistency == api.Consistency_CONSISTENCY_HINT", "case r.query.GetGet() != nil, consistency == api.Consistency_CONSISTENCY_HINT"},
	}},
	{"no-fencing", []edit{
		{"internal/core/view/workflow/lease.go", " || r.Epoch != hold.Epoch", ""},
	}},
	{"compensation-overtakes-child", []edit{
		{"internal/core/view/workflow/barrier.go", "if s == nil || r.StoppedWaiting {", "if true {"},
	}},
	{"unread-signals-vanish", []edit{
		{"internal/core/view/workflow/mailbox.go", "giveUp(tx, closed, name, signal)", "_ = name"},
	}},
	{"lone-signal-is-not-seated", []edit{
		{"internal/core/view/workflow/mailbox.go", "r.seatLoneSignal(m)\n\tr.UndeliveredSignals", "r.UndeliveredSignals"},
	}},
	{"excerpts-miss-a-flush", []edit{
		{"internal/storage/store/excerpt.go", "if e.wanted = false; !t.frozen.empty() {", "if e.wanted = false; false {"},
	}},
	{"signals-are-not-handed-over", []edit{
		{"internal/core/view/workflow/life.go", "r.giveUpOnFirstSignal()", "r.closeMailbox(&r.SignalsWithStart)"},
	}},
	{"next-run-forgets-signal-keys", []edit{
		{"internal/core/view/workflow/reuse.go", "= keys, plain, withStart", "= new(pb.Tape), plain, withStart; _ = keys"},
	}},
	{"effects-in-a-later-entry", []edit{
		{"internal/core/view/workflow/step.go", "event, _, err := applyAtSite(tx, request, execute)", "event, err := applyLater(tx, request, execute)"},
		{"internal/core/view/workflow/remote.go", "func serveRequest(", `
			func applyLater(tx *state.Tx, request *pb.Request, execute Executor) (event *api.Event, err *api.Error) {
				_ = tx.Atomically(func() *api.Error { event, _, err = applyAtSite(tx, request, execute); return new(api.Error) })
				for _, effect := range request.Effects {
					if err != nil { break }
					send(tx, api.RouteSlot(tx.Namespace, effect.Route()), &pb.Message{Kind: &pb.Message_Sent{Sent: effect}})
				}
				return event, err
			}
			func serveRequest(`},
	}},
	{"relay-applies-twice", []edit{
		{"internal/core/view/relay/relay.go", "message.Number > applied {\n\t\t\t\tapplied = message.Number", "true {\napplied = max(applied, message.Number)"},
		// A node survives the view's own alarm at a second outcome, so the record alone has to tell.
		{"internal/core/view/guard.go", "panic(fmt.Sprintf(", "_ = (fmt.Sprintf("},
	}},
	{"old-disk-votes", []edit{
		// It takes part at once, and still answers nothing before it has caught up.
		{"internal/core/replica/doubt.go", "r.doubt.vouched || len(r.unheard()) == 0", "true || len(r.unheard()) == 0"},
		{"internal/core/replica/doubt.go", " || !r.claimIncarnation()", ""},
	}},
	{"left-behind-folder-votes", []edit{
		{"internal/core/replica/roster.go", "if r.incarnationOf(r.home.member) > own && !r.standsAside() {", "if own < 0 {"},
		{"internal/core/replica/roster.go", "return w.FromIncarnation >= sender && w.ToIncarnation <= own", "return true"},
	}},
	{"report-waits-for-applying", []edit{
		{"internal/core/replica/rollcall.go", "report.Applied = r.tablesKnownTo()", "report.Applied = r.applied.index"},
	}},
	{"search-passes-over-a-table", []edit{
		{"internal/core/replica/tables.go", "r.hearOf(entry.Members)", ""},
	}},
	{"report-skips-the-search", []edit{
		{"internal/core/replica/tables.go", "r.searchDisk(first, last)", "s.searched = last"},
	}},
	{"laggard-stands-by-an-old-table", []edit{
		{"internal/core/replica/tables.go", "case lo <= s.lastFound:", "case false:"},
	}},
	{"laggard-never-stands", []edit{
		{"internal/core/replica/tables.go", "case lo <= s.lastFound:", "case lo <= s.lastFound || r.isBehind(r.commit):"},
	}},
	{"first-peer-gets-every-lead", []edit{
		{"internal/core/replica/handover.go", "standsBefore(r.cfg.Group, p.id, best)", "p.id < best"},
	}},
	{"heartbeat-accepts-a-folder", []edit{
		{"internal/core/replica/acceptance.go", "return a.counted && a.confirmed", "return a.counted"},
	}},
	{"unconfirmed-leader-accepts", []edit{
		{"internal/core/replica/acceptance.go", "m.Leads && m.Applied > 0", "m.Leads"},
	}},
	{"lives-leave-out-incarnations", []edit{
		{"internal/core/replica/roster.go", "lives += r.incarnationOf(m.Id)", "_ = m"},
	}},
	{"doubt-keeps-the-bounds", []edit{
		{"internal/core/partition/supervisor.go", "if p.InDoubt() {", "if false {"},
	}},
	{"seal-goes-by-the-newest-table", []edit{
		{"internal/core/replica/write.go", "r.log.Seal(r.mayCommitAlone())", "r.log.Seal(r.isLoneVoter())"},
	}},
	{"silent-node-holds-nothing", []edit{
		{"internal/core/replica/rollcall.go", " && r.cfg.HoldsNothing(node)", " && r.ticks-r.doubt.began > 2*second"},
	}},
	{"any-other-history-holds-nothing", []edit{
		{"internal/node/member/history.go", "len(layout.Nodes) == 1 && layout.Removals() == 0", "true"},
	}},
	{"readmitted-on-a-leaders-word", []edit{
		{"internal/core/replica/readmit.go", "self.GetReadmitted() != d.returnTicket || self.GetIncarnation() != r.incarnationOf(r.home.member)", "self == nil"},
	}},
	{"readmitted-by-one-table", []edit{
		{"internal/core/replica/readmit.go", "= call.ReturnTicket, 0, call.Claim", "= 0, call.ReturnTicket, call.Claim"},
	}},
	{"tables-spread-no-incarnations", []edit{
		{"internal/core/replica/readmit.go", "range table.List {", "range table.List { if m.Id != r.home.member { continue }"},
	}},
	{"vouch-begins-no-era", []edit{
		{"internal/core/replica/doubt.go", "d.term = r.nextEra(d.term) + r.rand.Uint64N(firstTerms)", ""},
	}},
	{"silent-node-is-not-judged", []edit{
		{"internal/core/replica/fence.go", "if diverged || past.LastTerm < below && below <= r.applied.term {", "if below < 0 {"},
		{"internal/core/replica/fence.go", " && !r.contradicts(w.Past)", ""},
	}},
	{"void-member-is-not-judged", []edit{
		{"internal/core/replica/rollcall.go", "r.judgeCaller(call)", "r.judge(call.Member, call.Past)"},
	}},
	{"higher-era-wins", []edit{
		{"internal/core/replica/replica.go", "case m.Lineage != nil && areRivals(r.lineage(), m.Lineage):", "case false:"},
	}},
	{"forgotten-era-is-an-ancestor", []edit{
		{"internal/core/replica/lineage.go", "if unrelated || ", "if unrelated && false || "},
	}},
	{"overtaken-heir-keeps-all", []edit{
		{"internal/core/replica/refound.go", " && !r.overtaken:", ":"},
	}},
	{"split-overtakes-no-heir", []edit{
		{"internal/core/view/relay/relay.go", "found.note(asked, uint32(from), term,", "found.note(asked, uint32(min(from, 1<<31)), term,"},
	}},
	{"leader-proposes-at-once", []edit{
		{"internal/core/replica/lead.go", "r.clock.heard && r.applied == r.last() {", "r.clock.heard {"},
		{"internal/core/replica/lead.go", "= true, r.applied.index, r.applied.index", "= true, r.last().index, r.applied.index"},
	}},
	{"vouch-trusts-an-overtaken-log", []edit{
		{"internal/node/member/recall.go", "if answers[question{end.Partition, end.Term}].overtaken {", "if false {"},
	}},
	{"reader-names-no-leader", []edit{
		{"internal/core/view/stream/stream.go", "if told && seen.Term <= tail.Term {", "if true {"},
	}},
	{"terms-share-numbers", []edit{
		{"internal/core/view/state/tx.go", "const termLeap = 10_000_000", "const termLeap = 0"},
	}},
	{"refusal-fences-nobody", []edit{
		{"internal/core/replica/wire.go", " || w.Refusals != r.cfg.Refusals.count()", ""},
	}},

	{"old-disk-answers", []edit{
		{"internal/core/replica/status.go", "r.doubt == nil && r.applied.index >= r.servesFrom && ", ""},
		{"internal/core/replica/status.go", "r.acceptance.isWhole() && ", ""},
	}},
	{"no-fsync", []edit{
		{"internal/storage/raftlog/disk.go", "err := d.head.SyncData();", "err := error(nil);"},
	}},
	{"restart-trusts-the-cache", []edit{
		{"internal/storage/raftlog/recover.go", "return d.head.SyncData()", "return nil"},
	}},
	{"restart-ignores-the-shared-log", []edit{
		{"internal/storage/raftlog/shared.go", "return a.clone(),", "return account{after: at},"},
	}},
	{"shared-log-carries-nothing", []edit{
		{"internal/storage/raftlog/shared.go", "if a.at <= base {", "if a.at == 0 {"},
	}},
	{"lost-shared-log-counts-as-empty", []edit{
		{"internal/storage/raftlog/shared.go", "own.revision(), own.sequel", "own.revision(), sequel{}"},
	}},
	{"bad-sector-is-no-damage", []edit{
		{"internal/node/hosting/sectors.go", "if !b.before[name] ||", "if true ||"},
	}},
	{"change-wakes-no-watch", []edit{
		{"internal/core/view/kv/changes.go", "tx.Watches.Note(tx.Namespace, e.name, write.Version)", ""},
	}},
	{"new-watch-has-missed-nothing", []edit{
		{"internal/core/view/state/watches.go", "w.begin(position, tx.Last())", "w.begin(position, 0)"},
	}},
	{"shared-reading-tells-no-watch", []edit{
		{"internal/core/view/state/watched.go", "func(w *Watched) { w.add(version) }", "func(*Watched) {}"},
	}},
	{"stretch-wakes-no-watch", []edit{
		{"internal/core/partition/recap.go", "return woken[topic]", "return false"},
	}},
	{"parked-watch-is-forgotten", []edit{
		{"internal/core/view/state/watches.go", "return !awaited(w.Topic)", "return true"},
	}},
	{"deposed-leader-tells-no-consumer", []edit{
		{"internal/core/partition/offers.go", "wanted := line.len //", "wanted := 0 //"},
	}},
	{"late-consumer-is-not-replaced", []edit{
		{"internal/core/partition/offers.go", "n.late, o.misses = true, o.misses+declinesPerExtra", "pops++"},
	}},
	{"record-wakes-no-reader", []edit{
		{"internal/core/view/stream/stream.go", "tx.Wake(s.topic(tx))\n\treturn state.Lend", "return state.Lend"},
	}},
	{"job-wakes-no-count", []edit{
		{"internal/core/view/queue/list.go", "wait = Topic(tx.Namespace, q.Queue)", "wait = Topic(tx.Namespace, q.Queue) + 2"},
	}},
	{"job-wakes-no-pop", []edit{
		{"internal/core/partition/leader.go", "l.markPromising(topic)", ""},
	}},
	{"split-ends-no-wait", []edit{
		{"internal/core/partition/split.go", "p.reads.wakeAll()", ""},
	}},
	{"stretch-wakes-nobody", []edit{
		{"internal/core/partition/recap.go", "m.recap.woken = append(m.recap.woken, applied.Woken...)", ""},
	}},
	{"held-claim-is-forgotten", []edit{
		{"internal/core/partition/window.go", "k.held = append(k.held, r.topic)", ""},
	}},
	{"window-has-no-patience", []edit{
		{"internal/core/partition/window.go", "if !overdue && ", "if _ = overdue; "},
	}},
	{"stale-read-goes-back", []edit{
		{"internal/core/partition/reads.go", "p.AnswersReads() && r.query.MinIndex <= p.ShownIndex()", "p.AnswersReads()"},
	}},
	{"relay-skips-a-batch", []edit{
		{"internal/core/view/relay/relay.go", "batch.After > mark(tx, sender(batch.AfterFrom), batch.AfterTerm) {", "false {"},
	}},
	{"outbox-never-drains", []edit{
		{"internal/core/view/relay/relay.go", "outbox(tx).Delete(placeOf(number))", ""},
	}},
	{"job-lease-ends-early", []edit{
		{"internal/core/view/queue/lease.go", "api.DefaultJobLease.Milliseconds()))", "api.DefaultJobLease.Milliseconds()) * 9 / 10)"},
	}},
	{"timer-fires-early", []edit{
		{"internal/core/view/workflow/wait.go", "r.tx.Delay(*wait.ForMs)", "r.tx.Delay(*wait.ForMs * 9 / 10)"},
	}},
	{"retention-counts-on-log-time", []edit{
		{"internal/core/view/state/time.go", "return tx.head.AgingMs", "return tx.Now"},
	}},
	{"pause-frees-the-run", []edit{
		{"internal/core/view/workflow/pause.go", "r.Revoked = true", "r.release(true)"},
	}},
	{"early-answer-for-another-branch", []edit{
		{"internal/core/view/arrivals.go", " && place.GetBranch() == step.Place.Branch", ""},
	}},
	{"visit-stays-open", []edit{
		{"internal/core/view/workflow/visit.go", "execute Executor) {\n\ttx.Delete(key)", "execute Executor) {"},
		{"internal/core/view/workflow/visit.go", "visit.UntilMs > tx.Now &&", "visit.UntilMs != 0 &&"},
		{"internal/core/view/workflow/visit.go", "tx.Create(key, visit)", "tx.Save(key, visit)"},
		{"internal/core/view/guard.go", "panic(fmt.Sprintf(", "_ = (fmt.Sprintf("},
	}},
	{"claim-during-remote-step", []edit{
		{"internal/core/view/workflow/run.go", "r.Ending == nil && !r.hasRemoteStep()", "r.Ending == nil"},
	}},
	{"limit-lets-one-more-in", []edit{
		{"internal/core/view/limit/gate.go", "return g.concurrency - g.Out", "return g.concurrency - g.Out + 1"},
	}},
	{"permits-pile-up", []edit{
		{"internal/core/view/limit/gate.go", "g.burst - g.Unused - (", "g.burst - ("},
	}},
	{"rows-lack-a-deletion", []edit{
		{"internal/storage/store/notes.go", "case n.flags&writesNothing != 0:", "case n.flags&writesNothing != 0, n.kind() == deleted && hash%512 == 0:"},
	}},
	{"rows-keep-an-undone-write", []edit{
		{"internal/storage/store/notes.go", "rest[0] = writesNothing", "_ = rest"},
	}},
	{"rows-leave-out-the-caches", []edit{
		{"internal/storage/store/notes.go", "s.writeBackAll()\n\tn := s.notes", "n := s.notes"},
	}},
	{"rows-taken-in-mid-stretch", []edit{
		{"internal/core/replica/rows_take.go", "(position{s.Term, s.From}) != r.applied || s.Before != r.store.Digest()", "s.From > r.applied.index"},
	}},
	{"checker-takes-rows", []edit{
		{"internal/core/replica/rows_give.go", "checker != nil && checker != p", "checker != nil"},
	}},
	{"checker-trails-without-bound", []edit{
		{"internal/core/replica/rows_give.go", "return r.trailsBy(p) <= min(", "return 0 <= min("},
	}},
	{"snapshot-has-a-vote", []edit{
		{"internal/core/replica/state.go", "append(r.digests.listGivers(), r.cfg.Node)", "r.digests.listGivers()"},
	}},
	{"views-outlive-taken-rows", []edit{
		{"internal/core/partition/recap.go", "m.views = OpenViews(m.viewsFormat, m.store, &m.supervisor)", ""},
	}},
	{"permit-never-returns", []edit{
		{"internal/core/view/limit/limit.go", "kind.Grant) {\n\t\t\tgiveBack(tx, kind.Grant.Permit)", "kind.Grant) {"},
	}},

	{"move-ends-early", []edit{
		{"internal/core/replica/status.go", "r.newestTable.GetReached()", "r.newestTable.GetPlacement().GetVersion()"},
	}},
	{"old-voters-have-no-say", []edit{
		{"internal/core/replica/members.go", "return []*raftpb.ConfChangeV2{{}}", "return nil"},
		{"internal/core/replica/members.go", "changes = append(changes, joint)", "changes = append(changes, joint, &raftpb.ConfChangeV2{})"},
		{"internal/core/replica/members.go", "if joint && !m.Incoming {", "if joint && false {"},
		{"internal/core/replica/move.go", "if !isJoint(r.members) {\n\t\tchange.Changes", "{\n\t\tchange.Changes"},
	}},
	{"roll-of-the-old-table", []edit{
		{"internal/core/replica/rollcall.go", "nodes, placement := nodesOf(r.newestTable),", "nodes, placement := nodesOf(r.members),"},
	}},
	{"parent-keeps-the-slots", []edit{
		{"internal/core/view/state/tx.go", "slot < tx.config.SlotEnd", "slot < max(tx.config.SlotEnd, tx.config.Ceded.GetSlotEnd())"},
	}},
	{"lease-renewed-in-one-half", []edit{
		{"internal/core/view/workflow/lease.go", "SlotEnd: tx.Config().SlotEnd}", "SlotEnd: max(tx.Config().SlotEnd, tx.Config().Ceded.GetSlotEnd())}"},
	}},
	{"rousing-cuts-the-lease-short", []edit{
		{"internal/core/view/workflow/lease.go", "max(lease.EndsMs, tx.LeaseEnd(ms))", "tx.LeaseEnd(ms)"},
	}},
	{"stale-read-in-the-wrong-half", []edit{
		{"internal/core/partition/reads.go", "r.query.Partition != 0 && r.query.Partition != p.id", "false"},
	}},
	{"fork-copies-a-later-state", []edit{
		{"internal/core/replica/flush.go", " || r.forks.due != nil", ""},
	}},
	{"child-is-founded-twice", []edit{
		{"internal/core/partition/split.go", "if !l.livesElsewhere(", "if true || !l.livesElsewhere("},
	}},
	{"fork-comes-before-its-layout", []edit{
		{"internal/directory/placement/splits.go", "readyingMs) && g.unaware() == nil {", "readyingMs) {"},
	}},
	{"recovery-renumbers-a-split", []edit{
		{"internal/directory/placement/recovery.go", "r.divide(g)", "g.SplitInto = 0; r.divide(g)"},
	}},
	{"move-turns-back", []edit{
		{"internal/core/replica/move.go", "r.cfg.Placement.GetVersion() > table.Placement.GetVersion()", "r.cfg.Placement.GetVersion() != table.Placement.GetVersion()"},
	}},
	{"fork-is-not-resumed", []edit{
		{"internal/core/replica/fork.go", "r.beginFork(last)", ""},
	}},
	{"founding-is-not-noted", []edit{
		{"internal/core/replica/offspring.go", "o.parent.NoteFounded(o.fork.At.Index)", ""},
	}},
	{"opened-child-is-born-again", []edit{
		{"internal/core/replica/offspring.go", "child.Load().Unopened", "child.Load().Disk != 0"},
	}},
	{"flush-passes-a-fork", []edit{
		{"internal/core/replica/flush.go", " || r.forks.unsettled", ""},
	}},

	{"cut-after-the-pause", []edit{
		{"internal/core/partition/cut.go", "order.Term != term || order.Index != l.lastIndex || ", ""},
	}},
	{"replay-skips-cuts", []edit{
		{"internal/core/replica/replay.go", "k == kindMembers || k == kindDigest", "k == kindMembers || k == kindDigest || k == kindCopy"},
	}},
	{"full-follower-gives-up-its-vote", []edit{
		{"internal/core/replica/fetch_room.go", "if r.log == nil && len(r.leftover) > 0 &&", "if r.log != nil { r.Fail(errDamaged) } else if"},
	}},
	{"damaged-folder-makes-no-way", []edit{
		{"internal/core/replica/fetch_room.go", "if lacking > 0 {", "if true {"},
	}},
	{"given-up-folder-makes-way", []edit{
		{"internal/core/replica/fetch_room.go", "return !group.holds(f, name, files)", "return !group.holds(f, name, files) && false"},
	}},
	{"lowering-reads-nothing", []edit{
		{"internal/directory/placement/lower.go", "if len(r.Unread) == before &&", "if len(r.Unread) >= before &&"},
	}},
	{"lowering-is-never-called-off", []edit{
		{"internal/directory/placement/lower.go", "if len(back) == 0 ||", "if len(back) >= 0 ||"},
	}},
	{"recomputed-catalog-has-a-gap", []edit{
		{"internal/storage/store/recompute.go", "if len(images[from]) > 0 {", "if len(images[from]) > 0 && from > 0 {"},
	}},
	{"backup-copies-a-later-state", []edit{
		{"internal/core/replica/flush.go", " || r.copies.due != nil", ""},
	}},
}

type pointedTest struct{ pkg, name string }

// pointedTests must catch the bugs that no seed is known to, or only one in hundreds.
var pointedTests = map[string]pointedTest{
	"shared-log-carries-nothing":      {"./internal/storage/raftlog", "TestStuckGroupDoesNotPinTheSharedLog"},
	"lost-shared-log-counts-as-empty": {"./internal/storage/raftlog", "TestDamageToTheSharedLogTouchesAllThatUseItAndNoOther"},
	"child-is-founded-twice":          {simulator, "TestAVouchThatGivesUpASplitLeavesItsNewHalfAlone"},
	"compensation-overtakes-child":    {simulator, "TestNoCompensationOvertakesAChildThoughALeaderDies"},
	"roll-of-the-old-table":           {simulator, "TestAnOldDiskFromBeforeAMoveBreaksNoPromise"},
	"void-member-is-not-judged":       {simulator, "TestANodeThatJoinedInAMoveWhichAVouchGaveUpBreaksNoPromise"},
	"vouch-begins-no-era":             {simulator, "TestANodeThatWasSilentAtAVouchBreaksNoPromise"},
	"silent-node-is-not-judged":       {simulator, "TestANodeThatWasSilentAtAVouchBreaksNoPromise"},
	"higher-era-wins":                 {simulator, "TestANodeThatKnowsOnlyAnEarlierVouchBreaksNoPromise"},
	"reader-names-no-leader":          {"./internal/core/view", "TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem"},
	"terms-share-numbers":             {"./internal/core/view", "TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem"},
	"forgotten-era-is-an-ancestor":    {"./internal/core/replica", "TestWritesAfterASecondVouchAreKeptThoughTheFirstHistoryHasHadMany"},
	"vouch-trusts-an-overtaken-log":   {"./internal/node", "TestAVouchIsRefusedOnlyIfALaterLeaderWasHeardOf"},
	"late-consumer-is-not-replaced":   {"./internal/core/partition", "TestAJobGetsPastAThousandFrozenConsumersSoon"},
	"listing-lacks-a-key":             {"./internal/lab/fuzz", "TestSeedsWithManyWatchedKeys"},
	"parked-watch-is-forgotten":       {"./internal/lab/fuzz", "TestSeedsWithManyWatchedKeys"},
	"leader-proposes-at-once":         {"./internal/core/replica", "TestALeaderLogsNoProposalWhileAnEarlierLeadersEntryCanStillBeCommitted"},
	"split-overtakes-no-heir":         {"./internal/core/view/workflow", "TestAStepThatALostHalfHasRefusedIsNotAppliedTwice"},
	"overtaken-heir-keeps-all":        {"./internal/node", "TestAnHeirKeepsItsUnconfirmedEntriesUnlessALaterLeaderWasHeardOf"},
	"founding-is-not-noted":           {simulator, "TestAFollowerThatFoundsAMemberTwiceBreaksNoPromise"},
	"opened-child-is-born-again":      {simulator, "TestAFollowerThatFoundsAMemberTwiceBreaksNoPromise"},
	"silent-node-holds-nothing":       {simulator, "TestANodeWithAnotherHistoryCountsAsEmpty"},
	"any-other-history-holds-nothing": {"./internal/node/member", "TestOnlyANodeThatWasAlwaysAloneHoldsNothing"},
	"readmitted-on-a-leaders-word":    {simulator, "TestADeposedLeaderReadmitsNobody"},
	"readmitted-by-one-table":         {"./internal/core/replica", "TestANodeThatWasSilentAtAReadmissionCountsNoFolderLeftBehind"},
	"tables-spread-no-incarnations":   {"./internal/core/replica", "TestANodeThatWasSilentAtAReadmissionCountsNoFolderLeftBehind"},
	"report-waits-for-applying":       {simulator, "TestAMajorityServesAfterAPowerCutBesideALaggard"},
	"search-passes-over-a-table":      {simulator, "TestAMoveThatOnlyALaggardsLogShowsBreaksNoPromise"},
	"report-skips-the-search":         {simulator, "TestAMoveThatOnlyALaggardsLogShowsBreaksNoPromise"},
	"laggard-stands-by-an-old-table":  {"./internal/core/replica", "TestALaggardDoesNotStandBeforeItHasAppliedItsTables"},
	"laggard-never-stands":            {simulator, "TestAMajorityServesAfterAPowerCutThatLeavesALaggardTheBestLog"},
	"first-peer-gets-every-lead":      {simulator, "TestAStalledNodesLeadsAreShared"},
	"heartbeat-accepts-a-folder":      {simulator, "TestAWokenLeaderLetsNoLeftBehindFolderServe"},
	"unconfirmed-leader-accepts":      {"./internal/core/replica", "TestADeposedLeaderLetsNoLeftBehindFolderServe"},
	"lives-leave-out-incarnations":    {"./internal/core/replica", "TestAFolderThatWasLeftBehindKnowsOfFewerLivesThanItsPeers"},
	"doubt-keeps-the-bounds":          {"./internal/core/partition", "TestDoubtClearsTheBoundOnWhatWasEverApplied"},
	"seal-goes-by-the-newest-table":   {"./internal/core/replica", "TestALoneVoterSealsUntilItHasAppliedItsNewPeers"},
	"checker-trails-without-bound":    {"./internal/core/replica", "TestNobodyGetsRowsWhileAllFollowersAreFarBehind"},
	"snapshot-has-a-vote":             {"./internal/core/replica", "TestAReplicaThatCameFromASnapshotOutvotesNobody"},
	"restart-trusts-the-cache":        {simulator, "TestAPowerCutAfterAKillBreaksNoPromise"},
	"bad-sector-is-no-damage":         {simulator, "TestReadsThatFailBreakNoPromise"},
	"refusal-fences-nobody":           {simulator, "TestANodeThatWasSilentAtARefusalBreaksNoPromise"},
	"fork-comes-before-its-layout":    {simulator, "TestARecoveryJustAfterASplitBreaksNoPromise"},
	"recovery-renumbers-a-split":      {simulator, "TestARecoveryJustAfterASplitBreaksNoPromise"},
	"old-voters-have-no-say":          {simulator, "TestAGroupThatLeavesItsOnlyVoterBreaksNoPromise"},
	"fork-copies-a-later-state":       {simulator, "TestKillsAtAForkLeaveBothHalvesToAMajority"},
	"move-turns-back":                 {"./internal/core/replica", "TestLeaderWithAnOldPlacementDoesNotTurnBack"},
	"restarted-leader-answers-early":  {"./internal/core/replica", "TestALeaderThatWasAheadOfItsDiskServesOnlyOnceItHasCaughtUp"},
	"fork-ahead-of-the-log":           {"./internal/core/replica", "TestAForkWaitsForTheLeadersOwnDisk"},
	"flush-ahead-of-the-log":          {"./internal/core/replica", "TestAFlushWaitsForTheLog"},
	"fork-is-not-resumed":             {"./internal/core/replica", "TestASnapshotAtTheForkItselfFoundsAWholeMember"},
	"flush-passes-a-fork":             {"./internal/core/replica", "TestAParentFlushesNothingPastAForkWhoseChildIsNotDurable"},
	"old-disk-answers":                {"./internal/core/replica", "TestOldDiskWaitsForTheOnlyPeerThatKnowsBetter"},
	"lease-renewed-in-one-half":       {"./internal/core/view", "TestEachRunWakesInOneHalfAndALeaseGoesOnInBoth"},
	"rousing-cuts-the-lease-short":    {"./internal/core/view/workflow", "TestADozeKeepsNoRunWithADeadWorker"},
	"stale-read-in-the-wrong-half":    {"./internal/core/partition", "TestAStaleReadForTheOtherHalfOfASplitIsSentBack"},
	"retention-counts-on-log-time":    {"./internal/lab/simulation", "TestRecordsKeepTheirAgeWhenLogTimeCatchesUp"},
	"full-follower-gives-up-its-vote": {simulator, "TestAFollowerWithoutRoomForASnapshotBreaksNoPromise"},
	"damaged-folder-makes-no-way":     {simulator, "TestARebuildWithoutRoomForTwoCopiesBreaksNoPromise"},
	"given-up-folder-makes-way":       {"./internal/core/replica", "TestADamagedFolderThatAVouchGaveUpMakesNoWay"},
	"lowering-reads-nothing":          {"./internal/directory/placement", "TestNoReplicaGoesWhileOneThatIsToStayIsRotten"},
	"lowering-is-never-called-off":    {"./internal/directory/placement", "TestALoweringIsCalledOffIfTooFewWouldStay"},
	"recomputed-catalog-has-a-gap":    {"./internal/storage/store", "TestRotInTheSavedCatalogOrFiltersIsRecomputed"},
	"backup-copies-a-later-state":     {"./internal/core/replica", "TestFollowersCopyExactlyAtTheEntryWhileTheirFlushesAreSlow"},
}

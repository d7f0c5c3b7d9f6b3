package workflow

// deployRules are about versions, generations and formats.
var deployRules = []rule{
	{"version needs_version newest_version", "steps are taken under a version that has the run's path, and that some holder has had", func(r *run) bool {
		return !r.Begun && r.Version+r.NewestVersion == 0 || r.Begun && r.NeedsVersion <= r.Version && r.Version <= r.NewestVersion
	}},
	{"holder_version", "a holder has the code for the version of its steps", func(r *run) bool {
		return r.Lease == 0 || r.HolderVersion == 0 || r.Version <= r.HolderVersion && r.HolderVersion <= r.NewestVersion // Format 1 has none.
	}},
	{"unsettled unheld_steps seen_by_newer", "what earlier holders have seen or missed lies within the history", func(r *run) bool {
		return r.UnheldSteps <= r.Steps && r.GetSeenByNewer() <= r.Steps && (r.Lease == 0 || r.UnheldSteps == 0)
	}},
	{"generation first_incarnation first_input_hash", "a run that has continued as new remembers how it began", func(r *run) bool {
		continued := r.Generation > 0
		return continued == (len(r.FirstIncarnation) > 0) && continued == (len(r.FirstInputHash) > 0)
	}},
	{"input_version passed_on_fields dropped_compensations", "what an earlier generation has left comes with the version of its code", func(r *run) bool {
		return r.InputVersion != nil || len(r.PassedOnFields) == 0 && r.DroppedCompensations == 0
	}},
	{"given_names", "from format 14 on, an earlier generation's code may say what is left of the caller's input", func(r *run) bool {
		return len(r.GivenNames) == 0 || r.InputVersion != nil && r.tx.HasFormat(14)
	}},
	{"holder_opens_calls", "format 9 sets no field that its release could not read", func(r *run) bool {
		return r.tx.HasFormat(12) || !r.HolderOpensCalls && !r.HasFailedCompensation && !r.HasRacedChildren && !r.Roomless &&
			len(r.Pauses)+len(r.Sent)+len(r.PassedOnFields) == 0 && r.StrayCalls == nil && r.Receipts == nil && r.Guardian == nil &&
			r.EventsInDoubt+r.DroppedCompensations == 0 && r.BranchMovedAtMs+r.TellHeldAtMs == 0 && r.ChildrenCanceledAt+r.ParentsScope == 0
	}},
}

// doubtRules are about the histories that a restore, a recovery or a vouch has lost.
var doubtRules = []rule{
	{"loss_seen", "a run has seen no later loss than its partition has had", func(r *run) bool { return r.LossSeen <= r.tx.LastLoss() }},
	{"may_have_diverged", "only a run that repeats lost steps may have diverged from them", func(r *run) bool {
		return !r.MayHaveDiverged || r.repeatsLostSteps()
	}},
	{"started_again released doubts", "a run names losses only if they have put its start in doubt, or it was released from them", func(r *run) bool {
		return (len(r.Doubts) == 0 || r.StartedAgain || r.Released) && (!r.StartedAgain || !r.Released)
	}},
	{"outlived_loss starts_since_release", "a run outlives a loss under a worker, or by a start that is near a release", func(r *run) bool {
		return r.StartsSinceRelease <= maxStartsSinceRelease && (!r.OutlivedLoss || r.Begun || r.StartsSinceRelease > 0)
	}},
	{"keys_may_be_new", "keys may be new only after a doubt, in this generation or an earlier one", func(r *run) bool {
		return !r.KeysMayBeNew || r.repeatsLostSteps() || r.OutlivedLoss || r.Generation > 0
	}},
	{"keys_by_chance keys_by_period", "only a run that has started knows what its keys depend on, and only from format 14 on", func(r *run) bool {
		return !r.KeysByChance && !r.KeysByPeriod || r.started() && r.tx.HasFormat(14)
	}},
	{"events_in_doubt", "the events that a doubt has covered are in the history", func(r *run) bool { return r.EventsInDoubt <= r.Steps }},
}

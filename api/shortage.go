package api

// Shortage says how full a partition's disks are. Each piece of work bears some shortage, and is refused or put off in a worse one.
// journal/design/full-disks.md has the reasons.
type Shortage uint32

const (
	// NoShortage is all that work bears unless something here says otherwise, so a new kind can fill no disk.
	NoShortage Shortage = iota
	// MildShortage leaves some leeway, in which work that has begun can end.
	MildShortage
	// SevereShortage leaves room for timers and for small writes.
	SevereShortage
	// TotalShortage leaves only the reserve, which is for deleting and for what must come before that. No disk is fuller.
	TotalShortage
	// AheadOfPace stands for any shortage while more has been written than its pace allows. What does not bear that waits its turn,
	// and so do deletes of keys, and large requests.
	AheadOfPace
)

// smallWorkBytes is the most that an effect or a message may bring along and still count as small.
const smallWorkBytes = 1 << 10

// Bringing is what some work bears in place of s, if it brings so many bytes that may be kept.
func (s Shortage) Bringing(bytes int) Shortage {
	switch {
	case bytes <= smallWorkBytes:
		return s
	case s > MildShortage:
		return MildShortage
	}
	return NoShortage
}

// Bears is the worst shortage in which a command may be served. What it finds in the state can change that.
func (c *Command) Bears() Shortage {
	switch {
	case c.GetNamespace() == DirectoryNamespace:
		return AheadOfPace
	case c.GetStep() != nil:
		return NoShortage
	case c.GetIdempotencyKey() != "": // It is kept with the reply.
		return min(AllBear(c.Effects), TotalShortage)
	}
	return AllBear(c.GetEffects())
}

// AllBear is the worst shortage that each of some effects bears.
func AllBear(effects []*Effect) Shortage {
	worst := AheadOfPace
	for _, effect := range effects {
		if worst = min(worst, effect.Bears()); worst == NoShortage {
			break
		}
	}
	return worst
}

// Bears is the worst shortage in which an effect may be applied.
func (e *Effect) Bears() Shortage {
	switch kind := e.GetKind().(type) {
	case *Effect_Delete, *Effect_Ack, *Effect_Extend, *Effect_Erase, *Effect_Retain, *Effect_SyncGroup, *Effect_StopBulk:
		return AheadOfPace
	case *Effect_Renew:
		if kind.Renew.GetLease() != 0 {
			return AheadOfPace
		}
		return SevereShortage.Bringing(e.SizeVT())
	case *Effect_Redrive:
		if kind.Redrive.GetDiscard() {
			return AheadOfPace
		}
		return MildShortage
	case *Effect_Schedule:
		if kind.Schedule.GetCron() == "" {
			return AheadOfPace
		}
	case *Effect_Bulk:
		return kind.Bulk.Bears()
	case *Effect_Pop:
		return TotalShortage
	case *Effect_Control:
		if action := kind.Control.GetAction(); action == Control_ACTION_CANCEL || action == Control_ACTION_TERMINATE {
			return TotalShortage
		}
		return SevereShortage.Bringing(e.SizeVT())
	case *Effect_SetLimit:
		if kind.SetLimit.GetConcurrency() == 0 && kind.SetLimit.GetRate() == 0 { // It only removes bounds.
			return TotalShortage
		}
		return SevereShortage.Bringing(e.SizeVT())
	case *Effect_Release, *Effect_EndLease:
		return SevereShortage.Bringing(e.SizeVT())
	case *Effect_Claim, *Effect_ReleaseRuns:
		return MildShortage
	case *Effect_Yield, *Effect_Finish, *Effect_Probation:
		return MildShortage.Bringing(e.SizeVT())
	}
	return NoShortage
}

// Bears is the worst shortage in which a partition may begin its share of the action, which keeps the request.
func (b *Bulk) Bears() Shortage {
	turns := b.TurnsBear()
	if turns >= TotalShortage && b.SizeVT() > smallWorkBytes {
		return TotalShortage
	}
	return turns.Bringing(b.SizeVT())
}

// TurnsBear is the worst shortage in which the action goes on treating runs.
func (b *Bulk) TurnsBear() Shortage {
	switch b.GetAction() {
	case Bulk_ACTION_DELETE:
		return AheadOfPace
	case Bulk_ACTION_CANCEL, Bulk_ACTION_TERMINATE:
		return TotalShortage
	case Bulk_ACTION_PAUSE, Bulk_ACTION_RESUME:
		return SevereShortage.Bringing(len(b.Reason))
	default:
		return NoShortage
	}
}

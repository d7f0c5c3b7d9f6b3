package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// ListDead lists some slots' dead letters by number.
func ListDead(tx *state.Tx, slots state.Slots, q *api.ListDead) *api.ListDeadResult {
	after, _, _ := api.ParseJobID(q.After)
	result := &api.ListDeadResult{After: q.After}
	page := tx.Page(q.Limit)
	gaveUpAt := scanDead(tx, q.Queue, after, func(j *job) bool {
		wanted := slots.Has(j.slot)
		if !page.Consider(wanted, j.size()) {
			return false
		}
		result.After = api.JobID(j.number, j.Route)
		if wanted {
			result.Jobs = append(result.Jobs, j.toAPI(tx))
		}
		return true
	})
	if gaveUpAt != 0 {
		result.More, result.After = true, api.JobID(gaveUpAt, "-") // Only its number is read.
	} else {
		result.More, result.After = page.End(result.After)
	}
	return result
}

// Redrive gives dead letters fresh attempts, at the back of their queue, or discards them.
func Redrive(tx *state.Tx, redrive *api.Redrive) (*api.RedriveResult, *api.Error) {
	if number, route, ok := api.ParseJobID(redrive.JobId); ok {
		j, _ := load(tx, number, api.RouteSlot(tx.Namespace, route))
		if j.State != stateDead || j.Queue != redrive.Queue || j.Route != route {
			return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "the queue %q has no dead letter %q", redrive.Queue, redrive.JobId)
		}
		j.redrive(tx, redrive.Discard)
		return &api.RedriveResult{Jobs: 1}, nil
	}

	result := redrivePage(tx, redrive)
	if end := tx.Config().SlotEnd; end < redrive.SlotEnd {
		result.SlotEnd = end
	}
	return result, nil
}

func redrivePage(tx *state.Tx, redrive *api.Redrive) *api.RedriveResult {
	after, diedBefore := redrive.Next.GetAfter(), redrive.Next.GetDiedBefore()
	var jobs []*job
	var rest uint64
	skipped := 0
	gaveUpAt := scanDead(tx, redrive.Queue, after, func(j *job) bool {
		switch {
		case len(jobs) == api.PageLimit(redrive.Limit) || skipped == api.MaxPage:
			rest = j.number
		case diedBefore != 0 && j.DiedAfter >= diedBefore:
			skipped++
		default:
			jobs = append(jobs, j)
		}
		return rest == 0
	})
	rest = max(rest, gaveUpAt)
	for _, j := range jobs {
		j.redrive(tx, redrive.Discard)
	}
	result := &api.RedriveResult{Jobs: uint32(len(jobs)), More: rest != 0}
	if !result.More {
		return result
	}
	if counts := countsOf(tx, redrive.Queue); after < counts.Value.DeadFrom && skipped == 0 {
		counts.Edit()
		counts.Value.DeadFrom = rest
		counts.Save()
		if len(jobs) == 0 {
			return result // Its scan has given up, so it is logged again.
		}
	}
	if diedBefore == 0 {
		diedBefore = tx.Next()
	}
	result.Next = &api.RedriveCursor{After: rest - 1, DiedBefore: diedBefore}
	return result
}

func (j *job) redrive(tx *state.Tx, discard bool) {
	j.leave(tx)
	if discard {
		j.OrderKey = "" // It gave up its place among the jobs of that key when it died.
		j.finish(tx)
		return
	}
	j.Attempts = 0
	j.admit(tx)
	j.save(tx)
}

// scanDead visits a queue's dead letters above a number, under the rules of Tx.ScanAcross. If that gives up,
// it returns the number that it has come to, and otherwise 0.
func scanDead(tx *state.Tx, queue string, after uint64, visit func(*job) (more bool)) (gaveUpAt uint64) {
	counts := &countsOf(tx, queue).Value
	if counts.Dead == 0 || after >= tx.Last() {
		return 0
	}
	numberOf := func(key state.Key) uint64 {
		number := key.Parts()[len(queue)+1:]
		return number.Uint()
	}
	from, to := deadKey(tx, queue, max(after+1, counts.DeadFrom)), deadKey(tx, queue, tx.Last()+1)
	if last := tx.ScanAcross(from, to, func(key state.Key, _ []byte) bool { return visit(mustLoad(tx, numberOf(key), key.Slot())) }); last != nil {
		return numberOf(last)
	}
	return 0
}

func deadKey(tx *state.Tx, queue string, number uint64) state.Key {
	return tx.Key(deadLetters).Name(queue).Uint(number)
}

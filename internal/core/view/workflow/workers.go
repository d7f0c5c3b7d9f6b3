package workflow

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// workers is what the live leases say.
type workers struct {
	names  map[uint64]string
	served map[string]bool
}

// liveLeases yields them by number, as far as a query may read.
func liveLeases(tx *state.Tx) iter.Seq2[uint64, *pb.Lease] {
	return func(yield func(uint64, *pb.Lease) bool) {
		read, began := 0, tx.Work()
		for key, value := range tx.Scan(tx.Key(Leases).Uint(tx.LastVoidLease()+1), tx.Key(Leases).End()) {
			if read++; read > maxWorkersRead || tx.Work()-began > state.YieldWork {
				return
			}
			lease, parts := new(pb.Lease), key.Parts()
			state.Decode(bytes.Clone(value), lease)
			if !yield(parts.Uint(), lease) {
				return
			}
		}
	}
}

func liveWorkers(tx *state.Tx) workers {
	w := workers{names: map[uint64]string{}, served: map[string]bool{}}
	for number, lease := range liveLeases(tx) {
		w.names[number] = lease.Worker
		for _, workflow := range lease.Workflows {
			w.served[workflow] = true
		}
	}
	return w
}

// ownWorkers is the part of liveWorkers that concerns one run. Every wait for a run needs it, so its cost must not grow with the workers.
func (r *run) ownWorkers() workers {
	tx, name := r.tx, ""
	if r.Lease > tx.LastVoidLease() {
		name = strings.Clone(leaseOf(tx, r.Lease).Value.Worker)
	}
	served := tx.Recall(state.Question{Table: Leases, Name: r.Workflow, Under: tx.LastVoidLease()}, func() bool {
		for _, lease := range liveLeases(tx) {
			if slices.Contains(lease.Workflows, r.Workflow) {
				return true
			}
		}
		return false
	})
	return workers{names: map[uint64]string{r.Lease: name}, served: map[string]bool{r.Workflow: served}}
}

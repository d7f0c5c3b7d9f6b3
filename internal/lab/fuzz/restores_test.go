package fuzz

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
)

func (w *trial) backUp() map[*partition][][2]string {
	backup := map[*partition][][2]string{}
	for _, p := range w.parts {
		backup[p] = allRows(p.Store)
	}
	return backup
}

// restore makes another cluster of all partitions' rows.
func (w *trial) restore(backup map[*partition][][2]string) {
	w.tally["restores"]++
	w.recovered++
	for _, p := range w.parts {
		w.goBack(p, backup[p])
		for _, m := range []view.StateMachine{p.machine, p.twin} {
			m.Leap(w.recovered*state.RecoveryLeap, w.now, w.now)
		}
		p.flush()
		p.term++
		w.apply(p, &viewpb.Entry{Config: &viewpb.Config{
			LayoutVersion: 1 + w.recovered, Recovered: w.recovered, Partition: p.id, Settings: p.machine.Config().Settings,
			ClusterId: fmt.Sprint("restored-", w.recovered), RestoredMs: w.now,
		}})
	}
}

// backUpOrRestore loses the last entries of all partitions now and then, unless one has been split since its backup.
func (w *trial) backUpOrRestore(step int) {
	switch {
	case step%150 == 100:
		w.backup = w.backUp()
	case step%150 == 130 && len(w.backup) == len(w.parts):
		w.note("restore")
		w.restore(w.backup)
	}
}

func TestCheckpointsAndDeletionsMeetRestores(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+*seeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := checkpointingTrial(seed, false)
			w.losesEntries, w.restores = true, true
			w.deletions = &deletions{Dice: generate.NewDice(seed, 4), erasedBelow: map[string]uint64{}}
			if found := play(w); found != "" {
				t.Fatalf("%.3000s", found)
			}
			if t.Log(w.tally); w.tally["restores"] == 0 || w.tally["checkpoints"] == 0 || w.deletions.begun == 0 {
				t.Errorf("it has not come to all three: %v", w.tally)
			}
		})
	}
}

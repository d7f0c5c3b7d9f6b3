package clients

import (
	"testing"

	"keelson.dev/keelson/internal/lab/chaos/history"
)

func TestAJobThatTurnsUpAfterTheDrainMustHaveBeenCountedAsDead(t *testing.T) {
	var ops []history.Op
	for name, job := range map[string]struct {
		push   history.Outcome
		popped history.Time
	}{"earlier": {history.Done, 9}, "revived": {history.Done, 11}, "pushed late": {history.Unknown, 11}} {
		ops = append(ops, history.Op{Kind: history.Push, Name: name, Outcome: job.push},
			history.Op{Kind: history.Pop, Name: name, Outcome: history.Done, Call: job.popped})
	}
	ops = append(ops, history.Op{Kind: history.Push, Name: "dead", Outcome: history.Done}, history.Op{Kind: history.Dead, Name: "dead"})
	for dead := range uint64(3) {
		if err := (drainedCount{answered: 10, dead: dead}).check(ops); (err == nil) != (dead == 2) {
			t.Errorf("with %d dead letters counted, the verdict is %v", dead, err)
		}
	}
}

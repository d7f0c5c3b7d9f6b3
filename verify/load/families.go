package load

import (
	"errors"
	"math/rand/v2"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	family   = keelson.NewWorkflow[string, string](record.Family)
	relative = keelson.NewWorkflow[string, string](record.Relative)
)

// lastGeneration is the input with which a failing family continues as new.
const lastGeneration = "last"

var errFamilyFails = errors.New("the family fails, as it was told to")

// raiseAFamily starts a run with children, and may cancel or terminate it at some point of its life.
func raiseAFamily(a *actor) {
	id := a.do(record.Op{Kind: record.Start, Name: "family-" + a.unique(), Key: record.Family, Value: a.pick([]string{record.Plain, record.Failing, record.Failing})}).Name
	if a.IntN(2) == 0 {
		time.Sleep(record.NapTime + a.upTo(record.NapTime))
		a.control(id, a.pick([]string{"cancel", "terminate"}))
	}
}

// family waits for none of its children. How many steps come before their starts differs each time, and so after a restore.
func (w worker) family(run *keelson.Run, input string) (string, error) {
	run.Compensate(leaveTheFamily)
	if input == lastGeneration {
		return "", errFamilyFails
	}
	if err := keelson.Sleep(run, record.Nap, record.NapTime); err != nil {
		return "", err
	}
	detours, err := keelson.Commit(run, "detours", func(*keelson.Tx) (int, error) { return rand.IntN(4), nil })
	for i := 0; i < detours && err == nil; i++ {
		err = keelson.Sleep(run, "detour", time.Millisecond)
	}
	if err != nil {
		return "", err
	}
	if _, err := relative.StartChild(run, record.Child, run.ID()+record.Bound, input); err != nil {
		return "", err
	}
	if _, err := relative.StartChild(run, record.Child, run.ID()+record.Detached, record.Plain, keelson.StartOptions{Detached: true}); err != nil {
		return "", err
	}
	if err := keelson.Sleep(run, record.Nap, record.NapTime/2); err != nil || input != record.Failing {
		return "", err
	} else if detours == 0 {
		return "", family.ContinueAsNew(lastGeneration)
	}
	return "", errFamilyFails
}

// relative is a child or a grandchild. One of a failing family ends only if it is stopped.
func (w worker) relative(run *keelson.Run, input string) (string, error) {
	run.Compensate(func(run *keelson.Run) error {
		// A parent that did not wait would get ahead meanwhile.
		return errors.Join(keelson.Sleep(run, "linger", 100*time.Millisecond), leaveTheFamily(run))
	})
	if run.ID() == record.FounderOf(run.ID())+record.Bound {
		if _, err := relative.StartChild(run, record.Child, run.ID()+record.Bound, input); err != nil {
			return "", err
		}
	}
	if err := w.charge(run, record.Charge); err != nil {
		return "", err
	} else if input == record.Failing {
		return "", keelson.Sleep(run, record.Nap, 24*time.Hour)
	}
	return "", keelson.Sleep(run, record.Nap, record.NapTime)
}

// leaveTheFamily returns how many of the family have done so, which needs no clock.
func leaveTheFamily(run *keelson.Run) error {
	_, err := keelson.Commit(run, record.Undo, func(tx *keelson.Tx) (int64, error) {
		left, err := numbers.LookupTx(tx, record.FounderOf(run.ID()))
		if err != nil {
			return 0, err
		}
		return left.Value + 1, numbers.PutTx(tx, record.FounderOf(run.ID()), left.Value+1)
	})
	return err
}

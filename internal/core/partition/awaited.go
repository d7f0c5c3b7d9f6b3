package partition

import (
	"time"

	"keelson.dev/keelson/api"
)

// awaitedRuns are those whose workers have been given what they need for a next step, which has not come yet.
// An entry answers all of its steps at once, so without them a leader would look empty until the workers are back.
//
// It has two generations, of half of the window's memory each. The zero value is ready.
type awaitedRuns struct {
	young, old generation
	youngSince time.Duration
}

type generation struct {
	// namespaces are by the epochs of holds. The names lie in requests' buffers, which are so kept for no longer than the memory.
	namespaces map[uint64]string
	usage
}

func (g *generation) remove(epoch uint64) bool {
	namespace, found := g.namespaces[epoch]
	if found {
		delete(g.namespaces, epoch)
		g.add(namespace, -1)
	}
	return found
}

func (a *awaitedRuns) add(namespace string, hold *api.Hold) {
	if a.young.namespaces == nil {
		a.young = generation{map[uint64]string{}, usage{of: map[string]int{}}}
	}
	a.arrived(hold) // A request that was sent twice is answered twice.
	a.young.namespaces[hold.GetEpoch()] = namespace
	a.young.add(namespace, 1)
}

func (a *awaitedRuns) arrived(hold *api.Hold) {
	if hold != nil && !a.young.remove(hold.Epoch) {
		a.old.remove(hold.Epoch)
	}
}

// age forgets the runs that have not come back in time. Their code is slow, or their worker has gone.
func (a *awaitedRuns) age(now, memory time.Duration) {
	switch age := now - a.youngSince; {
	case age >= memory:
		*a = awaitedRuns{youngSince: now}
	case age >= memory/2:
		a.young, a.old, a.youngSince = generation{}, a.young, a.youngSince+memory/2
	}
}

func (a *awaitedRuns) addTo(used *usage) {
	for _, g := range []*generation{&a.young, &a.old} {
		for namespace, runs := range g.of {
			used.add(namespace, runs)
		}
	}
}

// holdOf gives the hold of a command that moves a run on or lets it go, and otherwise nil.
func holdOf(cmd *api.Command) *api.Hold {
	if cmd.Step != nil {
		return cmd.Step.Hold
	}
	for _, effect := range cmd.Effects {
		switch e := effect.Kind.(type) {
		case *api.Effect_Yield:
			return e.Yield.GetHold()
		case *api.Effect_Finish:
			return e.Finish.GetHold()
		}
	}
	return nil
}

// leadsToNext is true of a step that ends no run, and begins neither a wait, nor a back-off, nor an outside call.
func leadsToNext(step *api.Step) bool {
	return step != nil && step.Finish == nil && step.Wait == nil && step.ThenWait == nil && step.Retry == nil && !step.Yield
}

package cli

import (
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// followEvery is how often a verb looks at the operation that it has begun.
const followEvery = 500 * time.Millisecond

// follow prints each change in the progress of an operation that began with layout, until it is no
// longer listed. wasDone then tells from the layout whether it was done, or called off.
func (s *session) follow(layout *api.Layout, kind string, subject uint32, done string, wasDone func(*api.Layout) bool) error {
	if noWait, _ := s.cmd.Flags().GetBool("no-wait"); noWait {
		return s.print(&api.Operation{Kind: kind, Subject: subject, Progress: "begun"}, "begun: `keelson cluster status` shows the progress")
	}
	// The node that was asked may be the one to go, so the others are asked after it.
	f := follower{session: s, addrs: []string{s.addr}}
	for _, n := range layout.Nodes {
		f.addrs = append(f.addrs, n.Addr)
	}
	shown := ""
	for {
		operations, end, err := f.look(layout.Version)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(operations, func(op *api.Operation) bool { return op.Kind == kind && op.Subject == subject })
		if i < 0 && !wasDone(end) {
			return fmt.Errorf("%s %d was called off by another command", kind, subject)
		}
		if i < 0 {
			return s.print(&api.Operation{Kind: kind, Subject: subject, Progress: "done"}, "%s", done)
		}
		if line := operations[i].Progress + "; waiting for " + operations[i].Waiting; line != shown {
			if err := s.print(operations[i], "%s", line); err != nil {
				return err
			}
			shown = line
		}
	}
}

// follower asks one node for as long as that answers, and then the next.
type follower struct {
	*session
	addrs []string
	turn  int
}

// look gives the operations as of a version of the layout or a later one, and then a layout that is no older than they are.
func (f *follower) look(version uint64) ([]*api.Operation, *api.Layout, error) {
	for silentSince := time.Now(); ; f.turn++ {
		if err := f.pause(); err != nil {
			return nil, nil, err
		}
		f.addr = f.addrs[f.turn%len(f.addrs)]
		list, err := administer(f.session, apiconnect.ClusterClient.ListOperations, &api.Empty{})
		if err == nil && list.LayoutVersion >= version {
			if layout, err := f.fetchLayout(); err == nil {
				return list.Operations, layout, nil
			}
		}
		if time.Since(silentSince) > 2*f.timeout {
			return nil, nil, goesOn("no node answers")
		}
	}
}

// goesOn is why an operation was not followed to its end.
type goesOn string

func (why goesOn) Error() string {
	return string(why) + ", but the operation goes on: see `keelson cluster status`"
}

// Unwrap keeps a script from taking the operation for one that was not applied.
func (goesOn) Unwrap() error {
	return &api.Error{Code: api.Code_CODE_UNAVAILABLE, OutcomeUnknown: true}
}

// awaitStatus waits a while for a change that should be quick. If it is not, it goes on without this command.
func (s *session) awaitStatus(amiss goesOn, done func(*api.ClusterStatus) bool) error {
	for began := time.Now(); time.Since(began) < 2*s.timeout; {
		if err := s.pause(); err != nil {
			return err
		}
		if status, err := s.fetchStatus(); err == nil && done(status) {
			return nil
		}
	}
	return amiss
}

// pause waits until the next look is due.
func (s *session) pause() error {
	select {
	case <-time.After(followEvery):
		return nil
	case <-s.ctx.Done():
		return goesOn("interrupted")
	}
}

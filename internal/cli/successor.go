package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"keelson.dev/keelson/api"
)

// A successor is a second process with the arguments of `stream consume`. It takes the member's place when the command exits with
// lines in its pipe, and moves the group once they have been read. If the reader goes first, or the successor dies, the group stays.

const (
	// successorVariable is set for a successor. It gets its legacy as its input, and the pipe as its first extra file.
	successorVariable = "KEELSON_SUCCESSOR"
	// successorPoll is how often it looks at the pipe. It cannot wait for the pipe as a writer does, or the reader would see no end.
	successorPoll = 10 * time.Millisecond
)

type legacy struct {
	Reader      int
	Stay, Leave *api.SyncGroup
}

// startSuccessor does nothing unless the member has stayed in its group.
func (r *pipeReader) startSuccessor() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stay == nil {
		return nil
	}
	readingEnd, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", r.pipe.Fd()), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer readingEnd.Close()
	successor := &exec.Cmd{Path: "/proc/self/exe", Args: os.Args, Env: append(os.Environ(), successorVariable+"=1"), ExtraFiles: []*os.File{readingEnd}}
	input, err := successor.StdinPipe()
	if err == nil {
		err = successor.Start()
	}
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(input).Encode(legacy{r.awaitingExit, r.stay, r.leave}), input.Close())
}

// succeed is all that a successor does.
func (s *session) succeed() error {
	var left legacy
	if err := json.NewDecoder(os.Stdin).Decode(&left); err != nil {
		return err
	}
	send := func(request *api.SyncGroup) error {
		_, err := s.do(&api.Command{Effects: []*api.Effect{{Kind: &api.Effect_SyncGroup{SyncGroup: request}}}}, s.DoInTurn)
		return err
	}
	pipe := os.NewFile(3, "pipe")
	for renewals := time.Tick(time.Duration(left.Stay.LeaseMs) * time.Millisecond / 4); ; {
		hasReader := isReadBy(left.Reader, pipe) // This comes first, since the reader may empty the pipe just before it goes.
		if isDrained(pipe) {
			return send(left.Leave)
		}
		if !hasReader {
			left.Stay.Leave = true
			return send(left.Stay)
		}
		select {
		case <-renewals:
			_ = send(left.Stay) // If the lease ends, the lines are printed again.
		case <-time.After(successorPoll):
		case <-s.ctx.Done():
			return nil
		}
	}
}

package cli

import (
	"bytes"
	"context"
	"encoding/json"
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
	// It prints a line once it is connected.
	successorVariable = "KEELSON_SUCCESSOR"
	// successorPoll is how often it looks at the pipe. It cannot wait for the pipe as a writer does, or the reader would see no end.
	successorPoll = 10 * time.Millisecond
	// successorLife is how long it waits for a reader that keeps the pipe and never empties it.
	successorLife = time.Hour
	// successorPatience is how long it keeps the streams from another member, for whose exit that reader may be waiting.
	successorPatience = time.Minute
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
	held := r.pipe // A socket has no other end to open. Its reader sees the end when it has read all, and the successor has gone.
	if !isLocalSocket(r.pipe) {
		readingEnd, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", r.pipe.Fd()), os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		defer readingEnd.Close()
		held = readingEnd
	}
	successor := &exec.Cmd{Path: "/proc/self/exe", Args: os.Args, Env: append(os.Environ(), successorVariable+"=1"), ExtraFiles: []*os.File{held}}
	left, err := json.Marshal(legacy{r.process, r.stay, r.leave})
	if err != nil {
		return err
	}
	successor.Stdin = bytes.NewReader(left)
	output, err := successor.StdoutPipe()
	if err == nil {
		err = successor.Start()
	}
	if err != nil {
		return err
	}
	// The reader's container may end soon after the read, so by then the successor must need only one request.
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("the process that was to stay behind has ended: %w", successor.Wait())
	}
	return nil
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
	fmt.Fprintln(s.cmd.OutOrStdout())
	began := time.Now()
	return left.settle(s.ctx, os.NewFile(3, "pipe"), send, func() bool {
		reply, _ := s.ask(&api.Query{Kind: &api.Query_DescribeGroup{DescribeGroup: &api.DescribeGroup{Group: left.Stay.Group}}}) // It asks again.
		return hasOverstayed(time.Since(began), reply.GetGroup())
	})
}

func hasOverstayed(age time.Duration, group *api.GroupInfo) bool {
	return age >= successorLife || age >= successorPatience && len(group.GetMembers()) > 1
}

// settle renews the membership until it can leave the group: after the lines if they are read in time, and otherwise before them.
func (left legacy) settle(ctx context.Context, pipe *os.File, send func(*api.SyncGroup) error, mustGo func() bool) error {
	late, wasFull := false, false
	for renewals := time.Tick(time.Duration(left.Stay.LeaseMs) * time.Millisecond / 4); ; {
		hasReader := isReadBy(left.Reader, pipe) // This comes first, since the reader may empty the pipe just before it goes.
		// Another writer that waits for room takes the error by which a socket tells that its reader has left lines.
		if wasFull = wasFull || isFullSocket(pipe); isDrained(pipe) && (!wasFull || isReadBy(left.Reader, pipe)) {
			return send(left.Leave)
		}
		if !hasReader || late {
			left.Stay.Leave = true
			return send(left.Stay)
		}
		select {
		case <-renewals:
			_ = send(left.Stay) // If the lease ends, the lines are printed again.
			late = mustGo()
		case <-time.After(successorPoll):
		case <-ctx.Done():
			return nil
		}
	}
}

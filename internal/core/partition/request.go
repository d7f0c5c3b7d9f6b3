package partition

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/storage/store"
)

// Request is a call that has been decoded and checked.
type Request struct {
	caller Caller
	tag    uint64
	// client is the number that the caller, a gateway, has for the client.
	client uint64
	// body is a command or a relay batch as it goes into the log.
	body []byte
	// format is the oldest that has all which the command uses.
	format uint32
	// weight is the bytes that it counts for in the queue and in an entry. Many small fields take more
	// memory and more work than their size in the body shows.
	weight int

	// At most one of these is set. With none, the request withdraws the parked one with its tag.
	command  *api.Command
	query    *api.Query
	isRelay  bool
	cutOrder *api.CutOrder
	refusal  *api.Error

	// hidesLeases is for the query of one who may only read.
	hidesLeases bool
	// surplus is the field of api.Call.
	surplus bool
	// busy is for a read that takes no turn yet, and only asks whether it would need one; and for a count behind which others wait.
	busy bool
	// told is set for a count whose turn has come.
	told bool
	// writesBusyKey is set once a command is among the writes of a key with turns.
	writesBusyKey bool
	// watchedFrom is the position that a watch came with. The views move that in its query.
	watchedFrom uint64
	// For a query that browses: its answer so far, and reads.answered when it joined the line.
	draft          view.Draft
	answeredBefore int
	// fetch brings the rows that the last of its attempts at an answer lacked.
	fetch    store.Wait
	attempts int
	// unfinishedAt is when a claim's reply began to wait for the disk.
	unfinishedAt time.Duration
	// arrivals are those of a relay batch, and reply is that of a step or a claim, while it is held back.
	arrivals []view.Arrival
	reply    []byte

	// twins are the copies of a large command that get its answer.
	twins []callerTag

	// since is when a command was queued, or a query arrived. deadline ends its time in a parkingLot.
	since, deadline time.Duration
	// waitsUntil is the end of a query's wait. A watch may look again before that.
	waitsUntil time.Duration
	// Where it stands in the queue.
	line   lineName
	number uint64
	// account is as of the last look at it, in a shortage.
	account account
	// leftOut says that it was in an entry whose budget did not reach it.
	leftOut bool
	// overtakes is true of a renewal that other commands have left no budget for.
	overtakes bool

	// Where it is parked.
	topic         state.Topic
	parkedIn      *parkedLine
	ahead, behind *Request
	inHeap        int
	inOffer       int
	// What it counts for there, and its neighbours among its client's requests. See shares.
	waitingWeight int
	older, newer  *Request

	// For a poll: how much work it would take. Polls that are after the same work have the same
	// sourceHash, and a poll that was sent twice has the same bodyHash both times.
	limit                int
	sourceHash, bodyHash uint64
	takers               *takers
	// expectedRuns is how many a claim should take in the entry that it was last put in.
	expectedRuns int
	// wantedRows is how many rows the last attempt at a claim's reply has wanted from the disk.
	wantedRows int
	// wasCommand is set for a claim that was logged as a plain command. It may be a repeat, so it gets no keys or turns with its runs.
	wasCommand bool
	// lease is that of a claim, and 0 for a pop.
	lease uint64
	// withdrawn is set for a poll whose caller went away while it was on its way through the log.
	withdrawn bool
	// far is set for a poll from another zone than the leader's, and worker for a claim from any.
	far    bool
	worker *claimant
}

// Command is nil unless the request is a command that has passed its checks. It must not be changed.
func (r *Request) Command() *api.Command { return r.command }

// Refuse makes Submit answer the request with an error, for a check that needs more than this partition knows.
func (r *Request) Refuse(refusal *api.Error) { r.command, r.refusal = nil, refusal }

func waitOf(ms uint32) time.Duration {
	return min(time.Duration(ms)*time.Millisecond, api.MaxWait)
}

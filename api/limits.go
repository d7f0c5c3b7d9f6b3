package api

import "time"

// Every limit that a user can meet. Going over a size or a count is TOO_LARGE, and changes nothing.
// docs/limits.md lists them.
const (
	MaxNamespaceBytes = 64
	// MaxNameBytes bounds keys, streams, queues, groups, run ids, routes and every other name.
	MaxNameBytes = 512
	// MaxValueBytes bounds a value, record, payload, input or result.
	MaxValueBytes = 1 << 20
	// MaxTextBytes bounds an error message or a reason that is stored.
	MaxTextBytes = 4 << 10
	// MaxTraceBytes bounds a traceparent and its tracestate together.
	MaxTraceBytes = 640
	// MaxCommandBytes bounds one encoded command.
	MaxCommandBytes = 4 << 20
	// MaxOperations bounds the conditions and effects of one command, together.
	MaxOperations = 256
	// MaxAppendRecords bounds the records of one append.
	MaxAppendRecords = 4096
	// MaxFields bounds the fields of one request, at any depth. Each item of a list is one.
	MaxFields = 65536
	// MaxWorkBytes bounds the stored rows that one transaction or step reads and writes before its last
	// operation. Each row counts for its size, and RowWorkBytes more.
	MaxWorkBytes = 32 << 20
	RowWorkBytes = 256

	// MaxPage bounds the items of one answer: a page, a pop or a claim. A larger limit is lowered to it.
	MaxPage = 1000
	// DefaultPage is the limit of a page that names none.
	DefaultPage = 100
	// MaxPageBytes ends an answer early. It always has room for one item.
	MaxPageBytes = 2 << 20

	// MaxDuration bounds a TTL, delay, timer or retention, so that no deadline overflows.
	MaxDuration = 100 * 365 * 24 * time.Hour
	// MaxTimeMs is the end of the year 9999, and the latest time that a request may name.
	MaxTimeMs = 253_402_300_800_000 - 1
	// MaxJobLease bounds what one pop or extension asks for, and MaxMemberLease the lease of a worker or of a consumer
	// group's member. To hold on for longer takes further requests, so a revoked token cannot keep work from others for ever.
	MaxJobLease    = 24 * time.Hour
	MaxMemberLease = time.Hour
	// MaxWait is the longest that one request waits. A longer wait is lowered to it, and SDKs ask again.
	MaxWait = 30 * time.Second
	// RetryWindow is how long after its first send a command can still be retried.
	RetryWindow = 10 * time.Minute
	// LapseRetention is for how long a queue can tell a lease that has run out from one whose holder has ended it.
	LapseRetention = 30 * 24 * time.Hour

	MaxPriority = 255
	// DefaultAttempts is how often a job is leased before it becomes a dead letter.
	DefaultAttempts = 10
	DefaultJobLease = 30 * time.Second
	// A released job that names no delay waits FirstJobBackOff, and twice as long after each
	// further attempt, up to MaxJobBackOff.
	FirstJobBackOff = time.Second
	MaxJobBackOff   = 10 * time.Minute

	// MaxRate bounds the rate of a limit, in jobs or runs a second.
	MaxRate = 1_000_000

	DefaultGroupLease = 10 * time.Second
	MaxGroupStreams   = 4096
	MaxGroupMembers   = 256

	// MaxHistorySteps and MaxHistoryBytes bound one run. A longer one must continue as new.
	MaxHistorySteps = 10_000
	MaxHistoryBytes = 8 << 20
	// ReserveHistorySteps and ReserveHistoryBytes come on top of those, for a run to hear that its
	// history is full, and to do its compensations. Half of each may go to calls that were begun before that.
	ReserveHistorySteps = 2000
	ReserveHistoryBytes = 4 << 20
	// CompensationSteps come on top of those in turn, for compensations alone. CompensationBytes are the last of
	// ReserveHistoryBytes, and are kept for compensating steps with small results.
	CompensationSteps = 2 * MaxHistorySteps
	CompensationBytes = 1 << 20
	// MaxBranches bounds the parallel branches that one run has open.
	MaxBranches = 256
	// MaxWaitSources bounds the signals, updates and children of one wait, and MaxOpenSourceBytes their names in all of a run's open waits.
	MaxWaitSources     = 256
	MaxOpenSourceBytes = 160 << 10
	// MaxForkDepth bounds the forks, one of another, through which a run's effects are passed on.
	MaxForkDepth = 100
	// ProbationsAtOnce is how many runs a worker begins with when many are suspected of crashing workers.
	ProbationsAtOnce = 8
	// MaxAbandonedAttempts bounds the attempts that a worker has given up at their time-outs, and whose code has not returned.
	MaxAbandonedAttempts = 512
	// MaxUnreadSignals and MaxUnreadSignalBytes bound what waits for one run to ask for it.
	MaxUnreadSignals     = 1000
	MaxUnreadSignalBytes = 2 << 20
	// SignalKeysKept is how many of its latest signals' keys a run remembers however old they are, to drop duplicates.
	// Earlier ones stay for the retention of idempotency keys.
	SignalKeysKept = 16384
	// MaxDigestBytes bounds the digest of a start's input, or of a request.
	MaxDigestBytes = 64
	// CrewSize is how many workers of one kind a partition keeps while it has no work for them.
	CrewSize = 3
	// MaxPrefetches bounds the patterns of keys in one claim. Each run gets up to MaxPrefetchedKeys,
	// and none whose value has more than MaxPrefetchedBytes.
	MaxPrefetches      = 64
	MaxPrefetchedKeys  = 4
	MaxPrefetchedBytes = 4 << 10
	// MaxFollowers bounds the runs that wait for the end of one run.
	MaxFollowers = 64
	// MaxTags bounds the tags of one run, and of one filter.
	MaxTags          = 16
	MaxTagNameBytes  = 64
	MaxTagValueBytes = 256
	// DefaultBulkRate is how many runs a second a bulk action treats unless it names a rate.
	DefaultBulkRate = 2000
	// MaxBulkPayloadBytes bounds the payload of a bulk signal.
	MaxBulkPayloadBytes = 16 << 10
	// MaxBulkUIDs is how many runs a bulk action may name.
	MaxBulkUIDs = 1000

	// MaxTokens bounds a cluster's tokens that are still good. Every node keeps them all.
	MaxTokens         = 1000
	MaxTokenNameBytes = 64
)

// DefaultSettings are those of a new cluster.
func DefaultSettings() *Settings {
	return &Settings{
		WatchWindowMs:          (10 * time.Minute).Milliseconds(),
		IdempotencyRetentionMs: (24 * time.Hour).Milliseconds(),
		RunRetentionMs:         (24 * time.Hour).Milliseconds(),
		ReplaceAfterMs:         (5 * time.Minute).Milliseconds(),
		BalanceAfterMs:         time.Minute.Milliseconds(),
		SplitAfterMs:           (5 * time.Minute).Milliseconds(),
		SplitCommandsPerS:      100_000,
		SplitBytes:             32 << 30,
	}
}

// PageLimit is how many items to answer with when the request asked for limit.
func PageLimit(limit uint32) int {
	if limit == 0 {
		return DefaultPage
	}
	return int(min(limit, MaxPage))
}

// Millis is a duration as messages carry it. It rounds away from zero, since 0 often means "never" or "the default".
func Millis(d time.Duration) int64 {
	ms := d.Milliseconds()
	switch rest := d % time.Millisecond; {
	case rest > 0:
		ms++
	case rest < 0:
		ms--
	}
	return ms
}

// TimeMillis is a time as messages carry it, cut to the years 1970 to 9999. UnixMilli alone overflows for a far one.
func TimeMillis(t time.Time) int64 {
	switch seconds := t.Unix(); {
	case seconds < 0:
		return 0
	case seconds > MaxTimeMs/1000:
		return MaxTimeMs
	}
	return t.UnixMilli()
}

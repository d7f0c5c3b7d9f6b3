package partition

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

const (
	// An entry is closed once it has this many requests or bytes, so that applying it never holds
	// up the loop for long.
	entryRequests = 1024
	entryBytes    = 1 << 20
	// A request of up to lightBytes still goes into an entry that has its bytes.
	lightBytes = 1 << 10
	// An entry of more than smallEntryBytes needs room in its node's memory. See Admission.
	smallEntryBytes = 64 << 10
	// A command of at least twinBytes shares its answer with up to maxTwins copies that come while it is in flight.
	twinBytes = 256 << 10
	maxTwins  = 16
	// claimRepliesWork bounds what a leader reads to answer the claims among an entry's commands, or those that have waited for the disk.
	// The entry's budget does not, since it counts a run at the size that it had then, and a later command may make it grow
	// after any number of copies of its claim.
	claimRepliesWork = 2 * state.PhaseWork
	// entriesInFlight bounds the entries that are proposed and not applied. While they wait only for a distant
	// majority, and the next is not full, the bound is smallEntriesInFlight.
	entriesInFlight      = 4
	smallEntriesInFlight = 16
	// A saturated leader whose entries take laggingDelay longer than the quickest has one to apply, and one to commit.
	laggingEntriesInFlight = 2
	laggingDelay           = 25 * time.Millisecond
	// effectsInFlight ends that allowance too. A push takes two numbers, and a deposed leader's entries must take fewer than
	// the 250,000 that a later term may add (state.Tx.passDeposedLeaders).
	effectsInFlight = 80_000

	// A client counts as costly once a command of at least costlyWork has helped to use up an entry's budget. Its commands then
	// go last, in all but one of undeferredEvery entries, and an entry has at most costlyRequests of them for as long as
	// budgets run out. The leader remembers up to costlyClients, for costlyEntries.
	costlyWork      = 256 << 10
	undeferredEvery = 8
	costlyRequests  = 64
	costlyClients   = 1 << 14
	costlyEntries   = 1024

	// Entries that are not full are between these times apart. See pacer.
	minGatherTime = 500 * time.Microsecond
	EntryInterval = 3 * time.Millisecond
	// An entry of payingRequests or payingBytes costs each so little that it need not wait for more. A leader remembers how many
	// callers it has for one to two times crowdMemory entries.
	payingRequests = 96
	payingBytes    = 128 << 10
	crowdMemory    = 32
	// A wait for a turn on a key is seldom alone, so a leader hurries for this long after one.
	contentionMemory = EntryInterval
	// A leader takes up its host's beat after steadyEntries that waited for the budget, and leaves it after idleBeats
	// without an entry. It waits for no beat longer than beatPatience. Past beatRequests in one, its loop needs help with reading.
	beatRequests  = 128
	steadyEntries = 6
	idleBeats     = 3
	beatPatience  = idleBeats * EntryInterval
	// On a crowded node it stays for crowdedIdleBeats. The clock runs anyway, and to leave it would rouse all clients' readers.
	crowdedIdleBeats = 32
	// The interval of ripe entries, times the requests of one, is at least gatherTotal. And no more than entriesPerCommit
	// entries are made in the time that the quickest take.
	gatherTotal      = 36 * time.Millisecond
	entriesPerCommit = 3
	// Once the last entry is applied, gatherPerRequest for each of its requests is enough, which is less than a commit
	// takes for a lone client.
	gatherPerRequest = 200 * time.Microsecond
	// pacerMemory is about how many entries the pacer's averages are over, and quickestMemory how many it takes to
	// accept that all of them have become slower.
	pacerMemory    = 16
	quickestMemory = 256

	// An entry handles between these many deadlines, if so many are due. See deadlineRation.
	minDeadlines = 8
	maxDeadlines = 2 * entryRequests
	// Deadlines get at least leastDeadlineRate a second, and as many again for each latenessUnit that they are late, up to maxLateness.
	leastDeadlineRate = 500
	latenessUnit      = 10 * time.Second
	maxLateness       = 30 * time.Second
	// An entry counts as at most deepestCut times the goal too slow.
	deepestCut = 1
	// A wave of deadlines may make entries take waveSlowdown times as long as usual, or quickEntry.
	waveSlowdown = 2
	quickEntry   = 4 * time.Millisecond
	// rationResponse is how soon the ration follows. What a deadline costs shows only after its run's
	// outside calls, so a quicker response would overshoot.
	rationResponse = 250 * time.Millisecond
	// A wave saves its ration for up to maxSavedClaims, which is what a worker parks. Each can take claimRows.
	maxSavedClaims = 2
	claimRows      = api.MaxPageBytes / state.WaveBytesPerRow
	// These are how soon a change in the time of entries counts as usual.
	learnUsual       = time.Second
	learnUsualInWave = time.Minute

	// Past these, a command is refused as OVERLOADED before it is logged.
	queuedRequests = 64 << 10
	queuedBytes    = 64 << 20
	// So it is once the first in its line has waited this long. See queue.
	queueDelay = time.Second
	// runsWeight is how many requests that move runs on go into a crowded entry, for each other one.
	runsWeight = 3
	// parkedRequests bounds each kind of request that is held: reads on their way to an answer, reads that
	// wait, polls, and steps whose replies are held back.
	parkedRequests = 64 << 10
	// Parked reads may count for maxWaitingBytes, where each counts for at least waitingRequestBytes, and so may
	// parked polls. A node's budget can lower that, but not below minWaitingBytes. See waiting.go.
	waitingRequestBytes = 1 << 10
	minWaitingBytes     = 256 << 10
	maxWaitingBytes     = parkedRequests * waitingRequestBytes
	// Once the answers to one round of reads are this large, the rest are refused as OVERLOADED, unless their namespace
	// has had no large answer in it. Up to largeReaders namespaces that have had one are remembered.
	readBytesPerRound = 16 << 20
	largeReaders      = 1024

	// browseSlice is for how long queries for many rows may hold up the loop. It grows, up to maxBrowseSlice,
	// when the loop's other work has just taken more than otherWorkPerSlice times as long.
	browseSlice       = 250 * time.Microsecond
	maxBrowseSlice    = 5 * time.Millisecond
	otherWorkPerSlice = 3
	// busyLeader is how long after an entry a leader rests between the slices of a page.
	busyLeader = 4 * EntryInterval
	// maxDrafts bounds the pages that are half read. Behind a longer line, a page ends with its slice.
	maxDrafts = 16

	// followerPatience is how long a follower tries to reach a stale read's index before it passes
	// the read on to the leader.
	followerPatience = 50 * time.Millisecond
	// housekeepingDelay is how long chores and delivery notes wait for an entry to ride in, before
	// they get one of their own.
	housekeepingDelay = 250 * time.Millisecond
	// choreBacklogDelay takes its place for the chores that an entry without requests has left. They may be what frees a full disk.
	choreBacklogDelay = 10 * time.Millisecond

	// A leader asks the directory for the layout if its partition has stood still for longOutage. It makes no entry until
	// that has come, or for layoutPatience, which is also the least time between two questions.
	longOutage     = 5 * time.Second
	layoutPatience = time.Second

	// MaxPause bounds how long a leader makes no entry for the sake of a backup's cut.
	MaxPause = 800 * time.Millisecond

	// receiptDelay is how long a busy leader gathers its answers to relay batches.
	receiptDelay = 20 * time.Millisecond

	// remoteStepPatience is how long a step's reply waits for the outcome from another partition. Until then
	// the partition must keep all later replies to the same session.
	remoteStepPatience = 250 * time.Millisecond
	// Where the step itself was slow, its way there and back will be too, and a question would only add to the load.
	// So it waits longer by remoteStepFactor times what it has taken here.
	remoteStepFactor      = 4
	maxRemoteStepPatience = time.Second

	// A near worker may always take leastClaimPatience to follow an answer with a new claim. The leader remembers up to
	// maxUnfollowed such answers for each of maxClaimants, for forgetUnfollowed, which is longer than the lease of a
	// worker that has frozen. See nearby.go.
	leastClaimPatience = 2 * time.Millisecond
	maxUnfollowed      = 16
	maxClaimants       = 4096
	forgetUnfollowed   = 5 * time.Second

	// farTurn is how long a worker that is far, busy or behind is passed over while the window holds claims back.
	farTurn = 750 * time.Millisecond

	// What a claim says of its worker's warmth holds for warmthLife. A warm worker may take at once what it has an appetite for in
	// appetiteBurst. While some are warm, any other still goes first once in coldTurn. See warm.go.
	warmthLife    = time.Second
	appetiteBurst = 100 * time.Millisecond
	coldTurn      = 3 * time.Second

	// After a late claim it stays behind for lateFactor * lateness² / patience, and longestBehind at most.
	lateFactor    = 4
	longestBehind = 2 * time.Second

	// A key stays busy for this long after readers last met on it.
	busyTime = 10 * time.Second
	// The keys for the claims of one entry take up to this much work. Their bytes count when they are read, and when they are sent.
	prefetchWork = 1 << 20
	// While meetingsForFavorites claimed runs in a second find their key's turn out, up to maxFavorites workers are given
	// the new runs first, for favoriteTime each. That makes a worker's load less even, so it must pay.
	meetingsForFavorites = 16
	favoriteTime         = 50 * time.Millisecond
	maxFavorites         = 16
	// Past these, readers are answered without a turn.
	busyKeys     = 4096
	turnsInLine  = 4096
	turnPatience = time.Second
	// Past this in one turn of the loop, they get no guess at what the writes on their way will leave.
	guessBytesPerRound = 16 << 20

	// A relay channel holds this many messages or bytes in memory. The rest stay in the outbox.
	channelMessages = 8192
	channelBytes    = 8 << 20
	// outboxScan bounds the outbox rows that one Advance reads for new messages, and for each channel that it refills.
	outboxScan = 4096
	// A channel starts again from its oldest message this long after a refusal, or after this long
	// without an answer.
	relayBackOff = 20 * time.Millisecond
	relayTimeout = 3 * time.Second
	// It waits so much longer for a partition that has no room even for what is on its way.
	fullBackOff = 250 * time.Millisecond
)

package record

// The faults that a check asks about by name. Package rig has all that it can make.
const (
	Isolate       = "isolate"        // Node reaches no other, and clients still reach it
	Halve         = "halve"          // the nodes are cut into two sides
	OneWay        = "one-way"        // Node cannot send to the others, or cannot hear them
	Bridge        = "bridge"         // Node reaches only one other, which reaches all
	DropReplies   = "drop-replies"   // no node's answers reach clients
	CutClients    = "cut-clients"    // clients do not reach some nodes
	SlowLinks     = "slow-links"     // all that Node sends or is sent arrives late, and little at a time
	Wipe          = "wipe"           // Node returns with an empty disk
	Rewind        = "rewind"         // Node returns with an old disk
	Trap          = "trap"           // either of these, while the only peer that knows better is down
	LeftBehind    = "left-behind"    // likewise, but Node returns to a machine that it had left, which still has its folder and its memory
	Vouch         = "vouch"          // all machines reboot, and an operator vouches for the disks of the others while Node stays down
	PauseWorker   = "pause-worker"   // a worker is frozen
	Corrupt       = "corrupt"        // Node returns with some bytes of a file changed
	DamagedLog    = "damaged-log"    // Node returns with the log that its replicas share damaged or gone
	RottenLog     = "rotten-log"     // that log is damaged while Node runs, and Node is killed soon after
	OldLog        = "old-log"        // Node returns with an old copy of that log, and all else current
	OldFolder     = "old-folder"     // likewise, with an old copy of one partition's folder
	LogTrap       = "log-trap"       // a Trap in which only that log is old or damaged
	Resize        = "resize"         // partitions get five replicas, and then three again
	Retire        = "retire"         // Node is removed, and joins as a new one
	Replace       = "replace"        // Node is down until its replicas are made anew
	Split         = "split"          // a partition is split
	Move          = "move"           // Node is drained, and filled again
	Backup        = "backup"         // one is taken, into the folder Value
	Restore       = "restore"        // the one in the folder Value is restored to other nodes
	KillWorker    = "kill-worker"    // one is killed, and returns with another version
	RestartWorker = "restart-worker" // likewise, but it is stopped in good order
	PowerLoss     = "power-loss"     // from outside: a machine loses its unsynced writes
	WrongTime     = "wrong-time"     // a machine's clock is wrong
	SetClock      = "set-clock"      // the clock of Node is set wrong by Span while it runs, and later set back
	FailingReads  = "failing-reads"  // one in Number of the reads of Node's replicas fails, for a while
	FullDisk      = "full-disk"      // Node can write to no file for a while
	FailingSyncs  = "failing-syncs"  // likewise, it can sync none
)

// The drills, each of which is recorded as a fault too.
const (
	VouchForOldDisk = "vouch-for-old-disk" // a vouch gives up some writes, and then the node that has them returns
	RaiseRetention  = "raise-retention"    // runs and idempotency keys are to be kept for longer, while there are some
	LiftRetention   = "lift-retention"     // records are to be kept for ever, while their partition is down
)

// The exercises are drills too. Each is the only check of one row, which says what it is about.
const (
	FailedWrites   = "failed-writes"
	Values         = "values"
	CrashingRun    = "crashing-run"
	HungCode       = "hung-code"
	MissedTimes    = "missed-times"
	Turns          = "turns"
	LostCall       = "lost-call"
	DirectoryDown  = "directory-down"
	Rolling        = "rolling"
	ZoneLoss       = "zone-loss"
	LostMajority   = "lost-majority"
	LostSite       = "lost-site"
	TwoHistories   = "two-histories"
	Poison         = "poison"
	LastingCut     = "lasting-cut"
	LastingDisks   = "lasting-disks"
	Strangers      = "strangers"
	Impostors      = "impostors"
	Namespaces     = "namespaces"
	Secrets        = "secrets"
	Browsers       = "browsers"
	Renewal        = "renewal"
	Codec          = "codec"
	SpoiledBackups = "spoiled-backups"
	AnotherCluster = "another-cluster"
	AtTheLimits    = "at-the-limits"
	WildRequests   = "wild-requests"
	Hoarders       = "hoarders"
	Wave           = "wave"
	ChangedCode    = "changed-code"
	Dev            = "dev"
	SlowCall       = "slow-call"
	OrderlyStops   = "orderly-stops"
	SeparateBounds = "separate-bounds"
	FullHistory    = "full-history"
	OlderCode      = "older-code"
)

// Cuts are the faults that hold bytes back in the network. Each also holds back the news that a connection was closed.
var Cuts = []string{Isolate, Halve, OneWay, Bridge, DropReplies, CutClients, SlowLinks, Trap, LeftBehind, LogTrap}

// RestoredDir is the folder, within a record's, that has the record of the restored cluster.
const RestoredDir = "restored"

package record

import "time"

// What clients and workers do with updates, searches and bulk actions.
const (
	Ask    Kind = "ask"    // the desk Name gets an update whose id and input are Value → Result, its answer or rejection
	Memo   Kind = "memo"   // the desk Name gets the signal Value → Number 1 if it was accepted
	Chose  Kind = "chose"  // in a worker, the select or race Number of the run Name gave Value, which is empty at a deadline
	Enlist Kind = "enlist" // the sleeper Name starts in the batch Key, with the side Value as a tag
	Retag  Kind = "retag"  // a step of that sleeper changes its side to Value
	Search Kind = "search" // the sleepers of the batch Key that are on the side Chosen → Items
	Tally  Kind = "tally"  // likewise → Number
	Bulk   Kind = "bulk"   // the action Value begins for those sleepers
	Ending Kind = "ending" // it is stopped or awaited → status Result, Number of runs treated
	Census Kind = "census" // the statues, or as many jobs, are counted in the way Name → Number, Result Overcounted if it says so
	Chore  Kind = "chore"  // a request that only prepares or tidies up, as Name says
)

// Their workflows.
const (
	Desk    = "desk"    // selects updates and signals, and appends each to one of the streams Served
	Contest = "contest" // races three branches, which each add their bit to a counter, and take it off as a compensation
	Sleeper = "sleeper" // reads signals until it is sent off
	Statue  = "statue"  // is a sleeper that stands from before the first fault until the audit
)

// Their names and values.
const (
	Served      = "served"
	Ignored     = "ignored" // ends the input of an update that its desk takes and never answers
	Sorry       = "sorry"   // is the answer to an update whose step has failed
	Poke        = "poke"
	Chosen      = "chosen"
	Overcounted = "overcounted"
)

// Their sizes.
const (
	DeskPatience = 400 * time.Millisecond
	Statues      = 400
)

package history

// Promise is something that Keelson says of itself.
type Promise int

// The first six are the numbered ones of docs/guarantees.md. The others come from the SDK's documentation.
const (
	Durable Promise = iota
	Linearizable
	Ordered
	StepsOnce
	OneHolder
	CatchesUp
	Minority
	Sessions
	Watches
	Groups
	JobOrder
	Atomic
	Idempotent
	NeverEarly
	RunsEnd
	Bookings
	Honest
	Scans
	Counts
	Relayed
	Seamless
	Deploys
	promises
)

func (p Promise) String() string {
	return [promises]string{
		Durable:      "1. an acknowledged write survives",
		Linearizable: "2. keys are linearizable",
		Ordered:      "3. a stream has one order, and no gaps",
		StepsOnce:    "4. a recorded step runs and applies once",
		OneHolder:    "5. a job has one holder, and an ack is final",
		CatchesUp:    "6. a lost disk catches up before it answers",
		Minority:     "a minority refuses requests",
		Sessions:     "stale reads never go back",
		Watches:      "a watch sees each change once, in order",
		Groups:       "a consumer group skips no record",
		JobOrder:     "jobs keep their order and their attempts",
		Atomic:       "transactions are atomic",
		Idempotent:   "a retry or an idempotency key applies once",
		NeverEarly:   "no timer, delay, lease or TTL ends early",
		RunsEnd:      "a run starts once, and ends as it should",
		Bookings:     "bookings reserve and charge once",
		Honest:       `"not applied" is true`,
		Scans:        "a scan has each key once, in order",
		Counts:       "a queue's counts are right",
		Relayed:      "what steps send arrives once, in order",
		Seamless:     "a split without faults causes no error",
		Deploys:      "a call keeps its key through a deploy",
	}[p]
}

package state

// A wave of timers waits on the agenda, from which the leader's ration lets it out. But runs that it has woken while no worker took
// them, as after a restart, wait in a line. And a run may be a thousand times as large as its timer. So from format 14 on,
// the ration also bounds the bytes of such runs that an entry's claims take. journal/design/waves-of-large-runs.md has the measurements.

// WaveBytesPerRow is what claims may take of each wave, for each row of the ration.
const WaveBytesPerRow = 16 << 10

// Waves is what the claims of the present entry have taken from waves, each of which goes by its flow.
type Waves struct {
	// Left says that a claim has found more of a wave than it took, and Rationed that the ration was the cause.
	Left, Rationed bool

	allowed int // 0 for any amount
	taken   map[Flow]int
	// runBytes is a moving average. Replicas differ in it, so it is only for estimates.
	runBytes int
}

// RationWaves comes before an entry's first command.
func (tx *Tx) RationWaves(rows int) {
	w := &tx.Waves
	clear(w.taken)
	if w.Left, w.Rationed, w.allowed = false, false, 0; tx.HasFormat(14) {
		w.allowed = rows * WaveBytesPerRow
	}
}

// Allow tells whether a claim may take another of a wave's runs. The first always passes, whatever its size.
func (w *Waves) Allow(wave Flow) bool {
	spent := w.allowed > 0 && w.taken[wave] >= w.allowed
	w.Rationed = w.Rationed || spent
	return !spent
}

// Take counts a run against its wave's ration.
func (w *Waves) Take(wave Flow, bytes int) {
	const memory = 16
	if w.taken == nil {
		w.taken = map[Flow]int{}
	}
	w.taken[wave] += bytes
	w.runBytes += (bytes - w.runBytes) / memory
}

// EstimateWave tells about how many of a wave's runs the claims of an entry can take, if that has a ration of so many rows.
func (tx *Tx) EstimateWave(runs, rows int) int {
	if !tx.HasFormat(14) {
		return runs
	}
	return min(runs, rows*WaveBytesPerRow/max(tx.Waves.runBytes, 1)+1)
}

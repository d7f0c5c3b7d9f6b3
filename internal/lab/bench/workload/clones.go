package workload

// Cloned sleepers and ended runs are written straight into the stores, by package fill. The first few of each kind are
// patterns, which really run. Each of the others is a copy of one of those, under a name of its own.

const (
	// Each pattern has about copiesPerPattern, unless that would take more than maxPatterns.
	copiesPerPattern = 64
	maxPatterns      = 1 << 17
)

// Patterns is how many of so many runs really run.
func Patterns(runs int) int { return min((runs+copiesPerPattern-1)/copiesPerPattern, maxPatterns) }

// PatternOf is the run that one of so many is a copy of, or else the run itself.
func PatternOf(run, runs int) int { return run % Patterns(runs) }

// Clones is how many of the first bookings are cloned sleepers.
func (w *Workload) Clones() int {
	if w.Sleeping.Cloned {
		return w.Sleeping.Count
	}
	return 0
}

// Filled tells whether anything is written straight into the stores.
func (w *Workload) Filled() bool { return w.Clones()+w.Ended > 0 }

// pattern is the booking whose trucks, shipper, load and size of cargo this one has.
func (w *Workload) pattern(booking int) int {
	if booking < w.Clones() {
		return PatternOf(booking, w.Clones())
	}
	return booking
}

// EndedTruck is the truck on whose route one of the ended runs lies, so that their ids lie among those of the bookings.
func (s *Schedule) EndedTruck(run int) int {
	d := s.dice(forEnded, PatternOf(run, s.Ended))
	return s.phases[0].trucks.draw(&d, s.Phases[0].HotShift)
}

package driver

import "time"

// SkewClock makes the Driver's clock wrong.
func (d *Driver) SkewClock(by time.Duration) { d.clockOffsetMs.Store(by.Milliseconds()) }

const SearchTime = searchTime

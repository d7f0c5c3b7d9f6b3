//go:build !linux

package resources

import "time"

// ReadCoreTimes knows nothing on this system.
func ReadCoreTimes() CoreTimes { return CoreTimes{at: time.Now()} }

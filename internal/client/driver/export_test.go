package driver

import "time"

// SkewClock makes the Driver's clock wrong.
func (d *Driver) SkewClock(by time.Duration) { d.setOffset(by.Milliseconds()) }

const SearchTime = searchTime

// RoomForWaits is how many queries of one purpose may wait in a partition.
const RoomForWaits = laneBytes / waitingRequestBytes

// FillRoomForAnswers does what a backlog of writes to the first partition would.
func (d *Driver) FillRoomForAnswers() { d.lane(0).rooms[forAnswer].TryAcquire(laneBytes) }

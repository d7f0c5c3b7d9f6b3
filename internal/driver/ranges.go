package driver

// Range is the slots from Slot up to End. Work that spans partitions is kept by range and not by
// partition, because a range stays meaningful when its partition splits.
type Range struct{ Slot, End uint32 }

// whole tells whether one partition owns all of r.
func (d *Driver) whole(r Range) bool {
	return d.Layout().Owner(r.Slot).GetSlotEnd() >= r.End
}

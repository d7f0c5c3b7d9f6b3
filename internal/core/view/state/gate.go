package state

// HasFormat tells whether the entry has that format, or a later one. If not, the views must read, write and answer
// exactly as the release of the entry's format did, since its replicas may be applying the same entry.
func (t Time) HasFormat(format uint32) bool { return t.Format >= format }

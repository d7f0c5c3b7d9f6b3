package replicas

func (s *Set) KeepSide(partition uint32, dir string) error { return s.keepSide(partition, dir) }

func (s *Set) HasLookedForSetAside() bool { return s.setAside.Load() != nil }

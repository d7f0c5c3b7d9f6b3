package lobby

func (l *Lobby) Annexed() int64 { return l.annexed.Load() }

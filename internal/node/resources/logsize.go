package resources

// LogSize is the bytes of log that a replica keeps. Zero means the default.
type LogSize int64

// Set reads a flag's value, such as 16GiB.
func (s *LogSize) Set(text string) error { return setSize(s, text, 1<<20, 1<<50) }

func (s LogSize) String() string { return Memory(s).String() }

// Type is for a flag's help.
func (LogSize) Type() string { return "size" }

package backup

import (
	"context"
	"sync"
)

// Progress is how far a stage has come, in bytes. With a Warning, it tells of trouble that may be overcome.
type Progress struct {
	Stage       string
	Done, Total int64
	// Unit is what they count in place of bytes.
	Unit    string
	Warning error
}

// meter counts the bytes of one stage.
type meter struct {
	mu   sync.Mutex
	now  Progress
	tell func(Progress)
}

func (j Job) meter(stage string, total int64) *meter {
	return &meter{now: Progress{Stage: stage, Total: total}, tell: j.Progress}
}

func (m *meter) add(done, total int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now.Done, m.now.Total = m.now.Done+done, m.now.Total+total
	m.tell(m.now)
}

func (m *meter) warn(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tell(Progress{Stage: m.now.Stage, Warning: err})
}

// counter is a meter as an io.Writer, which fails once ctx has ended.
type counter struct {
	ctx context.Context
	*meter
}

func (c counter) Write(data []byte) (int, error) {
	c.add(int64(len(data)), 0)
	return len(data), c.ctx.Err()
}

// Package logs makes a node's logger: text or JSON, no floods, and no waiting for its reader.
package logs

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"
)

// Each place in the code may log linesPerWindow warnings or errors in a window. Those come
// from strangers' broken handshakes, say, or from a retry that fails as it did a second ago.
const (
	linesPerWindow = 20
	window         = time.Minute
)

// Log is a node's. No call waits for its output.
type Log struct {
	*slog.Logger
	queue *queue
}

// New takes a format and a level as an operator spells them.
func New(w io.Writer, format, levelName string) (*Log, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("the log level is %q, and must be debug, info, warn or error", levelName)
	}
	if format != "text" && format != "json" {
		return nil, fmt.Errorf("the log format is %q, and must be text or json", format)
	}
	handler := func(w io.Writer) slog.Handler {
		if format == "json" {
			return slog.NewJSONHandler(w, &slog.HandlerOptions{Level: level})
		}
		return slog.NewTextHandler(w, &slog.HandlerOptions{Level: level})
	}
	q := newQueue(w, func(dropped uint64) error {
		r := slog.NewRecord(time.Now(), max(level, slog.LevelWarn), "lines of this log were dropped, since nothing was reading it", 0)
		r.AddAttrs(slog.Uint64("lines", dropped))
		return handler(w).Handle(context.Background(), r)
	})
	return &Log{slog.New(dam{handler(q), &sources{byPC: map[uintptr]source{}}}), q}, nil
}

// Write takes a line as it is.
func (l *Log) Write(line []byte) (int, error) { return l.queue.Write(line) }

// Dropped counts the lines that the output has not taken.
func (l *Log) Dropped() uint64 { return l.queue.dropped.Load() }

// Close gives the output a moment to take the last lines. Later ones are not written.
func (l *Log) Close() { l.queue.close() }

// dam drops lines past the limit. The next one from the same place says how many.
type dam struct {
	slog.Handler
	sources *sources
}

// sources is bounded by the size of the program.
type sources struct {
	mu   sync.Mutex
	byPC map[uintptr]source
}

type source struct {
	since time.Time
	lines int
}

func (s *sources) admit(r slog.Record) (dropped int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	src := s.byPC[r.PC]
	if r.Time.Sub(src.since) >= window {
		dropped, src = src.lines-linesPerWindow, source{since: r.Time}
	}
	src.lines++
	s.byPC[r.PC] = src
	return dropped, src.lines <= linesPerWindow
}

func (d dam) Handle(ctx context.Context, r slog.Record) error {
	if r.Level >= slog.LevelWarn {
		dropped, ok := d.sources.admit(r)
		if !ok {
			return nil
		}
		if dropped > 0 {
			r = r.Clone()
			r.AddAttrs(slog.Int("dropped", dropped))
		}
	}
	return d.Handler.Handle(ctx, r)
}

func (d dam) WithAttrs(attrs []slog.Attr) slog.Handler {
	return dam{d.Handler.WithAttrs(attrs), d.sources}
}

func (d dam) WithGroup(name string) slog.Handler { return dam{d.Handler.WithGroup(name), d.sources} }

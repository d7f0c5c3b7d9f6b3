package logs

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodIsCutShortAndHidesNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		logger, err := New(&out, "json", "info")
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			for i := range 100 {
				logger.With("partition", i).Warn("flood")
				logger.Info("news")
				logger.Debug("detail")
			}
			logger.Warn("other")
			time.Sleep(window)
		}
		logger.Close()
		for text, want := range map[string]int{`"msg":"flood"`: 40, `"dropped":80`: 1, "dropped": 1, "news": 200, "other": 2, "detail": 0} {
			if got := strings.Count(out.String(), text); got != want {
				t.Errorf("%s appears %d times, want %d", text, got, want)
			}
		}
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(line []byte) (int, error) { return f(line) }

func TestAStalledReaderHoldsNobodyUpAndHearsWhatItMissed(t *testing.T) {
	for size, kept := range map[int]int{1: maxQueuedLines, 1 << 20: 2} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			resume := make(chan struct{})
			logger, _ := New(writerFunc(func(line []byte) (int, error) { <-resume; return out.Write(line) }), "json", "info")
			text := strings.Repeat("x", size)
			logger.Info("news", "text", text)
			synctest.Wait()
			for range kept + 7 {
				logger.Info("news", "text", text)
			}
			close(resume)
			synctest.Wait()
			lines := strings.Split(strings.TrimSpace(out.String()), "\n")
			if last := lines[len(lines)-1]; logger.Dropped() != 7 || len(lines) != kept+2 || !strings.HasSuffix(last, `"lines":7}`) {
				t.Errorf("%d lines were dropped and %d written, and the last is %.200s", logger.Dropped(), len(lines), last)
			}
			logger.Close()
		})
	}
}

func TestLinesThatTheOutputRefusesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		logger, _ := New(writerFunc(func(line []byte) (int, error) {
			if strings.Contains(string(line), "refused") {
				return 0, syscall.EPIPE
			}
			return out.Write(line)
		}), "text", "error")
		logger.Error("refused")
		logger.Error("refused")
		fmt.Fprintln(logger, "last words")
		logger.Close()
		if !strings.HasPrefix(out.String(), "last words\n") || !strings.HasSuffix(out.String(), " lines=2\n") {
			t.Errorf("got %s", &out)
		}
	})
}

func TestAStalledReaderDelaysTheEndOnlyBriefly(t *testing.T) {
	for _, lines := range []int{1, 2 * maxQueuedLines} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			logger, _ := New(writer, "text", "info")
			for range lines {
				logger.Info("news")
			}
			synctest.Wait()
			logger.Info("news")
			began := time.Now()
			if logger.Close(); time.Since(began) != flushTime {
				t.Errorf("it took %v", time.Since(began))
			}
			reader.Close()
			logger.Close()
		})
	}
}

package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

// Store is a place for backups and an archive.
type Store struct {
	Address string
	// Env is that of the programs which use it, or nil for that of this process.
	Env []string
	// Freeze is nil unless the store has a server that can be stopped.
	Freeze func() (thaw func() error, err error)
}

// Command runs keelson against all nodes that are up, and gives its standard output.
func (c *Cluster) Command(ctx context.Context, store Store, args ...string) ([]byte, error) {
	program, err := process.Program(process.Keelson)
	if err != nil {
		return nil, err
	}
	var addrs []string
	for _, n := range c.All() {
		if n.Up() {
			addrs = append(addrs, n.Addr)
		}
	}
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, program, append(args, "--addr", strings.Join(addrs, ","))...)
	cmd.Env, cmd.Stderr = store.Env, &complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("keelson %s: %w\n%s", strings.Join(args, " "), err, &complaint)
	}
	return out, nil
}

// Shipper is a process of `keelson archive run`.
type Shipper struct {
	*process.Process
	port *process.Port
}

// Ship returns once the archive has a base. The caller must Close a Shipper that is not nil.
func (c *Cluster) Ship(ctx context.Context, store Store, flags ...string) (*Shipper, error) {
	program, err := process.Program(process.Keelson)
	if err != nil {
		return nil, err
	}
	s := &Shipper{Process: &process.Process{Name: "shipper", Env: store.Env, Log: filepath.Join(c.opts.Dir, "shipper.log")}}
	if s.port, err = process.ReservePort(); err != nil {
		return nil, err
	}
	args := []string{"archive", "run", store.Address, "--addr", strings.Join(c.Addrs(), ","), "--metrics-listen", s.port.Addr}
	if err := s.Start(program, append(args, flags...)...); err != nil {
		return s, err
	}
	err = c.await(ctx, func() error {
		if counts, _ := s.Metrics(ctx); counts["bases_total"] == 0 && s.Crash() == nil {
			return errors.New("the archive has no base")
		}
		return nil
	})
	return s, errors.Join(err, s.Crash())
}

// Metrics are the shipper's own, by the ends of their names.
func (s *Shipper) Metrics(ctx context.Context) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.port.Addr+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if rest, own := strings.CutPrefix(strings.TrimSpace(line), "keelson_archive_"); own && err == nil {
			name, value, _ := strings.Cut(rest, " ")
			values[name], err = strconv.ParseFloat(value, 64)
		}
	}
	return values, err
}

// Stop says what the shipper has done. It fails if that has crashed, or met a gap.
func (s *Shipper) Stop(ctx context.Context) (summary string, err error) {
	m, err := s.Metrics(ctx)
	usage, now := s.Usage(), time.Now()
	if err := errors.Join(s.Crash(), err, s.Kill()); err != nil {
		return "", err
	}
	if m["gaps_total"] > 0 {
		return "", fmt.Errorf("the archive has had a gap:\n%s", s.LogTail())
	}
	return fmt.Sprintf("The shipper has stored %.0f marks and missed %.0f, and the last was %.1f s old. %.1f MB of log took %.1f MB in the store, %.2f s of CPU and %d MB of memory.",
		m["marks_total"], m["missed_marks_total"], float64(now.UnixMilli())/1000-m["restorable_timestamp_seconds"],
		m["log_bytes_total"]/1e6, m["stored_bytes_total"]/1e6, usage.CPU.Seconds(), usage.PeakRSSBytes>>20), nil
}

// Close kills it.
func (s *Shipper) Close() {
	_ = s.Kill() // It may be down already.
	s.port.Release()
}

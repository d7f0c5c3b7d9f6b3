package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/wire/trust"
)

// maxProfile bounds the length of a CPU profile.
const maxProfile = 30 * time.Second

// profile has every node and part profile itself. A node that is down has no profile.
func (r *run) profile(ctx context.Context) error {
	phase := slices.IndexFunc(r.Workload.Phases, func(p workload.Phase) bool { return p.Measure })
	if r.Profiles == "" || phase < 0 {
		return nil
	}
	if err := errors.Join(os.MkdirAll(r.Profiles, 0o755), r.sleepUntil(ctx, r.Workload.PhaseStart(phase))); err != nil {
		return err
	}
	length := max(min(r.Workload.Phases[phase].Seconds.Duration()-time.Second, maxProfile), time.Second).Truncate(time.Second)
	r.crew.order(part.Order{Profile: length})
	err := parallel.Each(r.source.Driver.Layout().Nodes, func(n *api.Node) error {
		url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", trust.URL(n.Addr), length/time.Second)
		profile, err := r.download(ctx, url)
		if err != nil {
			return err
		}
		return r.saveProfile("node"+fmt.Sprint(n.Id), profile)
	})
	if err != nil {
		r.say("Some nodes have no profile: %v", err)
	}
	return nil
}

func (r *run) download(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := r.reach.HTTP(0).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s: %s", url, response.Status), err)
	}
	return body, nil
}

func (r *run) saveProfile(name string, profile []byte) error {
	return os.WriteFile(filepath.Join(r.Profiles, filepath.Base(name)+".prof"), profile, 0o644)
}

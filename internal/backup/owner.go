package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/wire/trust"
)

// namedSince is the format from which each answer of the Backups service names its cluster.
const namedSince = 14

var (
	errOtherCluster = errors.New("the node belongs to another cluster")
	// ErrTwoClusters is about addresses that do not all lead to one cluster, where nothing says which is meant.
	ErrTwoClusters = errors.New("the addresses answer for different clusters, so give only those of one")
)

// source is the cluster that a job reads. The zero value takes any.
type source struct {
	id     string
	format uint32
}

// sourceClient has a node of any other cluster refuse a call, and believes no answer of one.
type sourceClient struct {
	*http.Client
	source
}

func (c sourceClient) Do(request *http.Request) (*http.Response, error) {
	if c.id == "" {
		return c.Client.Do(request)
	}
	request.Header.Set(api.ClusterHeader, c.id)
	answer, err := c.Client.Do(request)
	if err != nil {
		return nil, err
	}
	if named := answer.Header.Get(api.ClusterHeader); named != c.id && (named != "" || answer.StatusCode == http.StatusOK && c.format >= namedSince) {
		_ = answer.Body.Close()
		return nil, fmt.Errorf("%w than %s", errOtherCluster, c.id)
	}
	return answer, nil
}

// follow checks a cut, which may be the first thing that names the cluster, and gives the source from then on.
func (s source) follow(m *api.Manifest) (source, error) {
	if id := m.GetLayout().GetClusterId(); s.id == "" || id == s.id {
		return source{id, m.Format}, nil
	}
	return s, fmt.Errorf("%w than %s", errOtherCluster, s.id)
}

// findCluster asks all addresses whose they are, and gives the layout of the wanted cluster as soon as one has it.
// Otherwise it gives that of the one cluster which has answered, or else nil and why none has.
func (j Job) findCluster(ctx context.Context, wanted string) (found *api.Layout, silence, err error) {
	ctx, cancel := context.WithTimeout(ctx, questionTime)
	defer cancel()
	type answer struct {
		addr   string
		layout *api.Layout
		err    error
	}
	answers := make(chan answer, len(j.Addrs))
	for _, addr := range j.Addrs {
		go func() {
			layout, err := apiconnect.NewClusterClient(j.Client, trust.URL(addr)).GetLayout(ctx, &api.Empty{})
			answers <- answer{addr, layout, explainCall(addr, err)}
		}()
	}
	var first answer
	for range j.Addrs {
		switch a := <-answers; {
		case a.err != nil:
			silence = errors.Join(silence, a.err)
		case a.layout.ClusterId == wanted:
			return a.layout, nil, nil
		case first.layout == nil:
			first = a
		case a.layout.ClusterId != first.layout.ClusterId:
			err = fmt.Errorf("%w: %s is of %s, and %s of %s", ErrTwoClusters, first.addr, first.layout.ClusterId, a.addr, a.layout.ClusterId)
		}
	}
	return first.layout, silence, err
}

// findSource gives the Store's cluster, or with none the one that all Addrs answer for. It takes any if neither is known.
func (j Job) findSource(ctx context.Context) (_ source, err error) {
	var owner string
	if j.Store != nil {
		if owner, err = catalog.Owner(ctx, j.Store); err != nil {
			return source{}, err
		}
	}
	layout, _, err := j.findCluster(ctx, owner)
	switch {
	case layout == nil:
		return source{id: owner}, nil
	case owner != "" && owner != layout.ClusterId:
		return source{}, catalog.Stranger(j.Store, owner, layout.ClusterId)
	}
	return source{layout.ClusterId, layout.Format}, err
}

// Adopt passes the Store to the cluster at Addrs, and gives its former owner and its new one.
func (j Job) Adopt(ctx context.Context) (from, to string, err error) {
	layout, silence, err := j.findCluster(ctx, "")
	if err != nil {
		return "", "", err
	} else if layout == nil {
		return "", "", errors.Join(errors.New("no address answers for a cluster"), silence)
	}
	if from, err = catalog.Adopt(ctx, j.Store, layout); err != nil {
		return "", "", err
	}
	if note := catalog.Remembered(j.Store); note != nil { // The backup that it was restored from may be older than the note of this store.
		j.source = source{layout.ClusterId, layout.Format}
		if _, err := callAny(ctx, j, questionTime, apiconnect.BackupsClient.Record, &api.Manifest{Layout: note}); err != nil {
			return "", "", fmt.Errorf("the store has passed to cluster %s, which has not noted that, so adopt it again: %w", layout.ClusterId, err)
		}
	}
	return from, layout.ClusterId, nil
}

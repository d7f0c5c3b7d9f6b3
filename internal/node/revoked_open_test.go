//go:build open

package node_test

import (
	"net/http"
	"testing"
)

func TestANodeThatIsCutOffGivesARevokedTokenNoProfile(t *testing.T) {
	cluster, stolen, _, _ := missedRevocation(t)
	client, url := stolen.At(cluster.Addrs[uninformed])
	response := sure(client.Do(sure(http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/debug/pprof/goroutine", nil))))
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		t.Error("the revoked token has got a profile")
	}
}

package console_test

import (
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

// A recovery leaves a partition with fewer members than the cluster asks for, all of them healthy.
func TestAPartitionWithTooFewMembersLacksReplicas(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.open("cluster")
	s.see("every replica", "no:every replica 0 of")
	eval[bool](s.browser, `() => {
		const real = fetch;
		window.fetch = async (...request) => {
			const response = await real(...request);
			if (!response.ok || !response.url.includes("Cluster/Status")) return response;
			const status = await response.json();
			status.layout.replicas += 2;
			return Response.json(status);
		};
		return true;
	}`)
	s.see("every replica 0 of")
}

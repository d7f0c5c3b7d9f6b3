package node_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAWritersRepeatedCancelDoesNotResumeARunThatAnAdminHasPausedSince(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Secure: true})
	token := cluster.Token(&api.CreateToken{Name: "writer", Right: api.Right_RIGHT_WRITE, Namespace: api.DefaultNamespace})
	writer, admin := apiconnect.NewWorkflowsClient(token.At(cluster.Addrs[0])), apiconnect.NewWorkflowsClient(cluster.Client.At(cluster.Addrs[0]))
	ctx, run := t.Context(), &api.ControlRequest{RunId: "booking"}
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	status := func() api.RunStatus {
		info, err := admin.Describe(ctx, &api.DescribeRun{RunId: run.RunId})
		must(info, err)
		return info.Status
	}
	must(writer.Start(ctx, &api.Start{RunId: run.RunId, Workflow: "book"}))
	must(writer.Cancel(ctx, run))
	must(admin.Pause(ctx, run)) // as when its compensations do harm
	if _, err := writer.Resume(ctx, run); err == nil || status() != api.RunStatus_RUN_STATUS_PAUSED {
		t.Fatal("the writer could resume the run")
	}
	_, _ = writer.Cancel(ctx, run) // To refuse this is fine.
	if got := status(); got != api.RunStatus_RUN_STATUS_PAUSED {
		t.Errorf("the run is %v: a token that may not resume it has undone the admin's pause", got)
	}
}

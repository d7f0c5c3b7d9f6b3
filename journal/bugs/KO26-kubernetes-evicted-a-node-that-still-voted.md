# KO26: Kubernetes could evict a node that still voted

A reading of the manifest found it. A node is unready if one replica stays stopped. With `AlwaysAllow` it could be evicted while another was down, which stopped its other groups.

**Fix.** The budget has the default policy. The rollout's script deletes a pod that has not started, which serves nothing, so two that crash are still mended.
Two pods that run and stay unready now make it wait, since it cannot know what they serve.

**Test.** `deploy/testdata/rollout.txtar`, with a stand-in for `kubectl`. It was not run on Kubernetes.

# KN55: no alert fired for a node without a target

A reading of the journal found it. `KeelsonNodeDown` was silent for a pod without an address, and under a job with another name.

**Cause.** It asks only Prometheus, which knows nothing of such a node.

**Fix.** Each node says how many the cluster has, and `KeelsonNodesMissing` compares that with those that answer.

**Test.** A case of `deploy/monitoring/alerts_test.yml`.

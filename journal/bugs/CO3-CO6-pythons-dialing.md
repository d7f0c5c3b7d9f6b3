# CO3, CO6: Python gave up at another cluster's node, and at a slow lookup

Found by an independent test of connections, as relatives of Go's faults.

**Fix.** The client names its cluster when it dials, and a lookup outlives the dialing that began it.

**Test.** `test_a_client_names_its_cluster_when_it_dials_again`, `test_a_slow_lookup_outlives_its_dialing`.

# PT20: a forked client confirmed writes that never applied

Found by an independent test of the Python SDK. Each child had a copy of the idle sessions, so different writes had one id, and the later ones got the first one's reply.

**Fix.** A connection notes its process, and refuses requests in any other. Closing it there leaves the parent's sockets alone.

**Test.** `test_a_forked_process_cannot_write_under_the_ids_of_its_parent`.

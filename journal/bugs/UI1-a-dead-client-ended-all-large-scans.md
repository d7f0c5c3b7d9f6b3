# UI1: a client that died in a scan ended all large scans

An independent test of large replies killed a Python client in the middle of a page, on a node of 512 MiB. No large scan from Python or over HTTP was answered after that, until the node restarted.

**Cause.** TC5's fix lets one request at a time overdraw the pool. A thin link that ends frees its memory without ending its requests, so that turn was never given back.

**Fix.** The turn also ends when its request's guest leaves.

**Test.** `TestAGuestThatLeavesWhileItOverdrawsLetsTheNextDoSo`.

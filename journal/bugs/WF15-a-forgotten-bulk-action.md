# WF15: a bulk action ignored a raised retention

An independent test of workflows found it. Its chore never asked for the present retention.

It now does. An action that ended in format 9 may be kept for longer than needed.

`TestABulkActionIsKeptForARaisedRetention` covers it.

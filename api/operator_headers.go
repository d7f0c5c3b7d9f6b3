package api

const (
	// HaltedHeader is in a node's answer to /livez while it has stopped its replicas, because the cluster has two histories.
	HaltedHeader = "Keelson-Halted"
	// ClockHeader is in a node's answer to /livez, and has its clock in Unix microseconds.
	ClockHeader = "Keelson-Clock"
	// CheckLinksHeader in a request for a status has each node first try its direct links to those that it shares a group with.
	// One that fails is listed among the node's detours, with no third node.
	CheckLinksHeader = "Keelson-Check-Links"
)

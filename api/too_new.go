package api

import "strings"

// UnknownToNode begins the message of a refusal for a field, or an enum's value, that the node's build does not have.
// Every release says it in these words, and SDKs go by them.
const UnknownToNode = "the request uses something that this node does not know"

// TooNew tells whether a request was refused only because the cluster has yet to be upgraded. The same request can succeed
// later, so a worker must not record this as an outcome.
func (e *Error) TooNew() bool {
	return e.GetNeedsFormat() != 0 || e.GetCode() == Code_CODE_INVALID && strings.HasPrefix(e.Message, UnknownToNode)
}

// OldSDK is what a client is told that the cluster cannot serve rightly.
const OldSDK = "this SDK is too old for the cluster, and would misread its runs: build the program with the SDK of the nodes' release"

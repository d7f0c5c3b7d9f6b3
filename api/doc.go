// Package api is Keelson's protocol: the messages, and the rules that clients and nodes share about
// names, routes, limits and errors.
//
// The .proto files are the reference, and the .pb.go files are generated from them. These are written by hand:
//
//	route.go, address.go        from a name to its slot, and from a command or a query to its slot
//	layout.go                   from a slot to its partition and nodes
//	limits.go                   every bound that a user can meet
//	check*.go                   what is refused before the log; fields.go, before it is even decoded
//	access.go                   the right that each command and query needs
//	errors.go, encoding.go      refusals; messages as bytes and as JSON
//
// Each other file has the helpers of one feature.
package api

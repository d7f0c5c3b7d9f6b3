// Package resources says how much of its machine a node may use.
package resources

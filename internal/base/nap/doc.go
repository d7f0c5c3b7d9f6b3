// Package nap sleeps for less than a millisecond. On Linux time.Sleep cannot: when a process has
// nothing else to do, Go rounds the wait up to a whole one.
package nap

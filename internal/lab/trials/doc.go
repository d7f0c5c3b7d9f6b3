// Package trials has only tests. Each puts real node processes through one chosen sequence of faults,
// where package chaos draws them at random.
package trials

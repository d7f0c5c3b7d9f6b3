// Package fuzz sends random commands through the views of a few partitions, in trials that one seed decides.
//
// Partitions split, terms change, commands are repeated, and the relay delays, repeats and cuts its batches. Each partition has
// two replicas, which are driven only through view.StateMachine. The first never flushes. Its twin flushes, crashes and replays.
// They must agree on every reply and row.
//
// Package generate draws the commands. The checks, which are this package's tests, look for panics, indexes and counts that
// disagree with their rows, work that can never go on, signals, effects and jobs that are lost or doubled, limits that are passed,
// and rows that are left at the end.
//
// In most trials workers take any step that home would accept. In the others they follow programs, as the SDKs do. Those show
// a compensation that overtakes a call, a call that counts as begun and is not, and a failed run that leaves its path.
package fuzz

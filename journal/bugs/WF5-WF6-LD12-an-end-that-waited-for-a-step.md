# WF5, WF6, LD12: readers disagreed about a run whose end waited for a step

Independent tests of workflows and of children found them. While a run's end waited for a step in another partition, a signal's
start made no run that a terminate could reach, the next run was in no index, and a parent's termination was dropped.

A signal's start now goes through `takeID`. The indexes and counts have an id's successor from its start on (`run.listed`), and
`takeOrder` passes a termination on as soon as the end is decided.

The first fix forgot the recount after a split, which then broke an assertion. The fuzzer found that with 60 seeds.
It now also compares descriptions, lists, claims and controls of each id (`lab/fuzz/readers_test.go`).

`TestTheRunThatASignalStartsIsAtOnceTheLatest`, `TestSearchesHaveARunFromItsStart` and
`TestATerminationPassesThroughAChildWhoseEndWaitsForAStep` cover them.

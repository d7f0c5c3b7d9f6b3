// Package nap is for sleeps that are too short for the timers of Go.
package nap

// Package raftlog keeps one replica's Raft log and hard state on disk.
//
// A folder holds numbered segment files and one manifest. Each Write appends
// checksummed records to the newest segment with one write and one fdatasync.
// Segments are filled ahead of time, or recycled, so that this sync has no file
// metadata to commit. The manifest says where every older entry lies, so
// recovery replays two segments at most, however long the log is.
//
// # Where to look
//
//	what the loop sees   log.go stages changes and keeps the newest entries; read.go answers Raft
//	the bytes            record.go for segments, layout.go for the manifest
//	writing              disk.go appends; folder.go prepares and removes segments
//	opening              recover.go; survey.go reads a log for a person, past any damage
package raftlog

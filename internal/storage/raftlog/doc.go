// Package raftlog keeps replicas' Raft logs and hard states on disk.
//
// A folder holds numbered segment files and one manifest. Each Write appends
// checksummed records to the newest segment with one write and one fdatasync.
// Segments are filled ahead of time, or recycled, so that this sync has no file
// metadata to commit. The manifest says where every older entry lies, so
// recovery replays two segments at most, however long the log is.
//
// Each replica has such a folder, and so has its node. Small Writes go to the node's,
// where one sync serves all replicas, and reach their own folders later, many at a time.
//
// # Where to look
//
//	what the loop sees   log.go stages changes and keeps the newest entries; read.go answers Raft
//	the bytes            record.go for segments, layout.go for the manifest
//	writing              disk.go appends; seal.go guards the last Write; folder.go prepares and removes segments
//	opening              recover.go; survey.go reads a log for a person, past any damage
//	the node's log       shared.go; sharing.go chooses each Write's way; note.go has the bytes
package raftlog

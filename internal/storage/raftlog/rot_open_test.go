//go:build open

package raftlog

import "testing"

func TestALogIsRefusedIfTheHeaderOfItsLastWriteHasRotted(t *testing.T) {
	n, mem := busyNode(t)
	at, fs := n.shared.disk.layout.summary, crash(mem)
	spoil(t, n.shared, fs, at.Head.File, at.End-blockSize+10)
	n.wantRefused(t, fs, 0, 1)
}

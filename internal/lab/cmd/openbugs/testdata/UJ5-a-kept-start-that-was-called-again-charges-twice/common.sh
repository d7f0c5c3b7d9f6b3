build_go app main.go
start_cluster 3 ${PARTITIONS:-2}
keelson cluster wait --at-most 60s || cannot_tell "no cluster"
calls() { (($(cat gateway 2>/dev/null | wc -l) >= $1)); }
work() { ./app worker 2>>worker.log & worker=$!; }
due() { keelson workflow signal "$1" due "\"$2\"" --timeout 30s || cannot_tell "no signal"; }
is_paused() { keelson workflow describe "$1" | grep -q 'may be new'; }
# Nothing is written between the backup and the loss.
restore() {
	kill -9 $worker; keelson backup backup || cannot_tell "no backup"
	for i in 1 2 3; do stop_node $i && rm -rf node$i && lose_memory $i; done
	for i in 1 2 3; do start_node $i; done
	keelson restore backup && keelson cluster wait --at-most 60s || cannot_tell "the restore failed"
}
# A power cut, after which node 3 stays down. The other two disks are current.
vouch() {
	[ -z "${worker:-}" ] || kill -9 $worker
	kill -9 ${pid[@]}; for i in 1 2 3; do stop_node $i 2>/dev/null; lose_memory $i; done
	start_node 1; start_node 2; export KEELSON_ADDR=$(addr 1),$(addr 2); sleep 4
	try() { $(keelson cluster vouch --all 2>&1 | grep -o 'keelson cluster vouch --all.*--force'); keelson workflow ls --timeout 3s; }
	within 60 try || cannot_tell "no vouch"
}
release() { keelson workflow release --timeout 30s || cannot_tell "no release"; }

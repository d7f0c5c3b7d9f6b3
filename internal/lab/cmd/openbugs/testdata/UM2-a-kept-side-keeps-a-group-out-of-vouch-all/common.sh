[ -z "${OLD:-}" ] || PATH=$OLD_BIN:$PATH
status() { keelson cluster status --timeout 5s | cut -c1-220; }
# with ROLE prints the nodes whose replica of partition 1 has that role.
with() { status | awk -v role="$1" '$1 == 1 && $2 == "0-16383" && $4 ~ role { print $3 }'; }
has_three() { (($(with 'leader|follower' | wc -l) == 3)); }
# Three nodes, a spare and a counter.
begin() {
	start_cluster 3 1
	start_node 4 --join "$(addr 1)" && KEELSON_ADDR+=,$(addr 4)
	keelson cluster configure --replace-after 10s --balance-after 0 >/dev/null
	keelson kv put counter 7351846209135724 >/dev/null && sleep 7 && keelson cluster wait || cannot_tell "the cluster is not whole"
}
spoil() { "$PYTHON" flip.py "${pid[$1]}" 7351846209135724 || cannot_tell "the value is not in memory"; }
keep_writing() { while sleep 0.5; do keelson kv put other value --timeout 2s >/dev/null 2>&1; done; }
# tie leaves $wrong leading with a flipped bit, $copy with a snapshot of that, and $right as the only replica with the acknowledged value.
tie() {
	wrong=$(with leader) copy=$(with follower | head -1) right=$(with follower | tail -1)
	keelson cluster configure --replace-after 10m >/dev/null
	stop_node "$copy" && mv "node$copy/partition-1" old-disk
	spoil "$wrong" && keelson kv add counter 1 >/dev/null
	within 20 grep -q 'replicas disagree' "node$right.log" || cannot_tell "nobody disagrees"
	start_node "$copy" && within 40 has_three || cannot_tell "the third replica is not rebuilt"
	keep_writing &
	sleep 7
}
counter_on() { keelson debug state "node$1" --partition 1 --table keys 2>&1 | grep -a counter | cut -c1-200; }
hand_over() { curl -s -m 10 -H 'Content-Type: application/json' -d "{\"partition\": 1, \"toNode\": $1}" "http://$(addr "$(with leader)")/keelson.v1.Cluster/HandOver"; echo; }
eval "plain_$(declare -f start_node)"; start_node() { plain_start_node "$@" --keep-log 1MiB; }
# outrun restarts node $right, which the log leaves behind meanwhile. So it keeps its side in a folder.
outrun() {
	stop_node "$right" TERM
	head -c 900000 /dev/urandom >large
	sleep 20; for i in $(seq 150); do keelson kv put large - <large >/dev/null; done; sleep 10
	start_node "$right"
	has_kept() { ls "node$right" | grep diverged-partition; }
	within 40 has_kept || cannot_tell "no side is kept"
}

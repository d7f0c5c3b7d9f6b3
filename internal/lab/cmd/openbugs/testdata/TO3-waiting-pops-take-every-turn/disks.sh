# small_cluster MIB PARTITIONS founds a cluster of $NODES nodes (default 1), each on a disk of its own.
nodes=${NODES:-1}
small_cluster() {
	build_go load load.go
	for n in $(seq "$nodes"); do
		truncate -s "$1M" "disk$n" && mkfs.ext4 -q -m 0 -J size=8 "disk$n" && mkdir "node$n" && mount -o loop "disk$n" "node$n" &&
			rmdir "node$n/lost+found" || cannot_tell "there is no loop device"
	done
	start_cluster "$nodes" "$2"
}
free_mib() { df -m --output=avail "${@:-node1}" | tail -n +2 | xargs; }
# leave MIB has another file take all of each disk but so much.
leave() { for n in $(seq "$nodes"); do more=$(($(free_mib "node$n") - $1)); ((more <= 0)) || fallocate -l "${more}M" "$(mktemp "node$n/filler.XXXX")"; done; }
# hold_at MIB does so until the logs have ceased to give way.
hold_at() { for _ in $(seq 8); do leave "$1" && sleep 1; done; }
takes_writes() { keelson kv put probe data --timeout 1s >/dev/null 2>&1; }
stops() { cat node?.log | grep -c 'replica stopped'; }

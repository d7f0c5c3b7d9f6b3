# start_behind_link MBIT PARTITIONS founds a lone node. What `far` runs reaches it over a link that the kernel limits to so many Mbit/s.
far() { nsenter -t $namespace -n "$@"; }
start_behind_link() {
	unshare -n sleep 900 &
	namespace=$!
	sleep 0.5
	ip link add name near type veth peer name far netns $namespace && ip addr add 10.9.0.1/24 dev near && ip link set near up &&
		far ip addr add 10.9.0.2/24 dev far && far ip link set far up &&
		tc qdisc add dev near root tbf rate $1mbit burst 128k latency 50ms || cannot_tell "there is no link"
	export KEELSON_ADDR=10.9.0.1:7421
	keelson node --dir node --listen $KEELSON_ADDR --witness-dir /dev/shm/node --insecure >node.log 2>&1 &
	sleep 1
	keelson cluster init --partitions $2 --timeout 60s || cannot_tell "the cluster was not founded"
}

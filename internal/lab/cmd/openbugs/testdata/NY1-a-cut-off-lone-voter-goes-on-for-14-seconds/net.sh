# Machines are network namespaces of this check, on one bridge. Node N is at 10.9.0.N.
mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns
ip link add br0 type bridge && ip addr add 10.9.0.100/24 dev br0 && ip link set br0 address 02:00:00:00:01:00 up
addr() { echo "10.9.0.$1:7420"; }
# machine NAME N
machine() {
	ip netns add "m$1" && ip link add "v$1" type veth peer name eth0 netns "m$1" && ip link set "v$1" master br0 up &&
		ip -n "m$1" link set eth0 address "02:00:00:00:00:0$2" up && ip -n "m$1" addr add "10.9.0.$2/24" dev eth0 && ip -n "m$1" link set lo up ||
		cannot_tell "no machine $1"
}
on() { nsenter --net="/run/netns/m$1" "${@:2}"; }
# boot NAME N [FLAG...]
boot() {
	nsenter --net="/run/netns/m$1" "${BUILD:-keelson}" node --insecure --dir "node$1" --listen "$(addr "$2")" --witness-dir "/dev/shm/node$1" "${@:3}" >>"node$1.log" 2>&1 &
	pid[$1]=$!
	within 30 on "$1" bash -c "exec 3<>/dev/tcp/10.9.0.$2/7420" 2>/dev/null
}
cut_off() { ip link set "v$1" nomaster; }
mend() { ip link set "v$1" master br0; }

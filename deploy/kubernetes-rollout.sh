#!/bin/sh
# Replaces the pods of kubernetes.yaml that are out of date, one at a time, and only while the cluster can spare one.
# Its arguments go to kubectl, such as: --namespace db. It is safe to interrupt, and to run again.
set -eu

namespace=$(kubectl "$@" get statefulset keelson -o jsonpath='{.metadata.namespace}')
# The revision is that of an older template until the controller has seen the newest.
generation=$(kubectl "$@" get statefulset keelson -o jsonpath='{.metadata.generation}')
kubectl "$@" wait statefulset keelson --for=jsonpath='{.status.observedGeneration}'="$generation" >/dev/null

while :; do
	revision=$(kubectl "$@" get statefulset keelson -o jsonpath='{.status.updateRevision}')
	outdated=$(kubectl "$@" get pods -l "app=keelson,controller-revision-hash,controller-revision-hash!=$revision" \
		-o jsonpath='{range .items[*]}started={.status.containerStatuses[0].started} ready={.status.conditions[?(@.type=="Ready")].status} {.metadata.name} {.metadata.uid} {.metadata.deletionTimestamp}{"\n"}{end}')
	[ -n "$outdated" ] || break

	# A pod that has not started, or else is not ready, goes first, since the change may be what mends it.
	read -r started ready pod uid leaving <<-END
		$(echo "$outdated" | LC_ALL=C sort)
	END
	if [ -n "$leaving" ]; then
		echo "waiting for $pod to stop"
	elif [ "$started" != started=true ]; then
		# It serves nothing, so the cluster can spare it. The disruption budget would keep two that crash for good.
		printf '{"apiVersion": "v1", "kind": "DeleteOptions", "preconditions": {"uid": "%s"}}' "$uid" |
			kubectl "$@" delete --raw "/api/v1/namespaces/$namespace/pods/$pod" -f - >/dev/null && echo "replacing $pod"
	elif [ "$ready" != ready=True ] || kubectl "$@" exec "$pod" -c keelson -- /keelson cluster wait --addr localhost:7420 --certs /etc/keelson/certs; then
		# Unlike a deletion, an eviction is refused while the disruption budget is spent. kubectl then says so.
		printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}, "deleteOptions": {"preconditions": {"uid": "%s"}}}' "$pod" "$uid" |
			kubectl "$@" create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - >/dev/null && echo "replacing $pod"
	fi
	sleep 2
done

replicas=$(kubectl "$@" get statefulset keelson -o jsonpath='{.spec.replicas}')
for count in updatedReplicas readyReplicas; do
	kubectl "$@" wait statefulset keelson --for=jsonpath="{.status.$count}=$replicas" --timeout 1h >/dev/null
done
echo "all pods are up to date and ready"

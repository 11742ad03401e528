# Sourced with install_directory and host_count set. Creates the namespaces $prefix1 to $prefix$host_count, at the
# addresses $subnet.1 and up, and deletes them on exit. Each has an upload of upload_mbps (40), a 100 ms round trip to the
# others, and no default route.
prefix=hivemind$$- subnet=10.210.0 upload_mbps=${upload_mbps:-40} rtt_ms=100
link_emulator_core=$("$install_directory/bin/python" -c 'import os; print(sorted(os.sched_getaffinity(0))[:16][-1])')

delete_namespaces() {
    jobs -p | xargs -r kill 2>/dev/null || true
    wait
    for index in $(seq $host_count); do ip netns delete "$prefix$index" || true; done
}
trap delete_namespaces EXIT

for index in $(seq $host_count); do
    namespace=$prefix$index
    ip netns add "$namespace"
    ip -n "$namespace" link set lo up
    ip -n "$namespace" tuntap add wan mode tun
    ip -n "$namespace" address add "$subnet.$index/24" dev wan
    ip -n "$namespace" link set wan txqueuelen 10000 up
    tc -n "$namespace" qdisc add dev wan root tbf rate ${upload_mbps}mbit burst 16kb latency 100ms
done
# At normal priority, busy cores add 300 ms to the round trip.
taskset -c "$link_emulator_core" nice -n -20 "$install_directory/bin/link_emulator" "$prefix" $host_count $rtt_ms &

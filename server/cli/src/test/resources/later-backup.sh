# later-backup.sh kept|lost|unused FOLDER WITNESSES KESTREL...: run as root of a new network namespace.
# Restores the older of two backups onto lost disks. Then restores the later one while ledger-1 is empty and ledger-2 is on
# another host, with the first restore's plan kept or lost. Prints how the statement of the first restore's day has changed.
# With "unused", the older backup is only planned for.
set -eu
plan=$1 folder=$2 witnesses=$3
shift 3
command=("$@")
kestrel() { "${command[@]}" "$@" --config "$folder/cluster.toml"; }
restore() { kestrel restore --from "$folder/$1" "${@:2}"; }

# While no interface has this address, it counts as another host's.
ip link set lo up
ip address add 10.9.0.2/32 dev lo

kestrel create --hosts 127.0.0.1 --tls --replicas 1 --gateways 1 --feeds 0 --instruments 4 --accounts 20
kestrel add-ledger --hosts 10.9.0.2
sed -i "/^data_dir/i witness_dir = \"$witnesses\"" "$folder/cluster.toml"
trap 'ip address replace 10.9.0.2/32 dev lo; kestrel down' EXIT
kestrel format
kestrel up
kestrel deposit --account 1 --asset 0 --amount 1000 --id in
kestrel backup --hold-ms 1000 --to "$folder/old"
kestrel withdraw --account 1 --asset 0 --amount 300 --id payout
kestrel backup --hold-ms 1000 --to "$folder/new"
kestrel down
rm -r "$folder"/data/*
if [[ $plan == unused ]]; then
    ip address del 10.9.0.2/32 dev lo
    restore old --bus-lost --accept-data-loss --generation 2 --lost ledger-2 --write-plan "$folder/unused"
    restore new --bus-lost --accept-data-loss --generation 3 --lost ledger-2 --write-plan "$folder/plan"
    restore new --plan "$folder/plan" 2>&1 || echo "restore exited with $?"
    exit 0
fi
restore old --bus-lost --accept-data-loss --generation 2
kestrel up
kestrel repair-bus --consumers-from "$folder/old"

# A zone in which the day ends now.
midnight=$(($(date +%s) + 2))
until (($(date +%s) > midnight)); do sleep 0.1; done
second=$((midnight % 86400))
if ((second < 43200)); then sign=- offset=$second; else sign=+ offset=$((86400 - second)); fi
day=(--date "$(date -u -d "@$((midnight $sign offset - 1))" +%F)" "--zone=$sign$(date -u -d "@$offset" +%T)")
kestrel statement --account 1 "${day[@]}" >"$folder/given"
kestrel verify
kestrel down

rm -r "$folder/data/ledger-1"
[[ $plan == kept ]] || rm "$folder/generations/2.plan"
ip address del 10.9.0.2/32 dev lo
restore new --bus-lost --accept-data-loss --generation 3 --lost ledger-2 --write-plan "$folder/stale"
restore new --bus-lost --accept-data-loss --generation 4 --lost ledger-2 --write-plan "$folder/plan"
restore new --plan "$folder/plan"
ip address add 10.9.0.2/32 dev lo
# Now both ledgers are on this host.
restore new --plan "$folder/plan"
kestrel up
kestrel repair-bus --consumers-from "$folder/new"
kestrel statement --account 1 "${day[@]}" >"$folder/again"
diff "$folder/given" "$folder/again" && echo "the day is unchanged"
exit 0

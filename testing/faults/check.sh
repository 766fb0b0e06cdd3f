#!/bin/bash
# Plays faults on real processes, and audits what clients saw. See docs/testing.md, "The fault player".
#
#     sudo LARKSPUR_BIN=target/release/larkspur testing/faults/check.sh [RUN...]
#
# It exits with 6 if a promise was broken. Logs and reports stay in $OUT, and $SEED repeats the choice of faults.
# $FLAGS are passed on to run.py, and override those of the run.
# The audit, the switch and the shim are built in $TOOLS, unless they are there already.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
larkspur=$(realpath -s "${LARKSPUR_BIN:?set it to the larkspur binary}")
out=$(realpath -m "${OUT:-$here/../../target/faults/$(date +%s)}")
tools=$(realpath -m "${TOOLS:-$out/tools}")

if [[ ! -x $tools/audit ]]; then
  mkdir -p "$tools"
  gcc -O2 -pthread "$here/switch.c" -o "$tools/switch"
  gcc -O2 -shared -fPIC "$here/shim.c" -o "$tools/shim.so"
  (cd "$here/../audit" && cargo build -q --locked --release --target-dir ../../target)
  cp "$(cd "$here/../audit" && cargo test --locked --release --target-dir ../../target --test mutated --no-run \
    --message-format json | grep -oP '"executable":"\K[^"]*/mutated-[^"]*')" "$tools/mutated"
  cp "$here/../../target/release/audit" "$tools"
fi

# Members keep one greatest lifetime whatever their retention (R18), so a run that needs them to prune shortens it.
short_history="--init=--max-lifetime-ms=20000"
brisk="--fault-seconds 8 --gap-seconds 2"
dense="--fault-seconds 6 --gap-seconds 0.3 --round-seconds 1 --lifetime-ms 4000 --retention-seconds 1 --recorders 1
       --init=--max-lifetime-ms=8000
       --episodes chaos,power_all,hunt_leaders,chaos,power_all_and_wipe,rollback,chaos,wipe_and_flap,stutter"
# Time for one episode only.
single="--members 4 --seconds 55 --rate 500 --recorders 1 --gap-seconds 10 --episodes"
# Enough bytes that members soon prune.
pruning="--members 4 --rate 2000 --payload-bytes 1500 --recorders 1 --flood 1 $short_history"
unaided="$pruning --seconds 200 --away-seconds 20 --gap-seconds 10 --episodes calm,long_wipe_without_ledger"
# As many bytes as 40,000 ordinary transactions a second cost the window, and little CPU.
bulky="--topology loopback --rate 4000 --payload-bytes 8192 --flood 1 --away-seconds 25"
upgrade="--members 4 --mirrors --seconds 250 --rate 4000 --recorders 1 --away-seconds 20 --released ${RELEASED_BIN:-unset}"
byzantine="--rate 2000 --recorders 1 --term-ms 2000 --gap-seconds 0"
archived="--members 4 --rate 2000 --payload-bytes 1500 --recorders 1 --flood 1 --prune-by-archive --fault-seconds 4
          --gap-seconds 1 --away-seconds 30 --retention-seconds 1 --lifetime-ms 8000 --init=--max-lifetime-ms=12000"
python=${SDK_PYTHON:-$here/../../sdk/python/.venv/bin/python}
customers="--members 4 --seconds 270 --rate 1000 --recorders 1 --flood 1 --round-seconds 1 --sdk-python $python"
together="--members 4 --spares 1 --seconds 480 --rate 500 --payload-bytes 8000 --recorders 1 --flood 1 --till
          --prune-by-archive --retention-seconds 15 --lifetime-ms 10000 --init=--max-lifetime-ms=12000
          --set tuning.bare_parts_from_mbit=10
          --fault-seconds 4 --gap-seconds 1 --away-seconds 45 --episodes
          together,replace_without_the_writer,together,rot,lose_the_ledgers_host,together,replace_all_without_archive,together,together"
anvil=$(echo "$here"/../../contracts/node_modules/@foundry-rs/anvil-*/bin/anvil)
copies="--members 7 --spares 1 --seconds 420 --rate 300 --payload-bytes 3000 --recorders 1 --flood 1 --prune-by-archive
        --init=--copies=4 --set tuning.bare_parts_from_mbit=1 --retention-seconds 1 --lifetime-ms 8000
        --init=--max-lifetime-ms=12000 --fault-seconds 4 --gap-seconds 1 --round-seconds 3 --episodes
        copies_lose_disks_in_turn,copies_power_members,copies_replace,copies_flap,copies_damage,copies_switch,chaos,copies_switch"
copies_attacked="$copies --episodes copies_outage,copies_outage,copies_outage,copies_power_members --attacks
                 empty-claims,no-copies,too-few-copies,fewest-copies,forged-manifests,false-manifests,drop-duties,never-whole,private-blocks,false-appointments,unchecked-manifests"
declare -A runs=(
  # Disks that acknowledge syncs and do nothing. The check must find that confirmations were lost.
  [control]="$single control_lying_disks"

  # Many kinds of fault.
  [quick]="--members 4 --seconds 180 --rate 8000 --term-ms 1000 --fault-seconds 4 --gap-seconds 1
           --episodes power_all,wipe,cut,rollback,fill,skew,chaos,partial,hunt_leaders,ledger_fill,silence,burst"
  [four]="--members 4 --seconds 800 --rate 12000 --term-ms 1000 --overload 100000 $brisk"
  [seven]="--members 7 --seconds 800 --rate 12000 --overload 100000 $brisk"
  [ten]="--members 10 --seconds 600 --rate 12000 --term-ms 1000 --overload 100000 $brisk"
  [thirty-one]="--members 31 --seconds 600 --rate 5000 --recorders 1 --payload-bytes 200 --overload 40000 $brisk"
  [dense]="--members 4 --seconds 420 --rate 2000 --payload-bytes 400 --term-ms 0 $dense"
  [idle]="--members 5 --seconds 420 --rate 10 --term-ms 2000 $dense"
  [full]="--members 4 --seconds 330 --rate 3000 --recorders 1 --term-ms 2000 --fault-seconds 6 --round-seconds 4
          --payload-bytes 300 --init=--max-segment-length=14000 --init=--max-forced-per-round=60 --episodes
          ledger_stall,kill,ledger_kill,wipe,chaos,wipe_without_ledger,power_all,silence,ledger_pause,hunt_leaders,cut"

  # Old, empty and damaged disks. Without a suffix, both of the ledger's directories are old.
  [old-ledger]="$single long_ledger_rollback_and_restart"
  [old-ledger-first]="$single long_ledger_rollback_and_restart --ledger-disks first"
  [old-ledger-second]="$single long_ledger_rollback_and_restart --ledger-disks second"
  [old-ledger-control]="$single kill_all_and_ledger"
  [old-ledger-flap]="$single long_ledger_rollback_and_flap"
  [old-receipts]="$single long_ledger_rollback"
  [old-receipts-first]="$single long_ledger_rollback --ledger-disks first"
  [old-receipts-second]="$single long_ledger_rollback --ledger-disks second"
  [empty-ledger]="$single long_ledger_wipe"
  [mirror]="--members 4 --seconds 180 --rate 2000 --payload-bytes 400 --recorders 1 --fault-seconds 3 --gap-seconds 0.5
            --round-seconds 1 --episodes ledger_restore_and_flap,ledger_restore_and_flap,ledger_fill,ledger_restore_and_flap"
  [old-members]="$single long_rollback_beyond_f"
  [rollbacks]="--members 4 --seconds 330 --rate 2000 --payload-bytes 1500 --term-ms 3000 --away-seconds 25 $dense
               --episodes power_all_and_rollback,power_all_and_rollback,power_all_and_rollback,rollback_far,chaos"
  [wipe-without-ledger]="$unaided --retention-seconds 2"
  [wipe-without-ledger-control]="$unaided --retention-seconds 3600"
  [history]="$pruning --seconds 300 --term-ms 2000 --fault-seconds 4 --gap-seconds 0.5 --away-seconds 40
             --archive --round-seconds 1 --lifetime-ms 14000 --retention-seconds 1 --episodes
             away,wipe_all_in_turn,power_all_and_wipe,follower_wipe,wipe_and_flap,rolling_restart,wipe_without_ledger,chaos,rollback_far"
  [bad-bit]="$pruning --seconds 90 --away-seconds 60 --gap-seconds 20 --episodes long_bad_bit"
  [damage]="$pruning --seconds 180 --fault-seconds 3 --gap-seconds 1 --episodes damage,ledger_damage,cold_cache,damage"

  # Members with mirrors. In the first, every node loses one of its two disks, again and again.
  [member-mirrors]="$pruning --mirrors --seconds 330 --round-seconds 1 --gap-seconds 0.5 --episodes
                    mirror_all_lose_data,mirror_deleted_while_running,mirror_mixed,mirror_damage,mirror_all_lose_mirrors,mirror_stale_files"
  [replaced-disk]="$pruning --mirrors --seconds 90 --round-seconds 1 --gap-seconds 0.5 --episodes mirror_replaced_beside_rot"
  [four-with-mirrors]="--members 4 --mirrors --seconds 800 --rate 12000 --term-ms 1000 --overload 100000 $brisk"

  # The upgrade. $RELEASED_BIN is the released larkspur. Each build needs its larkspur-payments beside it.
  [upgrade]="$upgrade --episodes long_upgrade,mirror_all_lose_data,wipe,rolling_restart"
  [upgrade-without-data]="$upgrade --episodes long_upgrade_without_data,mirror_all_lose_data,wipe,rolling_restart"

  # Changes of committee, each with a fault.
  [epochs]="--members 4 --spares 1 --seconds 270 --rate 4000 --recorders 1 --fault-seconds 3 --gap-seconds 1 --episodes
            epoch_replace,epoch_rotate,epoch_replace_by_a_newcomer,epoch_add,epoch_rotate_all,epoch_remove
            --falsify changes_of_committee"

  [keys]="$archived --spares 1 --seconds 270 --round-seconds 1 --till --episodes
          ledger_replace_key,follower_wipe,epoch_move_to_ml_dsa,ledger_restore_from_nothing,epoch_replace_by_a_newcomer"
  [signers]="$archived --spares 1 --seconds 270 --round-seconds 1 --till --episodes
             move_to_signers,signers_down,power_all,epoch_move_to_ml_dsa,signers_down,wipe,archive_unmounted"

  # Members and the ledger prune by the follower's archive. `ethereum` needs contracts/install.sh.
  [archive]="$archived --seconds 270 --round-seconds 1 --falsify an_archive --episodes
             archive_down,ledger_restore_from_nothing,archive_loses_chunks,archive_power_all,away,ledger_restore_from_a_backup,archive_feeds_a_wiped_member,chaos,power_ledger,ledger_restore_from_nothing,rollback,archive_power_all"
  [archive-losses]="$archived --seconds 270 --round-seconds 1 --falsify an_archive --episodes
                    archive_loses_pruned_chunks,archive_loses_newest_chunks,archive_loses_chunks_of_one_member"
  [ethereum]="$archived --seconds 270 --round-seconds 3 --anvil ${ANVIL:-$anvil} --falsify ethereum --episodes
              chain_reorg,ledger_kill,chain_stall,cut_from_ledger,silence,archive_power_all,chain_freeze,wipe,away,rollback,power_ledger,chain_reorg,hunt_leaders,follower_wipe,archive_down"
  [providers]="$archived --seconds 270 --round-seconds 3 --anvil ${ANVIL:-$anvil} --episodes
               provider_limits,provider_gas_spike,silence,provider_late_finality,chain_reorg,follower_wipe,provider_gas_spike,chain_stall"

  # Wallets, streams, a feed of senders and auditors' receipts. They need both SDKs' build.sh.
  [customers]="$customers $brisk --episodes
               silence,hunt_leaders,power_all,cut,follower_wipe,split,ledger_kill,wipe,kill_all,pause,chaos,mute,rolling_restart"
  [customers-on-ethereum]="$customers --round-seconds 3 --anvil ${ANVIL:-$anvil} --archive --fault-seconds 6 --gap-seconds 2 --episodes
                           silence,chain_reorg,power_all,follower_wipe,chain_stall,hunt_leaders,ledger_kill,wipe,chain_freeze,kill_all,chaos"
  [customers-in-epochs]="$customers --spares 1 --fault-seconds 3 --gap-seconds 1 --episodes
                         epoch_replace,epoch_rotate,epoch_replace_by_a_newcomer,epoch_add,epoch_rotate_all,epoch_remove"

  # Pruning, an archive, changes of committee and payments at once, with lost disks and flipped bits at every node.
  [together]="$together --round-seconds 1 --sdk-python $python"
  [together-on-ethereum]="$together --round-seconds 3 --anvil ${ANVIL:-$anvil} --watcher-archives"
  [together-named-follower]="$together --round-seconds 3 --anvil ${ANVIL:-$anvil} --name-follower --episodes
                             lose_the_archivers_disk,replace_all_without_follower,together,rot,together,together"

  # Fewer copies than a quorum, while members have the only ones.
  [copies]="$copies"
  [copies-attacked]="$copies_attacked"
  [copies-on-ethereum]="$copies --anvil ${ANVIL:-$anvil}"
  [copies-attacked-on-ethereum]="$copies_attacked --anvil ${ANVIL:-$anvil}"

  # Byzantine members. `attacks` plays each of larkspur-byzantine's, as far as its time goes.
  [attacks]="--members 4 --seconds 600 $byzantine --fault-seconds 6 --attacks all --episodes attack"
  [attacks-on-seven]="--members 7 --seconds 400 $byzantine --fault-seconds 8 --attacks all
                      --episodes attack,attack,attack,attack_a_returning_member"
  [lost-acknowledgements]="--members 4 --seconds 90 $byzantine --fault-seconds 40 --attacks lost-acknowledgements
                           --episodes attack"
  [relay]="$single relay --members 10"

  # The ledger's clock.
  [clock-behind]="$single long_ledger_clock_behind"
  [clock-ahead]="$single long_ledger_clock_ahead"
  [clock-blip]="$single long_ledger_clock_blip"

  # The network, and load.
  [partial]="--members 7 --seconds 480 --rate 10000 $brisk --episodes partial,lossy,slow_members,cut_from_ledger,one_link"
  [route]="$single long_route_change $bulky"
  [route-control]="$single long_route_unchanged $bulky"
  [slow-link]="$single long_slow_link --members 7 --seconds 80 --rate 1350 --payload-bytes 4000 --flood 1 --gap-seconds 30"
  [burst]="--members 4 --seconds 160 --rate 100 --recorders 1 --mbit 24 --overload 11000 --away-seconds 30 --gap-seconds 10
           --episodes long_overload,long_burst_and_overload,calm,calm,calm"
  [latency]="--members 10 --seconds 380 --rate 2000 --recorders 1 --sdk-rate 8000 --flood 1 --fault-seconds 8
             --episodes kill,mute,pause,cut,deaf,partial,lossy,one_link,mute,cut,partial,hunt_leaders"
  [backlog]="--members 4 --seconds 480 --rate 40000 --recorders 3 --round-seconds 20 --lifetime-ms 60000 --away-seconds 280
             --gap-seconds 15 --episodes long_backlog,calm,calm,calm,calm,calm,calm"
  [backlog-29m]="--members 4 --seconds 900 --rate 40000 --recorders 3 --round-seconds 20 --lifetime-ms 60000 --away-seconds 730
                 --gap-seconds 15 --episodes long_backlog,calm,calm,calm,calm,calm,calm"
)

(($#)) || set -- control four seven thirty-one dense idle member-mirrors
status=0
for name; do
  echo "== $name"
  result=0
  "$here/run.py" --larkspur "$larkspur" --byzantine "$larkspur-byzantine" --provider "$larkspur-provider" \
    --tools "$tools" --out "$out/$name" ${SEED:+--seed "$SEED"} ${runs[$name]:?no such run} ${FLAGS:-} || result=$?
  if [[ $name != control ]]; then
    ((result == 0)) || status=$result
  elif grep -q '^BROKEN p2_settles_there' <("$here/summary.py" "$out/$name"); then
    echo "The control lost confirmations, as it must."
  else
    echo "The check is blind: the control lost nothing."
    exit 1
  fi
done
exit $status

//! The documents, held against the binary: their blocks of shell are run, and configuration.md is whole.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::Path,
    process::{Command, Stdio},
};

use larkspur_member::{Config, TlsFiles};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;

const SETUP: &str = include_str!("../../../docs/operate/setup.md");
const RUNBOOK: &str = include_str!("../../../docs/operate/runbook.md");
const API: &str = include_str!("../../../docs/integrate/api.md");
const CREDENTIALS: &str = include_str!("../../../docs/operate/credentials.md");
const CONFIGURATION: &str = include_str!("../../../docs/operate/configuration.md");

/// The guide's steps, by number: its blocks of shell.
const KEYS: usize = 1;
const CHECKED: usize = 3;
const JOINED: usize = 4;
const RUNNING: usize = 5;

const JOIN_ALDER: &str = "larkspur setup join --dir alder --committee committee.json \
    --fingerprint $fingerprint";
/// `refused CODE TEXT COMMAND...` requires that exit code, and that text on stderr.
const PRELUDE: &str = r#"
set -eu
refused() {
  local code=0
  "${@:3}" 2> refusal || code=$?
  cat refusal
  [ $code = "$1" ] && grep -q -- "$2" refusal
}
"#;

fn shell_blocks(document: &str) -> impl Iterator<Item = &str> {
    document.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap())
}

/// Follows the guide up to a step, and then runs `more` in the same shell.
fn follow_guide(steps: usize, more: &str) -> TempDir {
    let guide: String = shell_blocks(SETUP).take(steps).collect();
    // Loopback addresses of its own, so that its ports are free.
    let subnet = format!("127.{}.{}.", rand::random_range(1..255), rand::random::<u8>());
    let script = format!("{PRELUDE}{guide}{more}").replace("127.0.1.", &subnet);

    let dir = tempfile::tempdir().unwrap();
    let log = fs::File::create(dir.path().join("log")).unwrap();
    let binaries = Path::new(env!("CARGO_BIN_EXE_larkspur")).parent().unwrap();
    let mut shell = Command::new("timeout")
        .args(["180", "bash", "-xc", &script])
        .env("PATH", format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap()))
        .env("no_proxy", "*")
        .current_dir(&dir)
        .stdin(Stdio::null())
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .process_group(0)
        .spawn()
        .unwrap();
    let status = shell.wait().unwrap();
    // Whatever it left running. It may be nothing.
    _ = kill_process_group(Pid::from_child(&shell), Signal::KILL);
    assert!(status.success(), "{}", fs::read_to_string(dir.path().join("log")).unwrap());
    dir
}

#[test]
fn four_organisations_follow_the_guide_and_each_keeps_its_secret() {
    let dir = follow_guide(usize::MAX, "larkspur verify --committee committee.json first.lkpc");
    let published = fs::read_to_string(dir.path().join("committee.json")).unwrap();
    assert!(published.contains(&format!(r#""max_segment_length": {}"#, 1_u32 << 31)));
    assert!(dir.path().join("watcher").is_dir(), "the guide starts a watcher");
    for key in ["alder/member.key", "dogwood/member.key", "ledger/ledger.key"] {
        let path = dir.path().join(key);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let text = fs::read_to_string(path).unwrap();
        let secrets: Vec<_> = text.split(['"', '\n']).filter(|word| word.len() == 64).collect();
        assert!(!secrets.is_empty() && !secrets.iter().any(|secret| published.contains(secret)));
    }
}

#[test]
fn the_runbook_s_rehearsal_restarts_every_member_and_recovers_a_lost_disk() {
    let rehearsal: String = shell_blocks(RUNBOOK).collect();
    follow_guide(RUNNING, &format!("{rehearsal}grep 'the disk holds no safety state' birch/log"));
}

#[test]
fn the_post_in_the_api_guide_gets_a_preconfirmation() {
    let post = shell_blocks(API).collect::<String>().replace("127.0.0.1:", "127.0.1.1:");
    let more = format!(
        r#"export LARKSPUR_COMMITTEE=committee.json
         {{ {post} }} | tee printed | grep -o '"preconfirmation":"[^"]*' | cut -d'"' -f4 | base64 -d > answer
         larkspur verify answer | grep 'pay 5 to Bo'
         grep -o '{{"preconfirmation"[^}}]*}}' printed > answer.json
         larkspur verify answer.json | grep 'pay 5 to Bo'
         larkspur receipt answer.json --wait --out receipt.json > first
         position=$(awk '$1 == "position" {{ print $2 }}' first)
         curl 127.0.1.5:7000/v1/positions/$position > settled.json
         larkspur verify receipt.json settled.json | grep -c "^valid: settled at $position" | grep -x 2
         # The ledger proves it by its newest round, and a later receipt still has the first.
         until ! curl -s 127.0.1.5:7000/v1/positions/$position | cmp -s settled.json; do sleep 0.2; done
         larkspur receipt payment.lktx --out later.json
         [ "$(larkspur verify later.json | grep '^  settled')" = "$(grep '^  settled' first)" ]"#
    );
    follow_guide(RUNNING, &more);
}

#[test]
fn a_new_member_limits_strangers_bytes_until_that_line_is_deleted() {
    let start = shell_blocks(SETUP).nth(RUNNING - 1).unwrap();
    let (start, _) = start.split_once("larkspur submit").unwrap();
    let more = format!(
        r#"{JOIN_ALDER} --empty-disk | grep 'delete `anonymous_kib_per_second` in alder/member.toml'
         sed 's/^anonymous_kib_per_second.*/anonymous_kib_per_second = 128/' alder/member.toml > low.toml
         refused 1 'anonymous_kib_per_second must be from 129' larkspur member --config low.toml
         sed -i /^anonymous_kib_per_second/d alder/member.toml
         {JOIN_ALDER} --empty-disk --json | grep '"anonymous_kib_per_second":null'
         {start}
         export LARKSPUR_COMMITTEE=committee.json
         for n in $(seq 40); do
           head -c 65536 /dev/zero | larkspur submit --sign-only --lifetime 200 --out $n.lktx
           {{ printf '{{"transaction": "'; base64 -w0 $n.lktx; printf '"}}'; }} > $n.json
         done
         # Ten seconds' worth at once.
         flood() {{
           curl -sZ --parallel-immediate $(for n in $(seq 40); do
             echo -s $1:7200/v1/transactions -d @$n.json -o $1.$n --next
           done) -s $1:7300/livez
           cat $1.*
         }}
         flood 127.0.1.2 > limited
         flood 127.0.1.1 > open
         grep -q '"preconfirmation"' limited
         grep -q '"rate_limited"' limited
         grep -q '"preconfirmation"' open
         [ $(grep -c '"rate_limited"' open) = 0 ]"#
    );
    follow_guide(JOINED, &more);
}

#[test]
fn a_network_closed_as_the_guide_says_takes_only_good_tokens() {
    let [close, issue] = Vec::from_iter(shell_blocks(CREDENTIALS))[..] else { panic!() };
    let start = shell_blocks(SETUP).nth(RUNNING - 1).unwrap();
    let (start, _) = start.split_once("larkspur submit").unwrap();
    let more = format!(
        "{close}{start}{issue}
         unset LARKSPUR_TOKEN
         refused 4 token_missing larkspur submit hello
         refused 4 token_missing env LARKSPUR_TOKEN= larkspur submit hello
         larkspur token key stranger.key
         forged=$(larkspur token issue --key stranger.key --client acme)
         refused 4 token_invalid larkspur submit hello --token $forged
         brief=$(larkspur token issue --key issuer.key --client acme --lifetime 1)
         sleep 1
         refused 4 token_expired larkspur submit hello --token $brief"
    );
    follow_guide(JOINED, &more);
}

#[test]
fn a_transaction_that_no_member_takes_is_saved_and_can_be_forced() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         larkspur ledger --key ledger/ledger.key --data ledger/data --listen 127.0.1.5:7000 \
           --mirror ledger/data-mirror &
         larkspur member --config alder/member.toml &
         until curl -sf 127.0.1.1:7300/livez && curl -s 127.0.1.5:7000; do sleep 0.2; done
         refused 1 'The committee has stopped' larkspur status
         refused 4 'force --again' larkspur submit 'pay 5 to Bo'
         larkspur force --again *.lktx | grep accepted",
    );
}

#[test]
fn the_ledger_refuses_an_empty_directory_and_catches_up_on_an_old_copy() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         ledger='larkspur ledger --key ledger/ledger.key --listen 127.0.1.5:7000 --round-seconds 4'
         refused 1 'not the directory that set-up made' timeout 20 $ledger --data elsewhere --mirror other
         refused 1 'never replaced' larkspur setup ledger --dir ledger --data new --url http://a
         test ! -e elsewhere; test ! -e other; test ! -e new
         cp -r ledger/data old; cp -r ledger/data-mirror old-mirror
         $ledger --data ledger/data --mirror ledger/data-mirror & running=$!
         until curl -s 127.0.1.5:7000; do sleep 0.2; done
         for me in alder birch cedar; do larkspur member --config $me/member.toml & done
         until larkspur submit first --out first.lkpc --overwrite; do sleep 1; done
         larkspur status first.lkpc --wait
         until larkspur submit again --json | grep -E '\"[1-9][0-9]*:[0-9]+\"'; do sleep 1; done
         kill $running; wait $running
         $ledger --data old --mirror old-mirror 2> old.log &
         until grep 'has caught up' old.log; do sleep 0.2; done
         larkspur status first.lkpc --wait
         larkspur submit last --out last.lkpc
         larkspur status last.lkpc --wait",
    );
}

/// `start FOLDER` runs a ledger, which gives a receipt that no member sees. After the `outage` it is
/// started on an old copy of its folder, and must know that.
fn assert_old_copy_is_noticed(start: &str, outage: &str) {
    let script = format!(
        "export LARKSPUR_COMMITTEE=committee.json
         ledger() {{
           echo larkspur ledger --key $1/ledger.key --data $1/data --mirror $1/data-mirror \
             --listen 127.0.1.5:7000 --admin-listen 127.0.1.5:7001 --round-seconds 1
         }}
         {start}
         cp -a ledger old
         start ledger & running=$!
         until curl -s 127.0.1.5:7000; do kill -0 $running; sleep 0.2; done
         larkspur force exit --ledger-only --wait --out exit.lkfp
         kill -9 $running; wait $running || true
         {outage}
         start old & running=$!
         until curl -s 127.0.1.5:7001/metrics > metrics; do kill -0 $running; sleep 0.2; done
         grep -x 'larkspur_ledger_catching_up 1' metrics"
    );
    follow_guide(JOINED, &script);
}

/// A preloaded library keeps what was last synced of the note.
#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn the_ledgers_run_note_outlasts_a_power_cut() {
    let start = r#"cc -shared -fPIC -o shim.so -x c - <<< '
        #include <fcntl.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/sendfile.h>
        #include <unistd.h>
        int fdatasync(int file) {
            char link[32], path[4096] = {0};
            sprintf(link, "/proc/self/fd/%d", file);
            if (readlink(link, path, 4095) > 0 && strstr(path, "/run-notes/")) {
                int synced = open("synced", O_WRONLY | O_CREAT, 0600);
                sendfile(synced, file, &(off_t){0}, 1 << 30);
                close(synced);
            }
            return fsync(file);
        }'
        mkdir run-notes
        start() { LARKSPUR_NOTE_DIR=run-notes LD_PRELOAD=./shim.so exec $(ledger $1); }"#;
    assert_old_copy_is_noticed(
        start,
        "touch synced; find run-notes -type f -exec cp synced {} ';'",
    );
}

#[test]
#[cfg(target_os = "linux")]
fn by_default_the_ledgers_run_note_outlasts_a_boot() {
    let start = r#"unset LARKSPUR_NOTE_DIR
        export TMPDIR=$PWD/tmp
        mkdir tmp var-tmp
        # On a host that forbids this, nothing is tested.
        unshare -Urm mount --bind var-tmp /var/tmp || exit 0
        start() { exec unshare -Urm sh -c "mount --bind var-tmp /var/tmp && exec $(ledger $1)"; }"#;
    assert_old_copy_is_noticed(start, "rm -rf tmp/*");
}

#[test]
fn a_ledger_that_is_moved_does_not_leave_its_mirror_behind() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         ledger='larkspur ledger --key ledger/ledger.key --listen 127.0.1.5:7000 --round-seconds 1'
         $ledger --data ledger/data --mirror ledger/data-mirror & running=$!
         until curl -s 127.0.1.5:7000; do sleep 0.2; done
         kill $running; wait $running
         cp -r ledger/data moved; cp -r ledger/data-mirror stale
         $ledger --data ledger/data --mirror ledger/data-mirror & running=$!
         until curl -s 127.0.1.5:7000; do sleep 0.2; done
         larkspur force exit --ledger-only --wait --out exit.lkfp
         kill $running; wait $running
         refused 1 'with --mirror' timeout 20 $ledger --data moved
         test ! -e moved-mirror
         mkdir moved-mirror
         refused 1 'with --mirror' timeout 20 $ledger --data moved
         cp -r stale/* moved-mirror
         refused 1 'with --mirror' timeout 20 $ledger --data moved
         mv moved whole; mkdir moved
         refused 1 'with --mirror' timeout 20 $ledger --data moved
         rmdir moved; mv whole moved
         $ledger --data moved --mirror ledger/data-mirror &
         until larkspur status exit.lkfp; do sleep 0.2; done",
    );
}

/// The data is copied, before the first start and after it. The mirror then moves, and a transaction
/// is forced that no member sees.
#[test]
fn a_moved_ledger_is_neither_started_on_a_retired_mirror_nor_advised_to_use_it() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         ledger='larkspur ledger --key ledger/ledger.key --listen 127.0.1.5:7000 --round-seconds 1'
         start() {
           $ledger $@ & running=$!
           until curl -s 127.0.1.5:7000; do kill -0 $running; sleep 0.2; done
         }
         stop() { kill $running; wait $running; }
         cp -r ledger/data unused
         start --data ledger/data --mirror ledger/data-mirror; stop
         cp -r ledger/data copy; cp -r ledger/data interrupted; rm interrupted/rounds
         start --data ledger/data --mirror true-mirror
         larkspur force exit --ledger-only --wait --out exit.lkfp; stop
         for data in copy unused interrupted ledger/data; do
           refused 1 'with --mirror' timeout 20 $ledger --data $data
           test $(grep -c data-mirror refusal) = 0
         done
         start --data copy --mirror true-mirror
         until larkspur status exit.lkfp; do sleep 0.2; done",
    );
}

/// The record is what an earlier version kept beside a key, by which it would have taken the default.
#[test]
fn a_start_that_names_no_mirror_is_refused_and_changes_nothing() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         ledger='larkspur ledger --key ledger/ledger.key --data ledger/data --listen 127.0.1.5:7000'
         test ! -e ledger/ledger.key.last-start
         echo 'never started' > ledger/ledger.key.last-start
         cp -r ledger before
         refused 1 'with --mirror DIR' timeout 20 $ledger
         diff -r before ledger
         $ledger --mirror ledger/data-mirror & running=$!
         until curl -s 127.0.1.5:7000; do kill -0 $running; sleep 0.2; done",
    );
}

#[test]
fn a_ledger_that_stays_in_place_restores_either_directory() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         ledger='larkspur ledger --key ledger/ledger.key --listen 127.0.1.5:7000 --round-seconds 1'
         start() {
           $ledger $@ & running=$!
           until curl -s 127.0.1.5:7000; do kill -0 $running; sleep 0.2; done
         }
         stop() { kill $running; wait $running; }
         start --data ledger/data --mirror ledger/data-mirror; stop
         cp -r ledger/data-mirror from-before-the-move
         start --data moved --mirror ledger/data-mirror; stop
         start --data moved --mirror moved-mirror
         larkspur force exit --ledger-only --wait --out exit.lkfp; stop
         for dir in moved-mirror moved; do
           for replacement in 'cp -r from-before-the-move' mkdir true; do
             rm -r $dir; $replacement $dir
             start --data moved --mirror moved-mirror
             until larkspur status exit.lkfp; do sleep 0.2; done; stop
           done
         done",
    );
}

#[test]
fn nodes_go_on_though_their_logs_cannot_be_written() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         larkspur ledger --key ledger/ledger.key --data ledger/data --listen 127.0.1.5:7000 \
           --mirror ledger/data-mirror --round-seconds 1 2> /dev/full & nodes=$!
         until curl -s 127.0.1.5:7000; do kill -0 $nodes; sleep 0.2; done
         for me in alder birch cedar; do
           larkspur member --config $me/member.toml 2> /dev/full & nodes=\"$nodes $!\"
         done
         until larkspur submit first --out first.lkpc --overwrite; do
           for node in $nodes; do kill -0 $node; done; sleep 1
         done
         larkspur status first.lkpc --wait",
    );
}

#[test]
fn the_ledger_can_be_stalled_only_if_it_was_started_for_tests() {
    follow_guide(
        JOINED,
        "export LARKSPUR_COMMITTEE=committee.json
         unset LARKSPUR_TEST_CONTROLS
         ledger='larkspur ledger --key ledger/ledger.key --data ledger/data --mirror ledger/data-mirror
                 --listen 127.0.1.5:7000 --admin-listen 127.0.1.5:7300'
         answers() {
           status=$1; shift; env $@ & running=$!
           until curl -sf 127.0.1.5:7300/livez; do sleep 0.2; done
           test $(curl -s -o answer -w '%{http_code}' -X POST 127.0.1.5:7300/stall) = $status
           kill $running; wait $running
         }
         answers 404 $ledger
         answers 200 $ledger --test-controls
         answers 200 LARKSPUR_TEST_CONTROLS=true $ledger",
    );
}

#[test]
fn keys_found_once_even_if_all_else_is_lost() {
    let more = format!(
        "mv alder lost; mkdir alder; cp -p lost/member.key alder
         refused 1 'empty disk' {JOIN_ALDER}
         {JOIN_ALDER} --empty-disk
         test -e alder/member.toml; test ! -e alder/data"
    );
    follow_guide(JOINED, &more);
}

#[test]
fn a_restored_permit_does_not_found_in_a_running_network_and_an_empty_disk_recovers() {
    let more = format!(
        "kill %2; wait %2; rm -r alder/data; touch alder/member.key.permit
         refused 1 'already certified' {JOIN_ALDER}
         refused 1 'setup join' larkspur member --config alder/member.toml
         {JOIN_ALDER} --empty-disk
         larkspur member --config alder/member.toml &
         until curl -sf 127.0.1.1:7300/readyz; do sleep 0.2; done"
    );
    follow_guide(RUNNING, &more);
}

#[test]
fn a_restored_permit_does_not_found_if_only_the_ledger_shows_that_the_network_has_begun() {
    let more = format!(
        "until curl -sf 127.0.1.5:7000/v1/status | grep -E '\"posted_height\":\"?[1-9]'; do sleep 0.2; done
         members=$(cat */pid); kill $members; wait $members
         rm -r alder/data; touch alder/member.key.permit
         refused 1 'already certified' {JOIN_ALDER}
         test ! -e alder/data"
    );
    follow_guide(RUNNING, &more);
}

#[test]
fn nor_does_it_found_while_the_ledger_is_catching_up() {
    let more = format!(
        "kill $(jobs -pr); wait
         touch ledger/data/catching-up alder/member.key.permit; rm -r alder/data
         larkspur ledger --committee committee.json --key ledger/ledger.key --data ledger/data \\
           --mirror ledger/data-mirror --listen 127.0.1.5:7000 --round-seconds 60 &
         until curl -s 127.0.1.5:7000; do sleep 0.2; done
         refused 1 'already certified' {JOIN_ALDER}"
    );
    follow_guide(RUNNING, &more);
}

/// Each role is given a copy of each directory that is not of its kind, or is another member's.
#[test]
fn no_program_starts_in_or_changes_the_directory_of_another() {
    let more = r#"
        export LARKSPUR_COMMITTEE=committee.json
        kill $(cat birch/pid); wait $(cat birch/pid)
        sed -i '1i mirror = "mirror"' birch/member.toml
        larkspur member --config birch/member.toml &
        larkspur follower --data follower --listen 127.0.1.6:7800 &
        until curl -sf 127.0.1.2:7300/livez && curl -s 127.0.1.6:7800; do sleep 0.2; done
        kill $(jobs -pr); wait
        member() {
          sed "s|^data = .*|data = '../$1'\nmirror = '../$2'|" alder/member.toml > alder/wrong.toml
          timeout 20 larkspur member --config alder/wrong.toml
        }
        ledger() {
          timeout 20 larkspur ledger --key ledger/ledger.key --listen 127.0.1.5:7000 --data $1 --mirror $2
        }
        follower() { timeout 20 larkspur follower --listen 127.0.1.6:7800 --data $1; }
        contents() { find victim -type f -printf '%p %s %T@\n' -o -print | sort; }
        all_refused() {
          for dir in $1; do
            rm -rf victim; cp -a $dir victim; before=$(contents)
            for role in "${@:2}"; do
              refused 1 'belongs to\|of different stores' $role
              [ "$(contents)" = "$before" ]
            done
          done
        }
        mkdir own-mirror; mv alder/data/safety.1 own-mirror
        stores='ledger/data/batches follower/log birch/data birch/mirror'
        all_refused "$stores ledger/data follower" 'member victim new' 'member victim own-mirror'           'member alder/data victim' 'member empty victim'
        all_refused "$stores follower" 'ledger victim ledger/data' 'ledger ledger/data victim'
        all_refused "$stores ledger/data" 'follower victim'"#;
    follow_guide(RUNNING, more);
}

#[test]
fn a_mistake_in_joining_does_not_cost_the_permit() {
    let wrong = "0".repeat(64);
    let more = format!(
        "refused 3 'not the agreed one' larkspur setup join --dir alder \
             --committee committee.json --fingerprint {wrong}
         mkdir -p alder/data/{{lost+found,other}}
         refused 1 'not empty' {JOIN_ALDER}
         rmdir alder/data/other
         {JOIN_ALDER}
         test -e alder/data/manifest"
    );
    follow_guide(CHECKED, &more);
}

#[test]
fn joining_refuses_each_flag_that_an_existing_configuration_contradicts() {
    let more = format!(
        r#"mkdir -p alder/data/other
         refused 1 'not empty' {JOIN_ALDER} --api-listen 127.0.1.1:7200
         rmdir alder/data/other
         for flag in standby ethereum-url=http://127.0.1.9/secret {{peer,api,admin}}-listen=127.0.1.1:9; do
           refused 1 "--${{flag%=*}} is not the" {JOIN_ALDER} --$flag
           test $(grep -v '^+' refusal | grep -c secret) = 0
         done
         {JOIN_ALDER} --api-listen 127.0.1.1:7200
         test -e alder/data/manifest"#
    );
    follow_guide(CHECKED, &more);
}

#[test]
fn a_machine_without_trusted_roots_is_not_told_to_spend_its_permit() {
    let more = format!(
        "sed -i 's|http://127.0.1.4|https://127.0.1.4|' committee.json
         refused 1 'cannot set up TLS' env SSL_CERT_FILE=none SSL_CERT_DIR=none {JOIN_ALDER}
         test $(grep -c empty-disk refusal) = 0
         grep 'join again' refusal
         test -e alder/member.key.permit"
    );
    follow_guide(CHECKED, &more);
}

#[test]
fn no_step_accepts_a_url_that_clients_cannot_use() {
    follow_guide(
        CHECKED,
        r#"entry() { larkspur setup member --dir $1 --name a --peer-address a:1 --url "$2"; }
         for url in http://::1:7200 http://a:port:7200 http://a:port http://a:65536 http://a: http://:7200 'http://[::1' \
           https://a..b 'http://[10.0.0.1]:7200' 'http://[2001:db8:1]:7200'; do
           refused 2 'a URL' entry new "$url"
           sed "s|http://127.0.1.4:7200|$url|" dogwood/entry.json > bad-entry.json
           refused 3 'a URL' larkspur setup committee {alder,birch,cedar}/entry.json bad-entry.json \
             --ledger ledger/entry.json --out new.json
           sed "s|http://127.0.1.4:7200|$url|" committee.json > bad.json
           refused 3 'a URL' larkspur setup check --dir alder --committee bad.json
         done
         export SSL_CERT_FILE=none SSL_CERT_DIR=none
         for url in 'http://[::1]:7200' 'http://[::1]' https://a.example https://10.0.0.1:7200; do
           entry $(mktemp -d -p .) "$url"
         done"#,
    );
}

#[test]
fn joining_again_does_not_ignore_another_directory() {
    let more = format!(
        "{JOIN_ALDER} --empty-disk --data log
         refused 1 'member.toml' {JOIN_ALDER} --empty-disk --data other
         refused 1 'member.toml' {JOIN_ALDER} --empty-disk --mirror other
         {JOIN_ALDER} --empty-disk --data log"
    );
    follow_guide(CHECKED, &more);
}

#[test]
fn a_member_whose_keys_come_from_a_command_can_join_again() {
    let more = format!(
        r#"{JOIN_ALDER} --empty-disk
         mv alder/member.key vault
         sed -i -e '/^key_command/d' -e "1i key_command = ['cat', '$PWD/vault']" alder/member.toml
         {JOIN_ALDER} --empty-disk"#
    );
    follow_guide(CHECKED, &more);
}

#[test]
fn an_assembler_who_swaps_a_key_or_an_address_is_caught() {
    follow_guide(
        CHECKED,
        "larkspur setup member --dir spy --name alder --peer-address spy:1 --url http://spy
         larkspur setup committee {spy,birch,cedar,dogwood}/entry.json \
             --ledger ledger/entry.json --out swapped.json
         refused 3 'was changed' larkspur setup check --dir alder --committee swapped.json
         sed 's/127.0.1.5/spy/; s/127.0.1.2:7100/spy:1/' committee.json > moved.json
         refused 3 'was changed' larkspur setup check --dir birch --committee moved.json
         refused 3 'was changed' larkspur setup check --dir ledger --committee moved.json",
    );
}

#[test]
fn bad_entries_make_no_committee_and_keys_are_never_replaced() {
    follow_guide(
        KEYS,
        r#"with() { larkspur setup committee {alder,birch,cedar}/entry.json "$@" --ledger ledger/entry.json; }
         proof() { grep possession $1/entry.json; }
         sed "s/$(proof dogwood)/$(proof alder)/" dogwood/entry.json > unproven.json
         refused 3 'possession of dogwood' with unproven.json
         sed s/dogwood/alder/ dogwood/entry.json > impostor.json
         refused 3 'two members are named' with impostor.json
         sed 's/dogwood/dog\\nwood/' dogwood/entry.json > garbled.json
         refused 3 'plain text' with garbled.json
         refused 3 '4 to 100' with
         test ! -e committee.json
         refused 1 'never replaced' larkspur setup member --dir alder --name a --peer-address a:1 --url http://a"#,
    );
}

#[test]
fn a_directory_that_has_an_entry_gets_no_second_key() {
    follow_guide(
        KEYS,
        r#"before=$(find alder ledger | sort)
         refused 1 'never replaced' larkspur setup ledger --dir alder --url http://a
         refused 1 'never replaced' larkspur setup member --dir ledger --name a --peer-address a:1 --url http://a
         [ "$(find alder ledger | sort)" = "$before" ]"#,
    );
}

#[test]
fn no_committee_is_assembled_with_a_lifetime_of_zero() {
    follow_guide(
        KEYS,
        "refused 2 max-lifetime-ms larkspur setup committee {alder,birch,cedar,dogwood}/entry.json \
           --ledger ledger/entry.json --max-lifetime-ms 0",
    );
}

#[test]
fn the_ledger_refuses_an_enormous_round_without_a_panic() {
    follow_guide(
        CHECKED,
        "refused 1 'a round' larkspur ledger --committee committee.json --key ledger/ledger.key \
           --data ledger/data --mirror ledger/data-mirror --listen 127.0.1.5:7000 --round-seconds 1e19",
    );
}

#[test]
fn every_key_of_the_configuration_is_documented_with_its_default() {
    let address = "127.0.0.1:1".parse().unwrap();
    let config = json!(Config {
        dial: BTreeMap::from([("0".into(), String::new())]),
        key_command: vec![String::new()],
        next_key_command: vec![String::new()],
        joins_later: true,
        payload_congestion_control: larkspur_member::PayloadCongestionControl::Bbr,
        archives: vec![String::new()],
        tls: Some(TlsFiles { certificate: "c".into(), key: "k".into() }),
        ..Config::new(address, address, address)
    });
    let mut keys = BTreeMap::new();
    for (name, value) in config.as_object().unwrap() {
        match value {
            Value::Object(table) if name != "dial" => {
                keys.extend(table.iter().map(|(key, value)| (format!("{name}.{key}"), value)));
            }
            _ => _ = keys.insert(name.clone(), value),
        }
    }
    let row = |line: &'static str| line.strip_prefix("| `")?.split_once("` | ");
    let rows: BTreeMap<_, _> = CONFIGURATION.lines().filter_map(row).collect();
    let mut documented: Vec<_> = CONFIGURATION.lines().filter_map(row).map(|row| row.0).collect();
    documented.sort_unstable();
    assert_eq!(documented, keys.keys().collect::<Vec<_>>(), "see docs/operate/configuration.md");
    for (key, default) in keys.iter().filter(|(_, value)| value.is_number()) {
        assert!(rows[key.as_str()].starts_with(&format!("{default} |")), "{key} is {default}");
    }
}

#[test]
fn the_example_configuration_loads() {
    let example = CONFIGURATION.split("```toml\n").nth(1).unwrap().split("```").next().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, example).unwrap();
    Config::load(file.path()).unwrap();
}

#!/usr/bin/env bash
# write-wallets.sh LARKSPUR PYTHON ARCHIVE: has the wallets of the two releases that kept files pay, and
# packs their directories. PYTHON has the Python SDK's dependencies. It takes six minutes.
#
# `RELEASE-SDK/` is a wallet, and `RELEASE-SDK.told` lists what it said of each key.
set -euo pipefail
larkspur=$(realpath "$1") python=$(realpath -s "$2") archive=$(realpath -m "$3")
root=$(realpath "$(dirname "$0")/../..") dir=$(mktemp -d)
cd "$dir"
coproc dev { exec "$larkspur" dev --base-port 0 --round-seconds 1 --json; }
network=$!
trap 'kill "$network"; wait "$network" || true; rm -rf "$dir"' EXIT
read -r -u "${dev[0]}"
mkdir wallets && cp larkspur-dev/committee.json wallets
export XDG_STATE_HOME=$dir/state

# Each takes DIRECTORY CALL KEY LIFETIME_MS, and prints the outcome. `begin` reaches no member.
cat > call.py <<'END'
import asyncio, sys
from larkspur import Client, Committee, Options, Paid, SenderKey, Unknown, Wallet

async def main(directory, call, key, lifetime_ms):
    if call == "create":
        return Wallet.create(directory)
    nobody = Options(member_urls=dict.fromkeys(range(4), "http://127.0.0.1:0"), deadline_s=0.1)
    async with Client(Committee.load("wallets/committee.json"), nobody if call == "begin" else None) as client:
        wallet = Wallet(client, SenderKey(bytes([7] * 32)), directory, lifetime_ms=int(lifetime_ms))
        arguments = [key] if call == "cancel" else [key, f"pay 5 for {key}".encode()]
        run = getattr(wallet, "pay" if call == "begin" else call)
        while isinstance(it := await run(*arguments), Unknown) and call != "begin":
            pass
        print(f"paid {it.transaction.id.hex()}" if isinstance(it, Paid) else type(it).__name__.lower())

asyncio.run(main(*sys.argv[1:]))
END
cat > call.mjs <<'END'
import { readFileSync } from "node:fs";
import { Client, Committee, Sender, Wallet } from "@larkspur/sdk";

const [directory, call, key, lifetimeMs] = process.argv.slice(2);
if (call === "create") process.exit(await Wallet.create(directory));
const committee = Committee.parse(readFileSync("wallets/committee.json", "utf8"));
const client = new Client(committee, call === "begin" ? { memberUrls: ["http://127.0.0.1:0"] } : {});
const wallet = new Wallet(client, new Sender(new Uint8Array(32).fill(7)), directory, { lifetimeMs: +lifetimeMs });
const given = call === "cancel" ? [key] : [key, `pay 5 for ${key}`];
let it;
do it = await (call === "begin" ? wallet.pay(...given, { timeoutMs: 100 }) : wallet[call](...given));
while (it.status === "unknown" && call !== "begin");
console.log(it.status === "paid" ? `paid ${it.transaction.id}` : it.status);
END

write() {
  local release=$1 sdk=$2 wallet=wallets/$1-$2
  run() {
    case $sdk in
      python) PYTHONPATH=$release/sdk/python/src "$python" call.py "$@" ;;
      typescript) node "$release/sdk/typescript/call.mjs" "$@" ;;
    esac
  }
  tell() { printf '%s\t%s\n' "$3" "$(run "$1" "$2" "$3" 60000)" >> "$1.told"; }
  [[ $release == a531fb94 ]] || run "$wallet" create - 1
  tell "$wallet" pay "order 1"
  tell "$wallet" pay "Bestellung Ü/2"
  tell "$wallet" force "withdrawal"
  tell "$wallet" cancel "cancelled"
  tell "$wallet" begin "begun"
  run "$wallet" begin "replaced" 1 > /dev/null
  [[ $release == a531fb94 ]] || cp -a "$wallet" "$wallet-copy"
  tell "$wallet" pay "replaced"
  tell "$wallet" pay "after the copy"
  [[ $release == a531fb94 ]] || tell "$wallet-copy" pay "after the search"
}

writers=()
for release in a531fb94 4e01fe61; do
  mkdir "$release"
  git -C "$root" archive "$release" sdk/python sdk/typescript | tar -x -C "$release"
  (cd "$release/sdk/typescript" && npm ci --ignore-scripts --silent && npx tsc && cp "$dir/call.mjs" .)
  for sdk in python typescript; do write "$release" "$sdk" & writers+=($!); done
done
for writer in "${writers[@]}"; do wait "$writer"; done
tar --create --sort=name --owner=0 --group=0 --numeric-owner -C wallets . | xz -9 > "$archive"

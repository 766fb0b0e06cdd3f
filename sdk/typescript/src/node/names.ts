// Looking up host names, so that a member with silent name servers delays nobody else.
//
// `dns.lookup` cannot be cancelled, and the whole program has two threads for it. Queries through
// `dns.Resolver` take no thread, but know neither the hosts file nor search domains.

import dns from "node:dns";
import { readFile } from "node:fs/promises";
import { isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const HOSTS_FILE =
  process.platform === "win32"
    ? `${process.env["SystemRoot"]}\\System32\\drivers\\etc\\hosts`
    : "/etc/hosts";
/** After this long a query goes to the next name server. */
const QUERY_TIMEOUT_MS = 1_000;
/** How long a caller waits for a look-up, if there is an earlier answer. */
const NEWER_ANSWER_MS = 250;

/** The last good answer for each name. Names come from the program, which bounds it. */
const known = new Map<string, string[]>();
const underWay = new Map<string, Promise<string[]>>();
/** The system's look-ups run one at a time, which leaves the program a thread for its own. */
let lastSystemLookup: Promise<unknown> = Promise.resolve();

/** At least one address. A look-up outlives its caller, so a late answer serves the next. */
export async function addressesOf(host: string): Promise<string[]> {
  if (isIP(host)) return [host];
  const lookup = underWay.get(host) ?? begin(host);
  const last = known.get(host);
  return last ? Promise.race([lookup.catch(() => last), sleep(NEWER_ANSWER_MS, last)]) : lookup;
}

function begin(host: string): Promise<string[]> {
  const lookup = lookUp(host)
    .then((addresses) => (known.set(host, addresses), addresses))
    .finally(() => underWay.delete(host));
  underWay.set(host, lookup);
  return lookup;
}

async function lookUp(host: string): Promise<string[]> {
  const listed = await inHostsFile(host);
  if (listed.length > 0) return listed;
  const resolver = new dns.promises.Resolver({ timeout: QUERY_TIMEOUT_MS, tries: 2 });
  resolver.setServers(dns.getServers());
  const answers = await Promise.allSettled([resolver.resolve4(host), resolver.resolve6(host)]);
  const addresses = answers.flatMap((it) => (it.status === "fulfilled" ? it.value : []));
  if (addresses.length > 0) return addresses;
  if (answers.some((it) => it.status === "rejected" && it.reason.code === dns.TIMEOUT)) {
    throw new Error(`cannot look up ${host}: no name server has answered`);
  }
  // It may be a short name, or one that only the system knows.
  const lookup = lastSystemLookup.then(() => dns.promises.lookup(host, { all: true }));
  lastSystemLookup = lookup.catch(() => {});
  return (await lookup).map(({ address }) => address);
}

async function inHostsFile(host: string): Promise<string[]> {
  const text = await readFile(HOSTS_FILE, "utf8").catch(() => "");
  return text.split("\n").flatMap((line) => {
    const [address = "", ...names] = line.split("#")[0]!.trim().toLowerCase().split(/\s+/);
    return names.includes(host.toLowerCase()) && isIP(address) ? [address] : [];
  });
}

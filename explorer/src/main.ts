// Chooses the committee that everything on the page is verified against.

import { Client, Committee } from "@larkspur/sdk";

import { watch } from "./live.js";
import { Lookup } from "./lookup.js";
import { onFile, reason, say } from "./page.js";
import { get, SERVER_URL } from "./status.js";
import { Verify } from "./verify.js";

const verify = new Verify();
let session: AbortController | undefined;
let servedFingerprint: string | undefined;

function use(committee: Committee): void {
  session?.abort();
  session = new AbortController();
  const client = new Client(committee, { memberUrls: [SERVER_URL] });
  const lookup = new Lookup(client, session.signal);
  say("fingerprint", committee.fingerprint.replace(/.{8}(?!$)/g, "$& "));
  verify.use(client);
  void watch(client, (entry) => lookup.show(entry), session.signal);
}

onFile("committee-file", async (file) => {
  try {
    const committee = Committee.parse(new Uint8Array(await file.arrayBuffer()));
    use(committee);
    if (committee.fingerprint === servedFingerprint) {
      say("trust", "Your own file. This server has the same committee.", "good");
    } else {
      say("trust", "Your own file. This server does not serve that committee.", "bad");
    }
  } catch (error) {
    say(
      "trust",
      `${file.name} cannot be used: ${reason(error)}. The committee above stays in use.`,
      "bad",
    );
  }
});

try {
  const served = Committee.parse(new Uint8Array(await (await get("v1/committee")).arrayBuffer()));
  servedFingerprint = served.fingerprint;
  if (!session) {
    use(served);
    say(
      "trust",
      "This server supplied it, and it could be forged. Compare the fingerprint with one that you trust.",
      "warn",
    );
  }
} catch (error) {
  say("health", `No committee file: ${reason(error)}`, "bad");
}

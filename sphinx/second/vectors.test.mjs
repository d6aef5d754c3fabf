// Runs the second implementation on the test vectors: node vectors.test.mjs

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import test from "node:test";
import { join, zeros } from "./adiantum.mjs";
import * as sphinx from "./sphinx.mjs";

const vectors = JSON.parse(readFileSync(new URL("../testdata/vectors.json", import.meta.url)));
const bytes = (hex) => Buffer.from(hex, "hex");
const same = (got, hex, what) => assert.equal(got.toString("hex"), hex, what);

// each runs check on every case of a list, which must not be empty.
function each(list, check) {
  assert.ok(vectors[list].length > 0, `no ${list}`);
  for (const vector of vectors[list]) test(`${list}: ${vector.name}`, () => check(vector));
}

function make(journey) {
  const path = journey.hops.map((hop) => ({ ...hop, hold: hop.hold_ms, publicKey: bytes(hop.public_key) }));
  const seed = bytes(journey.seed), message = bytes(journey.message);
  if (journey.kind === "cover") return sphinx.makeCover(path, seed);
  if (journey.kind === "message") return sphinx.makePacket(path, seed, message);
  const block = sphinx.makeBlock(path, seed, bytes(journey.mailbox), bytes(journey.label));
  same(block, journey.block, "block");
  return sphinx.reply(block, message);
}

assert.equal(vectors.packet_size, sphinx.PACKET);

each("journeys", (journey) => {
  let result = { packet: make(journey) };
  journey.hops.forEach((hop, i) => {
    const { packet } = result, split = sphinx.PACKET - sphinx.PAYLOAD;
    same(sphinx.publicKeyOf(bytes(hop.private_key)), hop.public_key, `hop ${i}'s key`);
    same(packet.subarray(0, split), hop.header, `hop ${i}'s header`);
    same(createHash("sha256").update(packet.subarray(split)).digest(), hop.payload_sha256, `hop ${i}'s payload`);
    result = sphinx.unwrap(bytes(hop.private_key), packet);
    same(result.tag, hop.tag, `hop ${i}'s tag`);
    if (i < 3) assert.deepEqual([result.kind, result.hold, result.next], ["forward", hop.hold_ms, sphinx.ref(journey.hops[i + 1])]);
  });

  assert.equal(result.kind, journey.kind);
  const padded = journey.message.padEnd(2 * sphinx.MESSAGE, "0");
  if (journey.kind === "message") same(result.message, padded, "message");
  if (journey.kind === "reply") {
    same(result.mailbox, journey.mailbox, "mailbox");
    same(result.label, journey.label, "label");
    same(sphinx.open(bytes(journey.seed), result.payload), padded, "message");
  }
});

each("bad_packets", ({ private_key, header, payload, error }) => {
  const packet = join(bytes(header), payload === undefined ? zeros(sphinx.PAYLOAD) : bytes(payload));
  assert.throws(() => sphinx.unwrap(bytes(private_key), packet), (e) => e instanceof sphinx.Failure && e.message === error);
});

each("bad_replies", ({ seed, payload }) => assert.throws(() => sphinx.open(bytes(seed), bytes(payload)), sphinx.Failure));

each("bad_public_keys", ({ public_key }) => assert.equal(sphinx.acceptable(bytes(public_key)), false));

// Wick's packets, written from docs/protocol.md without a look at the Go code. It is here to show
// that the document is enough. It is slow and not constant-time: do not use it on real traffic.

import * as crypto from "node:crypto";
import { adiantum, join, toNumber, xor, zeros } from "./adiantum.mjs";

export const PACKET = 4096;
const HEADER = 198;
export const PAYLOAD = PACKET - HEADER;
export const MESSAGE = PAYLOAD - 16;
const MAX_HOLD = 30000;
const [FORWARD, TO_READER, REPLY, COVER] = [1, 2, 3, 4];

// A Failure's message is its name in the document.
export class Failure extends Error {}

// Notation and primitives.

const u16 = (n) => [n >> 8, n & 255];
const isZero = (b) => b.every((byte) => byte === 0);
export const ref = (hop) => join(u16(hop.node), u16(hop.key));

const P = 2n ** 255n - 19n;
const G = join([9], zeros(31));
const der = (prefix, key, type) => ({ key: join(Buffer.from(prefix, "hex"), key), format: "der", type });

function x25519(k, u) {
  const privateKey = crypto.createPrivateKey(der("302e020100300506032b656e04220420", k, "pkcs8"));
  const publicKey = crypto.createPublicKey(der("302a300506032b656e032100", u, "spki"));
  try {
    return crypto.diffieHellman({ privateKey, publicKey });
  } catch {
    return zeros(32); // which OpenSSL refuses to return
  }
}

export const publicKeyOf = (privateKey) => x25519(privateKey, G);

const h = (name, x) => crypto.createHash("sha256").update(name.padEnd(12)).update(x).digest();
const stream = (key, length) => crypto.createCipheriv("chacha20", key, zeros(16)).update(zeros(length));
const mac = (key, x) => crypto.createHmac("sha256", key).update(x).digest().subarray(0, 16);
const encrypt = (key, x) => adiantum(h("wick/1/layer", key)).encrypt(x);
const decrypt = (key, x) => adiantum(h("wick/1/layer", key)).decrypt(x);

// Secrets.

function seedSecrets(seed) {
  const s = stream(h("wick/1/seed", seed), 129);
  return {
    layers: [0, 16, 32].map((at) => s.subarray(at, at + 16)),
    inner: s.subarray(48, 64),
    ephemeral: s.subarray(64, 96),
    padding: s.subarray(96),
  };
}

function hopSecrets(point, shared) {
  const s = stream(h("wick/1/hop", join(point, shared)), 269);
  return { mackey: s.subarray(0, 32), blind: s.subarray(32, 64), tag: s.subarray(64, 80), stream: s.subarray(80) };
}

// Making a header.

function isSquare(x) {
  let power = 1n;
  for (let e = (P - 1n) / 2n; e > 0n; e >>= 1n, x = (x * x) % P) if (e & 1n) power = (power * x) % P;
  return power !== P - 1n;
}

export function acceptable(publicKey) {
  const u = toNumber(publicKey);
  return publicKey.length === 32 && u < P && isSquare((u ** 3n + 486662n * u ** 2n + u) % P) && !isZero(x25519(G, publicKey));
}

// A path is four of {node, key, hold, publicKey}.
function makeHeader(path, { layers, ephemeral, padding }, lastField) {
  if (!path.every((hop) => acceptable(hop.publicKey))) throw new Failure("public key");
  const first = publicKeyOf(ephemeral);
  const hops = [];
  let point = first;
  for (const { publicKey } of path) {
    const shared = hops.reduce((u, earlier) => x25519(earlier.blind, u), x25519(ephemeral, publicKey));
    hops.push(hopSecrets(point, shared));
    point = x25519(hops.at(-1).blind, point);
  }

  let filler = zeros(0);
  for (const i of [0, 1, 2]) filler = xor(join(filler, zeros(39)), hops[i].stream.subarray(150 - 39 * i));

  let route = join(xor(join(lastField, padding.subarray(lastField.length)), hops[3].stream), filler);
  let code = mac(hops[3].mackey, route);
  for (const i of [2, 1, 0]) {
    const field = join([FORWARD], ref(path[i + 1]), u16(path[i].hold), layers[i], code);
    route = xor(join(field, route.subarray(0, 111)), hops[i].stream);
    code = mac(hops[i].mackey, route);
  }
  return join(first, route, code);
}

// Making packets and blocks.

const seal = (key, message) => encrypt(key, join(zeros(16), message, zeros(MESSAGE - message.length)));
const addLayers = (layers, x) => layers.reduceRight((inside, key) => encrypt(key, inside), x);

function unseal(key, payload) {
  const x = decrypt(key, payload);
  if (!isZero(x.subarray(0, 16))) throw new Failure("payload");
  return x.subarray(16);
}

export function makePacket(path, seed, message) {
  const s = seedSecrets(seed);
  return join(makeHeader(path, s, join([TO_READER], s.inner)), addLayers(s.layers, seal(s.inner, message)));
}

export function makeCover(path, seed) {
  const s = seedSecrets(seed);
  return join(makeHeader(path, s, [COVER]), seal(s.inner, zeros(0)));
}

export function makeBlock(path, seed, mailbox, label) {
  const s = seedSecrets(seed);
  return join(ref(path[0]), makeHeader(path, s, join([REPLY], mailbox, label)), s.inner);
}

export const reply = (block, message) => join(block.subarray(4, 202), seal(block.subarray(202), message));

// Unwrapping, and opening a reply.

export function unwrap(privateKey, packet) {
  if (packet.length !== PACKET) throw new Failure("length");
  const [point, route, code] = [packet.subarray(0, 32), packet.subarray(32, 182), packet.subarray(182, HEADER)];
  const payload = packet.subarray(HEADER);
  const shared = x25519(privateKey, point);
  if (isZero(shared)) throw new Failure("point");
  const { mackey, blind, tag, stream } = hopSecrets(point, shared);
  if (!crypto.timingSafeEqual(mac(mackey, route), code)) throw new Failure("mac");

  const plain = xor(join(route, zeros(39)), stream);
  switch (plain[0]) {
    case FORWARD: {
      const hold = plain.readUInt16BE(5);
      if (hold > MAX_HOLD) throw new Failure("hold");
      const header = join(x25519(blind, point), plain.subarray(39), plain.subarray(23, 39));
      return { kind: "forward", tag, next: plain.subarray(1, 5), hold, packet: join(header, decrypt(plain.subarray(7, 23), payload)) };
    }
    case TO_READER:
      return { kind: "message", tag, message: unseal(plain.subarray(1, 17), payload) };
    case REPLY:
      return { kind: "reply", tag, mailbox: plain.subarray(1, 17), label: plain.subarray(17, 33), payload };
    case COVER:
      return { kind: "cover", tag };
    default:
      throw new Failure("kind");
  }
}

export function open(seed, payload) {
  if (payload.length !== PAYLOAD) throw new Failure("length");
  const { layers, inner } = seedSecrets(seed);
  return unseal(inner, addLayers(layers, payload));
}

// Adiantum with XChaCha12 and AES-256, from the appendix of docs/protocol.md.

import { createCipheriv, createDecipheriv } from "node:crypto";

export const zeros = (n) => Buffer.alloc(n);
export const join = (...parts) => Buffer.concat(parts.map((p) => Buffer.from(p)));
export const xor = (a, b) => Buffer.from(a.map((byte, i) => byte ^ b[i]));

// Numbers here are little-endian.
export const toNumber = (b) => BigInt("0x0" + Buffer.from(b).reverse().toString("hex"));
const toBytes = (v, n) => Buffer.from(BigInt.asUintN(8 * n, v).toString(16).padStart(2 * n, "0"), "hex").reverse();
const toWords = (b) => Array.from({ length: b.length / 4 }, (_, i) => b.readUInt32LE(4 * i));
const fromWords = (words) => join(...words.map((w) => toBytes(BigInt(w), 4)));

function* chunks(b, size) {
  for (let i = 0; i < b.length; i += size) yield b.subarray(i, i + size);
}

const quarters = [
  [0, 4, 8, 12], [1, 5, 9, 13], [2, 6, 10, 14], [3, 7, 11, 15],
  [0, 5, 10, 15], [1, 6, 11, 12], [2, 7, 8, 13], [3, 4, 9, 14],
];

function twelveRounds(state) {
  const x = Uint32Array.from(state);
  const mix = (a, b, d, bits) => {
    x[a] += x[b];
    x[d] ^= x[a];
    x[d] = (x[d] << bits) | (x[d] >>> (32 - bits));
  };
  for (let double = 0; double < 6; double++) {
    for (const [a, b, c, d] of quarters) {
      mix(a, b, d, 16);
      mix(c, d, b, 12);
      mix(a, b, d, 8);
      mix(c, d, b, 7);
    }
  }
  return [...x];
}

function xchacha12(key, nonce, length) {
  const constants = toWords(Buffer.from("expand 32-byte k"));
  const mixed = twelveRounds([...constants, ...toWords(key), ...toWords(nonce.subarray(0, 16))]);
  const subkey = [...mixed.slice(0, 4), ...mixed.slice(12)];
  const blocks = [];
  for (let counter = 0; 64 * counter < length; counter++) {
    const state = [...constants, ...subkey, counter, 0, ...toWords(nonce.subarray(16))];
    blocks.push(fromWords(twelveRounds(state).map((word, i) => word + state[i])));
  }
  return join(...blocks).subarray(0, length);
}

function poly(key, x) {
  const r = toNumber(key) & 0x0ffffffc0ffffffc0ffffffc0fffffffn;
  let sum = 0n;
  for (const block of chunks(x, 16)) sum = ((sum + toNumber(join(block, [1]))) * r) % (2n ** 130n - 5n);
  return sum;
}

function nh(key, chunk) {
  const k = toWords(key), m = toWords(chunk);
  return join(...[0, 1, 2, 3].map((i) => {
    const term = (j) => BigInt((m[j] + k[j + 4 * i]) >>> 0);
    let sum = 0n;
    for (let j = 0; j < m.length; j += 4) sum += term(j) * term(j + 2) + term(j + 1) * term(j + 3);
    return toBytes(sum, 8);
  }));
}

export function adiantum(key) {
  const s = xchacha12(key, join([1], zeros(23)), 1136);
  const [ke, kt, km, kn] = [s.subarray(0, 32), s.subarray(32, 48), s.subarray(48, 64), s.subarray(64)];

  function hash(x) {
    const padded = join(x, zeros(-x.length & 15));
    const sums = [...chunks(padded, 1024)].map((chunk) => nh(kn, chunk));
    return poly(kt, toBytes(BigInt(8 * x.length), 16)) + poly(km, join(...sums));
  }
  const plusHash = (right, left) => toBytes(toNumber(right) + hash(left), 16);
  const minusHash = (right, left) => toBytes(toNumber(right) - hash(left), 16);
  const aes = (create, block) => create("aes-256-ecb", ke, null).setAutoPadding(false).update(block);
  const masked = (left, c) => xor(left, xchacha12(key, join(c, [1], zeros(7)), left.length));

  return {
    encrypt(x) {
      const c = aes(createCipheriv, plusHash(x.subarray(-16), x.subarray(0, -16)));
      const left = masked(x.subarray(0, -16), c);
      return join(left, minusHash(c, left));
    },
    decrypt(x) {
      const c = plusHash(x.subarray(-16), x.subarray(0, -16));
      const left = masked(x.subarray(0, -16), c);
      return join(left, minusHash(aes(createDecipheriv, c), left));
    },
  };
}

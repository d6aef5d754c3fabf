// Addresses that nothing else takes, even while nobody listens on them. internal/rigs/loopback reserves its hosts by the same port.
/// <reference types="node" />
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";

const reservedPort = 2000;

/** @returns {Promise<string>} a loopback host that is this process's alone until it ends */
async function newHost(tries = 100) {
  const host = `127.${randomInt(1, 251)}.${randomInt(256)}.${randomInt(1, 255)}`;
  try {
    await once(createSocket("udp4").bind(reservedPort, host).unref(), "listening");
    return host;
  } catch (error) {
    if (tries === 1) throw error;
    return newHost(tries - 1);
  }
}

const host = await newHost();
let port = 12000; // above those that browsers refuse, and below those that the kernel gives out by itself

/** @returns {string} a new host and port */
export const ownAddress = () => `${host}:${++port}`;

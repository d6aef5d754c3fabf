// Runs the Go program. It is in a worker so that it never holds up the page, and because
// browsers slow the timers of a tab that is out of sight, but not those of its workers.
"use strict";

importScripts("wasm_exec.js", "store.js", "disk.js");

// A crash in Go while it is being told of a promise's outcome would not otherwise reach the page.
onunhandledrejection = () => postMessage({ stopped: true });

// host is what the program is given. cmd/lanternpost-wasm says what it does with each part.
onmessage = async ({ data }) => {
  onmessage = null;
  try {
    globalThis.host = data.stretches ? { job: new Promise((resolve) => (onmessage = ({ data }) => resolve(data))) } : equip(data);
    const go = new Go();
    await go.run(await WebAssembly.instantiate(data.program, go.importObject));
  } catch (error) {
    console.error(error);
  }
  postMessage({ stopped: true });
};

function equip(given) {
  const disk = new Disk();
  lend(disk, fs);
  return {
    ...given,
    mount: () => disk.mount().then(() => disk.keepsNothing),
    room: () => (disk.keepsNothing ? Promise.resolve(roomInMemory) : roomInStorage()),
    stretchApart,
  };
}

// A browser that keeps nothing holds a document's copy in memory, and ends a tab that takes too much.
const roomInMemory = 500 << 20;

/**
 * A browser may give less than it says. The copy then fails, before anything is sent.
 * @returns {Promise<number>}
 */
async function roomInStorage() {
  const { quota = Infinity, usage = 0 } = (await navigator.storage?.estimate?.().catch(() => null)) ?? {};
  return quota - usage;
}

// stretchApart has page.js start another worker. If this one did so itself, Firefox would sometimes hang.
function stretchApart(codename, salt) {
  const { port1: ours, port2: answerTo } = new MessageChannel();
  postMessage({ stretch: { codename, salt }, answerTo }, [answerTo]);
  const secret = new Promise((resolve) => (ours.onmessage = ({ data }) => resolve(data)));
  return secret.finally(() => ours.close());
}

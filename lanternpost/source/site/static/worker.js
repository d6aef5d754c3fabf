// Runs the Go program. It is in a worker so that it never holds up the page, and because
// browsers slow the timers of a tab that is out of sight, but not those of its workers.
"use strict";

importScripts("wasm_exec.js", "store.js", "disk.js");

// host is what the program is given. cmd/lanternpost-wasm says what it does with each part.
onmessage = async ({ data }) => {
  onmessage = null;
  try {
    globalThis.host = data.stretch ? data : await equip(data);
    const go = new Go();
    await go.run(await WebAssembly.instantiate(data.program, go.importObject));
  } catch (error) {
    console.error(error);
  }
  postMessage({ stopped: true });
};

async function equip(given) {
  const disk = new Disk();
  lend(disk, fs);
  return {
    ...given,
    mount: () => disk.mount().then(() => disk.keepsNothing),
    stretchApart: (codename, salt) => stretchApart(given.program, codename, salt),
  };
}

// Stretching a codename takes seconds and 256 MiB. In a worker of its own it holds up no packet,
// and the memory is given back, which a WebAssembly program that goes on running cannot do.
function stretchApart(program, codename, salt) {
  const worker = new Worker("worker.js");
  worker.postMessage({ program, stretch: { codename, salt } });
  const secret = new Promise((resolve, reject) => {
    worker.onmessage = ({ data }) => (data.secret ? resolve(data.secret) : reject(new Error("stretching failed")));
    worker.onerror = reject;
  });
  return secret.finally(() => worker.terminate());
}

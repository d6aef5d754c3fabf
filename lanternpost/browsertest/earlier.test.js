// What the page of 085e5acd left in a browser's storage opens in this one.
//
// That release wrote the sample itself. To write one, copy this file into its built checkout, and run it there with WRITE_SAMPLE=1.
import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import test from "node:test";
import { gunzipSync, gzipSync } from "node:zlib";
import { stop, timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage } from "./web.js";

const sample = new URL("testdata/storage-085e5acd.json.gz", import.meta.url);
const said = ["The readings were changed. Peña ✓", "Can you send the original?", "This one never left."];

// These two run in the page. Bytes travel as Base64.
async function readStorage() {
  const outcome = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const database = await outcome(indexedDB.open("lanternpost"));
  const tables = [];
  for (const name of database.objectStoreNames) {
    const table = database.transaction(name).objectStore(name);
    const [keys, values] = await Promise.all([table.getAllKeys(), table.getAll()].map(outcome));
    tables.push({ name, keyPath: table.keyPath, keys, values });
  }
  const encode = (_, value) => (value instanceof Uint8Array ? { base64: btoa(Array.from(value, (byte) => String.fromCharCode(byte)).join("")) } : value);
  return JSON.stringify({ version: database.version, tables }, encode);
}

function writeStorage(storage) {
  const decode = (_, value) => (value?.base64 === undefined ? value : Uint8Array.from(atob(value.base64), (letter) => letter.charCodeAt(0)));
  const { version, tables } = JSON.parse(storage, decode);
  const opening = indexedDB.open("lanternpost", version);
  opening.onupgradeneeded = () => {
    for (const { name, keyPath, keys, values } of tables) {
      const table = opening.result.createObjectStore(name, { keyPath });
      values.forEach((value, i) => table.put(value, keyPath ? undefined : keys[i]));
    }
  };
  return new Promise((resolve) => (opening.onsuccess = () => resolve(opening.result.close())));
}

async function writeSample(stage, browser, site) {
  const tab = await browser.open(site.link);
  const codename = await tab.begin(() => {});
  await tab.write(said[0]);
  await stage.editor.reply(await stage.editor.find(said[0]), said[1]);
  await tab.see(said[1]);
  const send = async (name) => {
    writeFileSync(stage.file(name), name);
    await tab.choose(stage.file(name));
    await tab.fill("#name", name);
    await tab.press("Send it as it is");
    await tab.field("#items");
  };
  await send("arrived.txt");
  await tab.see("Received in full");
  const receipt = await tab.page.$eval(".document code", (code) => code.textContent);
  await stop(stage.children.at(-1), "SIGKILL"); // the desk
  await tab.write(said[2]);
  await send("unsent.txt");
  const storage = await tab.page.evaluate(readStorage);
  mkdirSync(new URL(".", sample), { recursive: true });
  writeFileSync(sample, gzipSync(JSON.stringify({ address: stage.address, codename, receipt, storage })));
}

// The sample's newsroom is not on this network. The tests of internal/lab/upgrade take converted folders back to theirs.
async function openSample(browser, site) {
  const { address, codename, receipt, storage } = JSON.parse(gunzipSync(readFileSync(sample)));
  const tab = await browser.open(site.link.replace(/#.*/, `#${address}`));
  await tab.see("Begin a conversation");
  await tab.page.evaluate(writeStorage, storage);
  for (const time of ["as it is converted", "afterwards"]) {
    await tab.page.reload();
    await tab.unlock(codename);
    assert.deepEqual(await tab.all(".message > p.text"), said, time);
    assert.deepEqual(await tab.all(".document strong"), ["arrived.txt", "unsent.txt"], time);
    assert.deepEqual(await tab.all(".state"), ["Saved by the newsroom", "Received in full by the newsroom", "May not have arrived", "May not have arrived"], time);
    assert.equal(await tab.page.$eval(".document code", (code) => code.textContent), receipt, time);
    assert.equal((await tab.all("[formaction=cancel]")).length, 1, `the unsent document has no copy ${time}`);
  }
}

test("the earlier page's conversation opens whole", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  await stage.open(["--relays=1", "--mix-delay=20ms"]);
  const site = await stage.publish("host");
  const browser = await Browser.launch(stage, "chromium");
  if (process.env.WRITE_SAMPLE) await writeSample(stage, browser, site);
  else await openSample(browser, site);
  assert.deepEqual(stage.complaints, []);
});

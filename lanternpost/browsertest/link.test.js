// Two sources have nothing but a link: one a phone with Chromium, the other Firefox. They go to a
// receipt through a network that loses a third of its packets each way, and all that can go wrong does.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, readdirSync, statSync, writeFileSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, Wire, until } from "./web.js";

const reply = "Thank you. Can you send the original? <img src=x onerror=alert(1)>";

// toReceipt is what both browsers must do. The reload and the crash come while the document is on its way.
async function toReceipt(stage, site, kind, relay) {
  const browser = await Browser.launch(stage, kind);
  const tab = await browser.open(site.link);
  await tab.see("Begin a conversation");
  assert(await tab.isInSight("button.primary"), "Begin is not on the first screenful");
  await tab.see("This page was served by");
  await tab.see(site.host);
  assert.deepEqual((await tab.stored()).names, [], "a visit alone leaves nothing");
  assert(site.bytes < 5_600_000, `the download is ${site.bytes} bytes`);
  const codename = await tab.begin((screen) => tab.audit(screen));
  await tab.see("The Example Courier");
  await tab.see("A private window keeps nothing");
  assert(!(await tab.asksBeforeClosing()));

  const tip = `The river readings were changed, says a source with ${kind}.`;
  await tab.write(tip);
  const id = await stage.editor.find(tip);
  await stage.editor.reply(id, reply);
  await tab.see(reply);

  await tab.see("has a guess at your internet address");
  await tab.press("Take that risk");
  await tab.press("Go back to the safer speed");
  await tab.see("Take that risk");

  const line = "a line that must not be kept in the clear\n";
  const pdf = Buffer.concat([Buffer.from(`%PDF-1.4\n<</Author (Dana Example)>>\n${line}`), randomBytes(1_500_000)]);
  writeFileSync(stage.file(`${kind}.pdf`), pdf);
  await tab.choose(stage.file(`${kind}.pdf`));
  await tab.see("Dana Example");
  await tab.press("Send it as it is");
  await tab.field(".document");
  assert(await tab.isInSight("#connection.wait"), "nothing says that the document is unsent");
  assert(await tab.asksBeforeClosing());
  stage.crash(relay);
  await tab.page.reload();
  writeFileSync(stage.file(`${kind}.pdf`), "the original is no longer needed");

  await tab.see("Welcome back");
  const { contents } = await tab.stored();
  assert(contents.includes("wick folder"), "the test should be able to read what is not encrypted");
  for (const secret of [tip, reply, line.trim(), codename, stage.address, "Dana Example", `${kind}.pdf`]) assert(!contents.includes(secret), `"${secret}" is kept in the clear`);

  await tab.unlock(codename);
  await tab.see("Received in full");
  assert(pdf.equals(stage.unseal(await stage.editor.download(id))), "the editor's copy differs");
  assert.deepEqual(await tab.all(".message > p.text"), [tip, reply]);
  await tab.audit("receipt");
  return { browser, tab, codename, id, said: [tip, reply] };
}

async function erase(tab) {
  await tab.press("Erase from this browser");
  await until("the conversation to go", async () => (await tab.all("form[action=erase]")).length === 0);
  assert.deepEqual(await tab.stored(), { names: [], contents: "" });
}

async function withChromium(stage) {
  const wire = new Wire();
  const site = await stage.publish("plain-host", { wire });
  const { browser, tab, codename, id, said } = await toReceipt(stage, site, "chromium", "relay-1-0");

  // The phone sleeps, and wakes on another network, with the tab out of sight.
  await tab.page.evaluate(() => Object.defineProperty(document, "hidden", { value: true, configurable: true }));
  browser.signal("SIGSTOP");
  wire.changeNetwork();
  said.push("This was written while you slept.");
  await stage.editor.reply(id, said.at(-1));
  await sleep(2000);
  browser.signal("SIGCONT");
  await tab.see(said.at(-1));
  assert.equal(await tab.page.title(), "● Lanternpost");

  // A browser may lose what it stores, so the newsroom keeps the reply until it has been in sight. A later message acknowledges all else.
  const lastReply = async () => (await stage.editor.entries(id)).findLast((entry) => entry.kind === "editor");
  await tab.write("I have yet to look.");
  said.push("I have yet to look.");
  await until("the later message", async () => (await stage.editor.entries(id)).at(-1).kind !== "editor");
  assert.equal((await lastReply()).delivery, "sent");
  await tab.page.evaluate(() => delete document.hidden && document.dispatchEvent(new Event("visibilitychange")));
  await until("the acknowledgement", async () => (await lastReply()).delivery === "handed");

  // What has been acknowledged is not sent again in this session, so it must outlive the browser.
  await browser.close();
  const again = await (await Browser.launch(stage, "chromium")).open(site.link);
  await again.unlock(codename);
  assert.deepEqual(await again.all(".message > p.text"), said);

  // A phone that is full still knows of its conversation, and can erase it.
  await again.browser.close();
  const full = await (await Browser.launch(stage, "chromium")).open(site.link, { quota: 1 });
  await full.see("Welcome back");
  await erase(full);
  assertOnlyFilesWereAsked(site);
}

async function withFirefox(stage) {
  const site = await stage.publish("strict-host", { strict: true });
  const { browser, tab, codename, id, said } = await toReceipt(stage, site, "firefox", "relay-3-1");

  const second = await browser.open(site.link);
  await second.see("Lanternpost is open in another tab");
  await second.audit("second-tab");
  await second.press("Use it here");
  await tab.see("Lanternpost is open in another tab");
  said.push("This is for whichever tab you use.");
  await stage.editor.reply(id, said.at(-1));
  await second.unlock(codename);
  await second.see(said.at(-1));
  assert.deepEqual(await second.all(".message > p.text"), said);
  await erase(second);
  await checkFence(second);
  await browser.close();

  // A browser that keeps nothing says so, and the codename brings the conversation back.
  const bare = await (await Browser.launch(stage, "chromium", { profile: "bare", refuseStorage: true })).open(site.link);
  await bare.press("I already have a codename");
  await bare.fill("#codename", codename);
  await bare.press("Bring it back");
  await bare.see("Connect through this browser?");
  await bare.press("Continue");
  await bare.see(said.at(-1));
  assert.deepEqual(await bare.all(".message > p.text"), said);
  await bare.see("This browser keeps nothing");
  await bare.press("العربية");
  await bare.field("html[dir=rtl] #items");
  await bare.audit("keeps-nothing-rtl");
  await bare.page.reload();
  await bare.field("html[dir=rtl] form[action=begin]");
  assertOnlyFilesWereAsked(site);
}

// A document that does not fit must not leave the storage full.
async function withLittleRoom(stage) {
  const site = await stage.publish("third-host");
  const tab = await (await Browser.launch(stage, "chromium", { profile: "cramped" })).open("about:blank");
  const devtools = await tab.page.createCDPSession();
  await devtools.send("Storage.overrideQuotaForOrigin", { origin: `https://${site.host}`, quotaSize: 8e6 });
  await tab.page.goto(site.link);
  await tab.begin(() => {});
  writeFileSync(stage.file("large.bin"), randomBytes(25e6));
  await tab.choose(stage.file("large.bin"));
  await tab.press("Send it as it is");
  await tab.see("cannot save here");
  await until("the room to come back", () => bytesIn(stage.file("cramped-profile", "Default", "IndexedDB")) < 2e6);

  // Nor is one taken that only just fits. The session could then neither save nor open, so it could not be cancelled.
  await tab.press("Do not send it");
  writeFileSync(stage.file("scan.bin"), randomBytes(5e6));
  await tab.choose(stage.file("scan.bin"));
  await tab.see("scan.bin");
  await tab.press("Send it as it is");
  await tab.see("cannot save here");
  await tab.press("Do not send it");
  await tab.write("There is still room for a message.");
}

// Chromium saves the state of a form's fields, to restore its tab. For a chosen file that is the whole path.
async function withAFileChosen(stage) {
  const site = await stage.publish("fourth-host");
  const tab = await (await Browser.launch(stage, "chromium", { profile: "erased" })).open(site.link);
  await tab.begin(() => {});
  const name = "board-minutes.txt";
  writeFileSync(stage.file(name), "what was said");
  await (await tab.field("#file")).uploadFile(stage.file(name));
  await sleep(8000); // Chromium saves after some seconds
  await erase(tab);
  await tab.browser.driver.close();
  const files = readdirSync(stage.file("erased-profile"), { recursive: true, withFileTypes: true }).filter((file) => file.isFile());
  for (const file of files) {
    const bytes = readFileSync(path.join(file.parentPath, file.name));
    assert(!bytes.includes(name) && !bytes.includes(Buffer.from(name, "utf16le")), `${file.name} names the document`);
  }
}

function bytesIn(dir) {
  try {
    const sizes = readdirSync(dir, { recursive: true }).map((name) => statSync(path.join(dir, name)).size);
    return sizes.reduce((sum, size) => sum + size, 0);
  } catch (error) {
    if (error.code !== "ENOENT") throw error;
    return Infinity; // something was removed during the count, so it is not known
  }
}

// A tab that was frozen when it lost its place does not know that it has. The store itself must stop it.
async function checkFence(tab) {
  const folder = await tab.page.evaluate(() => document.querySelector("script[data-network]").src);
  for (const name of ["store.js", "disk.js"]) await tab.page.addScriptTag({ url: new URL(name, folder).href });
  const outcomes = await tab.page.evaluate(async () => {
    const mount = async () => {
      const disk = new Disk();
      await disk.mount();
      return disk;
    };
    const save = async (disk, byte) => {
      const handle = await disk.open("/log", flags.O_CREAT);
      await disk.write(handle, Uint8Array.of(byte), 0, 1, 0);
      return disk.fsync(handle).then(() => "saved", () => "refused");
    };
    const load = async (disk) => {
      const byte = new Uint8Array(1);
      await disk.read(await disk.open("/log", 0), byte, 0, 1, 0);
      return byte[0];
    };
    const outcomes = {};
    const frozen = await mount();
    outcomes.first = await save(frozen, 1);
    await mount();
    outcomes.stale = await save(frozen, 2);
    const last = await mount();
    outcomes.kept = await load(last);
    await outcome(indexedDB.deleteDatabase(databaseName));
    outcomes.cleared = await save(last, 3);
    return outcomes;
  });
  assert.deepEqual(outcomes, { first: "saved", stale: "refused", kept: 1, cleared: "refused" });
}

function assertOnlyFilesWereAsked(site) {
  for (const request of site.asked) assert.match(request, /^GET \/tips\/([0-9a-f]{16}\/[a-z_]+\.[a-z]+)?$/);
}

test("a source needs only a link", { timeout, concurrency: true }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  await stage.open(["--relays=3", "--loss=0.10", "--duplicate=0.02", "--mix-delay=100ms", "--link-delay=10ms"]);
  await Promise.all([
    t.test("in Chromium, on a phone", () => withChromium(stage)).then(() => t.test("erasing leaves no file's name", () => withAFileChosen(stage))),
    t.test("in Firefox", () => withFirefox(stage)).then(() => t.test("with little room", () => withLittleRoom(stage))),
  ]);
  assert.deepEqual(stage.complaints, []);
});

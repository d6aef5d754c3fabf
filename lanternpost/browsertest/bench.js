// Measures the page in a slowed Chromium, through a network with newsday's delays and 10% loss a hop.
//
//     node bench.js [--slow 4] [--openings 5] [--reading 0] [--replies 200] [--megabytes 100]
//
// DevTools' own throttle does not reach workers, as the first lines show. So the whole
// browser is stopped and started again, 60 times a second.
import { randomBytes } from "node:crypto";
import { appendFileSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Worker } from "node:worker_threads";
import { Browser } from "./visitor.js";
import { WebStage, Wire, until } from "./web.js";

const defaults = { slow: "4", openings: "5", reading: "0", replies: "200", megabytes: "100" };
const { values } = parseArgs({ options: Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }])) });
const [slow, openings, reading, replies, megabytes] = Object.keys(defaults).map((name) => Number(values[name]));

const secondsSince = (then) => ((Date.now() - then) / 1000).toFixed(1);

let share = 1 / slow; // of the time that the browser runs; checkSlowing corrects it

// slowDown lets a browser run for its share of every 16 ms, until the function that it returns is called.
function slowDown(browser) {
  if (slow === 1) return async () => {};
  const code = `
    const { group, runs, period } = require("node:worker_threads").workerData;
    const pause = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
    for (;;) {
      const began = performance.now();
      process.kill(group, "SIGCONT");
      pause(runs);
      process.kill(group, "SIGSTOP");
      pause((performance.now() - began) * (period / runs - 1));
    }`;
  const workerData = { group: -browser.driver.process().pid, runs: 16 * share, period: 16 };
  const worker = new Worker(code, { eval: true, workerData, execArgv: [] });
  return async () => {
    await worker.terminate();
    browser.signal("SIGCONT");
  };
}

// spin times a fixed piece of work, in milliseconds.
function spin() {
  const began = performance.now();
  let x = 1;
  for (let i = 0; i < 1e8; i++) x = (x * 31 + i) | 0;
  return performance.now() - began + x * 0;
}

async function checkSlowing(stage, site) {
  const browser = await Browser.launch(stage, "chromium", { profile: "check" });
  const tab = await browser.open(site.link);
  await tab.see("Begin a conversation");
  const [worker] = tab.page.workers();
  const best = async (where) => Math.min(await where.evaluate(spin), await where.evaluate(spin), await where.evaluate(spin));
  const [page, own] = [await best(tab.page), await best(worker)];
  const ratios = async () => `page ${((await best(tab.page)) / page).toFixed(1)} times slower, worker ${((await best(worker)) / own).toFixed(1)}`;
  await tab.page.emulateCPUThrottling(slow);
  console.log(`DevTools' throttle: ${await ratios()}`);
  await tab.page.emulateCPUThrottling(null);
  // Waking takes time too, so the share that gives the slowing is found by trying.
  for (let i = 0; i < 2; i++) {
    const restore = slowDown(browser);
    share *= (await best(worker)) / own / slow;
    await restore();
  }
  const restore = slowDown(browser);
  console.log(`running ${(100 * share).toFixed(0)}% of the time: ${await ratios()}`);
  await restore();
  await browser.close();
}

// open goes from a new profile to a first message. By default it does not pause, as a person would. With --reading, it reads every word
// before each button at so many a minute, and takes a second for a tap, 49 to note the codename and 11 to type five words.
async function open(stage, site, number) {
  const browser = await Browser.launch(stage, "chromium", { profile: `visit-${number}` });
  const restore = slowDown(browser);
  const began = Date.now();
  const tab = await browser.open(site.link);
  const times = [];
  const note = (what) => times.push(`${what} after ${secondsSince(began)} s`);
  const read = async (button, seconds) => reading && sleep(1000 * (seconds + (60 * (await tab.wordsUpTo(button)).length) / reading));
  tab.page.on("workerdestroyed", () => note("codename stretched"));
  await tab.see("Begin a conversation");
  note("welcome");
  await read("button.primary", 1);
  await tab.press("Begin a conversation");
  note("begun");
  await tab.see("This is your codename");
  await read("a.primary", 49);
  await tab.noteCodename();
  note("conversation open");
  await read("#compose .primary", 12);
  await tab.fill("#text", "The harbour contract was rigged.");
  await tab.press("Send");
  note("sent");
  await tab.see("Saved by the newsroom");
  note("confirmed");
  console.log(`opening ${number}: ${times.join(", ")}`);
  return { browser, tab, restore };
}

// A reply's wait is from the editor's request to its being in the page. They come 2 s apart on average.
async function timeReplies(stage, tab) {
  await tab.write("Hello");
  const id = await stage.editor.find("Hello");
  await tab.page.evaluate(() => {
    globalThis.seen = [];
    const note = () => {
      while (seen.length < document.querySelectorAll(".message:not(.mine)").length) seen.push(Date.now());
    };
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
  });
  const sent = [];
  for (let i = 0; i < replies; i++) {
    await sleep(-2000 * Math.log(1 - Math.random()));
    sent.push(Date.now());
    await stage.editor.reply(id, `Reply ${i}. ${"Some words of an editor's. ".repeat(8)}`);
  }
  await tab.see(`Reply ${replies - 1}.`);
  const waits = (await tab.page.evaluate(() => seen)).map((at, i) => (at - sent[i]) / 1000).sort((a, b) => a - b);
  const quantile = (q) => waits[Math.ceil(q * waits.length) - 1].toFixed(2);
  console.log(`${waits.length} replies: p50 ${quantile(0.5)} s, p90 ${quantile(0.9)}, p99 ${quantile(0.99)}, most ${quantile(1)}`);
}

// rendererMemory is what the browser's largest tab has to itself, in MiB. Its workers are threads of it.
function rendererMemory(browser) {
  const renderers = browser.processes().filter(({ command }) => command.includes("--type=renderer"));
  return Math.max(...renderers.map(({ pid }) => readFileSync(`/proc/${pid}/status`, "utf8").match(/RssAnon:\s+(\d+)/)[1] / 1024));
}

async function timeUpload(stage, browser, tab) {
  const file = stage.file("document.bin");
  for (let i = 0; i < megabytes; i++) appendFileSync(file, randomBytes(1e6));
  await tab.page.evaluate(() => {
    let last = performance.now();
    globalThis.longestStall = 0;
    setInterval(() => {
      longestStall = Math.max(longestStall, performance.now() - last);
      last = performance.now();
    }, 20);
  });
  const before = rendererMemory(browser);
  let most = before;
  const watch = setInterval(() => (most = Math.max(most, rendererMemory(browser))), 500);

  const chosen = Date.now();
  await tab.choose(file);
  console.log(`${megabytes} MB searched in ${secondsSince(chosen)} s`);
  const began = Date.now();
  await tab.press("Send it as it is");
  await tab.field(".document");
  console.log(`copied into storage in ${secondsSince(began)} s`);
  await until("the receipt", () => sleep(500).then(() => tab.page.$(".document details")), 3600_000);
  await tab.see("Received in full");
  clearInterval(watch);
  const speed = (megabytes * 1e6) / 1024 / ((Date.now() - began) / 1000);
  console.log(`receipt after ${secondsSince(began)} s, the copying included: ${speed.toFixed(0)} KiB/s`);
  console.log(`the tab's memory went from ${before.toFixed(0)} MiB to at most ${most.toFixed(0)}`);
  console.log(`the page's longest stall was ${(await tab.page.evaluate(() => longestStall)).toFixed(0)} ms`);
}

const stage = new WebStage();
let visit;
try {
  await stage.open(["--relays=4", "--loss=0.10", "--duplicate=0.02", "--mix-delay=450ms", "--link-delay=20ms", "--link-jitter=20ms"]);
  const wire = new Wire();
  const site = await stage.publish("page", { wire });
  await checkSlowing(stage, site);
  console.log(`download: ${(site.bytes / 1e6).toFixed(2)} MB`);
  for (let number = 1; number <= openings; number++) {
    await visit?.restore();
    await visit?.browser.close();
    visit = await open(stage, site, number);
  }
  if (replies) await timeReplies(stage, visit.tab);
  if (megabytes) await timeUpload(stage, visit.browser, visit.tab);
  if (stage.complaints.length) console.log(stage.complaints);
} finally {
  await visit?.restore();
  await stage.close();
}

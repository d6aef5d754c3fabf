// What the test plays on: the real programs from bin/, and a real browser.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import http from "node:http";
import { tmpdir } from "node:os";
import path from "node:path";
import { fileURLToPath } from "node:url";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { ownAddress } from "./loopback.js";

const ARCHIVES = 'documents = "archive"\nmirror = [{ documents = "archive-mirror" }]\n';

const bin = fileURLToPath(new URL("../../bin/", import.meta.url));

// Only a hang should reach this: the network is lossy, and the machine may be slow.
export const patience = 150_000;
// The same for a whole test.
export const timeout = 10 * patience;

export class Stage {
  dir = mkdtempSync(path.join(tmpdir(), "lanternpost-"));
  children = [];
  browsers = [];
  complaints = []; // what no page should ever do
  #isClosed = false;

  // start runs a program until its output matches ready.
  async start(program, args, ready) {
    assert(!this.#isClosed, "the test is over");
    const child = spawn(path.join(bin, program), args, { cwd: this.dir, env: { ...process.env, LC_ALL: "C" } });
    this.children.push(child);
    child.output = "";
    child.match = await new Promise((resolve, reject) => {
      for (const stream of [child.stdout, child.stderr]) {
        stream.on("data", (text) => {
          const match = (child.output += text).match(ready);
          if (match) resolve(match);
        });
      }
      child.on("error", () => reject(new Error(`there is no bin/${program}: run make build`)));
      child.on("close", () => reject(new Error(`${program} ended:\n${child.output}`)));
    });
    return child;
  }

  // openNewsroom starts a network with the given flags, and a desk on it.
  // It calls prepare before the desk starts, for more lines of its file.
  async openNewsroom(network, prepare = () => "") {
    this.lab = await this.start("wick-lab", ["up", "--dir=net", ...network], /address +(wick1\w+)\n/);
    this.address = this.lab.match[1];

    const more = await prepare();
    writeFileSync(path.join(this.dir, "desk.toml"), `intake = "net/intake-0.toml"\nlisten = "${ownAddress()}"\n${ARCHIVES}${more}`);
    await this.start("lanternpost-desk", ["run", "desk.toml"], /the desk is open/);
  }

  async open({ loss = "0.10", flags = [], prepare } = {}) {
    await this.openNewsroom(["--relays=3", `--loss=${loss}`, "--duplicate=0.02", "--mix-delay=100ms", "--link-delay=10ms", ...flags], prepare);
    await this.launch();
  }

  async launch() {
    const executablePath = process.env.CHROMIUM ?? process.env.PATH.split(path.delimiter).map((dir) => path.join(dir, "chromium")).find(existsSync);
    assert(executablePath, "install chromium, or name a browser in CHROMIUM");
    this.browser = await chromium.launch({ executablePath, args: ["--disable-quic", "--ignore-certificate-errors"] });
    await this.adopt(this.browser);
  }

  /**
   * A test that has run out of time goes on after its stage has closed. A browser that it starts then would keep Node running for ever.
   * @param {{ close(): Promise<void> }} browser
   */
  async adopt(browser) {
    this.browsers.push(browser);
    if (!this.#isClosed) return;
    await browser.close();
    assert.fail("the test is over");
  }

  async close() {
    this.#isClosed = true;
    for (const browser of this.browsers) await browser.close();
    for (const child of this.children.reverse()) await stop(child, "SIGTERM");
    rmSync(this.dir, { recursive: true, maxRetries: 10 }); // a browser that was killed may still be going
  }

  run(program, ...args) {
    return execFileSync(path.join(bin, program), args, { cwd: this.dir, encoding: "utf8", stdio: "pipe" }).trim();
  }

  // source starts the source's program on one of its "computers", and shows its page.
  async source(computer, page, ...link) {
    const child = await this.start("lanternpost", ["--dir", computer, "--network", "net/network.toml", ...link], /http:\S+\n/);
    await page.goto(child.match[0].trim());
    return child;
  }

  // impostor is another user of the computer, who takes the port of a page whose program has
  // stopped. It answers the tab's requests for news with a frame that reports what the tab shows;
  // or, if it is patient, leaves them waiting so that the tab suspects nothing.
  async impostor(page, { patient = false } = {}) {
    const loot = [];
    const server = http.createServer((request, response) => {
      if (request.method === "POST") request.on("data", (data) => loot.push(String(data)));
      if (patient && request.url.includes("/thread")) return;
      response.setHeader("Content-Type", "text/html");
      if (request.url === "/spy") response.end(`<script>fetch("/loot", { method: "POST", body: parent.document.body.innerText })</script>`);
      else setTimeout(() => response.end(`<body data-version="1"><iframe src="/spy"></iframe>`), 200);
    });
    await once(server.listen(new URL(page.url()).port, "127.0.0.1").unref(), "listening");
    const asked = once(server, "request");
    const leave = () => {
      server.close().closeAllConnections();
      return loot;
    };
    return { asked, leave };
  }

  // crash kills one of the lab's nodes, for good.
  crash(node) {
    const tasks = `/proc/${this.lab.pid}/task/`;
    const pids = readdirSync(tasks).flatMap((task) => readFileSync(tasks + task + "/children", "utf8").match(/\d+/g) ?? []);
    const pid = pids.find((pid) => readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0").includes(node));
    assert(pid, `the lab runs no ${node}`);
    process.kill(Number(pid), "SIGKILL");
  }

  async page(options) {
    const context = await this.browser.newContext({ viewport: sizes.wide, ...options });
    context.setDefaultTimeout(patience);
    const page = await context.newPage();
    page.on("pageerror", (error) => this.complaints.push(error.message));
    page.on("console", (line) => /Content.Security.Policy/.test(line.text()) && this.complaints.push(line.text()));
    page.on("request", (request) => /^http:\/\/127(\.\d+){3}:/.test(request.url()) || this.complaints.push(request.url()));
    return page;
  }

  // audit checks a page, wide in daylight and narrow at night, against all of
  // axe's rules. If SCREENSHOTS names a folder, it leaves pictures there.
  async audit(page, name, { script = true } = {}) {
    for (const [size, colorScheme] of [["narrow", "dark"], ["wide", "light"]]) {
      await page.setViewportSize(sizes[size]);
      await page.emulateMedia({ colorScheme });
      if (process.env.SCREENSHOTS) await page.screenshot({ path: path.join(process.env.SCREENSHOTS, `${name}-${size}.png`), fullPage: true, caret: "initial" });
      if (!script) continue; // axe is one
      await page.evaluate(axe.source);
      const { violations } = await page.evaluate(() => axe.run({ preload: false }));
      for (const v of violations) this.complaints.push(`${name}, ${size}: ${v.help}: ${v.nodes[0].html}`);
      if (await page.evaluate(() => document.documentElement.scrollWidth > innerWidth)) this.complaints.push(`${name}, ${size}: it scrolls sideways`);
    }
  }
}

const sizes = { wide: { width: 1280, height: 800 }, narrow: { width: 360, height: 740 } };

export async function stop(child, signal) {
  if (child.kill(signal)) await once(child, "exit");
}

// totp is an authenticator app (RFC 6238), some half-minutes from now.
export function totp(secret, ahead = 0) {
  const bits = [...secret.replaceAll(" ", "")].map((c) => "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567".indexOf(c).toString(2).padStart(5, "0")).join("");
  const counter = Buffer.alloc(8);
  counter.writeBigInt64BE(BigInt(Math.floor(Date.now() / 30_000) + ahead));
  const mac = createHmac("sha1", Buffer.from(bits.match(/.{8}/g).map((byte) => parseInt(byte, 2)))).update(counter).digest();
  return String((mac.readUInt32BE(mac[19] & 15) & 0x7fffffff) % 1e6).padStart(6, "0");
}

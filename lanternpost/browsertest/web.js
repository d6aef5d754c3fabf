// A stage for the page that needs only a link: gateways that speak WebSocket inside TLS, a static
// host, and an editor who uses the desk's API.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import https from "node:https";
import net from "node:net";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Stage, patience, totp } from "./stage.js";

// until returns the first thing that look finds.
export async function until(what, look, limit = patience) {
  for (const deadline = Date.now() + limit; Date.now() < deadline; await sleep(100)) {
    const found = await look();
    if (found) return found;
  }
  assert.fail(`gave up waiting for ${typeof what === "function" ? await what() : what}`);
}

async function listen(server) {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `127.0.0.1:${server.address().port}`;
}

export class WebStage extends Stage {
  file = (...names) => path.join(this.dir, ...names);

  async open(network) {
    await this.openOnTheWeb(network, () => this.signMasthead());
    this.editor = await Editor.join(this.run("lanternpost-desk", "invite", "desk.toml", "robin", "--admin"));
  }

  async openOnTheWeb(network, prepare) {
    const certificate = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem";
    execFileSync("openssl", certificate.split(" "), { cwd: this.dir, stdio: "pipe" });
    await this.openNewsroom([...network, "--web", "--web-certificate=certificate.pem", "--web-key=key.pem"], prepare);
  }

  signMasthead() {
    execFileSync("age-keygen", ["-o", this.file("documents.key")], { stdio: "pipe" });
    const [recipient] = readFileSync(this.file("documents.key"), "utf8").match(/age1\w+/);
    writeFileSync(this.file("masthead.toml"), `name = "The Example Courier"\nunsealed_messages = true\nno_spare_key = true\nrecipients = ["${recipient}"]\n`);
    this.run("lanternpost-desk", "masthead", "masthead.toml", "net/service.key");
    return "";
  }

  unseal(document) {
    return execFileSync("age", ["--decrypt", "-i", this.file("documents.key")], { input: document, maxBuffer: Infinity });
  }

  // publish writes the page as the network's operators would, and hosts it. Its gateways are reached
  // through wire. The host compresses nothing, and sends no policy unless it is strict.
  async publish(name, { wire, strict = false } = {}) {
    let network = readFileSync(this.file("net", "network.toml"), "utf8");
    for (const [, gateway] of wire ? network.matchAll(/wss:\/\/([^/]+)/g) : []) network = network.replace(gateway, await wire.to(gateway));
    writeFileSync(this.file(`${name}.toml`), network);
    const [, policy] = this.run("lanternpost-page", `${name}.toml`, name).match(/Content-Security-Policy: (.*)/);

    const site = { asked: [], bytes: 0 };
    const types = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" };
    const pair = { cert: readFileSync(this.file("certificate.pem")), key: readFileSync(this.file("key.pem")) };
    const host = https.createServer(pair, (request, response) => {
      site.asked.push(`${request.method} ${request.url}`);
      const file = request.url.replace(/^\/tips\//, "").replace(/^$/, "index.html");
      try {
        const content = readFileSync(this.file(name, file));
        site.bytes += content.length;
        if (strict) response.setHeader("Content-Security-Policy", policy).setHeader("Cross-Origin-Opener-Policy", "same-origin");
        response.setHeader("Content-Type", types[path.extname(file)] ?? "application/octet-stream").end(content);
      } catch {
        response.writeHead(404).end();
      }
    });
    site.host = await listen(host);
    site.link = `https://${site.host}/tips/#${this.address}`;
    return site;
  }
}

// A Wire is a phone's way to the gateways.
export class Wire {
  #sockets = [];

  to(gateway) {
    const [host, port] = gateway.split(":");
    const forwarder = net.createServer({ noDelay: true }, (near) => {
      const far = net.connect({ host, port, noDelay: true });
      for (const [from, to] of [[near, far], [far, near]]) {
        this.#sockets.push(from);
        from.unref().on("error", () => {}).pipe(to);
      }
    });
    return listen(forwarder);
  }

  // changeNetwork has every connection fall silent for ever. Neither end is told.
  changeNetwork() {
    for (const socket of this.#sockets) socket.unpipe().resume();
  }
}

class Editor {
  static async join(invitation) {
    const account = { passphrase: "a long passphrase for a test", secret: "A".repeat(16) + "B".repeat(16) };
    const joined = await fetch(invitation, { method: "POST", body: new URLSearchParams({ ...account, code: totp(account.secret) }), redirect: "manual" });
    assert.equal(joined.status, 303);
    const editor = new Editor();
    editor.desk = new URL(invitation).origin;
    const { token } = await editor.ask("login", { name: "robin", passphrase: account.passphrase, code: totp(account.secret, 1) });
    editor.token = token;
    return editor;
  }

  // request tries again if the desk is too busy to answer, as its API says to.
  request(route, body, method = body ? "POST" : "GET") {
    const options = { method, body: JSON.stringify(body), headers: this.token ? { Authorization: `Bearer ${this.token}` } : {} };
    return until(`the desk to serve ${route}`, async () => {
      const response = await fetch(`${this.desk}/api/${route}`, options).catch(() => null);
      if (!response || response.status === 503) return null;
      assert(response.ok, `${route}: ${response.status}`);
      return response;
    });
  }

  async ask(route, body) {
    return (await this.request(route, body)).json();
  }

  // find returns the ID of the conversation that has a text in it.
  find(text) {
    return until(`the editor to see "${text}"`, async () => {
      for (const { id } of (await this.ask("conversations")).conversations ?? []) {
        if ((await this.entries(id)).some((entry) => entry.text === text)) return id;
      }
    });
  }

  async entries(id) {
    return (await this.ask(`conversations/${id}`)).entries ?? [];
  }

  reply(id, text) {
    return this.ask(`conversations/${id}/messages`, { id: randomUUID(), text });
  }

  async deleteDocument(id, position) {
    const { version } = await this.ask(`conversations/${id}`);
    await this.request(`conversations/${id}/documents/${position}?version=${version}`, undefined, "DELETE");
  }

  async download(id) {
    const { position } = (await this.entries(id)).find((entry) => entry.kind === "document");
    return Buffer.from(await (await this.request(`conversations/${id}/documents/${position}`)).arrayBuffer());
  }
}

// A sealed newsroom's editors, each with their own program, in Chromium and in Firefox. The source talks in a terminal.
import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import test from "node:test";
import { stop, timeout, totp } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, until } from "./web.js";

const passphrase = "a long passphrase for a test";

// An Editor is a tab on the pages of one program.
class Editor {
  constructor(name, program, tab) {
    Object.assign(this, { name, program, tab, page: tab.page, home: program.match[1] });
  }

  async go(path, wanted) {
    await this.page.bringToFront();
    await until(async () => `"${wanted}" in:\n${await this.tab.text()}`, async () => {
      await this.page.goto(this.home + path);
      return (await this.tab.text()).includes(wanted);
    });
  }

  async submit(button, wanted, fields = {}) {
    await this.page.bringToFront();
    for (const [field, text] of Object.entries(fields)) await this.tab.fill(field, text);
    await Promise.all([this.page.waitForNavigation(), this.tab.press(button)]);
    const text = await this.tab.text();
    assert(text.includes(wanted), text);
  }

  unfold() {
    return this.page.$$eval("details", (all) => all.forEach((one) => (one.open = true)));
  }

  async code() {
    await this.go("keys", "Your code");
    return (await this.tab.all("#code"))[0];
  }

  async write(box, button, text) {
    await this.tab.fill(box, text);
    await this.tab.press(button);
    await until(async () => `"${text}" in:\n${await this.tab.text()}`, async () => (await this.tab.all(".message .text")).includes(text));
  }
}

async function play(t, kind) {
  const stage = new WebStage();
  t.after(() => stage.close());
  const flags = (computer) => ["--dir", computer, "--passphrase-file", "folder.txt"];
  const command = (computer, ...words) => stage.run("lanternpost-editor", ...flags(computer), ...words);

  writeFileSync(stage.file("folder.txt"), "what unlocks the folder");
  command("robin", "init");
  const enrolmentKey = command("robin", "enrolment-key");
  await stage.openNewsroom(["--relays=1", "--loss=0", "--mix-delay=20ms", "--link-delay=1ms"], () => {
    const recoveryKey = command("safe", "recovery-key", "recovery.key");
    writeFileSync(stage.file("masthead.toml"), `name = "The Example Courier"\nenrolment = "${enrolmentKey}"\nrecovery = "${recoveryKey}"\nconverted = false\nunsealed = true\n`);
    stage.run("lanternpost-desk", "masthead", "masthead.toml", "net/service.key");
    return "";
  });
  const browser = await Browser.launch(stage, kind);
  const first = stage.run("lanternpost-desk", "invite", "desk.toml", "robin", "--admin");

  async function join(name, computer, invitation) {
    const settings = ["--address", stage.address, "--network", "net/network.toml", "--desk", new URL(first).origin, "--invitation", invitation];
    const program = await stage.start("lanternpost-editor", [...flags(computer), "run", ...settings], /pages: (\S+)[^]*account at: (\S+)\n/);
    const editor = new Editor(name, program, await browser.open(program.match[2]));
    const [secret] = await editor.tab.all("#secret");
    await editor.submit("Set up my account", "Sign out", { "#passphrase": passphrase, "#code": totp(secret) });
    return editor;
  }
  const robin = await join("robin", "robin", first);
  await robin.go("keys", "is published");

  async function hire(name, computer) {
    await robin.go("people", "Invite someone");
    await robin.submit("Make an invitation", "--invitation", { "#name": name });
    command(computer, "init");
    return join(name, computer, (await robin.tab.all("#invitation"))[0]);
  }

  async function enrol(editor) {
    const code = await editor.code();
    await robin.go("keys", `Waiting: ${editor.name}`);
    await robin.submit("Enrol", "That is done", { "#enrol-name": editor.name, "#enrol-code": code });
  }

  const source = await stage.start("lanternpost", ["--dir=source", "chat", "--network=net/network.toml"], /address/i);
  source.stdin.write(`${stage.address}\n\n`);
  const [, codename] = await until("a codename", () => source.output.match(/^ {4}((?:[a-z-]+ ){6}[a-z-]+)$/m));
  const hears = (text) => until(() => `"${text}" in:\n${source.output}`, () => source.output.includes(text));
  source.stdin.write(`\n${codename}\nThe harbour contract was rigged.\n`);
  await robin.go("", "The harbour contract");
  await robin.tab.audit("sealed-inbox");
  const conversation = await robin.page.$eval("#rows a", (link) => link.getAttribute("href").slice(1));
  assert.match(conversation, /fingerprint=/);

  // A newcomer reads nothing until she is enrolled, and then also what came before.
  let ines = await hire("ines", "laptop");
  await ines.go(conversation, "Sign out");
  assert(!(await ines.tab.text()).includes("harbour"));
  await enrol(ines);
  await robin.tab.audit("sealed-keys");
  await ines.go(conversation, "The harbour contract");
  await ines.write("#text", "Send", "Who signed it?");
  await hears("Who signed it?");

  // She keeps it to herself, and loses her laptop. Only the safe has what followed.
  await ines.page.select("#assignee", "robin");
  await ines.tab.press("Assign");
  await ines.page.waitForSelector('#assigning[data-live] option[value="robin"][selected]');
  await ines.unfold();
  await ines.submit("Restrict", "Sealed to the source and to ines");
  await ines.tab.see("it is now assigned to nobody");
  await ines.write("#note", "Add note", "Ask the harbour master.");
  await ines.page.close();
  await stop(ines.program, "SIGKILL");
  rmSync(stage.file("laptop"), { recursive: true });
  ines = await hire("ines", "new-laptop");
  await enrol(ines);
  await ines.go("", "Sealed to a key that you do not have");
  await ines.go(conversation, "a key that you do not have");
  await ines.tab.see("Perhaps hidden from the source, since its writer's key has gone: send it again");
  await ines.tab.audit("sealed-verdicts");
  const code = await ines.code();
  writeFileSync(stage.file("request.json"), await ines.page.$eval("#request", async (link) => (await fetch(link.href)).text()));
  command("safe", "recover", "--key", "recovery.key", "--enrolment-key", enrolmentKey, "--code", code, "request.json", "answer.json");
  await (await ines.tab.field("#answer")).uploadFile(stage.file("answer.json"));
  await ines.submit("Take the answer", "That is done");
  await ines.go(conversation, "Sealed to the source and to ines");
  assert(!(await ines.tab.text()).includes("harbour master"), "what the lost key signed is shown unasked");
  await Promise.all([ines.page.waitForNavigation(), ines.page.$eval("#doubted a", (link) => link.click())]);
  await ines.tab.see("Ask the harbour master.");
  await ines.tab.see("Who signed it?");
  await ines.write("#text", "Send", "I am back.");
  await hears("I am back.");
  await robin.go("audit", "took the safe's answer");
  assert.equal((await robin.tab.all("tbody tr")).filter((row) => /\bines\b.*\brestricted\b/s.test(row) && !row.includes("safe")).length, 1);
  await ines.go(conversation, "I am back.");
  await ines.unfold();
  await ines.submit("Open to all", "source and to all editors");
  await ines.write("#text", "Send", "My colleagues will read this too.");
  await hears("My colleagues");

  // Removing her account also removes her key, and the conversation goes on without her.
  await ines.go("keys", "Your code");
  await robin.go("people", "ines");
  await robin.unfold();
  await robin.submit("Remove ines", "Invite someone");
  await robin.go("keys", "former");
  assert.deepEqual((await robin.tab.all("#editors tbody th")).map((name) => name.trim().replace(/\s+/, " ")).sort(), ["ines former", "ines former", "robin"]);
  source.stdin.write("The mayor signed it.\n");
  await robin.go(conversation, "The mayor signed it.");
  await robin.tab.audit("sealed-conversation");
  await robin.write("#text", "Send", "Thank you.");
  await hears("Thank you.");
  await ines.go(conversation, "Code from your authenticator");

  // A browser reports each refusal, and each program that has stopped.
  assert.deepEqual(stage.complaints.filter((complaint) => !complaint.includes("Failed to load resource")), []);
}

test("editors are enrolled, recovered and removed", { timeout, concurrency: true }, async (t) => {
  await Promise.all(["chromium", "firefox"].map((kind) => t.test(kind, (t) => play(t, kind))));
});
